#include <gmock/gmock.h>

#include <cmath>

#include "common/random.h"
#include "model/linear_algebra.h"
#include "model/optimizer.h"
#include "model/whitening_layout.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/support/error_matchers.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

ModelSpec make_whitened_spec(JobConfig config, const TestGraphOptions& options) {
  config.optimizer = "whitened";
  config.learning_rate = 0.14;
  config.precision = config.precision == "auto" ? "fp32" : config.precision;
  return {.config = config,
          .feature_count = options.feature_count,
          .output_count = options.class_count,
          .task = options.task,
          .dataset_has_edge_weights = options.has_edge_weights,
          .node_count = options.node_count,
          .train_count =
              static_cast<uint64_t>(options.training_fraction * static_cast<float>(options.node_count))};
}

struct Training {
  Training(const ModelSpec& model_spec, const TestGraph& graph, const PartitioningOptions& partitioning = {})
      : spec(model_spec), model(spec, graph, partitioning) {}

  GradientResult compute_sums() {
    return model.compute_gradient(weights, state.step_count,
                                  optimizer->get_statistic_count(state.step_count));
  }

  // Returns the loss before the last update.
  double run_steps(int step_count) {
    GradientResult sums;
    for (int index = 0; index < step_count; ++index) {
      sums = compute_sums();
      optimizer->apply_update({sums.gradient, sums.statistics, sums.loss}, state, weights);
    }
    return sums.loss;
  }

  ModelSpec spec;
  PartitionedModel model;
  ThreadPool pool{1};
  std::unique_ptr<Optimizer> optimizer = make_optimizer(spec, pool);
  std::vector<float> weights = make_initial_weights(spec);
  OptimizerState state{0, std::vector<float>(weights.size()), std::vector<float>(weights.size())};
};

TEST(LinearAlgebraTest, InvertsAPositiveDefiniteMatrix) {
  ThreadPool pool(2);
  for (const uint32_t size : {1, 2, 37, 150}) {
    DenseMatrix samples(size / 2 + 1, size);
    for (uint32_t index = 0; index < samples.get_row_count() * size; ++index) {
      samples(index / size, index % size) = convert_to_unit_interval(hash_keys(1, index)) - 0.5F;
    }
    DenseMatrix matrix = multiply_transposed(samples, samples, pool);
    for (uint32_t index = 0; index < size; ++index) {
      matrix(index, index) += 0.03F;
    }
    DenseMatrix error = multiply_matrices(matrix, invert_positive_definite(matrix, 0.03F, pool), pool);
    for (uint32_t index = 0; index < size; ++index) {
      error(index, index) -= 1;
    }
    EXPECT_LT(error.get_max_magnitude(), 1e-3) << size;
  }
}

TEST(LinearAlgebraTest, NormalizesTheLargestSingularValueAndAmplifiesTheSmallOnes) {
  ThreadPool pool(1);
  DenseMatrix matrix(3, 2);
  matrix(2, 0) = 0.5F;
  matrix(0, 1) = -50;
  const DenseMatrix normalized = multiply_matrices(
      matrix, compute_spectral_normalizer(multiply_transposed(matrix, matrix, pool), pool), pool);
  EXPECT_NEAR(normalized(0, 1), -1, 1e-5);
  EXPECT_NEAR(normalized(2, 0), 0.01 * 1.5, 1e-5);
}

TEST(InputSamplerTest, FeatureStatisticsAreTheWeightedMomentsOfNeighborMeansAndOwnRows) {
  const TestGraphOptions options{.feature_count = 1, .has_edge_weights = true};
  const TestGraph graph = make_test_graph(options);
  std::vector<double> neighbor_sums(graph.node_count);
  std::vector<double> degrees(graph.node_count);
  for (const TestEdge& edge : graph.edges) {
    neighbor_sums[edge.destination] += edge.weight * graph.features[edge.source];
    degrees[edge.destination] += std::abs(edge.weight);
  }
  std::vector<double> expected(6);
  for (uint32_t node = 0; node < graph.node_count; ++node) {
    const std::vector<double> inputs = {degrees[node] > 0 ? neighbor_sums[node] / degrees[node] : 0,
                                        graph.features[node], 1};
    const double weight = 1 / std::sqrt((inputs[0] * inputs[0] + inputs[1] * inputs[1]) / 2 + 0.1);
    for (size_t row = 0; row < 3; ++row) {
      for (size_t column = 0; column <= row; ++column) {
        expected[get_triangle_index(row, column)] += weight * inputs[row] * inputs[column];
      }
    }
  }
  Training training(make_whitened_spec({.hidden = 8}, options), graph, {.first_nodes = {0, 150}});
  const std::vector<float> statistics = training.compute_sums().statistics;
  EXPECT_LT(compute_relative_error(std::span(statistics).last(6), expected), 1e-5);
}

class WhitenedModelTest : public testing::TestWithParam<JobConfig> {};

// The graph has more nodes than a hidden layer samples.
TEST_P(WhitenedModelTest, StatisticsDoNotDependOnThePartitionMap) {
  const TestGraphOptions options{.node_count = 5000};
  const TestGraph graph = make_test_graph(options);
  const ModelSpec spec = make_whitened_spec(GetParam(), options);
  const std::vector<float> expected = Training(spec, graph).compute_sums().statistics;
  EXPECT_LT(
      compute_relative_error(Training(spec, graph, {.first_nodes = {0, 0, 700, 3000}, .thread_count = 2})
                                 .compute_sums()
                                 .statistics,
                             std::vector<double>(expected.begin(), expected.end())),
      spec.config.precision == "fp32" ? 1e-5 : 1e-3);
}

TEST_P(WhitenedModelTest, FitsEveryTask) {
  for (const Task task : {Task::kMulticlass, Task::kMultilabel, Task::kRegression}) {
    const TestGraphOptions options{.feature_count = 60, .training_fraction = 0.1F, .task = task};
    Training training(make_whitened_spec(GetParam(), options), make_test_graph(options));
    const double initial_loss = training.run_steps(2);
    EXPECT_LT(training.run_steps(60), 0.4 * initial_loss) << get_task_name(task);
  }
}

TEST_P(WhitenedModelTest, UpdatesAreBitIdenticalOnEveryInstructionSetAndThreadCount) {
  const TestGraphOptions options{.feature_count = 70};
  Training training(make_whitened_spec(GetParam(), options), make_test_graph(options));
  ThreadPool pool(3);
  for (int step = 0; step < 6; ++step) {
    const GradientResult sums = training.compute_sums();
    const std::pair previous{training.state, training.weights};
    training.run_steps(1);
    run_on_each_instruction_set([&] {
      auto [state, weights] = previous;
      make_optimizer(training.spec, pool)
          ->apply_update({sums.gradient, sums.statistics, sums.loss}, state, weights);
      EXPECT_TRUE(view_bytes(weights) == view_bytes(training.weights));
      EXPECT_TRUE(view_bytes(state.preconditioner) == view_bytes(training.state.preconditioner));
    });
  }
}

INSTANTIATE_TEST_SUITE_P(
    Models, WhitenedModelTest,
    testing::Values(JobConfig{.hidden = 40}, JobConfig{.layers = 1},
                    JobConfig{.hidden = 32, .dropout = 0.1, .precision = "int16"},
                    JobConfig{.hidden = 24, .dropout = 0.1, .precision = "int16"},
                    JobConfig{
                        .layers = 4, .hidden = 24, .layer_norm = true, .residual = true, .linear_head = "on"},
                    JobConfig{.model = "gcn", .layers = 2, .hidden = 24},
                    JobConfig{.model = "gat", .layers = 2, .hidden = 24, .heads = 3, .residual = true},
                    JobConfig{.model = "gin", .layers = 2, .hidden = 24}),
    [](const auto& info) { return fmt::format("{}{}", info.param.model, info.index); });

TEST(WhitenedOptimizerTest, RegressionDoesNotDependOnTheUnitsOfTargets) {
  const TestGraphOptions options{.task = Task::kRegression};
  ModelSpec spec = make_whitened_spec({.hidden = 16, .weight_decay = 0.2}, options);
  TestGraph graph = make_test_graph(options);
  const double expected_loss = Training(spec, graph).run_steps(5);
  for (float& target : graph.targets.values) {
    target = 20'000 + 1000 * target;
  }
  EXPECT_NEAR(Training(spec, graph).run_steps(5) / 1e6, expected_loss, 0.002 * expected_loss);
}

TEST(WhitenedOptimizerTest, TrainsOnFeaturesOfAnyScaleWithConstantAndRepeatedColumns) {
  const TestGraphOptions options{.feature_count = 300, .training_fraction = 0.1F};
  for (const float scale : {1e-6F, 1e6F}) {
    TestGraph graph = make_test_graph(options);
    for (size_t index = 0; index < graph.features.size(); index += 4) {
      graph.features[index] = graph.features[index + 1] *= scale;
      graph.features[index + 2] = scale;
      graph.features[index + 3] = 0;
    }
    const ModelSpec spec = make_whitened_spec({.hidden = 16}, options);
    ASSERT_GT(WhiteningLayout(spec).maps[0].blocks.size(), 1);
    EXPECT_LT(Training(spec, graph).run_steps(40), 0.1) << scale;
  }
}

TEST(WhitenedOptimizerTest, NormalizesStatisticsByTheirOwnWeightAndIgnoresEmptyOnes) {
  Training training(make_whitened_spec({.hidden = 16}, {}), make_test_graph({}));
  const double loss = training.run_steps(4);
  const auto compute_preconditioner = [&](float statistics_factor) {
    GradientResult sums = training.compute_sums();
    for (float& value : sums.statistics) {
      value *= statistics_factor;
    }
    OptimizerState state = training.state;
    std::vector<float> weights = training.weights;
    training.optimizer->apply_update({sums.gradient, sums.statistics, loss}, state, weights);
    return state.preconditioner;
  };
  EXPECT_NE(compute_preconditioner(1), training.state.preconditioner);
  EXPECT_EQ(compute_preconditioner(0.5F), compute_preconditioner(1));
  EXPECT_EQ(compute_preconditioner(0), training.state.preconditioner);
}

// The squared error of a linear model against zero targets is the same for negated features.
TEST(WhitenedOptimizerTest, TheInitialModelIsLinear) {
  const TestGraphOptions options{.task = Task::kRegression};
  TestGraph graph = make_test_graph(options);
  std::ranges::fill(graph.targets.values, 0);
  const ModelSpec spec = make_whitened_spec({.hidden = 16}, options);
  const double expected_loss = Training(spec, graph).compute_sums().loss;
  ASSERT_GT(expected_loss, 1e-4);
  for (float& feature : graph.features) {
    feature *= -2;
  }
  EXPECT_NEAR(Training(spec, graph).compute_sums().loss / 4, expected_loss, 1e-5 * expected_loss);
}

// Applies an update without a gradient or momentum, and returns the share by which the first weight shrinks.
double measure_decay(Training& training, double loss) {
  const std::vector<float> zeros(training.weights.size());
  const std::vector<float> statistics(training.optimizer->get_statistic_count(training.state.step_count));
  const size_t index = WhiteningLayout(training.spec).maps[0].get_weight_index(0, 0);
  const double previous_weight = training.weights[index];
  training.state.first_moments = zeros;
  training.optimizer->apply_update({zeros, statistics, loss}, training.state, training.weights);
  return 1 - training.weights[index] / previous_weight;
}

TEST(WhitenedOptimizerTest, AnnealsTheWeightDecayFasterThanTheLearningRate) {
  Training training(make_whitened_spec({.hidden = 16, .weight_decay = 0.25}, {}), make_test_graph({}));
  const double loss = training.run_steps(1) / 2;
  const double initial_decay = measure_decay(training, loss);
  training.state.step_count = 127;
  EXPECT_NEAR(initial_decay / measure_decay(training, loss), 2 * 16, 0.01);
}

TEST(WhitenedOptimizerTest, ShortensItsStepsByTheShareOfTheProgressThatARiseOfTheLossUndoes) {
  Training training(make_whitened_spec({.hidden = 16, .weight_decay = 0.25}, {}), make_test_graph({}));
  const double initial_loss = training.run_steps(1);
  const double full_decay = measure_decay(training, 0.98 * initial_loss);
  EXPECT_NEAR(measure_decay(training, 0.99 * initial_loss) / full_decay, 0.5, 1e-3);
  EXPECT_NEAR(measure_decay(training, 0.5 * initial_loss) / full_decay, 0.5 * 1.15, 1e-3);
  EXPECT_GT(measure_decay(training, 0.51 * initial_loss) / full_decay, 0.5 * 1.15);
}

TEST(WhitenedOptimizerTest, RefusesAPreconditionerOfAnotherModel) {
  Training training(make_whitened_spec({.hidden = 16}, {}), make_test_graph({}));
  training.run_steps(1);
  training.state.preconditioner.pop_back();
  EXPECT_THAT([&] { training.run_steps(1); }, throws_error(ErrorCode::kCorruption, "preconditioner"));
}

}  // namespace
}  // namespace halograph
