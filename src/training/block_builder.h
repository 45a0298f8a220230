// Loads further blocks of a worker on a thread of its own, while the job trains.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "common/runtime.h"
#include "training/block_store.h"

namespace halograph {

// The arguments of BlockStore::build_blocks_alone.
struct BlockInputs {
  std::vector<ShardData> shards;
  std::vector<Bytes> log_messages;
};

class BlockBuilder {
 public:
  enum class State : uint8_t { kReading, kBuilding, kFinished, kFailed };

  // It should throw soon after `is_cancelled` is set.
  using ReadInputs = std::function<BlockInputs(const std::atomic<bool>& is_cancelled)>;

  // Both functions run on the builder's thread, the second after the last change of the state. `store` must
  // outlive the builder.
  BlockBuilder(
      Runtime& runtime, const BlockStore& store, std::vector<BlockId> blocks, ReadInputs read_inputs,
      std::function<void()> notify_end = [] {});
  // Cancels the thread, and waits for it.
  ~BlockBuilder() { is_cancelled_ = true; }

  State get_state() const { return state_; }
  // Waits for the thread, after cancelling it in kReading. After a failure, which is logged, there are none.
  LoadedBlocks take_blocks();

 private:
  void report_failure(const std::exception& error);

  const std::vector<BlockId> blocks_;
  LoadedBlocks built_blocks_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<State> state_ = State::kReading;
  std::unique_ptr<Thread> thread_;
};

}  // namespace halograph
