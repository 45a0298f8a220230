// Computes layouts. These calls read the dataset, so they never run on the control thread.
#pragma once

#include <span>

#include "common/job_config.h"
#include "coordinator/interfaces/coordinator_environment.h"
#include "dataset/partition/partition_map.h"
#include "dataset/partition/partition_statistics.h"
#include "metadata.pb.h"
#include "training/graph_sample.h"

namespace halograph {

// What a layout needs of the dataset's files.
struct MapSizes {
  std::vector<PartitionSize> partitions;
  std::vector<PartitionSize> blocks;
  std::optional<GraphSample> sample;
};

// Of `config`, only is_linear_in_neighbors matters.
MapSizes estimate_map_sizes(const Dataset& dataset, const JobConfig& config, const PartitionMap& map);

// `config` is resolved. Without `targets`, every worker has the same speed.
proto::Layout make_layout(const Dataset& dataset, const JobConfig& config, const PartitionMap& map,
                          std::span<const PartitionTarget> targets = {}, uint64_t replay_state_bytes = 0);
proto::Layout make_layout(const DatasetInfo& info, const JobConfig& config, const PartitionMap& map,
                          const MapSizes& sizes, std::span<const PartitionTarget> targets = {},
                          uint64_t replay_state_bytes = 0);

// A layout, or why there is none.
struct LayoutResult {
  proto::Layout layout;
  std::string error;
  bool is_dataset_unreadable = false;
};

// Throws unless every file that planning reads is intact, and the dataset passes verify_file_sizes.
void verify_planning_files(const Dataset& dataset);

// Whether an error of planning on an open dataset comes from its files.
bool is_dataset_read_error(const Error& error);

// Rebalances the layout of `record` for `targets`. Without any, only its estimates change. Never throws.
LayoutResult plan_move_layout(const CoordinatorEnvironment& environment, const proto::JobRecord& record,
                              const JobConfig& config, std::span<const PartitionTarget> targets,
                              const std::vector<std::string>& dataset_roots);

}  // namespace halograph
