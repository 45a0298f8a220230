// Loads further blocks of a worker on a thread of its own, while that worker trains.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/runtime.h"
#include "training/block_store.h"

namespace halograph {

struct BlockSource {
  Runtime& runtime;
  // Returns the shards of each block. It runs on that thread, and should throw soon after `is_cancelled`.
  std::function<std::vector<ShardData>(const std::vector<BlockId>& blocks,
                                       const std::atomic<bool>& is_cancelled)>
      read_blocks;
};

// What the logs of the ascending `senders` in `store` have for each of `receivers`. It is not empty.
Bytes encode_setup_payloads(const BlockStore& store, std::span<const BlockId> senders,
                            std::span<const BlockId> receivers);

class BlockBuilder {
 public:
  enum class State : uint8_t { kBuilding, kFinished, kFailed };

  // `messages` has, by partition, encode_setup_payloads of its blocks in `block_partitions` for `blocks`.
  // `source` and `store` must outlive the builder.
  BlockBuilder(const BlockSource& source, const BlockStore& store, std::vector<BlockId> blocks,
               std::vector<Bytes> messages, std::vector<PartitionId> block_partitions);
  // Cancels the thread, and waits for it.
  ~BlockBuilder() { is_cancelled_ = true; }

  State get_state() const { return state_; }
  // Not while it is building. After a failure, which is logged, there are none.
  std::map<BlockId, LoadedBlock> take_blocks() { return std::move(built_blocks_); }

 private:
  void build_blocks(const BlockSource& source, const BlockStore& store);

  const std::vector<BlockId> blocks_;
  std::vector<Bytes> messages_;
  const std::vector<PartitionId> block_partitions_;
  std::map<BlockId, LoadedBlock> built_blocks_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<State> state_ = State::kBuilding;
  std::unique_ptr<Thread> thread_;
};

}  // namespace halograph
