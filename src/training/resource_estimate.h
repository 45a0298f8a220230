// Predictions of what one worker needs for a job.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "dataset/partition/partition_statistics.h"
#include "model/model_spec.h"
#include "program/program_cost.h"
#include "training/graph_sample.h"

namespace halograph {

// What the partitions of a job have in common.
struct JobLayout {
  uint32_t partition_count = 1;
  double training_share = 0.2;
  // Means over the partitions. They decide which rows travel, and whether they are relayed.
  double mean_node_count = 0;
  double mean_neighbor_count = 0;
  RowCounts mean_rows;
  // Without it, estimates assume a graph with locality, and reservations the worst case.
  std::optional<GraphSample> sample = {};
};

// Upper bounds for a partition whose edges were not read, if training nodes are spread evenly.
ExchangeCounts bound_exchange_counts(const PartitionSize& partition, double training_share);

// `counts` has one element per partition. If it is empty, their bounds apply.
JobLayout make_job_layout(const DatasetInfo& info, std::span<const PartitionSize> partitions,
                          std::span<const ExchangeCounts> counts = {});

struct ResourceEstimate {
  uint64_t memory_bytes = 0;  // peak resident size, with loading and checkpoints, without connections
  // What admission requires: the memory at the bounds of the counts, a margin, and the connections.
  uint64_t reserved_memory_bytes = 0;
  uint64_t checkpoint_bytes = 0;
  uint64_t result_bytes = 0;                   // what the final checkpoint adds
  uint64_t boundary_bytes_per_step = 0;        // with those relayed for others
  uint64_t boundary_bytes_per_fresh_step = 0;  // as in the synchronous start
  uint64_t boundary_bytes_per_evaluation = 0;
  uint64_t all_reduce_bytes_per_step = 0;
  uint64_t connection_count = 0;  // to other workers
  // On one nominal core with this host's instruction set. It ranks partitions; `plan` calibrates it.
  double core_seconds_per_step = 0;
  // The part of it that is proportional to the partition's training nodes or pairs.
  double training_core_seconds = 0;
  // Of the dense products and the aggregations, which set the limit in a job's profile.
  double multiply_adds_per_step = 0;
  double multiply_adds_per_evaluation = 0;
};

// `spec.config` is resolved. Without `counts`, their bounds apply.
ResourceEstimate estimate_resources(const ModelSpec& spec, const PartitionSize& partition,
                                    const JobLayout& layout,
                                    const std::optional<ExchangeCounts>& counts = {});

// What depends on the model alone. It takes several passes over a program, so a job's partitions share it.
struct ModelCosts {
  explicit ModelCosts(const ModelSpec& model_spec);

  const ModelSpec& spec;
  size_t weight_count;
  size_t output_weight_count;  // those that a step may apply to the training nodes alone
  // Only of a program. The step of a job without steps is its evaluation.
  std::optional<program::PassCost> step_cost;
  program::PassCost evaluation_cost;
  program::MemoryCost memory_cost;
  double forecast_count = 0;  // the times in the result of a forecasting job
};

ResourceEstimate estimate_resources(const ModelCosts& model, const PartitionSize& partition,
                                    const JobLayout& layout,
                                    const std::optional<ExchangeCounts>& counts = {});

// The same graph as blocks or as partitions. `counts` is as in make_job_layout.
struct GraphParts {
  std::span<const PartitionSize> sizes;
  std::span<const ExchangeCounts> counts = {};
};

// By partition. `block_partitions` has the partition of each block.
std::vector<ResourceEstimate> estimate_partition_resources(const ModelCosts& model, const DatasetInfo& info,
                                                           const GraphParts& blocks,
                                                           const GraphParts& partitions,
                                                           std::span<const PartitionId> block_partitions,
                                                           const std::optional<GraphSample>& sample);

// What a replay reserves in addition, if its model state has `state_bytes` with the record and the maps.
uint64_t estimate_replay_record_bytes(const ModelCosts& model, uint64_t state_bytes);

}  // namespace halograph
