// Runs one Model per partition of a TestGraph, each on its own thread, with exact exchange through memory.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "model/model.h"
#include "tests/model/test_graph.h"

namespace halograph {

struct PartitioningOptions {
  // Partition p owns the nodes from first_nodes[p] to first_nodes[p + 1], or to the end.
  std::vector<uint32_t> first_nodes = {0};
  int thread_count = 1;
  // Otherwise training passes read caches, which hold current rows.
  bool is_fresh = false;
  // Above 1, each pass is repeated this many times and requires only that share of the halo gradients. The
  // others come from earlier repetitions, as in a stale exchange with constant weights.
  uint32_t gradient_phase_count = 1;
};

struct GradientResult {
  double loss = 0;
  std::vector<float> gradient;
  std::vector<float> statistics;
};

// In node order, or summed over the partitions.
struct EvaluationResult {
  std::vector<double> sums;
  std::vector<float> scores;
  std::vector<float> embeddings;
};

// Also checks that the models follow the call order of boundary.h.
class PartitionedModel {
 public:
  PartitionedModel(const ModelSpec& spec, const TestGraph& graph, const PartitioningOptions& options);
  ~PartitionedModel();

  GradientResult compute_gradient(std::span<const float> weights, Step step, size_t statistic_count = 0);
  int64_t count_exchanged_points() const;
  // These count all passes so far: the waits of one partition, and the fresh values of all.
  int64_t count_waits() const;
  int64_t count_sent_values() const;
  int64_t count_round_values() const;  // as in Model, summed over the partitions
  // A training pass whose wait for other partitions with index `wait_index` throws.
  void run_aborted_pass(std::span<const float> weights, int64_t wait_index);
  // Without `has_outputs`, only the sums are computed.
  EvaluationResult evaluate_nodes(std::span<const float> weights, bool has_outputs = true);

 private:
  class Partition;
  struct SharedState;

  void run_partitions(const std::function<void(Partition&, size_t index)>& body);

  ModelSpec spec_;
  std::unique_ptr<SharedState> shared_;
};

}  // namespace halograph
