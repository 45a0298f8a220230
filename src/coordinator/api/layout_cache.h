// Plans the jobs of one request, which mostly have the same shape.
#pragma once

#include <map>
#include <string>
#include <tuple>

#include "coordinator/leader/layout_planner.h"

namespace halograph {

// Reads the dataset once per map, whatever the jobs' other settings. `dataset` must outlive it. Not
// thread-safe.
class LayoutCache {
 public:
  explicit LayoutCache(const Dataset& dataset) : dataset_(dataset) {}

  // As compute_job_map and make_layout.
  const PartitionMap& get_default_map(const JobConfig& config, uint32_t worker_count);
  proto::Layout plan_layout(const JobConfig& config, const PartitionMap& map);
  // As estimate_halo_row_count.
  double get_halo_row_count(const JobConfig& config, uint32_t block_count);

 private:
  const Dataset& dataset_;
  // By worker count, block count and is_linear_in_neighbors.
  std::map<std::tuple<uint32_t, uint32_t, bool>, PartitionMap> default_maps_;
  // By the serialized map and is_linear_in_neighbors.
  std::map<std::pair<std::string, bool>, MapSizes> map_sizes_;
  std::map<std::pair<uint32_t, bool>, double> halo_row_counts_;  // by block count and is_linear_in_neighbors
};

}  // namespace halograph
