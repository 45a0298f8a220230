// Moves blocks between the workers of one generation while it trains (docs/design/blocks.md#moves).
//
// Every decision is a function of values that ride the all-reduce, so all workers take it at the same step
// and know which blocks each has loaded. Nothing of a move is stored, and a fault simply abandons it.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "collective/all_to_all.h"
#include "training/block_builder.h"
#include "training/move_policy.h"
#include "training/trainer.h"

namespace halograph {

// The references must outlive the mover.
struct BlockMoverContext {
  const JobConfig& config;
  Transport& transport;
  Trainer& trainer;  // after start_generation
  BlockStore& store;
  // By partition: the most blocks that it may hold, whether it runs, keeps or loads them. Empty for no moves.
  std::vector<uint32_t> max_block_counts;
  uint32_t random_seed = 0;  // as WorkerOptions::random_move_seed
  BlockSource source;
};

// Not thread-safe.
class BlockMover {
 public:
  // A collective call. Returns null, on every partition, if the job's blocks cannot move: its caches outlast
  // every step, a set-up log is missing, or a move would change a block's instruction set.
  static std::unique_ptr<BlockMover> make_mover(BlockMoverContext context);

  // The StepRequests::partition_values of the next step.
  std::vector<float> get_step_values() const;

  // Follows each step. `values` is that step's result, and `busy_seconds` this worker's time in it.
  void end_step(std::vector<float> values, double busy_seconds);

  // A collective call that precedes each step, and get_step_values.
  void move_blocks();

  // This partition's load over the mean.
  double get_work_share() const;
  // As in RunStatistics, since the previous call.
  struct Counts {
    uint64_t moved_block_count = 0;
    uint64_t loaded_block_count = 0;
  };
  Counts take_counts() { return std::exchange(counts_, {}); }

  bool is_building() const { return builder_ && builder_->get_state() == BlockBuilder::State::kBuilding; }

 private:
  // All workers know the same of each, except for `unsent_logs`.
  struct Worker {
    std::vector<BlockId> standby_blocks;  // loaded but not running, the least recently used first
    std::vector<BlockId> incoming_blocks;
    std::optional<Step> retry_step;  // after a failed load
    int unsent_round_count = 0;      // of the logs for incoming_blocks
    Bytes unsent_logs;
  };

  BlockMover(BlockMoverContext context, std::vector<double> block_loads, std::vector<Worker> workers);

  const std::vector<PartitionId>& get_placement() const;
  Step get_step() const { return context_.trainer.get_model_state().step(); }
  size_t count_held_blocks(PartitionId partition) const;
  bool has_incoming_blocks() const;
  std::vector<PartitionId> choose_placement(bool allows_loading) const;

  void apply_step_values();
  void finish_load(PartitionId partition, bool has_succeeded);
  void switch_placement(std::vector<PartitionId> placement);
  // Returns whether `partition` may hold a further block, if need be instead of a standby that `placement`
  // does not give it.
  bool free_block_capacity(PartitionId partition, std::span<const PartitionId> placement);
  // Returns the partitions that start a load.
  std::vector<PartitionId> plan_loads(const std::vector<PartitionId>& placement);
  void encode_logs(PartitionId target);
  void send_logs();
  void receive_logs();

  BlockMoverContext context_;
  const PartitionId partition_;
  const std::vector<double> block_loads_;
  const std::vector<PartitionId> first_placement_;  // from which the next generation's derives
  MovePolicy policy_;
  std::vector<Worker> workers_;

  std::vector<float> step_values_;
  // Of the step whose time the next step carries, and of the one before. The sign is as in MovePolicy.
  float busy_seconds_ = 0;
  std::vector<PartitionId> timed_placement_;
  bool is_step_timed_ = false;  // The first pass of a block also maps its buffers.
  bool was_building_ = false;
  std::vector<BlockId> unused_blocks_;  // loaded, but never run on this worker

  AllToAll log_exchange_;
  bool has_unfinished_round_ = false;
  // While this worker receives logs: their parts so far by sender, and the sender of each block's.
  std::vector<Bytes> received_logs_;
  std::vector<PartitionId> log_senders_;
  std::unique_ptr<BlockBuilder> builder_;
  Counts counts_;
};

}  // namespace halograph
