#include "exchange/frame.h"

#include <algorithm>

namespace halograph {

Bytes write_frame(std::span<Channel* const> channels, const PassPlan& plan, uint32_t neighbor) {
  Bytes frame;
  if (std::ranges::all_of(channels,
                          [&](Channel* channel) { return channel->sender.count_sent_rows(neighbor) == 0; })) {
    return frame;
  }
  size_t max_byte_count = sizeof(Step);
  for (const Channel* channel : channels) {
    max_byte_count += channel->sender.get_max_section_bytes(neighbor);
  }
  reserve_large_bytes(frame, max_byte_count);
  ByteWriter(frame).write_varint(plan.step);
  for (const Channel* channel : channels) {
    channel->sender.write_section(neighbor, frame);
  }
  return frame;
}

bool expects_frame(std::span<Channel* const> channels, const PassPlan& plan, uint32_t neighbor) {
  return std::ranges::any_of(channels, [&](Channel* channel) {
    return channel->cache.get_groups().count_neighbor_slots(plan.phases, neighbor) > 0;
  });
}

void apply_frame(std::span<Channel* const> channels, const PassPlan& plan, uint32_t neighbor,
                 ByteView frame) {
  ByteReader reader(frame, "row frame");
  if (expects_frame(channels, plan, neighbor)) {
    const auto version = static_cast<Step>(reader.read_varint());
    if (version != plan.step) {
      throw_error(ErrorCode::kCorruption, "row frame has version={}, expected the scheduled step={}", version,
                  plan.step);
    }
    for (Channel* channel : channels) {
      channel->cache.apply_section(neighbor, plan, version, reader);
    }
  }
  reader.expect_end();
}

}  // namespace halograph
