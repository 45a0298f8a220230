#include "coordinator/api/layout_cache.h"

#include "model/architecture.h"
#include "training/automatic_blocks.h"
#include "training/job_map.h"
#include "training/trainer.h"

namespace halograph {

const PartitionMap& LayoutCache::get_default_map(const JobConfig& config, uint32_t worker_count) {
  const std::tuple key(worker_count, choose_block_count(config, worker_count),
                       is_linear_in_neighbors(config));
  if (!default_maps_.contains(key)) {
    default_maps_.emplace(key, compute_job_map(dataset_, config, worker_count));
  }
  return default_maps_.at(key);
}

proto::Layout LayoutCache::plan_layout(const JobConfig& config, const PartitionMap& map) {
  const std::pair key(encode_partition_map(map).SerializeAsString(), is_linear_in_neighbors(config));
  if (!map_sizes_.contains(key)) {
    map_sizes_.emplace(key, estimate_map_sizes(dataset_, config, map));
  }
  return make_layout(dataset_.get_info(), config, map, map_sizes_.at(key));
}

double LayoutCache::get_halo_row_count(const JobConfig& config, uint32_t block_count) {
  const std::pair key(block_count, is_linear_in_neighbors(config));
  if (!halo_row_counts_.contains(key)) {
    halo_row_counts_.emplace(key, estimate_halo_row_count(dataset_, config, block_count));
  }
  return halo_row_counts_.at(key);
}

}  // namespace halograph
