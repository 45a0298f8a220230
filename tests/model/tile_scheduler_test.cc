#include "model/tile_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"

namespace halograph {
namespace {

TEST(TileSchedulerTest, MergesClassesOfRowsAndAnnouncesTheNextTile) {
  constexpr uint32_t kTileRowCount = 128;
  constexpr RowRange kRows = {0, 6 * kTileRowCount - 1};
  ThreadPool pool(1);
  TileScheduler scheduler({.config = {.model = "gat"}, .feature_count = 1, .output_count = 2}, kRows.end,
                          pool);
  // The first two tiles have every third node.
  std::vector<uint32_t> positions(kRows.end);
  for (uint32_t row = 0; row < kRows.end; ++row) {
    positions[row] = row < 2 * kTileRowCount ? 3 * row + 2 : (row - 2 * kTileRowCount) * 3 / 2;
  }
  std::vector<uint32_t> tile_indices;
  std::vector<LocalRowId> next_ends;

  scheduler.run_tiles(scheduler.sort_tiles(kRows, positions), [&](const Tile& tile) {
    tile_indices.push_back(tile.get_rows().begin / kTileRowCount);
    next_ends.push_back(tile.get_next_rows().end);
  });

  EXPECT_THAT(tile_indices, testing::ElementsAre(2, 3, 0, 4, 5, 1));
  EXPECT_THAT(next_ends, testing::ElementsAre(512, 128, 640, 767, 256, 0));
}

TEST(TileSchedulerTest, BypassingTheCacheChangesNoOutput) {
  constexpr uint32_t kNodeCount = 22'000;
  constexpr uint32_t kClassCount = 100;
  constexpr uint32_t kHiddenWidth = 176;
  const TestGraph graph = make_test_graph({.node_count = kNodeCount, .class_count = kClassCount});
  for (const std::string model : {"sage", "gat"}) {
    const ModelSpec spec{.config = {.model = model,
                                    .hidden = kHiddenWidth,
                                    .dropout = 0.25,
                                    .layer_norm = model == "gat",
                                    .precision = "fp32"},
                         .feature_count = graph.feature_count,
                         .output_count = kClassCount};
    const std::vector<float> weights = make_initial_weights(spec);
    const auto compute_results = [&](int thread_count) {
      ThreadPool pool(thread_count);
      for (const uint32_t width : {kClassCount, kHiddenWidth}) {
        EXPECT_EQ(TileScheduler(spec, kNodeCount, pool)
                      .should_bypass_cache({ElementType::kFloat32, kNodeCount, width}),
                  thread_count == 1);
      }
      PartitionedModel partitioned(spec, graph, {.thread_count = thread_count, .is_fresh = true});
      return std::pair{partitioned.evaluate_nodes(weights),
                       partitioned.compute_gradient(weights, 1).gradient};
    };
    const auto [outputs, gradient] = compute_results(1);
    const auto [expected_outputs, expected_gradient] = compute_results(2);
    EXPECT_TRUE(outputs.scores == expected_outputs.scores) << model;
    EXPECT_TRUE(outputs.embeddings == expected_outputs.embeddings) << model;
    EXPECT_LT(compute_relative_error(gradient,
                                     std::vector<double>(expected_gradient.begin(), expected_gradient.end())),
              1e-5)
        << model;
  }
}

}  // namespace
}  // namespace halograph
