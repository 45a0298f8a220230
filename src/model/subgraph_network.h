// GraphSAGE, GCN or GIN on one partition: what its passes share.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "model/activation_schedule.h"
#include "model/ordered_sum.h"
#include "model/subgraph_exchange.h"
#include "model/subgraph_features.h"
#include "model/subgraph_sampler.h"

namespace halograph {

// Whether every partition computes the halo rows of the first layer, on partitions with these total or mean
// row counts. That is exact, and removes the traffic of one point (journal/exact-savings.md).
bool should_compute_halo_rows(const ModelSpec& spec, double owned_count, double halo_count);

// Whether fresh passes compute the output layer as a MessageLayer.
bool uses_messages(const ModelSpec& spec, bool is_training);

// Whether fresh training passes can have SharedOutputs.
inline bool may_share_outputs(const ModelSpec& spec) {
  return !spec.pairs && uses_messages(spec, /*is_training=*/true);
}

// Assigns buffers to the points of a training pass with spec.recomputes_activations.
ActivationSchedule make_recomputation_schedule(const ModelSpec& spec);

// Rows that outlive a pass, because new pages are slow to touch. Only written pages take memory.
class RowBuffer {
 public:
  // The values are undefined if the buffer grows.
  float* reserve_rows(size_t row_count, size_t column_count) {
    if (values_.size() < row_count * column_count) {
      values_ = {};
      values_ = LargeVector<float>(row_count * column_count);
    }
    return values_.data();
  }

 private:
  LargeVector<float> values_;
};

struct SubgraphNetwork {
  // A collective call. `features` has the owned and halo rows. inputs.spec and `pool` must outlive the
  // network.
  SubgraphNetwork(const PlanInputs& inputs, Matrix feature_rows, StaticExchange& exchange,
                  ThreadPool& thread_pool);

  const ModelSpec& spec;
  ThreadPool& pool;
  std::shared_ptr<WorkspacePool> workspaces = WorkspacePool::get_shared_pool();
  SubgraphFeatures features;
  SubgraphPlans plans;
  StaleRows stale_rows;
  int first_cached_point = 0;         // see Model
  std::vector<SubgraphLayer> layers;  // as in NetworkPlan
  std::optional<MessageLayer> messages;
  std::optional<SubgraphSampler> sampler;
  std::optional<ActivationSchedule> recomputation;

  // The rest is the memory of the passes.
  std::vector<RowBuffer> point_buffers;
  RowBuffer outputs;        // and then their gradient
  RowBuffer output_parts;   // see OutputRound
  RowBuffer own_gradients;  // with the rows of all subgraphs
  // By point: its received slots if it is restored, and StaleRounds::active_masks.
  std::vector<RowBuffer> saved_slots;
  std::vector<LargeVector<uint8_t>> active_masks;
  Arena saved_rows;
  LargeVector<float> gradient_sums;
  OrderedSum ordered_sum;
};

}  // namespace halograph
