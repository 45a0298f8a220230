#include "model/architecture_settings.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "model/architecture.h"
#include "model/export.h"
#include "model/optimizer_defaults.h"
#include "model/program_spec.h"
#include "tests/model/partitioned_model.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr TestGraphOptions kGraphOptions = {.has_edge_weights = true, .edge_feature_count = 2};

// Nothing if the settings are refused.
std::optional<ModelSpec> try_make_spec(const json& settings) {
  try {
    ModelSpec spec{.config = parse_job_config(settings),
                   .feature_count = kGraphOptions.feature_count,
                   .output_count = kGraphOptions.class_count,
                   .dataset_has_edge_weights = true,
                   .edge_feature_count = kGraphOptions.edge_feature_count};
    spec.config = resolve_job_config(resolve_optimizer_defaults(spec), /*cores_per_worker=*/1);
    spec.config.precision = "fp32";  // The others round the same function.
    attach_program(spec);
    validate_model_spec(spec);
    return spec;
  } catch (const Error&) {
    return std::nullopt;
  }
}

json make_settings(const Architecture& architecture) {
  return {{"model", architecture.name},
          {"hidden", 8},
          {"edge_weights", architecture.edge_weights != EdgeWeightSupport::kNone}};
}

std::vector<float> compute_scores(const ModelSpec& spec, std::span<const float> weights) {
  TestGraph graph = make_test_graph(kGraphOptions);
  // GCN refuses self-loops with different weights.
  std::erase_if(graph.edges, [](const TestEdge& edge) { return edge.source == edge.destination; });
  return PartitionedModel(spec, graph, {}).evaluate_nodes(weights).scores;
}

// A setting may select a program instead of the built-in passes, whose sums have another order.
bool has_equal_scores(const ModelSpec& spec, const ModelSpec& other, std::span<const float> weights,
                      const std::vector<float>& scores) {
  const float tolerance = (spec.program == nullptr) == (other.program == nullptr) ? 0 : 1e-5F;
  return get_weight_count(other) == weights.size() &&
         testing::Value(compute_scores(other, weights),
                        testing::Pointwise(testing::FloatNear(tolerance), scores));
}

// A new job setting fails this test if it changes the forward pass and describe_architecture lacks it.
TEST(ArchitectureSettingsTest, AreExactlyTheJobSettingsThatChangeTheScores) {
  // The first applies to the features before a Model receives them. No value below is a valid program.
  // The test graph has no pairs to decode and no series.
  std::set<std::string_view> effective_names = {"standardize", "program", "decoder",
                                                "window",      "horizon", "time_features"};
  for (const Architecture* architecture : list_architectures()) {
    const ModelSpec spec = try_make_spec(make_settings(*architecture)).value_or(ModelSpec());
    const std::vector<float> weights = make_initial_weights(spec);
    const std::vector<float> scores = compute_scores(spec, weights);
    for (const JobConfigField& field : get_job_config_fields()) {
      std::vector<json> values = {true, false, 2, 0.5};
      values.insert(values.end(), field.choices.begin(), field.choices.end());
      for (const json& value : values) {
        json settings = make_settings(*architecture);
        settings[field.name] = value;
        const std::optional<ModelSpec> other = try_make_spec(settings);
        if (other && !has_equal_scores(spec, *other, weights, scores)) {
          effective_names.insert(field.name);
          EXPECT_FALSE(list_architecture_conflicts(spec, *other).empty()) << settings;
        }
      }
    }
  }
  for (const JobConfigField& field : get_job_config_fields()) {
    EXPECT_EQ(is_architecture_setting(field.name), effective_names.contains(field.name)) << field.name;
  }
}

TEST(ArchitectureSettingsTest, PairModelsWithDifferentDecodersConflict) {
  ModelSpec spec = try_make_spec({{"hidden", 8}}).value_or(ModelSpec());
  spec.pairs.emplace();
  ModelSpec other = spec;
  EXPECT_THAT(list_architecture_conflicts(spec, other), testing::IsEmpty());
  other.config.decoder = "dot";
  EXPECT_THAT(list_architecture_conflicts(spec, other), testing::SizeIs(1));
}

TEST(ArchitectureSettingsTest, ForecastingModelsWithDifferentWindowSettingsConflict) {
  ModelSpec spec = try_make_spec({{"hidden", 8}}).value_or(ModelSpec());
  spec.series.emplace();
  EXPECT_THAT(list_architecture_conflicts(spec, spec), testing::IsEmpty());
  std::vector<ModelSpec> others(3, spec);
  ++others[0].config.window;
  ++others[1].config.horizon;
  others[2].config.time_features = "day";
  for (const ModelSpec& other : others) {
    EXPECT_THAT(list_architecture_conflicts(spec, other), testing::SizeIs(1));
  }
}

TEST(ArchitectureSettingsTest, TensorsImplyOnlyTheRecordedValues) {
  for (const Architecture* architecture : list_architectures()) {
    for (unsigned option_bits = 0; option_bits < 256; ++option_bits) {
      json settings = make_settings(*architecture);
      settings.update(
          {{"layers", (option_bits & 1) != 0 ? 3 : 1}, {"heads", (option_bits & 2) != 0 ? 2 : 1}});
      int bit_index = 2;
      for (const char* name : {"layer_norm", "residual", "linear_residual", "input_projection", "linear_head",
                               "edge_features"}) {
        settings[name] = (option_bits >> bit_index++ & 1) != 0;
      }
      if (const std::optional<ModelSpec> spec = try_make_spec(settings)) {
        const WeightsHeader header =
            decode_weights_header(encode_safetensors(*spec, make_initial_weights(*spec)));
        json inferred = infer_architecture(header.shapes);
        const json recorded = parse_architecture(header.architecture);
        if (architecture == &kTransformerArchitecture) {
          inferred.emplace("heads", recorded.at("heads"));
        }
        for (const char* name : {"residual", "pre_norm", "edge_weights", "standardize"}) {
          inferred.emplace(name, recorded.at(name));
        }
        if (!is_hidden_layer(*spec, 0) && !has_hidden_input(*spec, 0)) {
          inferred.emplace("hidden", recorded.at("hidden"));
        }
        EXPECT_EQ(inferred, describe_architecture(*spec)) << settings;
      }
    }
  }
}

TEST(ArchitectureSettingsTest, RefusesAnUnknownSettingAndOtherText) {
  EXPECT_THAT([] { parse_architecture(R"({"activation": "gelu"})"); },
              throws_error(ErrorCode::kInvalidArgument, "activation"));
  for (const char* text : {"", "[]", R"({"model": [[]]})"}) {
    EXPECT_THAT([&] { parse_architecture(text); }, throws_error(ErrorCode::kInvalidArgument, "JSON object"));
  }
}

}  // namespace
}  // namespace halograph
