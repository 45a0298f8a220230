#include "coordinator/leader/layout_planner.h"

#include <algorithm>

#include "common/build_info.h"
#include "dataset/partition/pair_counts.h"
#include "dataset/partition/shard_graph.h"
#include "dataset/partition/stored_maps.h"
#include "model/architecture.h"
#include "training/resource_estimate.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// The initial map is chosen if it moves at most this many times as many shards.
constexpr size_t kMaxMovedShardRatio = 2;

size_t count_moved_shards(const PartitionMap& previous, const PartitionMap& map,
                          std::span<const PartitionTarget> targets) {
  size_t shard_count = 0;
  for (size_t shard = 0; shard < map.shard_partitions.size(); ++shard) {
    shard_count +=
        targets[map.shard_partitions[shard]].previous_partition != previous.shard_partitions[shard];
  }
  return shard_count;
}

// Each incremental change cuts more edges, so equally fast workers return to a job's initial map.
PartitionMap choose_partition_map(const Dataset& dataset, const PartitionMap& previous,
                                  std::span<const PartitionTarget> targets, bool splits_hubs) {
  PartitionMap incremental_map = rebalance_partition_map(dataset, previous, targets, splits_hubs);
  if (targets.size() < previous.partition_count ||
      std::ranges::any_of(targets,
                          [](const PartitionTarget& target) { return target.relative_speed != 1; })) {
    return incremental_map;
  }
  PartitionMap initial_map = compute_partition_map(dataset, targets.size(), splits_hubs);
  return count_moved_shards(previous, initial_map, targets) <=
                 kMaxMovedShardRatio * count_moved_shards(previous, incremental_map, targets)
             ? initial_map
             : incremental_map;
}

}  // namespace

proto::Layout make_layout(const Dataset& dataset, const JobConfig& config, const PartitionMap& map,
                          std::span<const PartitionTarget> targets, uint64_t replay_state_bytes) {
  proto::Layout layout;
  layout.set_replay_state_bytes(replay_state_bytes);
  layout.set_version(std::string(get_version()));
  layout.set_thread_count(config.threads);
  layout.set_node_count(dataset.get_info().node_count);
  layout.mutable_partition_map()->set_partition_count(map.partition_count);
  layout.mutable_partition_map()->mutable_shard_partitions()->Add(map.shard_partitions.begin(),
                                                                  map.shard_partitions.end());
  const ModelSpec spec = make_model_spec(config, dataset.get_info());
  std::vector<PartitionSize> sizes = estimate_partition_sizes(dataset, map, is_linear_in_neighbors(config));
  add_pair_counts(dataset, map, sizes);
  const JobLayout job_layout = make_job_layout(dataset.get_info(), sizes);
  const ModelSpec recomputing_spec = enable_recomputation(spec);
  const ModelCosts model(spec);
  const ModelCosts recomputing_model(recomputing_spec);
  const uint64_t replay_bytes = estimate_replay_record_bytes(model, replay_state_bytes);
  std::vector<uint64_t> full_bytes;
  std::vector<uint64_t> recomputing_bytes;
  for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
    const ResourceEstimate estimate = estimate_resources(model, sizes[partition], job_layout);
    layout.add_expected_seconds(static_cast<float>(estimate.core_seconds_per_step));
    layout.add_training_seconds(static_cast<float>(estimate.training_core_seconds));
    layout.set_multiply_adds_per_step(layout.multiply_adds_per_step() + estimate.multiply_adds_per_step);
    layout.set_multiply_adds_per_evaluation(layout.multiply_adds_per_evaluation() +
                                            estimate.multiply_adds_per_evaluation);
    layout.add_relative_speeds(targets.empty() ? 1 : static_cast<float>(targets[partition].relative_speed));
    full_bytes.push_back(estimate.reserved_memory_bytes + replay_bytes);
    recomputing_bytes.push_back(
        estimate_resources(recomputing_model, sizes[partition], job_layout).reserved_memory_bytes +
        replay_bytes);
  }
  std::ranges::sort(full_bytes, std::greater());
  std::ranges::sort(recomputing_bytes, std::greater());
  const bool can_save_memory = recomputing_bytes.front() < full_bytes.front();
  const std::vector<uint64_t>& min_bytes = can_save_memory ? recomputing_bytes : full_bytes;
  layout.set_worker_memory_bytes(min_bytes.front());
  layout.set_activation_memory_bytes(full_bytes.front() - min_bytes.front());
  layout.mutable_sorted_memory_bytes()->Add(min_bytes.begin(), min_bytes.end());
  if (can_save_memory) {
    layout.mutable_sorted_full_memory_bytes()->Add(full_bytes.begin(), full_bytes.end());
  }
  return layout;
}

void verify_planning_files(const Dataset& dataset) {
  dataset.verify_file_sizes();
  read_shard_graph(dataset, read_shard_table(dataset));
  read_stored_map(dataset, /*partition_count=*/0);  // No map matches, so all are parsed.
}

bool is_dataset_read_error(const Error& error) {
  return error.get_code() == ErrorCode::kIo || error.get_code() == ErrorCode::kCorruption ||
         error.get_code() == ErrorCode::kNotFound;
}

LayoutResult plan_move_layout(const CoordinatorEnvironment& environment, const proto::JobRecord& record,
                              const JobConfig& config, std::span<const PartitionTarget> targets,
                              const std::vector<std::string>& dataset_roots) {
  std::unique_ptr<Dataset> dataset;
  try {
    dataset = environment.open_dataset(
        record.dataset_location(), {.expected_checksum = record.dataset_checksum(), .roots = dataset_roots});
    const PartitionMap previous = decode_partition_map(record.layout().partition_map());
    if (targets.empty()) {
      return {make_layout(*dataset,
                          resolve_job_config(config, static_cast<int>(record.layout().thread_count())),
                          previous, /*targets=*/{}, record.layout().replay_state_bytes())};
    }
    return {make_layout(*dataset, config,
                        choose_partition_map(*dataset, previous, targets, is_linear_in_neighbors(config)),
                        targets)};
  } catch (const Error& error) {
    return {.error = error.what(), .is_dataset_unreadable = !dataset || is_dataset_read_error(error)};
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
}

PartitionMap decode_partition_map(const proto::PartitionMap& message) {
  return {message.partition_count(), {message.shard_partitions().begin(), message.shard_partitions().end()}};
}

}  // namespace halograph
