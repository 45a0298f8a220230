#include "model/subgraph_network.h"

#include "model/architecture.h"
#include "model/input_projection.h"
#include "model/optimizer.h"
#include "model/subgraph_rows.h"

namespace halograph {

// The only point of a 2-layer model is its last, where few rows travel anyway. No boundary has a point for
// the input projection.
bool should_compute_halo_rows(const ModelSpec& spec, double owned_count, double halo_count) {
  // Up to the hidden width, a halo row's features cost about as much as its exchange would. This limits the
  // halo's further feature values, per value of the owned rows in one hidden layer.
  constexpr double kMaxExcessInputsPerHiddenValue = 8;
  const double hidden_width = pad_column_count(spec.config.hidden);
  const double excess_input_count = halo_count * (pad_column_count(spec.feature_count) - hidden_width);
  return spec.config.input_projection ||
         (spec.config.layers >= 3 &&
          excess_input_count <= kMaxExcessInputsPerHiddenValue * owned_count * hidden_width);
}

// The optimizer's statistics need the layer's input.
bool uses_messages(const ModelSpec& spec, bool is_training) {
  const JobConfig& config = spec.config;
  return config.layers > 1 && !has_linear_head(spec) && get_architecture(spec).dense_name.empty() &&
         get_node_output_width(spec) < config.hidden && !(is_training && is_whitened(config));
}

ActivationSchedule make_recomputation_schedule(const ModelSpec& spec) {
  return make_checkpointed_schedule(static_cast<int>(count_plan_layers(spec)) - 1);
}

SubgraphNetwork::SubgraphNetwork(const PlanInputs& inputs, Matrix feature_rows, StaticExchange& exchange,
                                 ThreadPool& thread_pool)
    : spec(inputs.spec),
      pool(thread_pool),
      features(inputs, std::move(feature_rows), exchange, pool),
      plans(make_subgraph_plans(inputs, exchange, pool)),
      first_cached_point(inputs.computes_halo_rows && !spec.config.input_projection ? 1 : 0) {
  const LocalGraph& graph = inputs.graph;
  if (inputs.has_stale_training) {
    stale_rows = {graph.owned_count,
                  graph.interior_begin,
                  LargeVector<InputNodeId>(graph.input_node_ids.begin() + graph.owned_count,
                                           graph.input_node_ids.end()),
                  {inputs.mean_halo_rows.begin(), inputs.mean_halo_rows.end()}};
  }
  size_t sum_count = 0;
  for (int index = spec.config.input_projection ? kInputProjectionIndex : 0; index < spec.config.layers;
       ++index) {
    // Its sums follow those of the layer whose visits compute it.
    if (index + 1 == spec.config.layers && uses_messages(spec, /*is_training=*/false)) {
      messages.emplace(spec, sum_count);
    }
    layers.emplace_back(spec, index, layers.empty() && features.is_sparse(), sum_count);
  }
  saved_slots.resize(layers.size() - 1);
  active_masks.resize(layers.size() - 1);
  if (spec.config.steps == 0) {
    return;
  }
  gradient_sums.resize(sum_count);
  if (is_whitened(spec.config) && plans.fresh_training) {
    sampler.emplace(spec, plans, features);
  }
  if (spec.recomputes_activations) {
    recomputation = make_recomputation_schedule(spec);
  }
}

}  // namespace halograph
