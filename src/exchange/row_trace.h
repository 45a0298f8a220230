// The JSON lines of --trace-rows. docs/exchange.md describes their format.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "common/bytes.h"
#include "exchange/channel.h"

namespace halograph {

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
  void trace_frame(std::string_view event, const PassPlan& plan, std::span<Channel* const> channels,
                   uint32_t neighbor, ByteView frame) const;

  // One line with the version stamps in the channel's cache.
  void trace_use(Step step, const Channel& channel) const;

 private:
  LineWriter write_line_;
  Generation generation_;
  PartitionId partition_;
  std::span<const PartitionId> neighbors_;
};

}  // namespace halograph
