#include "coordinator/leader/layout_planner.h"

#include <algorithm>

#include "common/build_info.h"
#include "dataset/partition/pair_counts.h"
#include "dataset/partition/shard_graph.h"
#include "dataset/partition/stored_maps.h"
#include "model/architecture.h"
#include "training/job_map.h"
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

std::vector<PartitionSize> estimate_sizes_with_pairs(const Dataset& dataset, const JobConfig& config,
                                                     const PartitionMap& map) {
  std::vector<PartitionSize> sizes = estimate_partition_sizes(dataset, map, is_linear_in_neighbors(config));
  add_pair_counts(dataset, map, sizes);
  return sizes;
}

}  // namespace

MapSizes estimate_map_sizes(const Dataset& dataset, const JobConfig& config, const PartitionMap& map) {
  MapSizes sizes{.partitions = estimate_sizes_with_pairs(dataset, config, map)};
  sizes.blocks = get_block_count(map) == map.partition_count
                     ? sizes.partitions
                     : estimate_sizes_with_pairs(dataset, config, get_block_map(map));
  if (dataset.get_info().node_count >= kMinSampledNodeCount) {
    sizes.sample = sample_graph(dataset);
  }
  return sizes;
}

proto::Layout make_layout(const Dataset& dataset, const JobConfig& config, const PartitionMap& map,
                          std::span<const PartitionTarget> targets, uint64_t replay_state_bytes) {
  return make_layout(dataset.get_info(), config, map, estimate_map_sizes(dataset, config, map), targets,
                     replay_state_bytes);
}

proto::Layout make_layout(const DatasetInfo& info, const JobConfig& config, const PartitionMap& map,
                          const MapSizes& sizes, std::span<const PartitionTarget> targets,
                          uint64_t replay_state_bytes) {
  proto::Layout layout;
  layout.set_replay_state_bytes(replay_state_bytes);
  layout.set_version(std::string(get_version()));
  layout.set_thread_count(config.threads);
  layout.set_node_count(info.node_count);
  *layout.mutable_partition_map() = encode_partition_map(map);
  const ModelSpec spec = make_model_spec(config, info);
  const auto estimate_partitions = [&](const ModelCosts& model) {
    return estimate_partition_resources(model, info, {sizes.blocks}, {sizes.partitions},
                                        get_block_partitions(map), sizes.sample);
  };
  const ModelSpec recomputing_spec = enable_recomputation(spec);
  const ModelCosts model(spec);
  const std::vector<ResourceEstimate> estimates = estimate_partitions(model);
  const std::vector<ResourceEstimate> recomputing_estimates =
      estimate_partitions(ModelCosts(recomputing_spec));
  const uint64_t replay_bytes = estimate_replay_record_bytes(model, replay_state_bytes);
  std::vector<uint64_t> full_bytes;
  std::vector<uint64_t> recomputing_bytes;
  for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
    const ResourceEstimate& estimate = estimates[partition];
    layout.add_expected_seconds(static_cast<float>(estimate.core_seconds_per_step));
    layout.add_training_seconds(static_cast<float>(estimate.training_core_seconds));
    layout.set_multiply_adds_per_step(layout.multiply_adds_per_step() + estimate.multiply_adds_per_step);
    layout.set_multiply_adds_per_evaluation(layout.multiply_adds_per_evaluation() +
                                            estimate.multiply_adds_per_evaluation);
    layout.add_relative_speeds(targets.empty() ? 1 : static_cast<float>(targets[partition].relative_speed));
    if (const size_t block_count = std::ranges::count(map.block_partitions, partition); block_count > 0) {
      layout.set_block_memory_bytes(
          std::max(layout.block_memory_bytes(), estimate.reserved_memory_bytes / block_count));
    }
    full_bytes.push_back(estimate.reserved_memory_bytes + replay_bytes);
    recomputing_bytes.push_back(recomputing_estimates[partition].reserved_memory_bytes + replay_bytes);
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
    const PartitionMap map =
        keeps_block_map(config, record.layout().partition_map(), targets.size())
            ? move_blocks(*dataset, config, previous, targets)
            : choose_partition_map(*dataset, previous, targets, is_linear_in_neighbors(config));
    return {make_layout(*dataset, config, map, targets)};
  } catch (const Error& error) {
    return {.error = error.what(), .is_dataset_unreadable = !dataset || is_dataset_read_error(error)};
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
}

}  // namespace halograph
