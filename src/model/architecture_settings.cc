#include "model/architecture_settings.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "model/architecture.h"
#include "model/pair_spec.h"

namespace halograph {
namespace {

using nlohmann::json;

std::string format_setting_value(const json& value) {
  if (value.is_boolean()) {
    return value == true ? "on" : "off";
  }
  constexpr size_t kMaxLength = 80;
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  return text.size() > kMaxLength ? text.substr(0, kMaxLength) + "..." : text;
}

// The layer type with the most tensors among those whose first layer is complete in `shapes`, or null.
const Architecture* find_layer_type(const TensorShapes& shapes) {
  const Architecture* best_match = nullptr;
  size_t max_tensor_count = 0;
  for (const Architecture* architecture : list_architectures()) {
    const std::vector<TensorSpec> tensors =
        architecture->list_tensors({{.model = std::string(architecture->name)}, 1, 1}, 0);
    if (tensors.size() > max_tensor_count &&
        std::ranges::all_of(tensors, [&](const TensorSpec& tensor) { return shapes.contains(tensor.key); })) {
      best_match = architecture;
      max_tensor_count = tensors.size();
    }
  }
  return best_match;
}

json describe_layers(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  const bool has_own_residual = get_architecture(spec).has_own_residual;
  const Standardization standardization = get_used_standardization(spec);
  const std::string standardize =
      standardization.is_identity() ? "off" : format_standardization(standardization).dump();
  if (is_captured(config)) {
    return {{"model", config.model},
            {"program", config.program},
            {"edge_features", reads_edge_feature_columns(spec)},
            {"standardize", standardize}};
  }
  return {{"model", config.model},
          {"layers", config.layers},
          {"hidden", config.hidden},
          {"heads", config.heads},
          {"layer_norm", uses_layer_norm(spec)},
          {"residual", uses_residual(spec) && (has_own_residual || !config.linear_residual)},
          {"linear_residual", config.linear_residual && !has_own_residual},
          {"pre_norm", config.pre_norm},
          {"input_projection", config.input_projection},
          {"linear_head", has_linear_head(spec) ? "on" : "off"},
          {"edge_weights", uses_edge_weights(spec)},
          {"edge_features", reads_edge_feature_columns(spec)},
          {"standardize", standardize}};
}

}  // namespace

json describe_architecture(const ModelSpec& spec) {
  json architecture = describe_layers(spec);
  if (spec.pairs) {
    architecture["decoder"] = spec.config.decoder;
  }
  if (spec.config.node_embeddings > 0) {
    architecture["node_embeddings"] = spec.config.node_embeddings;
  }
  if (spec.series) {
    architecture.update({{"window", spec.config.window},
                         {"horizon", spec.config.horizon},
                         {"time_features", spec.config.time_features}});
  }
  return architecture;
}

bool is_architecture_setting(std::string_view name) {
  static const json settings = describe_architecture({});
  return settings.contains(name) || name == "program" || name == "decoder" || name == "node_embeddings" ||
         is_window_setting(name);
}

bool is_window_setting(std::string_view name) {
  return name == "window" || name == "horizon" || name == "time_features";
}

json parse_architecture(std::string_view text) {
  json architecture = json::parse(text, /*cb=*/nullptr, /*allow_exceptions=*/false);
  if (!architecture.is_object() || std::ranges::any_of(architecture, &json::is_structured)) {
    throw_error(ErrorCode::kInvalidArgument, "the architecture of the weights is not a flat JSON object");
  }
  for (const auto& item : architecture.items()) {
    if (!is_architecture_setting(item.key())) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the architecture of the weights has the setting {:?}, which this release does not support",
                  item.key());
    }
  }
  // Releases before 0.4.0 had no such setting.
  if (architecture.contains("residual")) {
    architecture.emplace("pre_norm", false);
  }
  return architecture;
}

std::vector<std::string> list_architecture_conflicts(const ModelSpec& trained, const ModelSpec& job) {
  json expected = describe_architecture(trained);
  if (!is_hidden_layer(trained, 0) && !has_hidden_input(trained, 0) && !trained.pairs) {
    expected.erase("hidden");
  }
  json actual = describe_architecture(job);
  // A description omits this setting if it is 0.
  expected["node_embeddings"] = trained.config.node_embeddings;
  actual["node_embeddings"] = job.config.node_embeddings;
  std::vector<std::string> conflicts;
  for (const auto& [name, value] : expected.items()) {
    if (value != actual.value(name, value)) {
      conflicts.push_back(fmt::format("{} is {} in the weights, but {} in the job", name,
                                      format_setting_value(value), format_setting_value(actual.at(name))));
      if ((name == "edge_weights" && !job.dataset_has_edge_weights) ||
          (name == "edge_features" && job.edge_feature_count == 0)) {
        conflicts.back() += ", whose dataset has none";
      }
    }
  }
  return conflicts;
}

json infer_architecture(const TensorShapes& shapes) {
  const Architecture* layer_type = find_layer_type(shapes);
  if (layer_type == nullptr) {
    return json::object();
  }
  int layer_count = 1;
  while (shapes.contains(format_layer_key(layer_count, layer_type->keys.neighbor_weight))) {
    ++layer_count;
  }
  const bool has_head = shapes.contains("lin.weight");
  const bool has_residual_weight = shapes.contains("convs.0.res.weight");
  json settings = {
      {"model", layer_type->name},
      {"layers", layer_count},
      {"heads", 1},
      {"layer_norm", std::ranges::any_of(shapes, [](const auto& entry) { return is_norm_key(entry.first); })},
      {"linear_residual", has_residual_weight && !layer_type->has_own_residual},
      {"input_projection", shapes.contains("lin_in.weight")},
      {"linear_head", has_head ? "on" : "off"},
      {"edge_features", layer_type->edge_features == EdgeFeatureUse::kMessages ||
                            shapes.contains("convs.0.lin_edge.weight") ||
                            shapes.contains(format_decoder_key("lin_edge.weight"))}};
  if (layer_type->has_own_residual) {
    settings["residual"] = has_residual_weight;
  }
  const auto read_dimension = [&](const char* name, const std::string& key, size_t index) {
    if (const auto entry = shapes.find(key); entry != shapes.end() && index < entry->second.size()) {
      settings[name] = entry->second[index];
    }
  };
  read_dimension("heads", "convs.0.att_src", 1);
  read_dimension("heads", "convs.0.att", 1);
  if (layer_type == &kTransformerArchitecture) {
    settings.erase("heads");
  }
  read_dimension("hidden",
                 layer_count > 1 || has_head ? format_layer_key(0, layer_type->keys.bias) : "lin_in.bias", 0);
  return settings;
}

}  // namespace halograph
