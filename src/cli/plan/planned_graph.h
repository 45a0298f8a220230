// The partitions that a job would get: counted from a dataset, or assumed from a graph's sizes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/plan/step_calibration.h"

namespace halograph {

// The default shares are those of the road-sensor graph.
struct GraphSizes {
  DatasetInfo info{.feature_count = 32, .output_count = 16};
  double cut_edge_share = 0.09;
  double halo_rows_per_node = 0.35;
  double training_share = 0.2;
  std::optional<uint64_t> max_degree;
};

struct PlannedGraph {
  DatasetInfo info;
  std::vector<PartitionSize> partitions;
  std::vector<ExchangeCounts> exchange_counts;  // by partition
  std::vector<PartitionSize> blocks;
  std::vector<ExchangeCounts> block_exchange_counts;
  std::vector<PartitionId> block_partitions;
  // Unknown unless every edge was read.
  std::optional<uint64_t> boundary_node_count;
  // Samples the block at typical_index, which has the median load.
  SampleSource make_sample;
  size_t typical_index = 0;
  std::optional<GraphSample> graph_sample = {};
  std::shared_ptr<Dataset> dataset = nullptr;  // null for assumed sizes
};

// Reads every edge, or only the samples of admission if there are over a billion. Writes the assignment files
// unless `assignment_directory` is empty.
PlannedGraph measure_dataset(const std::string& location, const JobConfig& config, int worker_count,
                             const std::filesystem::path& assignment_directory);

// Equal blocks, except that the last one has the node of the largest degree. Throws kInvalidArgument
// without a node count.
PlannedGraph divide_sizes(const GraphSizes& sizes, JobConfig config, int worker_count);

}  // namespace halograph
