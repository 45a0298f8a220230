// Matrices that are large enough for several threads to load, transpose and update them.
#include <gtest/gtest.h>

#include "model/adam.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/model/sage_reference.h"

namespace halograph {
namespace {

TEST(WideModelTest, ThreadsGiveTheReferenceGradientAndTheSameUpdate) {
  const TestGraph graph = make_test_graph({.node_count = 60, .feature_count = 290});
  const ModelSpec spec = {{.hidden = 300, .precision = "fp32"}, graph.feature_count, 5};
  std::vector<float> weights = make_initial_weights(spec);
  const std::vector<float> gradient =
      PartitionedModel(spec, graph, {.thread_count = 3}).compute_gradient(weights, 0).gradient;
  EXPECT_LT(compute_relative_error(gradient, compute_sage_reference(spec, graph, weights, 0).gradient), 1e-4);

  const auto apply_update = [&](ThreadPool* pool) {
    std::vector<float> updated = weights;
    OptimizerState state{0, std::vector<float>(weights.size()), std::vector<float>(weights.size())};
    make_adam(spec, pool)->apply_update({gradient}, state, updated);
    return updated;
  };
  ThreadPool pool(3);
  EXPECT_TRUE(apply_update(&pool) == apply_update(nullptr));
}

}  // namespace
}  // namespace halograph
