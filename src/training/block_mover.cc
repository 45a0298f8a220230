#include "training/block_mover.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "collective/all_reduce.h"
#include "common/arithmetic.h"
#include "common/random.h"
#include "exchange/round_tags.h"
#include "kernels/instruction_set.h"
#include "training/block_group.h"

namespace halograph {
namespace {

// A load that starts later would not repay its cost.
constexpr Step kMinRemainingStepCount = 24;
// A worker that could not load its blocks gets no further ones for so long.
constexpr Step kRetryStepCount = 256;

// A block's logs are many times a step's rows, which wait behind them at the target's link. Among many
// workers that delay costs more than a later move, so the logs are spread over several steps.
constexpr size_t kMaxUnpacedWorkerCount = 24;
constexpr int kPacedRoundCount = 4;

// What a worker tells the others before the first step. One flag per block follows, for its standby blocks.
enum StartField : size_t { kLogSignature, kInstructionSet, kRandomSeed, kFirstStandbyWord };
constexpr size_t kFlagsPerWord = 48;  // A double has 53 bits.

// What it tells them in each step. kBuilderState is present only while some worker loads blocks.
enum StepField : size_t { kBusySeconds, kBuilderState };

bool contains_block(std::span<const BlockId> blocks, BlockId block) {
  return std::ranges::find(blocks, block) != blocks.end();
}

std::vector<PartitionId> list_other_partitions(const Transport& transport) {
  std::vector<PartitionId> partitions(transport.get_partition_count());
  std::iota(partitions.begin(), partitions.end(), 0);
  std::erase(partitions, transport.get_partition());
  return partitions;
}

// Offers each block to a random partition, and leaves each partition a block.
std::vector<PartitionId> draw_placement(std::vector<PartitionId> placement, uint32_t partition_count,
                                        uint64_t seed, const LoadedBlockPredicate& can_run) {
  for (BlockId block = 0; block < placement.size(); ++block) {
    const PartitionId target = convert_to_index(hash_keys(seed, block), partition_count);
    if (can_run(block, target) && std::ranges::count(placement, placement[block]) > 1) {
      placement[block] = target;
    }
  }
  return placement;
}

}  // namespace

std::unique_ptr<BlockMover> BlockMover::make_mover(BlockMoverContext context) {
  const std::vector<PartitionId>& placement = context.trainer.get_blocks().get_block_partitions();
  const uint32_t partition_count = context.transport.get_partition_count();
  if (context.max_block_counts.size() != partition_count || partition_count == 1 ||
      placement.size() == partition_count || uses_stale_rows(context.config, placement.size())) {
    return nullptr;
  }
  const size_t field_count = kFirstStandbyWord + divide_rounding_up(placement.size(), kFlagsPerWord);
  std::vector<double> values(placement.size() + partition_count * field_count);
  const auto get_fields = [&](PartitionId partition) {
    return std::span(values).subspan(placement.size() + partition * field_count, field_count);
  };
  const std::span own_fields = get_fields(context.transport.get_partition());
  own_fields[kLogSignature] = context.store.get_log_signature();
  own_fields[kInstructionSet] = static_cast<double>(get_instruction_set());
  own_fields[kRandomSeed] = context.random_seed;
  for (const auto& [block, loaded] : context.store.get_blocks()) {
    if (placement[block] == context.transport.get_partition()) {
      values[block] = static_cast<double>(loaded.load);
    } else {
      own_fields[kFirstStandbyWord + block / kFlagsPerWord] += std::ldexp(1.0, block % kFlagsPerWord);
    }
  }
  all_reduce(context.transport, values, TrafficClass::kSetup);

  std::vector<Worker> workers(partition_count);
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    const std::span fields = get_fields(partition);
    if (fields[kLogSignature] == 0 || fields[kLogSignature] != own_fields[kLogSignature] ||
        fields[kInstructionSet] != own_fields[kInstructionSet]) {
      return nullptr;
    }
    context.random_seed = std::max(context.random_seed, static_cast<uint32_t>(fields[kRandomSeed]));
    for (BlockId block = 0; block < placement.size(); ++block) {
      const auto word = static_cast<uint64_t>(fields[kFirstStandbyWord + block / kFlagsPerWord]);
      if ((word >> block % kFlagsPerWord & 1U) != 0) {
        workers[partition].standby_blocks.push_back(block);
      }
    }
  }
  values.resize(placement.size());
  return std::unique_ptr<BlockMover>(
      new BlockMover(std::move(context), std::move(values), std::move(workers)));
}

BlockMover::BlockMover(BlockMoverContext context, std::vector<double> block_loads,
                       std::vector<Worker> workers)
    : context_(std::move(context)),
      partition_(context_.transport.get_partition()),
      block_loads_(std::move(block_loads)),
      first_placement_(get_placement()),
      policy_(block_loads_, context_.max_block_counts),
      workers_(std::move(workers)),
      timed_placement_(get_placement()),
      log_exchange_(context_.transport, list_other_partitions(context_.transport),
                    plan_route(workers_.size(), get_setup_round_size(workers_.size()))) {}

const std::vector<PartitionId>& BlockMover::get_placement() const {
  return context_.trainer.get_blocks().get_block_partitions();
}

size_t BlockMover::count_held_blocks(PartitionId partition) const {
  return std::ranges::count(get_placement(), partition) + workers_[partition].standby_blocks.size() +
         workers_[partition].incoming_blocks.size();
}

bool BlockMover::has_incoming_blocks() const {
  return std::ranges::any_of(workers_, [](const Worker& worker) { return !worker.incoming_blocks.empty(); });
}

double BlockMover::get_work_share() const {
  double load = 0;
  for (const BlockId block : context_.trainer.get_blocks().get_block_ids()) {
    load += block_loads_[block];
  }
  return load * static_cast<double>(workers_.size()) / std::reduce(block_loads_.begin(), block_loads_.end());
}

std::vector<float> BlockMover::get_step_values() const {
  std::vector<float> values = {busy_seconds_};
  if (has_incoming_blocks()) {
    values.push_back(static_cast<float>(builder_ ? builder_->get_state() : BlockBuilder::State::kBuilding));
  }
  return values;
}

void BlockMover::end_step(std::vector<float> values, double busy_seconds) {
  step_values_ = std::move(values);
  busy_seconds_ = is_step_timed_ ? static_cast<float>(was_building_ ? -busy_seconds : busy_seconds) : 0;
  is_step_timed_ = true;
}

void BlockMover::move_blocks() {
  apply_step_values();
  receive_logs();
  if (context_.trainer.can_move_blocks()) {
    switch_placement(choose_placement(/*allows_loading=*/false));
  }
  if (context_.random_seed != 0 || context_.config.steps - get_step() >= kMinRemainingStepCount) {
    for (const PartitionId target : plan_loads(choose_placement(/*allows_loading=*/true))) {
      encode_logs(target);
    }
  }
  send_logs();
  was_building_ = is_building();
}

void BlockMover::apply_step_values() {
  const std::vector<float> values = std::exchange(step_values_, {});
  const size_t field_count = values.size() / workers_.size();
  std::vector<float> busy_seconds(workers_.size());
  for (PartitionId partition = 0; field_count > 0 && partition < workers_.size(); ++partition) {
    const std::span fields = std::span(values).subspan(partition * field_count, field_count);
    busy_seconds[partition] = fields[kBusySeconds];
    Worker& worker = workers_[partition];
    if (!worker.incoming_blocks.empty()) {
      if (const auto state = static_cast<BlockBuilder::State>(fields[kBuilderState]);
          state != BlockBuilder::State::kBuilding) {
        finish_load(partition, state == BlockBuilder::State::kFinished);
      }
    } else if (worker.retry_step == get_step()) {
      worker.retry_step.reset();
      policy_.set_max_block_count(partition, context_.max_block_counts[partition]);
    }
  }
  policy_.add_step(timed_placement_, busy_seconds);
  context_.trainer.get_blocks().set_slow_partitions(policy_.get_slow_partitions());
  timed_placement_ = get_placement();
}

void BlockMover::finish_load(PartitionId partition, bool has_succeeded) {
  Worker& worker = workers_[partition];
  const std::vector<BlockId> blocks = std::exchange(worker.incoming_blocks, {});
  if (has_succeeded) {
    std::ranges::copy(blocks, std::back_inserter(worker.standby_blocks));
  } else {
    worker.retry_step = get_step() + kRetryStepCount;
    policy_.set_max_block_count(partition, std::ranges::count(get_placement(), partition));
  }
  if (partition == partition_) {
    for (auto& [block, loaded] : std::exchange(builder_, nullptr)->take_blocks()) {
      context_.store.add_block(block, std::move(loaded));
      unused_blocks_.push_back(block);
      ++counts_.loaded_block_count;
    }
  }
}

std::vector<PartitionId> BlockMover::choose_placement(bool allows_loading) const {
  const auto is_loaded = [&](BlockId block, PartitionId partition) {
    return contains_block(workers_[partition].standby_blocks, block) ||
           (allows_loading && contains_block(workers_[partition].incoming_blocks, block));
  };
  if (context_.random_seed == 0) {
    return policy_.choose_placement(get_placement(), is_loaded, allows_loading);
  }
  // Rare loads leave a standby block the time to be used.
  const uint64_t seed = hash_keys(context_.random_seed, get_step(), allows_loading);
  return draw_placement(get_placement(), workers_.size(), seed, [&](BlockId block, PartitionId partition) {
    return allows_loading ? convert_to_index(hash_keys(seed, block, partition), 8) == 0
                          : is_loaded(block, partition);
  });
}

void BlockMover::switch_placement(std::vector<PartitionId> placement) {
  const std::vector<PartitionId>& previous = get_placement();
  if (placement == previous) {
    return;
  }
  for (BlockId block = 0; block < placement.size(); ++block) {
    if (placement[block] == previous[block]) {
      continue;
    }
    check_invariant(std::erase(workers_[placement[block]].standby_blocks, block) == 1,
                    "a block moves only to a worker that has loaded it");
    workers_[previous[block]].standby_blocks.push_back(block);
    if (placement[block] == partition_) {
      ++counts_.moved_block_count;
      is_step_timed_ &= std::erase(unused_blocks_, block) == 0;
    }
  }
  context_.trainer.get_blocks().move_blocks(std::move(placement));
}

bool BlockMover::free_block_capacity(PartitionId partition, std::span<const PartitionId> placement) {
  if (count_held_blocks(partition) < context_.max_block_counts[partition]) {
    return true;
  }
  std::vector<BlockId>& standby_blocks = workers_[partition].standby_blocks;
  // After a fault, the partition would have to load one of its first blocks again.
  const auto evicted_block = std::ranges::min_element(standby_blocks, {}, [&](BlockId block) {
    return std::pair(placement[block] == partition, first_placement_[block] == partition);
  });
  if (evicted_block == standby_blocks.end() || placement[*evicted_block] == partition) {
    return false;
  }
  if (partition == partition_) {
    context_.store.remove_block(*evicted_block);
    std::erase(unused_blocks_, *evicted_block);
  }
  standby_blocks.erase(evicted_block);
  return true;
}

std::vector<PartitionId> BlockMover::plan_loads(const std::vector<PartitionId>& placement) {
  std::vector<PartitionId> targets;
  for (BlockId block = 0; block < placement.size(); ++block) {
    const PartitionId target = placement[block];
    Worker& worker = workers_[target];
    const bool is_planned = std::ranges::count(targets, target) > 0;
    if (target == get_placement()[block] || contains_block(worker.standby_blocks, block) ||
        worker.retry_step || (!worker.incoming_blocks.empty() && !is_planned) ||
        !free_block_capacity(target, placement)) {
      continue;
    }
    worker.incoming_blocks.push_back(block);
    if (!is_planned) {
      targets.push_back(target);
    }
  }
  return targets;
}

void BlockMover::encode_logs(PartitionId target) {
  Worker& worker = workers_[target];
  const bool is_paced =
      context_.random_seed != 0 ? get_step() % 2 == 0 : workers_.size() > kMaxUnpacedWorkerCount;
  worker.unsent_round_count = is_paced ? kPacedRoundCount : 1;
  Bytes logs = encode_setup_payloads(context_.store, context_.trainer.get_blocks().get_block_ids(),
                                     worker.incoming_blocks);
  if (target == partition_) {
    received_logs_.assign(workers_.size(), {});
    received_logs_[partition_] = std::move(logs);
    log_senders_ = get_placement();
  } else {
    worker.unsent_logs = std::move(logs);
  }
}

// A round lasts one step, so no worker waits for it.
void BlockMover::send_logs() {
  std::vector<Bytes> messages(workers_.size());
  for (PartitionId target = 0; target < workers_.size(); ++target) {
    if (Worker& worker = workers_[target]; worker.unsent_round_count > 0) {
      const size_t byte_count = worker.unsent_logs.size() / worker.unsent_round_count--;
      // A sparse round would omit an empty message.
      messages[target] = worker.unsent_logs.substr(0, byte_count) + '\0';
      Bytes(worker.unsent_logs, byte_count).swap(worker.unsent_logs);
      has_unfinished_round_ = true;
    }
  }
  if (has_unfinished_round_) {
    messages.erase(messages.begin() + partition_);
    log_exchange_.start_sparse_round(kSetupLogsTag, std::move(messages), TrafficClass::kSetup);
  }
}

void BlockMover::receive_logs() {
  if (!std::exchange(has_unfinished_round_, false)) {
    return;
  }
  const bool is_target = !received_logs_.empty();
  const std::vector<Bytes> messages =
      log_exchange_.finish_sparse_round(kSetupLogsTag, [&](size_t /*index*/) { return is_target; });
  if (!is_target) {
    return;
  }
  for (size_t index = 0; index < messages.size(); ++index) {
    received_logs_[log_exchange_.get_neighbors()[index]].append(messages[index], 0,
                                                                messages[index].size() - 1);
  }
  if (const Worker& worker = workers_[partition_]; worker.unsent_round_count == 0) {
    builder_ = std::make_unique<BlockBuilder>(context_.source, context_.store, worker.incoming_blocks,
                                              std::exchange(received_logs_, {}), std::move(log_senders_));
  }
}

}  // namespace halograph
