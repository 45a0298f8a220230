// Runs the blocks of one worker, and implements their BlockCollective on its Transport.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "collective/all_to_all.h"
#include "collective/block_collective.h"
#include "collective/block_links.h"
#include "collective/block_scheduler.h"

namespace halograph {

// Not thread-safe. After an exception of a collective call, only the destructor is valid.
class BlockRouter {
 public:
  // `block_partitions` is the partition of each block of the job. `transport` must outlive every call. With
  // a `route_plan`, connect_neighbors uses it, does not communicate, and returns 1.
  BlockRouter(Transport& transport, std::vector<PartitionId> block_partitions,
              std::optional<RoutePlan> route_plan = std::nullopt);
  // Each partition is the block of its own number.
  explicit BlockRouter(Transport& transport);
  ~BlockRouter();

  // The blocks of this worker, ascending. The `index` of the other methods counts them.
  std::span<const BlockId> get_blocks() const { return blocks_; }

  // With several blocks, its collective calls are valid only within that block's `body`.
  BlockCollective& get_collective(size_t index = 0);

  // That of the last connect_neighbors, whatever the slow partitions are.
  const RoutePlan& get_route_plan() const { return connected_plan_.value(); }

  // From now on, the ascending `partitions` neither relay nor own a slice of a sum. All partitions make the
  // same call while no round is unfinished. It does not communicate.
  void set_slow_partitions(std::span<const PartitionId> partitions);
  const std::vector<PartitionId>& get_slow_partitions() const { return slow_partitions_; }

  // See BlockScheduler.
  void run_blocks(const std::function<void(size_t index)>& body) { scheduler_.run_blocks(body); }

 private:
  class Member;

  struct UnfinishedRound {
    BlockPayloads local_payloads;
    std::vector<std::span<float>> summed_values;  // by member, or empty
  };

  void apply_route_plan();
  // Returns the messages to the peers.
  std::vector<Bytes> add_round(uint8_t tag);

  // The operations of BlockCollective, for all members at once.
  void connect_neighbors(const RoundLoad& load);
  void start_round(uint8_t tag, TrafficClass traffic, std::optional<Pairing> sparse_pairing);
  void start_summing_round(uint8_t tag, TrafficClass traffic);
  void finish_round(uint8_t tag, bool is_sparse);
  void exchange_with_all(TrafficClass traffic);
  void sum_over_blocks(TrafficClass traffic);

  Transport& transport_;
  const std::vector<PartitionId> block_partitions_;
  const std::vector<BlockId> blocks_;
  const std::optional<RoutePlan> route_plan_;
  BlockScheduler scheduler_;
  std::vector<std::unique_ptr<Member>> members_;

  std::vector<std::vector<BlockId>> neighbors_;  // by member
  uint64_t round_count_ = 1;                     // the result of connect_neighbors
  std::optional<BlockLinks> links_;
  RoundSize agreed_size_;
  std::optional<RoutePlan> connected_plan_;
  std::vector<PartitionId> slow_partitions_;
  std::optional<AllToAll> all_to_all_;
  BlockPayloads payloads_;  // the arguments of the current call, and then its results
  std::map<uint8_t, std::deque<UnfinishedRound>> unfinished_rounds_;  // by tag
};

}  // namespace halograph
