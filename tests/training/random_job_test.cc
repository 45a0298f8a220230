// Properties of jobs with random tasks, features, edge weights, partition maps and settings.
#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <set>

#include "dataset/partition/load_model.h"
#include "model/batch_sampler.h"
#include "model/batch_spec.h"
#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
#include "training/block_store.h"
#include "training/model_state.h"

namespace halograph {
namespace {

constexpr uint32_t kSparseFeatureCount = 130;

struct RandomJob {
  MemoryGraph graph;
  JobConfig config;
  PartitionMap map;
  Task task = Task::kMulticlass;
  bool has_sparse_features = false;
  float edge_weight_scale = 1;
  std::set<InputPairId> training_pairs;  // Unless it is empty, no other pair trains.

  DatasetInfo get_info() const {
    DatasetInfo info = graph.get_info();
    info.task = task;
    info.train_count = training_pairs.empty() ? info.train_count : training_pairs.size();
    info.feature_count = has_sparse_features ? kSparseFeatureCount : info.feature_count;
    return info;
  }

  // Its features are never sparse and its edge weights never negative, unlike those of the others.
  bool is_in_partition_zero(InputNodeId node) const {
    return map.shard_partitions[graph.get_input_node_id(node) / MemoryGraph::kShardNodes] == 0;
  }

  ShardData read_partition(const PartitionMap& partition_map, PartitionId partition) const {
    ShardData data = graph.read_partition(partition_map, partition);
    for (size_t row = 0; row < data.input_node_ids.size() && graph.has_edge_weights; ++row) {
      for (EdgeIndex edge = data.edge_offsets[row]; edge < data.edge_offsets[row + 1]; ++edge) {
        float& weight = data.edge_weights[edge];
        weight =
            edge_weight_scale * (is_in_partition_zero(data.input_node_ids[row]) ? std::abs(weight) : weight);
      }
    }
    for (size_t pair = 0; pair < data.pairs.sources.size() && !training_pairs.empty(); ++pair) {
      data.pairs.targets.splits[pair] =
          training_pairs.contains(data.pairs.input_pair_ids[pair]) ? Split::kTrain : Split::kValidation;
    }
    if (task != Task::kMulticlass) {
      for (const int32_t label : std::exchange(data.targets.classes, {})) {
        for (int32_t output = 0; output < int32_t{MemoryGraph::kClassCount}; ++output) {
          data.targets.values.push_back(output <= label ? 1 : 0);
        }
      }
    }
    if (has_sparse_features) {
      data.features.clear();
      for (const InputNodeId node : data.input_node_ids) {
        const bool is_dense = is_in_partition_zero(node);
        for (uint32_t column = 0; column < kSparseFeatureCount; ++column) {
          const uint64_t bits = hash_keys(7, node, column);
          data.features.push_back(bits % (is_dense ? 4 : 100) == 0 ? convert_to_unit_interval(bits) : 0);
        }
      }
    }
    return data;
  }

  std::vector<ShardData> read_blocks(const PartitionMap& partition_map, PartitionId partition) const {
    std::vector<ShardData> block_shards;
    for (const BlockId block : get_partition_blocks(partition_map, partition)) {
      block_shards.push_back(read_partition(get_block_map(partition_map), block));
    }
    return block_shards;
  }
};

class JobGenerator {
 public:
  explicit JobGenerator(uint64_t seed) : random_(seed) {}

  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }
  bool draw_chance(uint64_t denominator) { return random_() % denominator == 0; }

  RandomJob draw_job() {
    RandomJob job;
    job.config = {.model = draw_element({"sage", "sage", "sage", "gcn", "gcn", "gin", "gat", "gine"}),
                  .layers = draw_element({2, 3, 3, 4, 5}),
                  .hidden = draw_element({4, 16, 40}),
                  .dropout = draw_element({0.0, 0.3}),
                  .layer_norm = draw_chance(4),
                  .residual = draw_chance(5),
                  .linear_residual = draw_chance(8),
                  .input_projection = draw_chance(8),
                  .linear_head = draw_element({"auto", "auto", "auto", "on"}),
                  .precision = "fp32",
                  .threads = draw_element({1, 3}),
                  .output_scores = true,
                  .output_embeddings = true};
    const uint32_t node_count = draw_element({40U, 300U, 1200U});
    job.graph = make_memory_graph(node_count, draw_element({1U, 8U}));
    job.task = draw_element({Task::kMulticlass, Task::kMultilabel, Task::kRegression});
    job.has_sparse_features = draw_chance(4);
    job.map = job.graph.make_partition_map(draw_element({2U, 3U, 6U}));
    draw_edge_values(job);
    draw_topology(job);
    return job;
  }

  // Also draws pair targets and shallow models. Returns the steps of an epoch.
  Step draw_batches(RandomJob& job) {
    JobConfig& config = job.config;
    if (draw_chance(3)) {
      job.task = Task::kMulticlass;
      config.negative_edges = 0;
      config.linear_head = "auto";
      config.decoder = draw_element({"mlp", "dot"});
      draw_pairs(job.graph);
    } else if (config.layers == 2 && !config.layer_norm && !config.residual && draw_chance(2)) {
      config.layers = 1;
      config.dropout = 0;
      config.output_embeddings = false;
    }
    job.graph.splits[1] = job.graph.splits[2] = Split::kTrain;
    const uint64_t train_count = job.get_info().train_count;
    config.batch_size =
        static_cast<int64_t>(divide_rounding_up(train_count, draw_element({2U, 3U, 7U, 16U})));
    config.recompute_activations = draw_element({"off", "off", "on"});
    return static_cast<Step>(count_batches(make_model_spec(config, job.get_info())));
  }

 private:
  void draw_pairs(MemoryGraph& graph) {
    graph.pair_sources.resize(graph.get_node_count());
    graph.pair_sources[3] = {0, 1, 2};
    for (std::vector<GlobalNodeId>& sources : graph.pair_sources) {
      for (uint32_t count = draw_element({0U, 0U, 1U, 3U}); count > 0; --count) {
        sources.push_back(random_() % graph.get_node_count());
      }
      std::ranges::sort(sources);
    }
  }

  void draw_edge_values(RandomJob& job) {
    const std::string& model = job.config.model;
    job.graph.edge_feature_count = model == "gine" || draw_chance(2) ? 2 : 0;
    job.graph.has_edge_weights = model != "gat" && model != "gine" && draw_chance(2);
    job.graph.min_edge_weight = model != "gcn" && draw_chance(3) ? -0.5F : 0;
    job.edge_weight_scale = draw_element({1.0F, 1.0F, 0.0F, 0x1p-135F, model == "sage" ? 0x1p100F : 4});
  }

  void draw_topology(RandomJob& job) {
    MemoryGraph& graph = job.graph;
    const uint32_t node_count = graph.get_node_count();
    const auto is_in_partition_one = [&](GlobalNodeId node) {
      return job.map.shard_partitions[node / MemoryGraph::kShardNodes] == 1;
    };
    if (draw_chance(3)) {
      job.config.layer_norm |= job.config.model.starts_with("gin");
      for (const GlobalNodeId hub : {0, 11}) {
        for (uint64_t edge = 0; edge < 2 * get_min_hub_degree(node_count, job.map.partition_count); ++edge) {
          graph.sources[hub].push_back(random_() % node_count);
        }
        for (GlobalNodeId node = hub; node < node_count; node += 3) {
          graph.sources[node].push_back(hub);
        }
      }
    }
    // These describe partition 1.
    const bool has_halo = !draw_chance(4);
    const bool has_training_nodes = !draw_chance(4);
    const uint32_t training_period = draw_element({1U, 5U, 37U});
    for (GlobalNodeId node = 0; node < node_count; ++node) {
      const bool may_train = has_training_nodes || !is_in_partition_one(node);
      graph.splits[node] =
          node == 0 || (may_train && draw_chance(training_period)) ? Split::kTrain : Split::kValidation;
      if (!has_halo && is_in_partition_one(node)) {
        std::erase_if(graph.sources[node], std::not_fn(is_in_partition_one));
      }
    }
  }

  std::mt19937_64 random_;
};

// The workers of one job. They keep their blocks from one generation to the next.
class WorkerGroup {
 public:
  WorkerGroup(const RandomJob& job, const PartitionMap& map)
      : job_(job), options_{resolve_job_config(job.config, 1), map}, workers_(map.partition_count) {}

  void replace_worker(PartitionId partition) {
    workers_[partition].trainer.reset();
    workers_[partition].store.reset();
  }

  // Runs from the last snapshot to the results, and takes a snapshot before `snapshot_step`.
  JobOutcome run_generation(Step snapshot_step = -1) {
    JobOutcome outcome = {.results = std::vector<proto::NodeResults>(workers_.size())};
    run_partitions_in_memory(workers_.size(), [&](Transport& transport) {
      const PartitionId partition = transport.get_partition();
      auto& [store, trainer, snapshot] = workers_[partition];
      set_up_trainer(transport);
      EXPECT_TRUE(trainer->start_generation(transport, 1, snapshot.model_state, snapshot.cache_states));
      while (!trainer->is_finished()) {
        if (trainer->get_model_state().step() == snapshot_step) {
          snapshot = trainer->take_snapshot();
        }
        trainer->run_step({});
        if (partition == 0) {
          mean_gradient_.add_state(trainer->get_model_state());
        }
      }
      outcome.results[partition].ParseFromString(trainer->compute_results()[0]);
      if (partition == 0) {
        outcome.state.ParseFromString(trainer->serialize_model_state());
      }
    });
    return outcome;
  }

  // Of a single generation with Adam.
  const MeanGradient& get_mean_gradient() const { return mean_gradient_; }

 private:
  struct Worker {
    std::unique_ptr<BlockStore> store;
    std::unique_ptr<Trainer> trainer;
    Snapshot snapshot;
  };

  void set_up_trainer(Transport& transport) {
    const PartitionId partition = transport.get_partition();
    Worker& worker = workers_[partition];
    worker.trainer.reset();
    if (!worker.store) {
      worker.store = std::make_unique<BlockStore>();
      pools_[partition] = std::make_unique<ThreadPool>(static_cast<int>(options_.config.threads));
    }
    worker.store->agree_on_missing_blocks(transport, get_block_partitions(options_.partition_map));
    TrainerOptions options = options_;
    options.block_store = worker.store.get();
    worker.trainer =
        make_trainer(options, job_.get_info(),
                     worker.store->get_blocks().empty() ? job_.read_blocks(options_.partition_map, partition)
                                                        : std::vector<ShardData>(),
                     transport, *pools_[partition]);
  }

  const RandomJob& job_;
  const TrainerOptions options_;
  std::vector<std::unique_ptr<ThreadPool>> pools_{options_.partition_map.partition_count};
  std::vector<Worker> workers_;
  MeanGradient mean_gradient_;
};

JobOutcome run_on_one_partition(const RandomJob& job) {
  return WorkerGroup(job, job.graph.make_partition_map(1)).run_generation();
}

template <typename Value>
std::vector<Value> decode_values(const Bytes& bytes) {
  std::vector<Value> values(bytes.size() / sizeof(Value));
  bytes.copy(reinterpret_cast<char*>(values.data()), values.size() * sizeof(Value));
  return values;
}

// Of two fp32 vectors, relative to the norm of `expected_bytes`.
double compute_relative_error(const Bytes& bytes, const Bytes& expected_bytes) {
  const std::vector<float> values = decode_values<float>(bytes);
  const std::vector<float> expected_values = decode_values<float>(expected_bytes);
  EXPECT_FALSE(expected_values.empty());
  double squared_error = 0;
  double squared_norm = 0;
  for (size_t index = 0; index < expected_values.size(); ++index) {
    squared_error += std::pow(values.at(index) - expected_values[index], 2);
    squared_norm += std::pow(expected_values[index], 2);
  }
  return squared_error == 0 ? 0 : std::sqrt(squared_error / squared_norm);
}

// The scores and the embedding of each node, in input order.
Bytes join_node_outputs(const JobOutcome& outcome) {
  std::map<InputNodeId, Bytes> rows;
  for (const proto::NodeResults& results : outcome.results) {
    const auto nodes = decode_values<InputNodeId>(results.input_node_ids());
    for (size_t index = 0; index < nodes.size(); ++index) {
      for (const Bytes* values : {&results.scores(), &results.embeddings()}) {
        const size_t row_bytes = values->size() / nodes.size();
        rows[nodes[index]].append(*values, index * row_bytes, row_bytes);
      }
    }
  }
  Bytes outputs;
  for (const auto& [node, row] : rows) {
    outputs += row;
  }
  return outputs;
}

// The survivors have run the final evaluation, and the replacement sets up from their logs.
void expect_identical_recovery(const RandomJob& job, Step snapshot_step, PartitionId replaced_partition) {
  WorkerGroup workers(job, job.map);
  const JobOutcome expected = workers.run_generation(snapshot_step);
  workers.replace_worker(replaced_partition);
  const JobOutcome outcome = workers.run_generation();
  EXPECT_EQ(outcome.get_losses(), expected.get_losses());
  EXPECT_TRUE(serialize_message(outcome.state) == serialize_message(expected.state));
  EXPECT_TRUE(join_node_outputs(outcome) == join_node_outputs(expected));
}

class RandomJobTest : public testing::TestWithParam<int> {
 protected:
  static void check_jobs(const std::function<void(RandomJob&, JobGenerator&)>& check_job) {
    constexpr int kSeedsPerTest = 30;
    for (int seed = GetParam() * kSeedsPerTest; seed < (GetParam() + 1) * kSeedsPerTest; ++seed) {
      JobGenerator generator(seed);
      RandomJob job = generator.draw_job();
      SCOPED_TRACE(fmt::format("seed={} model={} layers={} hidden={} layer_norm={} edge_weight_scale={}",
                               seed, job.config.model, job.config.layers, job.config.hidden,
                               job.config.layer_norm,
                               job.graph.has_edge_weights ? job.edge_weight_scale : 1));
      EXPECT_NO_THROW(check_job(job, generator));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomJobTest, testing::Range(0, 2));

TEST_P(RandomJobTest, FreshStepHasTheStatisticsAndOutputsOfOnePartition) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    config.steps = 1;
    config.learning_rate = kZeroLearningRate;
    config.staleness = 0;
    const bool is_whitened = config.model != "gat" && config.model != "gine" && generator.draw_chance(2);
    config.optimizer = is_whitened ? "whitened" : "adam";
    const JobOutcome outcome = WorkerGroup(job, job.map).run_generation();
    const JobOutcome expected = run_on_one_partition(job);
    EXPECT_LT(compute_relative_error(join_node_outputs(outcome), join_node_outputs(expected)), 1e-4);
    if (is_whitened) {
      EXPECT_LT(compute_relative_error(outcome.state.preconditioner(), expected.state.preconditioner()),
                1e-3);
    } else {
      EXPECT_LT(compute_relative_error(outcome.state.first_moments(), expected.state.first_moments()), 1e-3);
    }
  });
}

TEST_P(RandomJobTest, SynchronousStartHasTheBitsOfSynchronousTrainingWithEveryStalenessBound) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    job.config.steps = 2;
    job.config.staleness = 0;
    const JobOutcome expected = WorkerGroup(job, job.map).run_generation();
    job.config.staleness = generator.draw_element({1, 4, 5, 7, 8, 9, 20, 64});
    job.config.exchange = generator.draw_element({"exact", "corrected", "background"});
    job.config.synchronous_steps = job.config.steps;
    const JobOutcome outcome = WorkerGroup(job, job.map).run_generation();
    EXPECT_TRUE(outcome.state.first_moments() == expected.state.first_moments());
    EXPECT_TRUE(join_node_outputs(outcome) == join_node_outputs(expected));
  });
}

TEST_P(RandomJobTest, StaleStepsWithConstantWeightsHaveTheGradientOfOnePartition) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    config.dropout = 0;
    config.steps = 6;
    config.learning_rate = kZeroLearningRate;
    config.staleness = generator.draw_element({4, 4, 5, 8});
    config.wire_bits = 32;
    config.guard = false;
    const JobOutcome outcome = WorkerGroup(job, job.map).run_generation();
    EXPECT_FALSE(outcome.state.history().rbegin()->is_fresh());
    EXPECT_LT(compute_relative_error(outcome.state.first_moments(),
                                     run_on_one_partition(job).state.first_moments()),
              1e-3);
  });
}

TEST_P(RandomJobTest, RecoveryAfterTheFinalEvaluationIsBitIdentical) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    const bool is_whitened = config.model != "gat" && config.model != "gine" && generator.draw_chance(4);
    config.optimizer = is_whitened ? "whitened" : "adam";
    config.steps = 12;
    config.staleness = generator.draw_element({0, 4, 4, 4});
    config.wire_bits = generator.draw_element({0, 4, 8, 16, 32});
    config.synchronous_steps = generator.draw_element({0, 4});
    config.exchange = generator.draw_element({"corrected", "background"});
    config.precision = generator.draw_element({"auto", "fp32", "auto", "int16", "int16"});
    config.evaluation_interval = 5;
    const Step snapshot_step = generator.draw_element({2, 4, 5, 9});
    expect_identical_recovery(job, snapshot_step, generator.draw_element({0, 1}));
  });
}

TEST_P(RandomJobTest, BatchGradientsOfEachEpochAverageToTheFullGradient) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    config.steps = generator.draw_batches(job) * generator.draw_element({1, 2});
    config.dropout = 0;
    config.learning_rate = kZeroLearningRate;
    config.class_weights = job.task != Task::kRegression && generator.draw_chance(2) ? "balanced" : "";
    WorkerGroup workers(job, job.map);
    const JobOutcome outcome = workers.run_generation();
    config.batch_size = 0;
    config.steps = 1;
    WorkerGroup reference(job, job.graph.make_partition_map(1));
    const JobOutcome expected = reference.run_generation();
    EXPECT_LT(workers.get_mean_gradient().compute_error(reference.get_mean_gradient()), 1e-3);
    const std::vector<double> losses = outcome.get_losses();
    EXPECT_NEAR(std::reduce(losses.begin(), losses.end()) / losses.size() / expected.get_losses()[0], 1,
                1e-4);
    EXPECT_NEAR(outcome.state.final_metrics().at("train_loss") / expected.get_losses()[0], 1, 1e-4);
  });
}

// Leaves only the rows of the first step's batch in the training split.
void restrict_to_first_batch(RandomJob& job) {
  const ModelSpec spec = make_model_spec(job.config, job.get_info());
  const ShardData data = job.read_partition(job.graph.make_partition_map(1), 0);
  const LocalGraph graph = {
      .targets = data.targets, .pairs = {data.pairs}, .training_ranks = {{0, spec.train_count}}};
  if (!spec.pairs) {
    std::ranges::fill(job.graph.splits, Split::kValidation);
  }
  for (const uint32_t row : BatchSampler(spec, graph).select_rows(0)) {
    if (spec.pairs) {
      job.training_pairs.insert(data.pairs.input_pair_ids[row]);
    } else {
      job.graph.splits[row] = Split::kTrain;
    }
  }
}

// Dropout masks and drawn negative pairs differ between steps, so the preceding test has neither.
TEST_P(RandomJobTest, BatchHasTheGradientOfAJobThatTrainsOnlyItsRows) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    generator.draw_batches(job);
    config.negative_edges = job.graph.pair_sources.empty() ? config.negative_edges : 2;
    config.steps = 1;
    config.learning_rate = kZeroLearningRate;
    WorkerGroup workers(job, job.map);
    const double loss = workers.run_generation().get_losses()[0];
    restrict_to_first_batch(job);
    ASSERT_FALSE(uses_batches(make_model_spec(config, job.get_info())));
    WorkerGroup reference(job, job.graph.make_partition_map(1));
    const double expected_loss = reference.run_generation().get_losses()[0];
    EXPECT_LT(workers.get_mean_gradient().compute_error(reference.get_mean_gradient(), expected_loss / loss),
              1e-3);
  });
}

TEST_P(RandomJobTest, RecoveryWithinAnEpochIsBitIdentical) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    generator.draw_batches(job);
    const bool has_subgraphs = config.model != "gat" && config.model != "gine";
    const bool is_whitened = has_subgraphs && job.graph.pair_sources.empty() && generator.draw_chance(2);
    config.optimizer = is_whitened ? "whitened" : "adam";
    config.steps = 9;
    config.exchange = generator.draw_element({"exact", "corrected"});
    config.precision = has_subgraphs ? generator.draw_element({"fp32", "int16", "mixed"}) : "fp32";
    config.evaluation_interval = 4;
    expect_identical_recovery(job, generator.draw_element({1, 4, 5}), generator.draw_element({0, 1}));
  });
}

TEST_P(RandomJobTest, DivergenceEndsWithANumericalError) {
  check_jobs([](RandomJob& job, JobGenerator& generator) {
    JobConfig& config = job.config;
    config.steps = 6;
    config.learning_rate = generator.draw_element({1e25, 1e30, 1e37});
    config.staleness = generator.draw_element({0, 4});
    config.wire_bits = generator.draw_element({4, 16, 32});
    config.exchange = generator.draw_element({"corrected", "background"});
    config.precision = generator.draw_element({"fp32", "int16"});
    config.evaluation_interval = generator.draw_element({1, 1, 5});
    config.metric = job.task != Task::kRegression && generator.draw_chance(2) ? "roc_auc" : "auto";
    EXPECT_THAT([&] { WorkerGroup(job, job.map).run_generation(); },
                throws_error(ErrorCode::kNumerical, "not finite"));
  });
}

TEST(RelayedJobTest, HasTheFreshLossesOfOnePartitionAndRecoversBitIdentically) {
  RandomJob job = {.graph = make_memory_graph(2200, /*max_degree=*/60),
                   .config = {.layers = 4, .hidden = 8, .steps = 7, .staleness = 4, .synchronous_steps = 4}};
  job.map = job.graph.make_partition_map(110);
  for (uint64_t edge = 0; edge < get_min_hub_degree(2200, 110); ++edge) {
    job.graph.sources[0].push_back(edge % 2200);
  }
  const JobOutcome outcome = WorkerGroup(job, job.map).run_generation();
  EXPECT_NEAR(outcome.get_losses()[3], run_on_one_partition(job).get_losses()[3], 1e-5);
  EXPECT_GT(outcome.state.history().rbegin()->max_staleness(), 0);
  expect_identical_recovery(job, /*snapshot_step=*/3, /*replaced_partition=*/0);
  job.config.exchange = "background";
  expect_identical_recovery(job, /*snapshot_step=*/3, /*replaced_partition=*/0);
}

}  // namespace
}  // namespace halograph
