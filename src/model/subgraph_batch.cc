#include "model/subgraph_batch.h"

#include <algorithm>

#include "model/batch_spec.h"
#include "model/subgraph_rows.h"

namespace halograph {
namespace {

// A pass is planned for a single use, so it omits SharedOutputs and SubgraphSums, which cost more to plan
// than they save.
SubgraphPlans plan_batch(const SubgraphNetwork& network, const SubgraphBatches& batches, ReceptiveField field,
                         StaticExchange& exchange) {
  AggregationMatrix matrix = {std::move(field.edges)};
  matrix.row_scales.resize(batches.row_scales.empty() ? 0 : field.graph.owned_count);
  std::ranges::transform(std::span(field.graph.partition_rows).first(matrix.row_scales.size()),
                         matrix.row_scales.begin(), [&](LocalRowId row) { return batches.row_scales[row]; });
  return make_subgraph_plans({.spec = network.spec,
                              .graph = field.graph,
                              .matrix = matrix,
                              .mean_terms = field.mean_terms,
                              .mean_halo_rows = field.mean_halo_rows,
                              .computes_halo_rows = batches.shape.computes_last_rows,
                              .has_any_means = batches.shape.has_any_means,
                              .has_fresh_training = true,
                              .field_levels = field.levels},
                             exchange, network.pool);
}

}  // namespace

SubgraphBatches::SubgraphBatches(const PlanInputs& inputs, AggregationMatrix matrix)
    : shape{.hop_count = static_cast<uint32_t>(count_plan_layers(inputs.spec) - 1),
            .computes_last_rows = inputs.computes_halo_rows,
            .has_any_means = inputs.has_any_means},
      row_scales(std::move(matrix.row_scales)),
      selector{BatchSampler(inputs.spec, inputs.graph),
               ReceptiveFieldFinder(shape, inputs.graph, std::move(matrix.edges), inputs.mean_terms,
                                    inputs.mean_halo_rows),
               static_cast<double>(count_batches(inputs.spec))} {}

BatchScope::BatchScope(SubgraphNetwork& network, const SubgraphBatches& batches, ReceptiveField field,
                       bool has_statistics, StaticExchange& exchange)
    : network_(network), other_plans_(plan_batch(network, batches, std::move(field), exchange)) {
  if (has_statistics) {
    network.sampler.emplace(network.spec, other_plans_, network.features);
  }
  std::swap(network.plans, other_plans_);
}

BatchScope::~BatchScope() {
  std::swap(network_.plans, other_plans_);
  network_.features.release_field_lists();
}

}  // namespace halograph
