#include "model/automatic_modes.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "model/program_spec.h"

namespace halograph {
namespace {

ModelSpec make_sized_spec(const std::string& settings, uint64_t node_count = kMinApproximateNodeCount,
                          uint64_t train_count = kMinApproximateRowsPerUpdate) {
  ModelSpec spec = {.config = parse_job_config(nlohmann::json::parse(settings)),
                    .feature_count = 8,
                    .output_count = 4,
                    .node_count = node_count,
                    .train_count = train_count};
  attach_program(spec);
  return spec;
}

std::string describe_modes(ModelSpec spec) {
  spec.config = resolve_automatic_modes(spec);
  EXPECT_EQ(parse_job_config(format_job_config(spec.config)), spec.config);
  EXPECT_EQ(resolve_stored_modes(spec.config), spec.config);
  ModelSpec other_size = spec;
  other_size.node_count = other_size.train_count = spec.node_count < kMinApproximateNodeCount ? 1 << 30 : 1;
  EXPECT_EQ(resolve_automatic_modes(other_size), spec.config);
  return spec.config.exchange + " " + spec.config.precision;
}

TEST(AutomaticModesTest, AJobIsApproximateFromBothLimitsOn) {
  EXPECT_EQ(describe_modes(make_sized_spec("{}")), "corrected mixed");
  EXPECT_EQ(describe_modes(make_sized_spec("{}", kMinApproximateNodeCount - 1)), "exact fp32");
  EXPECT_EQ(describe_modes(make_sized_spec("{}", kMinApproximateNodeCount, kMinApproximateRowsPerUpdate - 1)),
            "exact fp32");
}

TEST(AutomaticModesTest, SettingsOverrideTheSize) {
  struct Case {
    const char* settings;
    const char* small_modes;
    const char* large_modes;
  };
  for (const auto& [settings, small_modes, large_modes] : std::vector<Case>{
           {R"({"staleness": 0})", "exact fp32", "exact fp32"},
           {R"({"staleness": 3, "guard": false, "synchronous_steps": 0})", "exact fp32", "exact fp32"},
           {R"({"staleness": 0, "precision": "mixed"})", "exact mixed", "exact mixed"},
           {R"({"staleness": 4})", "exact fp32", "corrected mixed"},
           {R"({"exchange": "exact"})", "exact fp32", "exact mixed"},
           {R"({"exchange": "corrected"})", "corrected fp32", "corrected mixed"},
           {R"({"guard": false})", "background fp32", "background mixed"},
           {R"({"guard": false, "wire_bits": 32})", "background fp32", "background mixed"},
           {R"({"correction": false})", "background fp32", "background mixed"},
           {R"({"wire_bits": 32})", "exact fp32", "exact mixed"},
           {R"({"wire_bits": 4})", "exact fp32", "corrected mixed"},
           {R"({"synchronous_steps": 5})", "corrected fp32", "corrected mixed"},
           {R"({"row_tolerance": 0.01})", "exact fp32", "corrected mixed"},
           {R"({"precision": "fp32"})", "exact fp32", "corrected fp32"},
           {R"({"precision": "int16"})", "exact fp32", "corrected int16"},
           {R"({"precision": "int16", "wire_bits": 32})", "exact fp32", "exact int16"},
           {R"({"precision": "int16", "exchange": "exact"})", "exact int16", "exact int16"},
           {R"({"precision": "int16", "staleness": 0})", "exact int16", "exact int16"},
           {R"({"precision": "int16", "guard": false})", "background int16", "background int16"},
           {R"({"precision": "bf16"})", "exact fp32", "corrected mixed"},
           {R"({"model": "gin", "early_stopping_evaluations": 3})", "exact fp32", "corrected mixed"},
           {R"({"model": "gat"})", "exact fp32", "corrected fp32"},
           {R"({"pre_norm": true})", "exact fp32", "corrected fp32"}}) {
    EXPECT_EQ(describe_modes(make_sized_spec(settings, 1000, 100)), small_modes) << settings;
    EXPECT_EQ(describe_modes(make_sized_spec(settings)), large_modes) << settings;
  }
}

TEST(AutomaticModesTest, TheExactStepsOfAnEarlierReleasesJobStayInFp32) {
  EXPECT_EQ(resolve_stored_modes({.precision = "int16"}).precision, "fp32");
  EXPECT_EQ(resolve_stored_modes({.staleness = 0, .precision = "int16"}).precision, "fp32");
  EXPECT_EQ(resolve_stored_modes({.guard = false, .precision = "int16"}).precision, "int16");
}

TEST(AutomaticModesTest, AForecastCountsTheSensorsOfEachWindowOfItsBatch) {
  ModelSpec spec = make_sized_spec("{}");
  spec.config.batch_size = 4;
  spec.series = SeriesInfo{.sensor_count = kMinApproximateRowsPerUpdate / 4};
  EXPECT_EQ(resolve_automatic_modes(spec).exchange, "corrected");
  spec.config.batch_size = 3;
  EXPECT_EQ(resolve_automatic_modes(spec).exchange, "exact");
}

}  // namespace
}  // namespace halograph
