// Runs the trainers of one job on threads of the test process.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "net/memory_transport.h"
#include "tests/support/memory_graph.h"
#include "training/model_state.h"
#include "training/trainer.h"

namespace halograph {

struct JobOutcome {
  proto::ModelState state;
  std::vector<proto::NodeResults> results;  // by block
  std::vector<Bytes> cache_states;          // of the final checkpoint, by block
  std::vector<std::string> trace_lines;

  std::vector<double> get_losses() const {
    std::vector<double> losses;
    for (const proto::StepRecord& record : state.history()) {
      losses.push_back(record.loss());
    }
    return losses;
  }
};

// Each node reads its predecessor, so one edge per shard is cut.
inline MemoryGraph make_path_graph(uint32_t node_count = 1'000) {
  MemoryGraph graph = make_memory_graph(node_count, /*max_degree=*/0);
  for (GlobalNodeId node = 1; node < graph.get_node_count(); ++node) {
    graph.sources[node] = {node - 1};
  }
  return graph;
}

// Runs before every step, on every partition.
using StepHook = std::function<void(Trainer&, Transport&)>;

// Snapshots, computes a step that is then lost, and restores.
inline void roll_back_one_step(Trainer& trainer, Transport& transport) {
  const Snapshot snapshot = trainer.take_snapshot();
  trainer.run_step({});
  trainer.take_snapshot();  // Leaves no frame in the transport, as a new generation would.
  EXPECT_TRUE(trainer.start_generation(transport, 1, snapshot.model_state, snapshot.cache_states));
  const Snapshot restored = trainer.take_snapshot(/*spare_buffers=*/{Bytes(1000, 'x')});
  EXPECT_TRUE(restored.model_state == snapshot.model_state && restored.cache_states == snapshot.cache_states);
}

// Its updates underflow. Any other update of a zero bias would change the ReLU's derivative in rows of zeros.
constexpr double kZeroLearningRate = 1e-60;

// Recovers the mean gradient of a job's steps from Adam's first moments after each of them.
class MeanGradient {
 public:
  void add_state(const proto::ModelState& state) {
    constexpr double kDecay = 0.9;
    std::vector<float> moments(state.first_moments().size() / sizeof(float));
    state.first_moments().copy(reinterpret_cast<char*>(moments.data()), state.first_moments().size());
    sums_.resize(moments.size());
    moments_.resize(moments.size());
    for (size_t index = 0; index < moments.size(); ++index) {
      sums_[index] += (moments[index] - kDecay * moments_[index]) / (1 - kDecay);
    }
    moments_ = std::move(moments);
    step_count_ = static_cast<double>(state.step());
  }

  // Relative to the norm of `expected`, after multiplying this gradient by `factor`.
  double compute_error(const MeanGradient& expected, double factor = 1) const {
    EXPECT_FALSE(expected.sums_.empty());
    double squared_error = 0;
    double squared_norm = 0;
    for (size_t index = 0; index < expected.sums_.size(); ++index) {
      const double value = expected.sums_[index] / expected.step_count_;
      squared_error += std::pow(factor * sums_.at(index) / step_count_ - value, 2);
      squared_norm += value * value;
    }
    return squared_error == 0 ? 0 : std::sqrt(squared_error / squared_norm);
  }

 private:
  std::vector<float> moments_;
  std::vector<double> sums_;
  double step_count_ = 0;
};

inline JobOutcome run_job(const MemoryGraph& graph, const JobConfig& config, const PartitionMap& map,
                          const StepHook& before_step = nullptr) {
  JobOutcome outcome = {.results = std::vector<proto::NodeResults>(get_block_count(map)),
                        .cache_states = std::vector<Bytes>(get_block_count(map))};
  std::mutex mutex;
  const TrainerOptions options = {resolve_job_config(config, 1), map, [&](std::string_view line) {
                                    const std::scoped_lock lock(mutex);
                                    outcome.trace_lines.emplace_back(line);
                                  }};
  run_partitions_in_memory(map.partition_count, [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    ThreadPool pool(static_cast<int>(options.config.threads));
    const auto trainer =
        make_trainer(options, graph.get_info(), graph.read_blocks(map, partition), transport, pool);
    trainer->start_generation(transport, 1, {}, {});
    while (!trainer->is_finished()) {
      if (before_step) {
        before_step(*trainer, transport);
      }
      trainer->run_step({});
    }
    const std::vector<Bytes> cache_states = trainer->take_snapshot().cache_states;
    const std::vector<Bytes> results = trainer->compute_results();
    for (size_t index = 0; const BlockId block : get_partition_blocks(map, partition)) {
      outcome.cache_states[block] = cache_states[index];
      outcome.results[block].ParseFromString(results[index++]);
    }
    if (partition == 0) {
      outcome.state.ParseFromString(trainer->serialize_model_state());
    }
  });
  return outcome;
}

inline JobOutcome run_job(const MemoryGraph& graph, const JobConfig& config, uint32_t partition_count,
                          const StepHook& before_step = nullptr) {
  return run_job(graph, config, graph.make_partition_map(partition_count), before_step);
}

// Runs the remaining steps from `state` with rebuilt caches, and returns the state with the result.
inline proto::ModelState finish_job(const MemoryGraph& graph, const JobConfig& config,
                                    uint32_t partition_count, const proto::ModelState& state) {
  proto::ModelState result;
  const PartitionMap map = graph.make_partition_map(partition_count);
  run_partitions_in_memory(partition_count, [&](Transport& transport) {
    ThreadPool pool(1);
    const auto trainer = make_trainer({resolve_job_config(config, 1), map}, graph.get_info(),
                                      graph.read_blocks(map, transport.get_partition()), transport, pool);
    trainer->start_generation(transport, 2, serialize_message(state), {});
    while (!trainer->is_finished()) {
      trainer->run_step({});
    }
    trainer->compute_results();
    if (transport.get_partition() == 0) {
      result.ParseFromString(trainer->serialize_model_state());
    }
  });
  return result;
}

}  // namespace halograph
