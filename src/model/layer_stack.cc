#include "model/layer_stack.h"

#include <utility>

#include "model/architecture.h"
#include "model/optimizer.h"

namespace halograph {

LayerStack::LayerStack(const ModelSpec& spec, const PartitionRows& rows, CsrMatrix in_edges,
                       bool is_inference_only, TileScheduler& scheduler, StaticExchange& exchange)
    : last_index_(static_cast<int>(spec.config.layers) - 1),
      interior_begin_(rows.interior_begin),
      parameters_(spec, rows.features.get_matrix().get_view().type, rows.position, rows.owned_count,
                  scheduler),
      context_{.spec = spec,
               .element_type = rows.features.get_matrix().get_view().type,
               .is_inference_only = is_inference_only,
               .owned_count = rows.owned_count,
               .halo_count = rows.halo_count,
               .input_node_ids = rows.input_node_ids,
               .training_rows = rows.training_rows,
               .features = rows.features.get_matrix(),
               .partial_means = rows.partial_means,
               .edge_features = rows.edge_features,
               .training_step = training_step_,
               .scheduler = scheduler,
               .parameters = parameters_} {
  if (is_whitened(spec.config) && !is_inference_only) {
    context_.input_sampler = &input_sampler_.emplace(context_);
  }
  factory_ = make_layer_factory(context_, std::move(in_edges), exchange);
  make_layers();
}

void LayerStack::set_int8_enabled(bool is_enabled) {
  const bool was_quantized = is_quantized();
  context_.is_int8_enabled = is_enabled;
  if (is_quantized() != was_quantized) {
    output_layers_ = {};
    hidden_layers_.clear();
    hidden_rows_.clear();
    parameters_.clear_parameters();
    make_layers();
  }
}

void LayerStack::make_layers() {
  hidden_rows_.reserve(last_index_);
  LayerOptions options{.input = &context_.features};
  for (; options.index < last_index_; ++options.index) {
    const ElementType type = factory_->has_quantized_inputs() ? ElementType::kUint8 : context_.element_type;
    options.reusable_output = &hidden_rows_.emplace_back(context_, type).activations.get_matrix();
    hidden_layers_.push_back(factory_->make_layer(options));
    options.input = std::exchange(options.reusable_output, nullptr);
  }
  for (const RowForm form : {RowForm::kHidden, RowForm::kTransformed}) {
    options.can_exchange_messages = form == RowForm::kTransformed && last_index_ > 0;
    for (const bool is_training : {false, true}) {
      options.computes_training_rows = is_training;
      if (!is_training || !context_.is_inference_only) {
        output_layers_[is_training][static_cast<size_t>(form)] = factory_->make_layer(options);
      }
    }
  }
}

Layer& LayerStack::get_layer(int index, RowForm form) const {
  return index < last_index_ ? *hidden_layers_[index]
                             : *output_layers_[training_step_.has_value()][static_cast<size_t>(form)];
}

uint32_t LayerStack::get_exchange_width(int point, RowForm form) const {
  const uint32_t message_width = get_exchanged_message_width(context_.spec, get_layer(point + 1, form), form);
  return message_width > 0 ? message_width : context_.spec.config.hidden;
}

ExchangePoint LayerStack::make_exchange_point(int point, Boundary& boundary) {
  Layer& consumer = get_layer(point + 1, boundary.get_row_form());
  return {context_, point, interior_begin_, boundary, *hidden_layers_[point], consumer, hidden_rows_[point]};
}

// A source pass of the first layer. It needs no exchange, because every partition has its halo's features.
template <typename Body>
void LayerStack::run_feature_pass(RowForm form, const Body& body) {
  Layer& layer = get_layer(0, form);
  if (layer.is_input_precomputed()) {
    return;
  }
  const LocalRowId owned_count = context_.owned_count;
  for (const RowRange rows :
       {RowRange{0, owned_count}, RowRange{owned_count, owned_count + context_.halo_count}}) {
    context_.scheduler.run_tiles(rows, [&](const Tile& tile) { body(layer, tile); });
  }
}

Layer& LayerStack::run_forward_passes(std::span<const float> weights, std::optional<Step> training_step,
                                      Boundary& boundary, LargeVector<float>* embeddings) {
  training_step_ = training_step;
  context_.scheduler.start_model_pass();
  context_.head_embeddings = has_linear_head(context_.spec) ? std::exchange(embeddings, nullptr) : nullptr;
  parameters_.load_weights(weights, training_step.has_value());
  run_feature_pass(boundary.get_row_form(), [&](Layer& layer, const Tile& tile) {
    layer.compute_messages(tile, context_.features.get_rows(tile.get_rows()));
  });
  for (int point = 0; point < last_index_; ++point) {
    make_exchange_point(point, boundary).run_forward_pass(point + 1 == last_index_ ? embeddings : nullptr);
  }
  return get_layer(last_index_, boundary.get_row_form());
}

void LayerStack::sample_inputs(RowForm form, std::span<float> statistics) const {
  check_invariant(input_sampler_ && form == RowForm::kHidden, "a pass with statistics exchanges hidden rows");
  for (int index = 0; index <= last_index_; ++index) {
    input_sampler_->sample_layer(
        index, get_layer(index, form),
        index == 0 ? context_.features : hidden_rows_[index - 1].activations.get_matrix(), statistics);
  }
}

void LayerStack::run_backward_passes(Boundary& boundary, std::span<float> gradient) {
  for (int point = last_index_ - 1; point >= 0; --point) {
    make_exchange_point(point, boundary).run_backward_pass();
  }
  get_layer(0, boundary.get_row_form()).finish_output_gradient();
  run_feature_pass(boundary.get_row_form(),
                   [](Layer& layer, const Tile& tile) { layer.propagate_gradient(tile, {}); });
  parameters_.collect_gradient(gradient);
}

}  // namespace halograph
