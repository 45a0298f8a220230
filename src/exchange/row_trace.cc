#include "exchange/row_trace.h"

#include <fmt/ranges.h>

#include "common/arithmetic.h"
#include "common/checksum.h"
#include "exchange/correction_symbols.h"
#include "model/boundary.h"

namespace halograph {

std::string format_channel_name(int point, bool has_gradients) {
  return fmt::format("{}-{}", has_gradients ? "gradients" : "embeddings",
                     point == kPairPoint ? "pairs" : std::to_string(point));
}

void RowTrace::trace_frame(std::string_view event, PhaseSet phases,
                           const std::vector<std::string>& channel_names, uint32_t neighbor,
                           ByteView frame) const {
  if (frame.empty()) {
    return;
  }
  write_line_(fmt::format(R"({{"event":"{}","generation":{},"partition":{},"peer":{},"version":{},)"
                          R"("channels":["{}"],"phases":[{}],"byte_count":{},"checksum":"{:016x}"}})",
                          event, generation_, partition_, neighbors_[neighbor],
                          ByteReader(frame, "frame").read_varint(), fmt::join(channel_names, R"(",")"),
                          fmt::join(phases.list_phases(), ","), frame.size(), compute_hash(frame)));
}

void RowTrace::trace_use(
    Step step, std::string_view channel_name, uint32_t phase_count,
    const std::function<std::optional<Step>(uint32_t phase, uint32_t neighbor)>& get_version) const {
  std::vector<std::string> peer_versions;
  for (uint32_t neighbor = 0; neighbor < neighbors_.size(); ++neighbor) {
    std::vector<std::string> versions;
    for (uint32_t phase = 0; phase < phase_count; ++phase) {
      const std::optional<Step> version = get_version(phase, neighbor);
      versions.push_back(version ? std::to_string(*version) : "null");
    }
    peer_versions.push_back(fmt::format(R"("{}":[{}])", neighbors_[neighbor], fmt::join(versions, ",")));
  }
  write_line_(fmt::format(
      R"({{"event":"use","generation":{},"partition":{},"step":{},"channel":"{}","versions":{{{}}}}})",
      generation_, partition_, step, channel_name, fmt::join(peer_versions, ",")));
}

void RowTrace::trace_corrections(std::string_view event, std::string_view channel_name, uint32_t neighbor,
                                 bool is_keyframe, std::span<const uint8_t> symbols, ByteView frame) const {
  Bytes bitmap(divide_rounding_up(symbols.size(), 8), 0);
  for (size_t row = 0; row < symbols.size(); ++row) {
    bitmap[row / 8] = static_cast<char>(bitmap[row / 8] | (symbols[row] != kCachedSymbol ? 1 << row % 8 : 0));
  }
  write_line_(fmt::format(
      R"({{"event":"{}","generation":{},"partition":{},"peer":{},"version":{},"channel":"{}","is_keyframe":{},)"
      R"("row_count":{},"corrected_rows":"{}","byte_count":{},"checksum":"{:016x}"}})",
      event, generation_, partition_, neighbors_[neighbor], ByteReader(frame, "frame").read_varint(),
      channel_name, is_keyframe, symbols.size(), encode_hex(bitmap), frame.size(), compute_hash(frame)));
}

void RowTrace::trace_corrected_use(Step step, std::string_view channel_name,
                                   std::span<const std::optional<Step>> oldest_versions) const {
  std::vector<std::string> peer_versions;
  for (uint32_t neighbor = 0; neighbor < neighbors_.size(); ++neighbor) {
    if (const std::optional<Step> version = oldest_versions[neighbor]) {
      peer_versions.push_back(fmt::format(R"("{}":{})", neighbors_[neighbor], *version));
    }
  }
  write_line_(
      fmt::format(R"({{"event":"use_corrected","generation":{},"partition":{},"step":{},"channel":"{}",)"
                  R"("oldest_versions":{{{}}}}})",
                  generation_, partition_, step, channel_name, fmt::join(peer_versions, ",")));
}

}  // namespace halograph
