#include <gtest/gtest.h>

#include <algorithm>

#include "model/architecture.h"
#include "model/model.h"
#include "tests/support/idle_boundary.h"

namespace halograph {
namespace {

constexpr uint32_t kHiddenWidth = 64;

// Its only halo row is a stale copy in which every ReLU is inactive.
class InactiveHaloBoundary final : public IdleBoundary {
 public:
  void read_halo_embeddings(int /*point*/, const RowTile& tile) override {
    std::fill_n(tile.values, kHiddenWidth, -1.0F);
  }
  std::vector<RowRange> get_required_gradient_rows(int /*point*/) const override { return {{1, 2}}; }
  void write_halo_gradients(int /*point*/, const RowTile& tile) override {
    halo_gradient.assign(tile.values, tile.values + kHiddenWidth);
  }

  std::vector<float> halo_gradient;
};

TEST(HaloGradientTest, IncludesTheDropoutMaskButNotTheStaleReluDerivative) {
  constexpr InputNodeId kHaloNode = 41;
  constexpr Step kStep = 3;
  const ModelSpec spec{{.layers = 2, .hidden = kHiddenWidth, .dropout = 0.5, .exchange = "background"}, 1, 2};
  LocalGraph graph{.owned_count = 1,
                   .halo_count = 1,
                   .interior_begin = 1,
                   .input_node_ids = {0, kHaloNode},
                   .edge_offsets = {0, 1},
                   .edge_sources = {1},
                   .feature_count = 1,
                   .features = {1},
                   .targets = {{Split::kTrain}, {0}},
                   .neighbors = {{.halo_rows = {1}, .boundary_rows = {0}}}};
  InactiveHaloBoundary boundary;
  ThreadPool pool(1);
  std::vector<float> gradient(get_weight_count(spec));

  make_model(spec, std::move(graph), boundary, pool)
      ->compute_gradient(make_initial_weights(spec), kStep, {boundary, &boundary}, gradient);

  ASSERT_EQ(boundary.halo_gradient.size(), kHiddenWidth);
  for (uint32_t column = 0; column < kHiddenWidth; ++column) {
    EXPECT_EQ(boundary.halo_gradient[column] == 0,
              is_dropped(make_hidden_dropout(spec, kStep, 0), kHaloNode, column))
        << column;
  }
}

}  // namespace
}  // namespace halograph
