#include "model/layer_stack.h"

#include <utility>

#include "model/architecture.h"
#include "model/optimizer.h"

namespace halograph {

LayerStack::LayerStack(const ModelSpec& spec, const PartitionRows& rows, CsrMatrix in_edges,
                       const TrainingSetup* setup, TileScheduler& scheduler, StaticExchange& exchange)
    : last_index_(static_cast<int>(spec.config.layers) - 1),
      rows_(rows),
      precision_(spec),
      parameters_(spec, scheduler),
      context_{.spec = spec,
               .is_inference_only = setup == nullptr,
               .owned_count = rows.owned_count,
               .halo_count = rows.halo_count,
               .grid = rows.grid,
               .input_node_ids = rows.input_node_ids,
               .training_rows = rows.training_rows,
               .features = rows.features,
               .partial_means = rows.partial_means,
               .edge_features = rows.edge_features,
               .training_step = training_step_,
               .scheduler = scheduler,
               .parameters = parameters_,
               .has_halo_outputs = rows.has_halo_outputs && setup != nullptr,
               .setup = setup} {
  if (is_whitened(spec.config) && setup != nullptr) {
    context_.input_sampler = &input_sampler_.emplace(context_);
  }
  if (setup != nullptr && accepts_int16(spec)) {
    context_.centered_linear = &centered_linear_;
  }
  factory_ = make_layer_factory(context_, std::move(in_edges), exchange);
  context_.setup = nullptr;
  make_layers();
}

void LayerStack::make_layers() {
  hidden_rows_.reserve(last_index_);
  LayerOptions options{.input = &context_.features, .computes_halo_rows = context_.has_halo_outputs};
  for (; options.index < last_index_; ++options.index) {
    options.reusable_output = &hidden_rows_.emplace_back(context_).activations;
    spare_memory_.push_back(options.reusable_output->get_spare_bytes());
    hidden_layers_.push_back(factory_->make_layer(options));
    options.computes_halo_rows = false;
    options.input = std::exchange(options.reusable_output, nullptr);
  }
  for (const PassKind kind : {PassKind::kInference, PassKind::kFreshTraining, PassKind::kStaleTraining}) {
    options.computes_training_rows = kind != PassKind::kInference;
    options.can_exchange_messages = allows_messages(kind) && last_index_ > 0;
    if (kind == PassKind::kInference || !context_.is_inference_only) {
      output_layers_[static_cast<size_t>(kind)] = factory_->make_layer(options);
    }
  }
}

// The optimizer's statistics need the layer's input.
bool LayerStack::allows_messages(PassKind kind) const {
  return kind == PassKind::kInference || (kind == PassKind::kFreshTraining && !input_sampler_);
}

Layer& LayerStack::get_layer(int index) const {
  return index < last_index_ ? *hidden_layers_[index] : *output_layers_[static_cast<size_t>(pass_kind_)];
}

std::unique_ptr<ExchangePoint> LayerStack::make_exchange_point(int point, const Boundary& boundary,
                                                               LargeVector<float>* embeddings,
                                                               ExchangePoint* deferred_point) {
  const PointContext context = {
      context_,          point,     get_layer(point), get_layer(point + 1), hidden_rows_[point],
      gradient_buffers_, embeddings};
  if (point < get_first_cached_point()) {
    return make_computed_point(context, boundary.fresh, rows_.mean_plan ? &*rows_.mean_plan : nullptr);
  }
  if (boundary.stale != nullptr) {
    return make_stale_point(context, *boundary.stale, point - get_first_cached_point(), deferred_point);
  }
  if (const RowPlan* plan = context.consumer.get_row_plan()) {
    return make_fresh_point(context, boundary.fresh, *plan, allows_messages(pass_kind_));
  }
  const bool precedes_loss = training_step_ && point + 1 == last_index_;
  return make_fresh_point(context, boundary.fresh, precedes_loss ? rows_.loss_plan : rows_.full_plan,
                          allows_messages(pass_kind_));
}

// A source pass of the first layer. It needs no exchange, because every partition has its halo's features.
template <typename Body>
void LayerStack::run_feature_pass(const Body& body) {
  Layer& layer = get_layer(0);
  if (layer.is_input_precomputed()) {
    return;
  }
  for (const TileOrder* tiles : {&context_.grid.owned_tiles, &context_.grid.halo_tiles}) {
    context_.scheduler.run_tiles(*tiles, [&](const Tile& tile) { body(layer, tile); });
  }
}

Layer& LayerStack::run_forward_passes(std::span<const float> weights, std::optional<Step> training_step,
                                      const Boundary& boundary, LargeVector<float>* embeddings) {
  training_step_ = training_step;
  pass_kind_ = !training_step   ? PassKind::kInference
               : boundary.stale ? PassKind::kStaleTraining
                                : PassKind::kFreshTraining;
  if (training_step && std::exchange(training_kind_, pass_kind_) != pass_kind_) {
    gradient_buffers_.release_matrices();
  }
  context_.is_stale_pass = boundary.stale != nullptr;
  context_.head_embeddings = has_linear_head(context_.spec) ? std::exchange(embeddings, nullptr) : nullptr;
  context_.pass_type = context_.is_stale_pass ? precision_.select_stale_type(weights) : ElementType::kFloat32;
  if (centered_linear_ != nullptr) {
    centered_linear_->start_pass(weights, spare_memory_);
  }
  parameters_.load_weights(weights, training_step.has_value(), context_.pass_type);
  run_feature_pass([&](Layer& layer, const Tile& tile) {
    layer.compute_messages(tile, context_.features.get_rows(tile.get_rows()));
  });
  std::unique_ptr<ExchangePoint> deferred_point;
  for (int point = 0; point < last_index_; ++point) {
    const bool is_last = point + 1 == last_index_;
    auto current_point =
        make_exchange_point(point, boundary, is_last ? embeddings : nullptr, deferred_point.get());
    const bool defers_dropout = boundary.stale != nullptr && boundary.denoises_rows && !is_last;
    if (defers_dropout) {
      current_point->defer_dropout();
    }
    current_point->run_forward_pass();
    deferred_point = defers_dropout ? std::move(current_point) : nullptr;
  }
  return get_layer(last_index_);
}

void LayerStack::sample_inputs(std::span<float> statistics) const {
  check_invariant(input_sampler_.has_value(), "only the whitened optimizer has statistics");
  for (int index = 0; index <= last_index_; ++index) {
    input_sampler_->sample_layer(index, get_layer(index),
                                 index == 0 ? context_.features : hidden_rows_[index - 1].activations,
                                 statistics);
  }
}

void LayerStack::run_backward_passes(const Boundary& boundary, std::span<float> gradient) {
  for (int point = last_index_ - 1; point >= 0; --point) {
    make_exchange_point(point, boundary)->run_backward_pass();
  }
  run_feature_pass([](Layer& layer, const Tile& tile) { layer.propagate_gradient(tile, {}); });
  parameters_.collect_gradient(gradient);
  if (centered_linear_ != nullptr && centered_linear_->is_active()) {
    centered_linear_->collect_gradient(gradient);
  }
}

}  // namespace halograph
