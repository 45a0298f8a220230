#include "exchange/row_trace.h"

#include <fmt/ranges.h>

#include "common/checksum.h"

namespace halograph {

void RowTrace::trace_frame(std::string_view event, const PassPlan& plan, std::span<Channel* const> channels,
                           uint32_t neighbor, ByteView frame) const {
  if (frame.empty()) {
    return;
  }
  std::vector<std::string> names;
  for (const Channel* channel : channels) {
    names.push_back(fmt::format(R"("{}")", channel->name));
  }
  write_line_(fmt::format(R"({{"event":"{}","generation":{},"partition":{},"peer":{},"version":{},)"
                          R"("channels":[{}],"phases":[{}],"byte_count":{},"checksum":"{:016x}"}})",
                          event, generation_, partition_, neighbors_[neighbor],
                          ByteReader(frame, "frame").read_varint(), fmt::join(names, ","),
                          fmt::join(plan.phases.list_phases(), ","), frame.size(), compute_hash(frame)));
}

void RowTrace::trace_use(Step step, const Channel& channel) const {
  const SlotGroups& groups = channel.cache.get_groups();
  std::vector<std::string> peer_versions;
  for (uint32_t neighbor = 0; neighbor < groups.neighbor_count; ++neighbor) {
    std::vector<std::string> versions;
    for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
      const std::optional<Step> version = channel.cache.get_version(phase, neighbor);
      versions.push_back(version ? std::to_string(*version) : "null");
    }
    peer_versions.push_back(fmt::format(R"("{}":[{}])", neighbors_[neighbor], fmt::join(versions, ",")));
  }
  write_line_(fmt::format(
      R"({{"event":"use","generation":{},"partition":{},"step":{},"channel":"{}","versions":{{{}}}}})",
      generation_, partition_, step, channel.name, fmt::join(peer_versions, ",")));
}

}  // namespace halograph
