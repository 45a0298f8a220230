#include "model/architecture.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "common/error.h"
#include "common/random.h"
#include "model/dense_layer.h"
#include "model/forecast_spec.h"
#include "model/input_projection.h"
#include "model/layer_decorator.h"
#include "model/layer_norm.h"
#include "model/layer_program.h"
#include "model/pair_spec.h"
#include "model/program_spec.h"
#include "model/residual.h"
#include "model/typed_layers.h"
#include "program/compiler.h"

namespace halograph {
namespace {

std::unique_ptr<Layer> add_model_options(const ModelContext& context, const LayerOptions& options,
                                         std::unique_ptr<Layer> layer) {
  const ModelSpec& spec = context.spec;
  if (has_residual(spec, options.index)) {
    layer = add_residual(context, options, std::move(layer), format_residual_key(spec, options.index));
  }
  if (has_layer_norm(spec, options.index)) {
    layer = add_layer_norm(context, options, std::move(layer), format_norm_name(options.index));
  }
  if (has_linear_head(spec) && options.index + 1 == spec.config.layers) {
    layer = add_dense_layer(context, options, std::move(layer), kHeadName, /*is_head=*/true);
  }
  return layer;
}

}  // namespace

std::span<const Architecture* const> list_architectures() {
  static constexpr std::array kArchitectures = {
      &kSageArchitecture, &kGcnArchitecture,   &kGatArchitecture,        &kGinArchitecture,
      &kGineArchitecture, &kGatv2Architecture, &kTransformerArchitecture};
  return kArchitectures;
}

const Architecture& get_architecture(const ModelSpec& spec) {
  // It has no layers; see program_spec.h.
  static constexpr Architecture kProgramArchitecture = {.name = kProgramModel};
  if (is_captured(spec.config)) {
    return kProgramArchitecture;
  }
  for (const Architecture* architecture : list_architectures()) {
    if (architecture->name == spec.config.model) {
      return *architecture;
    }
  }
  throw_error(ErrorCode::kInvalidArgument, "model is '{}', which is not a supported layer type",
              spec.config.model);
}

void validate_architecture(const ModelSpec& spec) {
  if (spec.config.precision == "mixed" && !uses_subgraphs(spec)) {
    throw_error(ErrorCode::kInvalidArgument,
                "precision mixed supports only the built-in sage, gcn and gin, without pre_norm, "
                "node_embeddings or a forecast; "
                "pass --precision auto");
  }
  if (is_captured(spec.config)) {
    return validate_program_spec(spec);
  }
  const JobConfig& config = spec.config;
  const Architecture& architecture = get_architecture(spec);
  if (uses_edge_weights(spec) && architecture.edge_weights == EdgeWeightSupport::kNone) {
    throw_error(ErrorCode::kInvalidArgument,
                "the dataset has edge weights, which model {} would ignore; pass --edge-weights off",
                config.model);
  }
  if (architecture.edge_features == EdgeFeatureUse::kMessages && !uses_edge_features(spec)) {
    throw_error(ErrorCode::kInvalidArgument, "model {} needs edge features, but {}", config.model,
                config.edge_features
                    ? "the dataset has none; prepare it with edge_features.npy or --edge-feature-columns"
                    : "edge_features is off");
  }
  if (config.layer_norm && config.hidden == 1) {
    throw_error(ErrorCode::kInvalidArgument,
                "layer_norm turns a row of hidden=1 into a constant; raise hidden");
  }
  if (architecture.validate_spec != nullptr) {
    architecture.validate_spec(spec);
  }
}

std::vector<std::string> describe_unused_settings(const ModelSpec& spec) {
  if (is_captured(spec.config)) {
    return describe_unused_inputs(spec);
  }
  const JobConfig& config = spec.config;
  const Architecture& architecture = get_architecture(spec);
  std::vector<std::string> notes;
  if (config.dropout > 0 && !is_hidden_layer(spec, 0) && !config.input_projection &&
      !architecture.has_own_dropout) {
    notes.emplace_back("--dropout has no effect, because the model has no hidden layer.");
  }
  if (config.precision == "int16" && !uses_subgraphs(spec)) {
    notes.emplace_back("--precision int16 has no effect, because this model computes in fp32.");
  }
  if (config.layer_norm && !uses_layer_norm(spec)) {
    notes.emplace_back("--layer-norm has no effect, because the model has no hidden layer.");
  }
  if (config.residual && !uses_residual(spec)) {
    notes.emplace_back(
        "--residual has no effect, because no layer has a hidden input and a hidden output; "
        "--linear-residual applies to every layer.");
  }
  if (spec.edge_feature_count > 0 && config.edge_features && !uses_edge_features(spec)) {
    notes.push_back(count_decoder_features(spec) > 0
                        ? fmt::format("The decoder reads each pair's own features, but model {} ignores "
                                      "those of the edges around it; --model gine uses them.",
                                      config.model)
                        : fmt::format("Model {} ignores the dataset's edge features; --model gat, gatv2, "
                                      "transformer and gine use them.",
                                      config.model));
  }
  return notes;
}

std::vector<TensorSpec> list_encoder_tensors(const ModelSpec& spec) {
  if (is_captured(spec.config)) {
    return list_program_tensors(spec);
  }
  if (spec.schema.is_typed()) {
    return list_typed_tensors(spec);
  }
  std::vector<TensorSpec> tensors;
  for (int index = 0; index < spec.config.layers; ++index) {
    std::ranges::move(get_architecture(spec).list_tensors(spec, index), std::back_inserter(tensors));
    if (const std::string key = format_residual_key(spec, index); !key.empty()) {
      tensors.push_back(
          make_glorot_tensor(key, {get_output_width(spec, index), get_input_width(spec, index)}));
    }
    if (has_layer_norm(spec, index)) {
      append_layer_norm_tensors(format_norm_name(index), spec.config.hidden, tensors);
    }
  }
  if (spec.config.input_projection) {
    append_dense_tensors(kInputProjectionName, count_model_inputs(spec), spec.config.hidden, tensors);
  }
  if (has_linear_head(spec)) {
    append_dense_tensors(kHeadName, spec.config.hidden, get_node_output_width(spec), tensors);
  }
  std::ranges::sort(tensors, {}, &TensorSpec::key);
  return tensors;
}

std::vector<TensorSpec> list_model_tensors(const ModelSpec& spec) {
  std::vector<TensorSpec> tensors = list_encoder_tensors(spec);
  std::ranges::move(list_decoder_tensors(spec), std::back_inserter(tensors));
  return tensors;
}

std::vector<AffineKeys> list_affine_keys(const ModelSpec& spec, int layer_index) {
  const Architecture& architecture = get_architecture(spec);
  const ConvolutionKeys& keys = architecture.keys;
  std::vector<AffineKeys> maps;
  const auto append_dense_layer = [&](std::string_view name, AffineInput input = AffineInput::kDenseInput) {
    maps.push_back({input, {fmt::format("{}.weight", name)}, fmt::format("{}.bias", name)});
  };
  if (layer_index == 0 && spec.config.input_projection) {
    append_dense_layer(kInputProjectionName, AffineInput::kFeatures);
  }
  // A sum of edge messages is not linear in the rows, so the layer stores it.
  maps.push_back({architecture.edge_features == EdgeFeatureUse::kMessages ? AffineInput::kDenseInput
                                                                          : AffineInput::kAggregate,
                  {format_layer_key(layer_index, keys.neighbor_weight)},
                  format_layer_key(layer_index, keys.bias)});
  if (!keys.self_weight.empty()) {
    maps.back().weights.push_back(format_layer_key(layer_index, keys.self_weight));
  }
  if (has_linear_residual(spec) && architecture.dense_name.empty()) {
    maps.back().weights.push_back(format_residual_key(spec, layer_index));
  }
  if (!architecture.dense_name.empty()) {
    append_dense_layer(format_layer_key(layer_index, architecture.dense_name));
  }
  if (has_linear_head(spec) && layer_index + 1 == spec.config.layers) {
    append_dense_layer(kHeadName);
  }
  return maps;
}

std::unique_ptr<LayerFactory> make_layer_factory(const ModelContext& context, CsrMatrix in_edges,
                                                 StaticExchange& exchange) {
  std::unique_ptr<LayerFactory> factory = decorate_layers(
      context, get_architecture(context.spec).make_factory(context, std::move(in_edges), exchange),
      add_model_options);
  return context.spec.config.input_projection ? add_input_projection(context, std::move(factory))
                                              : std::move(factory);
}

bool uses_edge_features(const ModelSpec& spec) {
  return spec.edge_feature_count > 0 && spec.config.edge_features &&
         (is_captured(spec.config) ? spec.program->get_input_width(program::Opcode::kEdgeFeatures) > 0
                                   : get_architecture(spec).edge_features != EdgeFeatureUse::kNone);
}

bool reads_edge_feature_columns(const ModelSpec& spec) {
  return uses_edge_features(spec) || count_decoder_features(spec) > 0;
}

bool uses_edge_weights(const ModelSpec& spec) {
  return spec.dataset_has_edge_weights && spec.config.edge_weights;
}

bool uses_layer_norm(const ModelSpec& spec) {
  return spec.config.layer_norm &&
         std::ranges::any_of(list_model_tensors(spec), is_norm_key, &TensorSpec::key);
}

bool uses_residual(const ModelSpec& spec) {
  return has_residual(spec, 0) || (spec.config.layers > 1 && has_residual(spec, 1));
}

Standardization get_used_standardization(const ModelSpec& spec) {
  Standardization standardization = spec.standardization;
  if (!reads_edge_feature_columns(spec)) {
    standardization.edge_features.clear();
  }
  return standardization;
}

bool is_norm_key(std::string_view key) { return key.find("norms.") != std::string_view::npos; }

// The projection of a mean of features is not the mean of their projections.
bool is_linear_in_neighbors(const JobConfig& config) {
  return get_architecture({config}).has_linear_aggregation && !config.input_projection &&
         !needs_layer_program(config);
}

bool uses_subgraphs(const ModelSpec& spec) {
  return !spec.program && !spec.schema.is_typed() && get_architecture(spec).has_linear_aggregation;
}

std::string format_residual_key(const ModelSpec& spec, int layer_index) {
  return has_linear_residual(spec) ? format_layer_key(layer_index, "res.weight") : "";
}

bool has_linear_residual(const ModelSpec& spec) {
  return spec.config.linear_residual || (spec.config.residual && get_architecture(spec).has_own_residual);
}

bool has_layer_norm(const ModelSpec& spec, int layer_index) {
  return spec.config.layer_norm && is_hidden_layer(spec, layer_index);
}

bool has_residual(const ModelSpec& spec, int layer_index) {
  return has_linear_residual(spec) ||
         ((spec.config.residual || spec.config.pre_norm) && has_hidden_input(spec, layer_index) &&
          is_hidden_layer(spec, layer_index));
}

bool has_hidden_input(const ModelSpec& spec, int layer_index) {
  return layer_index > 0 || spec.config.input_projection;
}

bool has_linear_head(const ModelSpec& spec) {
  const std::string& setting = spec.config.linear_head;
  return setting == "on" || (setting == "auto" && get_architecture(spec).prefers_linear_head);
}

// A GCN output layer scales each prediction with the node's degree.
JobConfig add_default_layers(const ModelSpec& spec) {
  JobConfig config = spec.config;
  if (config.model == "gcn" && spec.task == Task::kRegression && config.linear_head == "auto") {
    config.linear_head = "on";
  }
  return config;
}

bool is_hidden_layer(const ModelSpec& spec, int layer_index) {
  return layer_index + 1 < spec.config.layers || has_linear_head(spec);
}

uint32_t get_input_width(const ModelSpec& spec, int layer_index) {
  return has_hidden_input(spec, layer_index) ? spec.config.hidden : count_model_inputs(spec);
}

uint32_t get_output_width(const ModelSpec& spec, int layer_index) {
  return is_hidden_layer(spec, layer_index) ? spec.config.hidden : get_node_output_width(spec);
}

Dropout make_hidden_dropout(const ModelSpec& spec, Step step, int layer_index) {
  return {hash_keys(spec.config.seed, step, layer_index), static_cast<float>(spec.config.dropout)};
}

std::string format_norm_name(int layer_index) { return fmt::format("norms.{}", layer_index); }

std::string format_layer_key(int layer_index, std::string_view name) {
  return fmt::format("convs.{}.{}", layer_index, name);
}

TensorSpec make_linear_tensor(std::string key, std::vector<int64_t> shape, uint32_t input_width) {
  const float bound = 1 / std::sqrt(static_cast<float>(input_width));
  return {std::move(key), std::move(shape), -bound, bound};
}

TensorSpec make_glorot_tensor(std::string key, std::vector<int64_t> shape) {
  const float bound = std::sqrt(6 / static_cast<float>(shape.at(shape.size() - 2) + shape.back()));
  return {std::move(key), std::move(shape), -bound, bound};
}

}  // namespace halograph
