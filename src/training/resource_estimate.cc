#include "training/resource_estimate.h"

#include <algorithm>

namespace halograph {

ResourceEstimate estimate_resources(const ModelSpec& spec, const PartitionSize& partition,
                                    uint32_t partition_count) {
  const JobConfig& config = spec.config;
  const uint64_t weight_count = get_weight_count(spec);
  const uint64_t value_bytes = config.precision == "bf16" ? 2 : 4;
  const uint64_t row_count = partition.node_count + partition.halo_row_count;
  const uint64_t channel_values = 2 * (config.layers - 1) * config.hidden * partition.halo_row_count;
  ResourceEstimate estimate;
  estimate.checkpoint_bytes = 16 * weight_count + 2 * channel_values;
  estimate.memory_bytes = (uint64_t{32} << 20) + 12 * partition.edge_count + 4 * channel_values +
                          row_count * spec.feature_count * (4 + 2 * value_bytes) +
                          row_count * config.layers * config.hidden * value_bytes + estimate.checkpoint_bytes;
  estimate.boundary_bytes_per_step =
      channel_values * config.wire_bits / 8 / (config.staleness >= 4 ? config.staleness : 1);
  estimate.all_reduce_bytes_per_step = 8 * weight_count * (partition_count - 1) / partition_count;
  estimate.compute_seconds_per_step =
      (6e-12 * value_bytes * weight_count * partition.node_count +
       2e-11 * value_bytes * config.layers * config.hidden * partition.edge_count) /
      std::max<double>(config.threads, 1);
  return estimate;
}

}  // namespace halograph
