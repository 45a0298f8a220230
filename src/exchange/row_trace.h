// The JSON lines of --trace-rows. docs/design/exchange.md describes their format.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "common/bytes.h"
#include "common/ids.h"
#include "exchange/phase_set.h"

namespace halograph {

// Such as "embeddings-0".
std::string format_channel_name(int point, bool has_gradients);

class RowTrace {
 public:
  using LineWriter = std::function<void(std::string_view line)>;

  // `neighbors` must outlive the trace.
  RowTrace(LineWriter write_line, Generation generation, PartitionId partition,
           std::span<const PartitionId> neighbors)
      : write_line_(std::move(write_line)),
        generation_(generation),
        partition_(partition),
        neighbors_(neighbors) {}

  // One line, unless `frame` is empty. `event` is "send" or "receive".
  void trace_frame(std::string_view event, PhaseSet phases, const std::vector<std::string>& channel_names,
                   uint32_t neighbor, ByteView frame) const;

  // One line with the version stamps of the rows in use. A phase and neighbor without rows has none.
  void trace_use(
      Step step, std::string_view channel_name, uint32_t phase_count,
      const std::function<std::optional<Step>(uint32_t phase, uint32_t neighbor)>& get_version) const;

  // One line for a frame of the corrected exchange, with the rows that its `symbols` correct. `event` is
  // "send_corrections" or "receive_corrections".
  void trace_corrections(std::string_view event, std::string_view channel_name, uint32_t neighbor,
                         bool is_keyframe, std::span<const uint8_t> symbols, ByteView frame) const;

  // One line with the version of the oldest corrected row in use of each neighbor that sends any.
  void trace_corrected_use(Step step, std::string_view channel_name,
                           std::span<const std::optional<Step>> oldest_versions) const;

 private:
  LineWriter write_line_;
  Generation generation_;
  PartitionId partition_;
  std::span<const PartitionId> neighbors_;
};

}  // namespace halograph
