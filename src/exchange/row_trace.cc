#include "exchange/row_trace.h"

#include <fmt/ranges.h>

#include <numeric>

#include "common/checksum.h"

namespace halograph {

void RowTrace::trace_frames(std::string_view event, const PassPlan& plan, std::span<Channel* const> channels,
                            std::span<const Bytes> frames) const {
  std::vector<std::string> names;
  for (const Channel* channel : channels) {
    names.push_back(fmt::format(R"("{}")", channel->name));
  }
  std::vector<uint32_t> phases(plan.phases.end - plan.phases.begin);
  std::iota(phases.begin(), phases.end(), plan.phases.begin);
  for (size_t neighbor = 0; neighbor < frames.size(); ++neighbor) {
    if (!frames[neighbor].empty()) {
      write_line_(fmt::format(R"({{"event":"{}","generation":{},"partition":{},"peer":{},"version":{},)"
                              R"("channels":[{}],"phases":[{}],"byte_count":{},"checksum":"{:016x}"}})",
                              event, generation_, partition_, neighbors_[neighbor],
                              ByteReader(frames[neighbor], "frame").read_varint(), fmt::join(names, ","),
                              fmt::join(phases, ","), frames[neighbor].size(),
                              compute_hash(frames[neighbor])));
    }
  }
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
