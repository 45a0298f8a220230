#include "coordinator/leader/layout_planner.h"

#include <algorithm>

#include "training/resource_estimate.h"
#include "training/trainer.h"

namespace halograph {

proto::Layout make_layout(const Dataset& dataset, const JobConfig& config, const PartitionMap& map,
                          std::span<const PartitionTarget> targets) {
  proto::Layout layout;
  layout.mutable_partition_map()->set_partition_count(map.partition_count);
  layout.mutable_partition_map()->mutable_shard_partitions()->Add(map.shard_partitions.begin(),
                                                                  map.shard_partitions.end());
  const ModelSpec spec = make_model_spec(config, dataset.get_info());
  const std::vector<PartitionSize> sizes = estimate_partition_sizes(dataset, map);
  for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
    const ResourceEstimate estimate = estimate_resources(spec, sizes[partition], map.partition_count);
    layout.add_expected_seconds(static_cast<float>(estimate.compute_seconds_per_step));
    layout.add_relative_speeds(targets.empty() ? 1 : static_cast<float>(targets[partition].relative_speed));
    layout.set_worker_memory_bytes(std::max(layout.worker_memory_bytes(), estimate.memory_bytes));
  }
  return layout;
}

LayoutResult plan_move_layout(const CoordinatorEnvironment& environment, const proto::JobRecord& record,
                              const JobConfig& config, std::span<const PartitionTarget> targets) {
  try {
    const std::unique_ptr<Dataset> dataset =
        environment.open_dataset(record.dataset_location(), {.expected_checksum = record.dataset_checksum()});
    const PartitionMap previous = decode_partition_map(record.layout().partition_map());
    return {make_layout(*dataset, config, rebalance_partition_map(*dataset, previous, targets), targets)};
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
}

PartitionMap decode_partition_map(const proto::PartitionMap& message) {
  return {message.partition_count(), {message.shard_partitions().begin(), message.shard_partitions().end()}};
}

}  // namespace halograph
