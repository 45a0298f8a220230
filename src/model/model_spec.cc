#include "model/model_spec.h"

#include <functional>
#include <numeric>

#include "common/checksum.h"
#include "common/error.h"
#include "common/exchange_scheme.h"
#include "common/random.h"
#include "model/architecture.h"
#include "model/batch_spec.h"
#include "model/class_weights.h"
#include "model/forecast_spec.h"
#include "model/loss_function.h"
#include "model/metrics.h"
#include "model/pair_spec.h"
#include "model/whitened_optimizer.h"
#include "program/compiler.h"
#include "program/recomputation.h"

namespace halograph {
namespace {

size_t count_elements(const TensorSpec& tensor) {
  return std::accumulate(tensor.shape.begin(), tensor.shape.end(), size_t{1}, std::multiplies());
}

std::vector<TensorLayout> lay_out_tensors(const std::vector<TensorSpec>& tensors) {
  std::vector<TensorLayout> layouts;
  size_t offset = 0;
  for (const TensorSpec& tensor : tensors) {
    layouts.push_back({tensor.key, tensor.shape, offset, count_elements(tensor), tensor.is_constant_zero});
    offset += layouts.back().element_count;
  }
  return layouts;
}

}  // namespace

ModelSpec enable_recomputation(ModelSpec spec) {
  if (spec.config.recompute_activations != "off" && !std::exchange(spec.recomputes_activations, true) &&
      spec.program) {
    spec.program = std::make_shared<program::CompiledProgram>(add_recomputation(*spec.program));
  }
  return spec;
}

uint32_t get_node_output_width(const ModelSpec& spec) {
  if (!spec.pairs) {
    return spec.output_count;
  }
  return is_captured(spec.config) ? spec.program->graph[spec.program->evaluation.scores].width
                                  : spec.config.hidden;
}

void validate_model_spec(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  if ((count_model_inputs(spec) == 0 && !spec.schema.is_typed()) || spec.output_count == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "feature_count is {} and output_count is {}, expected at least 1 each", spec.feature_count,
                spec.output_count);
  }
  if (config.output_embeddings && !is_captured(config) && !spec.pairs && !is_hidden_layer(spec, 0)) {
    throw_error(ErrorCode::kInvalidArgument,
                "output_embeddings needs at least 2 layers or a linear head, but layers is 1");
  }
  if (spec.program && is_whitened(config)) {
    throw_error(ErrorCode::kInvalidArgument, "optimizer whitened does not support {}; use adam or adamw",
                is_captured(config)                              ? "a captured model"
                : spec.schema.is_typed()                         ? "a typed graph"
                : spec.series                                    ? "forecasting"
                : config.node_embeddings > 0                     ? "node_embeddings"
                : config.pre_norm                                ? "pre_norm"
                : get_architecture(spec).make_factory != nullptr ? "batch_size with model " + config.model
                                                                 : "model " + config.model);
  }
  // Their first layer's cached rows would be parameters of earlier steps.
  if (config.node_embeddings > 0 && find_implied_exchange_scheme(config) == ExchangeScheme::kBackground) {
    throw_error(ErrorCode::kInvalidArgument,
                "exchange={} with guard={} and correction={} refreshes cached rows in the background, which "
                "node_embeddings do not support; set exchange to exact or corrected",
                config.exchange, config.guard ? "on" : "off", config.correction ? "on" : "off");
  }
  validate_pair_spec(spec);
  validate_series_spec(spec);
  validate_batch_spec(spec);
  validate_architecture(spec);
  validate_loss(spec);
  validate_class_weights(spec);
  if (const SelectionMetric metric = get_selection_metric(spec);
      metric.is_higher_better && config.target_metric > 1) {
    throw_error(ErrorCode::kInvalidArgument, "target_metric is {}, but {} is at most 1", config.target_metric,
                metric.key);
  }
}

std::vector<TensorLayout> get_tensor_layouts(const ModelSpec& spec) {
  return lay_out_tensors(list_model_tensors(spec));
}

std::vector<TensorLayout> get_encoder_layouts(const ModelSpec& spec) {
  return lay_out_tensors(list_encoder_tensors(spec));
}

size_t get_weight_count(const ModelSpec& spec) {
  const TensorLayout last = get_tensor_layouts(spec).back();
  return last.offset + last.element_count;
}

std::vector<float> make_initial_weights(const ModelSpec& spec) {
  std::vector<float> weights;
  for (const TensorSpec& tensor : list_model_tensors(spec)) {
    const uint64_t tensor_seed = compute_hash(tensor.key, spec.config.seed);
    for (size_t index = 0, count = count_elements(tensor); index < count; ++index) {
      const float fraction = convert_to_unit_interval(hash_keys(tensor_seed, index));
      weights.push_back(tensor.initial_minimum +
                        fraction * (tensor.initial_maximum - tensor.initial_minimum));
    }
  }
  if (is_whitened(spec.config)) {
    mirror_hidden_units(spec, weights);
  }
  return weights;
}

Bytes compute_weights_digest(std::span<const float> weights) { return compute_sha256(view_bytes(weights)); }

}  // namespace halograph
