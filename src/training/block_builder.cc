#include "training/block_builder.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace halograph {

BlockBuilder::BlockBuilder(Runtime& runtime, const BlockStore& store, std::vector<BlockId> blocks,
                           ReadInputs read_inputs, std::function<void()> notify_end)
    : blocks_(std::move(blocks)) {
  auto build_blocks = [this, &store, read_inputs = std::move(read_inputs),
                       notify_end = std::move(notify_end)] {
    try {
      BlockInputs inputs = read_inputs(is_cancelled_);
      state_ = State::kBuilding;
      built_blocks_ =
          store.build_blocks_alone(blocks_, std::move(inputs.shards), inputs.log_messages, is_cancelled_);
      for (const auto& [block, loaded] : built_blocks_) {
        if (!is_cancelled_) {
          loaded.block->warm_up_training();
        }
      }
      state_ = State::kFinished;
    } catch (const std::exception& error) {
      report_failure(error);
    }
    notify_end();
  };
  try {
    thread_ = runtime.start_thread("blocks", std::move(build_blocks));
  } catch (const std::exception& error) {
    report_failure(error);
  }
}

LoadedBlocks BlockBuilder::take_blocks() {
  if (state_ == State::kReading) {
    is_cancelled_ = true;
  }
  thread_.reset();
  return std::move(built_blocks_);
}

void BlockBuilder::report_failure(const std::exception& error) {
  if (!is_cancelled_) {
    spdlog::warn("cannot take over blocks {}: {}", fmt::join(blocks_, ", "), error.what());
  }
  state_ = State::kFailed;
}

}  // namespace halograph
