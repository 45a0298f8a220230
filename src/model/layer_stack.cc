#include "model/layer_stack.h"

#include <utility>

#include "model/architecture.h"
#include "model/optimizer.h"

namespace halograph {

LayerStack::LayerStack(const ModelSpec& spec, const PartitionRows& rows, CsrMatrix in_edges,
                       bool is_inference_only, TileScheduler& scheduler, StaticExchange& exchange)
    : last_index_(static_cast<int>(spec.config.layers) - 1),
      rows_(rows),
      parameters_(spec, scheduler),
      context_{.spec = spec,
               .is_inference_only = is_inference_only,
               .owned_count = rows.owned_count,
               .halo_count = rows.halo_count,
               .grid = rows.grid,
               .input_node_ids = rows.input_node_ids,
               .training_rows = rows.training_rows,
               .features = rows.features,
               .edge_features = rows.edge_features,
               .training_step = training_step_,
               .scheduler = scheduler,
               .parameters = parameters_},
      inference_schedule_(make_inference_schedule(spec)),
      training_schedule_(!is_inference_only ? make_training_schedule(spec) : ActivationSchedule()) {
  if (is_whitened(spec.config) && !is_inference_only) {
    context_.input_sampler = &input_sampler_.emplace(context_);
  }
  factory_ = make_layer_factory(context_, std::move(in_edges), exchange);
  allocate_buffers();
  make_layers();
}

void LayerStack::allocate_buffers() {
  const uint32_t row_count = context_.owned_count + context_.halo_count;
  const uint32_t width = context_.spec.config.hidden;
  activation_buffers_.resize(
      std::max(inference_schedule_.activation_buffer_count, training_schedule_.activation_buffer_count));
  for (Matrix& buffer : activation_buffers_) {
    buffer = Matrix(ElementType::kFloat32, row_count, width);
  }
  normalized_buffers_.resize(training_schedule_.normalized_buffer_count);
  for (Matrix& buffer : normalized_buffers_) {
    buffer = Matrix(ElementType::kFloat32, context_.owned_count, width);
  }
}

void LayerStack::make_layers() {
  hidden_rows_.reserve(last_index_);
  LayerOptions options{.input = &context_.features};
  for (; options.index < last_index_; ++options.index) {
    HiddenRows& rows = hidden_rows_.emplace_back(context_);
    rows.is_restored = training_schedule_.is_restored(options.index);
    assign_buffers(inference_schedule_.forward_tasks[options.index]);
    options.normalized_output = &rows.normalized;
    hidden_layers_.push_back(factory_->make_layer(options));
    options.normalized_output = nullptr;
    options.input = &rows.activations;
  }
  inference_output_layer_ = factory_->make_layer(options);
  if (!context_.is_inference_only) {
    options.computes_training_rows = true;
    training_output_layer_ = factory_->make_layer(options);
  }
}

void LayerStack::assign_buffers(const PointTask& task) {
  const auto share_buffer = [](const std::vector<Matrix>& buffers, int index) {
    return index == PointTask::kNoBuffer ? Matrix() : buffers[index].share_memory();
  };
  hidden_rows_[task.point].activations = share_buffer(activation_buffers_, task.activation_buffer);
  hidden_rows_[task.point].normalized = share_buffer(normalized_buffers_, task.normalized_buffer);
}

void LayerStack::release_fresh_buffers() {
  gradient_buffers_.release_matrices();
  for (HiddenRows& rows : hidden_rows_) {
    rows.received_rows = Matrix();
  }
}

bool LayerStack::defers_dropout(int point, const Boundary& boundary) const {
  return boundary.stale != nullptr && boundary.denoises_rows && point + 1 < last_index_;
}

Layer& LayerStack::get_layer(int index) const {
  return index < last_index_ ? *hidden_layers_[index]
                             : *(training_step_ ? training_output_layer_ : inference_output_layer_);
}

std::unique_ptr<ExchangePoint> LayerStack::make_exchange_point(int point, const Boundary& boundary,
                                                               LargeVector<float>* embeddings,
                                                               ExchangePoint* deferred_point) {
  const PointContext context = {
      context_,          point,     get_layer(point), get_layer(point + 1), hidden_rows_[point],
      gradient_buffers_, embeddings};
  if (boundary.stale != nullptr) {
    return make_stale_point(context, *boundary.stale, deferred_point);
  }
  const bool precedes_loss = training_step_ && point + 1 == last_index_;
  return make_fresh_point(context, boundary.fresh, precedes_loss ? rows_.loss_plan : rows_.full_plan);
}

// A source pass of the first layer. It needs no exchange, because every partition has its halo's features.
template <typename Body>
void LayerStack::run_feature_pass(const Body& body) {
  Layer& layer = get_layer(0);
  for (const TileOrder* tiles : {&context_.grid.owned_tiles, &context_.grid.halo_tiles}) {
    context_.scheduler.run_tiles(*tiles, [&](const Tile& tile) { body(layer, tile); });
  }
}

Layer& LayerStack::run_forward_passes(std::span<const float> weights, std::optional<Step> training_step,
                                      const Boundary& boundary, LargeVector<float>* embeddings,
                                      std::span<float> statistics) {
  training_step_ = training_step;
  context_.head_embeddings = has_linear_head(context_.spec) ? std::exchange(embeddings, nullptr) : nullptr;
  parameters_.load_weights(weights, training_step.has_value());
  run_feature_pass([&](Layer& layer, const Tile& tile) {
    layer.compute_messages(tile, context_.features.get_rows(tile.get_rows()));
  });
  std::unique_ptr<ExchangePoint> deferred_point;
  for (int point = 0; point < last_index_; ++point) {
    assign_buffers((training_step ? training_schedule_ : inference_schedule_).forward_tasks[point]);
    const bool is_last = point + 1 == last_index_;
    auto current_point =
        make_exchange_point(point, boundary, is_last ? embeddings : nullptr, deferred_point.get());
    if (defers_dropout(point, boundary)) {
      current_point->defer_dropout();
    }
    current_point->run_forward_pass();
    sample_layer(point, statistics);
    deferred_point = defers_dropout(point, boundary) ? std::move(current_point) : nullptr;
  }
  return get_layer(last_index_);
}

void LayerStack::sample_layer(int index, std::span<float> statistics) const {
  if (!statistics.empty()) {
    check_invariant(input_sampler_.has_value(), "only the whitened optimizer has statistics");
    input_sampler_->sample_layer(index, get_layer(index),
                                 index == 0 ? context_.features : hidden_rows_[index - 1].activations,
                                 statistics);
  }
}

void LayerStack::compute_normalized_rows(int point) {
  const auto compute_tile = [&](Tile tile) {
    const MatrixView output = tile.allocate_rows(ElementType::kFloat32, context_.spec.config.hidden);
    get_layer(point).compute_output(tile, output);
  };
  context_.scheduler.run_tiles(context_.grid.owned_tiles, compute_tile);
}

void LayerStack::run_backward_passes(const Boundary& boundary, std::span<float> gradient) {
  for (const PointTask& task : training_schedule_.backward_tasks) {
    assign_buffers(task);
    if (task.kind == PointTask::Kind::kNormalize) {
      compute_normalized_rows(task.point);
    } else if (task.kind == PointTask::Kind::kRestore) {
      make_exchange_point(task.point, boundary)->restore_activations();
    } else {
      make_exchange_point(task.point, boundary)->run_backward_pass();
    }
  }
  run_feature_pass([](Layer& layer, const Tile& tile) { layer.propagate_gradient(tile, {}); });
  parameters_.collect_gradient(gradient);
}

}  // namespace halograph
