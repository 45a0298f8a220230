#include <gmock/gmock.h>

#include "common/random.h"
#include "model/architecture.h"
#include "model/model.h"
#include "tests/model/relative_error.h"
#include "tests/support/idle_boundary.h"

namespace halograph {
namespace {

class RecordingBoundary final : public IdleBoundary {
 public:
  void write_embeddings(int /*point*/, const RowTile& tile) override {
    sent_values.insert(sent_values.end(), tile.values, tile.values + tile.rows.get_row_count() * tile.stride);
  }

  std::vector<float> sent_values;
};

// A ring whose rows all count as boundary rows.
LocalGraph make_ring() {
  constexpr LocalRowId kRowCount = 300;
  LocalGraph graph{
      .owned_count = kRowCount, .interior_begin = kRowCount, .edge_offsets = {0}, .feature_count = 1};
  for (LocalRowId row = 0; row < kRowCount; ++row) {
    graph.input_node_ids.push_back(row);
    graph.edge_sources.push_back((row + 1) % kRowCount);
    graph.edge_offsets.push_back(row + 1);
    graph.features.push_back(convert_to_unit_interval(hash_keys(1, row)));
    graph.targets.splits.push_back(Split::kTrain);
    graph.targets.classes.push_back(static_cast<int32_t>(row % 2));
  }
  return graph;
}

struct PassResult {
  std::vector<float> sent_values;
  std::vector<float> gradient;
};

PassResult run_stale_pass(const JobConfig& config, bool denoises_rows) {
  ModelSpec spec{config, 1, 2};
  spec.config.exchange = "background";
  spec.recomputes_activations = config.recompute_activations == "on";
  RecordingBoundary boundary;
  ThreadPool pool(1);
  std::vector<float> gradient(get_weight_count(spec));
  make_model(spec, make_ring(), boundary, pool)
      ->compute_gradient(make_initial_weights(spec), 3, {boundary, &boundary, denoises_rows}, gradient);
  return {boundary.sent_values, gradient};
}

TEST(DenoisedRowsTest, SentRowsHaveNoDropoutAndTheOwnersPassIsUnchanged) {
  for (const char* model : {"sage", "gcn", "gin"}) {
    for (const bool has_options : {false, true}) {
      SCOPED_TRACE(fmt::format("model={} has_options={}", model, has_options));
      JobConfig config = {.model = model, .hidden = 24, .dropout = 0.5, .precision = "fp32"};
      config.layer_norm = config.residual = has_options;
      const PassResult denoised = run_stale_pass(config, /*denoises_rows=*/true);
      const PassResult noisy = run_stale_pass(config, /*denoises_rows=*/false);
      config.dropout = 0;
      EXPECT_EQ(denoised.gradient, noisy.gradient);
      EXPECT_NE(denoised.sent_values, noisy.sent_values);
      EXPECT_THAT(denoised.sent_values,
                  testing::Pointwise(testing::FloatNear(1e-6),
                                     run_stale_pass(config, /*denoises_rows=*/false).sent_values));
    }
  }
}

TEST(DenoisedRowsTest, RecomputationRepeatsBothRoundingsOfInt16Activations) {
  for (const bool has_layer_norm : {false, true}) {
    JobConfig config = {
        .layers = 8, .hidden = 24, .dropout = 0.3, .layer_norm = has_layer_norm, .precision = "int16"};
    const PassResult expected = run_stale_pass(config, /*denoises_rows=*/true);
    config.recompute_activations = "on";
    const PassResult result = run_stale_pass(config, /*denoises_rows=*/true);
    EXPECT_EQ(result.gradient, expected.gradient);
    EXPECT_EQ(result.sent_values, expected.sent_values);
  }
}

TEST(DenoisedRowsTest, Int16ActivationsKeepTheirValues) {
  const auto compute_gradient = [](const char* precision) {
    return run_stale_pass({.hidden = 24, .dropout = 0.5, .precision = precision}, /*denoises_rows=*/true)
        .gradient;
  };
  const std::vector<float> expected = compute_gradient("fp32");
  EXPECT_LT(compute_relative_error(compute_gradient("int16"),
                                   std::vector<double>(expected.begin(), expected.end())),
            0.01);
}

}  // namespace
}  // namespace halograph
