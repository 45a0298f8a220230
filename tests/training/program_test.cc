// Random programs, well-typed and damaged. tests/e2e/captured_models/test_user_models.py compares programs
// with PyTorch.
#include <gmock/gmock.h>

#include <bitset>
#include <nlohmann/json.hpp>
#include <random>

#include "collective/block_router.h"
#include "exchange/partition_builder.h"
#include "model/architecture.h"
#include "model/model.h"
#include "program/compiler.h"
#include "tests/support/error_matchers.h"
#include "tests/support/idle_boundary.h"
#include "tests/support/instruction_sets.h"
#include "tests/training/training_job.h"
#include "training/model_state.h"
#include "training/node_embedding_table.h"

namespace halograph {
namespace {

using nlohmann::json;

// Generates a program whose values stay finite and, apart from the maxima, are smooth in the tensors.
class ProgramGenerator {
 public:
  explicit ProgramGenerator(uint32_t seed, bool sums_rows = true)
      : random_(seed), width_(seed % 3 == 0 ? 32 : 6), sums_rows_(sums_rows) {}

  json generate_program(bool reduces_to_sources) && {
    rows_["global"] = {add_tensor(1, width_)};
    rows_["node"] = {add_linear_map(add_value("features", "node", MemoryGraph::kFeatureCount, {}), width_)};
    for (int index = 0; index < 6; ++index) {
      const std::string domain = choose_item<std::string>({"edge", "edge", "non_loop", "loop"});
      rows_[domain].push_back(add_linear_map(add_value("edge_features", domain, 2, {}), width_));
      for (const int endpoint : {1, 0}) {
        rows_[domain].push_back(add_value("gather", domain, width_, {choose_recent("node")}, {endpoint}));
      }
      add_row_functions(domain);
      rows_["node"].push_back(add_edge_reduction(domain, reduces_to_sources ? random_() % 2 : 1));
      add_row_functions("node");
    }
    const json outputs = {{"scores", add_linear_map(rows_["node"].back(), MemoryGraph::kClassCount)}};
    return {{"version", 1},      {"class", "Random"},   {"tensors", tensors_},
            {"values", values_}, {"training", outputs}, {"evaluation", outputs}};
  }

 private:
  template <typename Item>
  Item choose_item(const std::vector<Item>& items) {
    return items[random_() % items.size()];
  }

  size_t choose_recent(const std::string& domain) {
    return std::max(choose_item(rows_[domain]), choose_item(rows_[domain]));
  }

  size_t add_value(const std::string& name, const std::string& domain, size_t width,
                   const std::vector<size_t>& inputs, const std::vector<json>& attributes = {}) {
    values_.push_back({name, domain, width, inputs, attributes});
    return values_.size() - 1;
  }

  size_t apply_operator(const std::string& name, const std::vector<size_t>& inputs,
                        const std::vector<json>& attributes = {}) {
    return add_value(name, values_[inputs[0]][1], width_, inputs, attributes);
  }

  size_t add_constant(double number) { return add_value("constant", "global", width_, {}, {number}); }

  size_t add_tensor(size_t row_count, size_t column_count) {
    tensors_.push_back({{"key", fmt::format("{:03}", tensors_.size())},
                        {"shape", {row_count, column_count}},
                        {"trainable", true}});
    return add_value("tensor", "global", row_count * column_count, {}, {tensors_.size() - 1});
  }

  size_t add_linear_map(size_t input, size_t width) {
    const size_t weight = add_tensor(width, values_[input][2]);
    return add_value("linear", values_[input][1], width, {input, weight});
  }

  size_t add_edge_reduction(const std::string& domain, size_t endpoint) {
    const bool is_sum = random_() % 4 > 0;
    const size_t result =
        add_value(is_sum ? "sum_edges" : "max_edges", "node", width_, {rows_[domain].back()}, {endpoint});
    return apply_operator(is_sum ? "multiply" : "maximum", {result, add_constant(is_sum ? 0.3 : -2)});
  }

  size_t add_row_function(const std::string& domain) {
    const size_t input = rows_[domain].back();
    switch (random_() % 8) {
      case 0:
        return add_linear_map(input, width_);
      case 1:
        return add_linear_map(add_value("concatenate", domain, 2 * width_, {input, choose_recent(domain)}),
                              width_);
      case 2:
        return apply_operator(choose_item<std::string>({"tanh", "gelu", "sigmoid", "sin"}), {input});
      case 3:
        return apply_operator("dropout", {input}, {0.25, values_.size()});
      case 4: {
        const std::vector<json> layout = {0, width_ / 2, 1, 2, 0};
        return apply_operator("view", {add_value("sum_columns", domain, width_ / 2, {input}, layout)},
                              layout);
      }
      case 5: {
        if (!sums_rows_) {
          return apply_operator("subtract", {input, choose_recent("global")});
        }
        const size_t sum = add_value("sum_rows", "global", width_, {input});
        rows_["global"].push_back(apply_operator("multiply", {sum, add_constant(0.001)}));
        return apply_operator("subtract", {input, choose_recent("global")});
      }
      default: {
        const size_t other = choose_recent(domain);
        return random_() % 2 == 0 ? apply_operator("add", {input, other})
                                  : apply_operator("multiply", {input, apply_operator("tanh", {other})});
      }
    }
  }

  void add_row_functions(const std::string& domain) {
    for (size_t count = random_() % 5; count > 0; --count) {
      const size_t result = add_row_function(domain);
      rows_[domain].push_back(result);
    }
  }

  std::mt19937 random_;
  size_t width_;
  bool sums_rows_;
  json tensors_;
  json values_;
  std::map<std::string, std::vector<size_t>> rows_;  // by domain, the values of width_ columns
};

MemoryGraph make_graph(uint32_t node_count) {
  MemoryGraph graph = make_memory_graph(node_count);
  graph.edge_feature_count = 2;
  for (GlobalNodeId node = 0; node < node_count; node += 3) {
    graph.sources[node].push_back(node);
  }
  return graph;
}

JobConfig make_config(const std::string& text, int64_t thread_count) {
  return {.model = kProgramModel,
          .program = text,
          .steps = 1,
          .staleness = 0,
          .guard = false,
          .threads = thread_count};
}

// After one step, Adam's first moments are proportional to the gradient.
std::vector<float> compute_moments(const MemoryGraph& graph, const JobConfig& config,
                                   uint32_t partition_count) {
  return load_parameters(make_model_spec(config, graph.get_info()),
                         run_job(graph, config, partition_count).state)
      .optimizer.first_moments;
}

TEST(ProgramTest, GradientDoesNotDependOnPartitionsThreadsOrExchangeMode) {
  const MemoryGraph graph = make_graph(400);
  for (uint32_t seed = 0; seed < 40; ++seed) {
    const std::string text = ProgramGenerator(seed).generate_program(seed % 2 == 0).dump();
    const std::vector<float> expected = compute_moments(graph, make_config(text, 1), 1);
    const float magnitude =
        std::abs(std::ranges::max(expected, {}, [](float value) { return std::abs(value); }));
    ASSERT_GT(magnitude, 0);
    JobConfig config = make_config(text, 2);
    config.staleness = seed % 4 == 1 ? 4 : 0;
    config.wire_bits = 32;
    EXPECT_THAT(compute_moments(graph, config, 3),
                testing::Pointwise(testing::FloatNear(1e-3F * magnitude), expected))
        << "seed=" << seed;
  }
}

MeanGradient compute_mean_gradient(const MemoryGraph& graph, const JobConfig& config,
                                   uint32_t partition_count) {
  MeanGradient gradient;
  const JobOutcome outcome =
      run_job(graph, config, partition_count, [&](Trainer& trainer, Transport& transport) {
        if (transport.get_partition() == 0) {
          gradient.add_state(trainer.get_model_state());
        }
      });
  gradient.add_state(outcome.state);
  return gradient;
}

// On the sparser graphs, six hops in both directions reach only a part of the nodes.
TEST(ProgramTest, BatchGradientsOfAnEpochAverageToTheFullGradient) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    MemoryGraph graph = make_memory_graph(400, /*max_degree=*/1 + seed % 3);
    graph.edge_feature_count = 2;
    json program = ProgramGenerator(seed, /*sums_rows=*/false).generate_program(seed % 2 == 0);
    for (json& value : program["values"]) {
      if (value[0] == "dropout") {
        value = {"tanh", value[1], value[2], value[3], json::array()};
      }
    }
    JobConfig config = make_config(program.dump(), 1 + seed % 2);
    config.learning_rate = kZeroLearningRate;
    const MeanGradient expected = compute_mean_gradient(graph, config, 1);
    config.batch_size = 20;
    config.steps = static_cast<Step>(divide_rounding_up(graph.get_info().train_count, 20));
    config.recompute_activations = seed % 5 == 0 ? "on" : "off";
    EXPECT_LT(compute_mean_gradient(graph, config, 3).compute_error(expected), 1e-3) << "seed=" << seed;
  }
}

// Of all steps but the last, because the hook precedes each step.
MeanGradient compute_mean_embedding_gradient(const MemoryGraph& graph, const JobConfig& config,
                                             uint32_t partition_count) {
  const auto width = static_cast<size_t>(config.node_embeddings);
  std::vector moments(config.steps, std::vector<float>(graph.get_node_count() * width));
  run_job(graph, config, partition_count, [&](Trainer& trainer, Transport& /*transport*/) {
    const Snapshot snapshot = trainer.take_snapshot();
    const NodeEmbeddingTable table = decode_node_embeddings(snapshot.node_embeddings.at(0), width);
    for (size_t index = 0; const float moment : table.arrays[kEmbeddingFirstMoments]) {
      moments[snapshot.step][table.nodes[index / width] * width + index % width] = moment;
      ++index;
    }
  });
  MeanGradient gradient;
  proto::ModelState state;
  for (const std::vector<float>& step_moments : moments) {
    state.set_first_moments(Bytes(view_bytes(step_moments)));
    gradient.add_state(state);
    state.set_step(state.step() + 1);
  }
  return gradient;
}

TEST(ProgramTest, BatchGradientsOfNodeEmbeddingsAverageToTheFullGradient) {
  const MemoryGraph graph = make_memory_graph(400, /*max_degree=*/2);
  JobConfig config = {
      .model = "gcn", .hidden = 8, .steps = 2, .learning_rate = kZeroLearningRate, .staleness = 0};
  config.node_embeddings = 3;
  const MeanGradient expected = compute_mean_embedding_gradient(graph, config, 1);
  config.batch_size = 20;
  config.steps = static_cast<Step>(divide_rounding_up(graph.get_info().train_count, 20)) + 1;
  EXPECT_LT(compute_mean_embedding_gradient(graph, config, 3).compute_error(expected), 1e-3);
}

TEST(ProgramTest, BatchesRefuseASumOverAllRows) {
  const json values = {
      {"features", "node", MemoryGraph::kFeatureCount, json::array(), json::array()},
      {"tensor", "global", MemoryGraph::kClassCount * MemoryGraph::kFeatureCount, json::array(), {0}},
      {"linear", "node", MemoryGraph::kClassCount, {0, 1}, json::array()},
      {"sum_rows", "global", MemoryGraph::kClassCount, {2}, json::array()},
      {"subtract", "node", MemoryGraph::kClassCount, {2, 3}, json::array()}};
  const json tensor = {{"key", "weight"},
                       {"shape", {MemoryGraph::kClassCount, MemoryGraph::kFeatureCount}},
                       {"trainable", true}};
  const json outputs = {{"scores", 4}};
  const json program = {{"version", 1},     {"class", "Centered"}, {"tensors", json::array({tensor})},
                        {"values", values}, {"training", outputs}, {"evaluation", outputs}};
  JobConfig config = make_config(program.dump(), 1);
  config.batch_size = 5;
  EXPECT_THAT([&] { validate_model_spec(make_model_spec(config, make_graph(40).get_info())); },
              throws_error(ErrorCode::kInvalidArgument, "sums over all nodes"));
}

TEST(ProgramTest, WeightsAndMetricsHaveTheSameBitsWithEveryThreadCount) {
  const MemoryGraph graph = make_graph(5000);
  for (uint32_t seed = 0; seed < 6; ++seed) {
    const std::string text = ProgramGenerator(seed).generate_program(seed % 2 == 0).dump();
    const JobOutcome expected = run_job(graph, make_config(text, 1), 2);
    const JobOutcome actual = run_job(graph, make_config(text, 2 + seed), 2);
    EXPECT_TRUE(actual.state.weights() == expected.state.weights()) << "seed=" << seed;
    EXPECT_EQ(actual.get_losses(), expected.get_losses()) << "seed=" << seed;
    EXPECT_EQ(actual.state.final_metrics().at("validation_loss"),
              expected.state.final_metrics().at("validation_loss"))
        << "seed=" << seed;
  }
}

// Half of the programs also reduce to the sources, with sums and maxima.
TEST(ProgramTest, CorrectedGradientIsWithinItsToleranceAndRecomputationKeepsItsBits) {
  const MemoryGraph graph = make_graph(400);
  for (uint32_t seed = 0; seed < 24; ++seed) {
    JobConfig config = make_config(ProgramGenerator(seed).generate_program(seed % 2 == 0).dump(), 1);
    const std::vector<float> expected = compute_moments(graph, config, 3);
    config.exchange = "corrected";
    config.staleness = 4;
    config.row_tolerance = 0.001;
    const std::vector<float> moments = compute_moments(graph, config, 3);
    const double squared_error =
        std::inner_product(moments.begin(), moments.end(), expected.begin(), 0.0, std::plus(),
                           [](double left, double right) { return (left - right) * (left - right); });
    const double squared_norm = std::inner_product(expected.begin(), expected.end(), expected.begin(), 0.0);
    EXPECT_LT(std::sqrt(squared_error / squared_norm), 0.02) << "seed=" << seed;
    config.recompute_activations = "on";
    EXPECT_TRUE(compute_moments(graph, config, 3) == moments) << "seed=" << seed;
  }
}

TEST(ProgramTest, FreshGradientHasTheSameBitsWithEveryStalenessBound) {
  const MemoryGraph graph = make_graph(400);
  for (uint32_t seed = 0; seed < 10; ++seed) {
    JobConfig config = make_config(ProgramGenerator(seed).generate_program(false).dump(), 1);
    const std::vector<float> expected = compute_moments(graph, config, 3);
    config.staleness = 4 + seed;
    config.synchronous_steps = 1;
    EXPECT_EQ(compute_moments(graph, config, 3), expected) << "seed=" << seed;
  }
}

// Returns the loss's slope along its gradient, by central differences, divided by the gradient's norm.
double measure_relative_slope(const MemoryGraph& graph, const JobConfig& config) {
  const ModelSpec spec = make_model_spec(config, graph.get_info());
  const PartitionMap map = graph.make_partition_map(1);
  ThreadPool pool(1);
  IdleBoundary boundary;
  std::unique_ptr<Model> model;
  run_partitions_in_memory(1, [&](Transport& transport) {
    Partition partition = build_partition(config, graph.get_info(), map, graph.read_partition(map, 0),
                                          BlockRouter(transport).get_collective(), pool);
    model = make_model(spec, std::move(partition.graph), boundary, pool);
  });
  std::vector<float> gradient(get_weight_count(spec));
  const auto compute_loss = [&](double gradient_factor, std::span<float> output) {
    std::vector<float> weights(gradient.size());
    for (size_t index = 0; index < weights.size(); ++index) {
      weights[index] = static_cast<float>(0.6 * (convert_to_unit_interval(hash_keys(0, index)) - 0.5) +
                                          gradient_factor * gradient[index]);
    }
    return model->compute_gradient(weights, 0, {boundary}, output);
  };
  compute_loss(0, gradient);
  const double squared_norm = std::inner_product(gradient.begin(), gradient.end(), gradient.begin(), 0.0);
  // The loss changes by at most 0.001 and the weights by at most 0.01, which bounds the truncation error.
  const double factor = std::min(0.001 / squared_norm, 0.01 / std::sqrt(squared_norm));
  std::vector<float> unused(gradient.size());
  return (compute_loss(factor, unused) - compute_loss(-factor, unused)) / (2 * factor * squared_norm);
}

TEST(ProgramTest, GradientMatchesFiniteDifferences) {
  const MemoryGraph graph = make_graph(150);
  for (uint32_t seed = 0; seed < 30; ++seed) {
    const std::string text = ProgramGenerator(seed).generate_program(seed % 2 == 0).dump();
    run_on_each_instruction_set([&] {
      EXPECT_NEAR(measure_relative_slope(graph, make_config(text, 1)), 1, 0.02) << "seed=" << seed;
    });
  }
}

TEST(ProgramTest, BuiltInProgramHasOneExchangePointPerHiddenLayerWithAnyOptions) {
  constexpr size_t kOptionCount = 8;
  for (const Architecture* architecture : list_architectures()) {
    for (uint32_t combination = 0; combination < 1U << kOptionCount; ++combination) {
      const std::bitset<kOptionCount> options(combination);
      DatasetInfo dataset = make_graph(20).get_info();
      dataset.edge_feature_count = options[0] ? 2 : 0;
      dataset.has_edge_weights = options[1];
      JobConfig config = {.model = std::string(architecture->name), .layers = 3, .hidden = 8};
      config.heads = architecture->has_own_dropout ? 2 : 1;
      config.dropout = options[2] ? 0.5 : 0;
      config.pre_norm = options[3];
      config.layer_norm = options[4];
      config.residual = options[5];
      config.input_projection = options[6];
      config.linear_head = options[7] ? "on" : "off";
      if (const ModelSpec spec = make_model_spec(config, dataset); spec.program) {
        EXPECT_THAT(spec.program->cached_point_widths, testing::ElementsAre(8, 8))
            << config.model << " options=" << options;
      }
    }
  }
}

// Replaces one leaf of `program` with another of its leaves, a nearby number or an extreme value.
json mutate_program(json program, std::mt19937& random) {
  const json leaves = program.flatten();
  const auto choose_leaf = [&] {
    return std::next(leaves.begin(), static_cast<int>(random() % leaves.size()));
  };
  const json replacements = {
      -1,          0,        0.5,           65536,         1 << 26,         1e39,          uint64_t{1} << 32,
      nullptr,     "",       "fetch_halo",  "normalize",   "stop_gradient", "max_columns", "labels",
      "broadcast", "divide", json::array(), json::object()};
  json& leaf = program[json::json_pointer(choose_leaf().key())];
  if (random() % 3 == 0) {
    leaf = replacements[random() % replacements.size()];
  } else if (leaf.is_number_integer()) {
    leaf = leaf.get<int64_t>() + static_cast<int64_t>(random() % 7) - 4;
  } else {
    leaf = *choose_leaf();
  }
  return program;
}

TEST(ProgramTest, DamagedProgramIsRefusedOrRuns) {
  const MemoryGraph graph = make_graph(40);
  std::map<bool, int> counts;  // by whether the program ran
  for (uint32_t seed = 0; seed < 1500; ++seed) {
    std::mt19937 random(seed);
    std::string text = mutate_program(ProgramGenerator(seed).generate_program(true), random).dump();
    if (seed % 10 == 0) {
      text[random() % text.size()] = static_cast<char>(random());
    }
    try {
      validate_model_spec(make_model_spec(make_config(text, 1), graph.get_info()));
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kInvalidArgument) << "seed=" << seed << ": " << error.what();
      ++counts[false];
      continue;
    }
    try {
      run_job(graph, make_config(text, 1), 2);
      ++counts[true];
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kNumerical) << "seed=" << seed << ": " << error.what();
    }
  }
  EXPECT_GT(counts[false], 500);
  EXPECT_GT(counts[true], 100);
}

TEST(ProgramTest, RefusesProgramBeyondItsLimits) {
  const json valid = ProgramGenerator(1).generate_program(false);
  const auto patch_program = [&](const char* pointer, const json& value) {
    json program = valid;
    program[json::json_pointer(pointer)] = value;
    return program.dump();
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {patch_program("/version", 3), "reads versions 1 to 2"},
      {patch_program("/class", std::string(program::kMaxProgramBytes, 'x')), "bytes, expected at most"},
      {std::string(100'000, '['), "nested deeper"},
      {patch_program("/tensors/0/shape", {65536, 65536}), "dimension 65536"},
      {patch_program("/values/1/2", 65537), "width 65537"},
      {patch_program("/values/3/3/0", 3), "input 3"},
      {patch_program("/values/3/0", "fetch_halo"), "operator \"fetch_halo\""},
      {patch_program("/values/3", {"view", "node", 6, {1}, {7, 6, 1}}), "in value 3"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { program::parse_program(entry.first); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(entry.second)));
  }
}

TEST(ProgramTest, RefusesInputWithTwoWidths) {
  for (const auto& [name, domain] :
       {std::pair("features", "node"), std::pair("labels", "node"), std::pair("edge_features", "loop")}) {
    json program = ProgramGenerator(1).generate_program(false);
    for (const int width : {2, 60'000}) {
      program["values"].push_back({name, domain, width, json::array()});
    }
    EXPECT_THAT([&] { program::parse_program(program.dump()); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(fmt::format("reads {} with width", name))));
  }
}

}  // namespace
}  // namespace halograph
