// A job's bits depend on its block map, and not on which worker runs which block.
#include <gmock/gmock.h>

#include <random>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

constexpr uint32_t kBlockCount = 16;
constexpr Step kStepCount = 24;

// One graph layer, whose rows are centered by their sum over the whole graph.
constexpr const char* kCenteringProgram = R"({"version": 1, "class": "Centering",
  "tensors": [{"key": "first", "shape": [8, 12], "trainable": true},
              {"key": "second", "shape": [5, 8], "trainable": true}],
  "values": [["features", "node", 12, [], []], ["tensor", "global", 96, [], [0]],
             ["linear", "node", 8, [0, 1], []], ["sum_rows", "global", 8, [2], []],
             ["constant", "global", 8, [], [0.001]], ["multiply", "global", 8, [3, 4], []],
             ["subtract", "node", 8, [2, 5], []], ["tanh", "node", 8, [6], []],
             ["gather", "edge", 8, [7], [0]], ["sum_edges", "node", 8, [8], [1]],
             ["tensor", "global", 40, [], [1]], ["linear", "node", 5, [9, 10], []]],
  "training": {"scores": 11}, "evaluation": {"scores": 11}})";

struct BlockCase {
  std::string name;
  JobConfig config;
  bool has_pairs = false;
};

std::vector<BlockCase> list_cases() {
  return {{"Exact", {.hidden = 16, .dropout = 0.2, .staleness = 0}},
          {"Mixed", {.hidden = 32, .dropout = 0.2, .staleness = 0, .precision = "mixed"}},
          {"Stale", {.hidden = 16, .dropout = 0.2, .guard = false, .precision = "int16"}},
          {"Corrected", {.hidden = 16, .dropout = 0.2, .exchange = "corrected"}},
          {"Guarded", {.model = "gcn", .hidden = 16, .synchronous_steps = 6}},
          {"Attention", {.model = "gat", .layers = 2, .hidden = 8, .heads = 2, .guard = false}},
          {"Whitened", {.hidden = 16, .optimizer = "whitened", .staleness = 0}},
          {"Pairs", {.layers = 2, .hidden = 8, .guard = false}, /*has_pairs=*/true},
          {"Program", {.model = kProgramModel, .program = kCenteringProgram, .staleness = 0}}};
}

// What does not belong to any worker.
struct JobState {
  Bytes model_state;
  std::vector<Bytes> cache_states = std::vector<Bytes>(kBlockCount);
  std::vector<Bytes> results = std::vector<Bytes>(kBlockCount);

  bool operator==(const JobState&) const = default;
};

class BlockTest : public testing::TestWithParam<BlockCase> {
 protected:
  BlockTest() {
    config_.steps = kStepCount;
    config_.evaluation_interval = 5;
    config_.output_scores = true;
    for (GlobalNodeId node = 0; node < graph_.get_node_count(); ++node) {
      graph_.sources[node % 2 == 0 ? 0 : 11].push_back(node);
      if (GetParam().has_pairs) {
        graph_.pair_sources.push_back({convert_to_index(hash_keys(8, node), graph_.get_node_count())});
      }
    }
    // The last block has no shard.
    block_map_ = graph_.make_partition_map(kBlockCount - 1);
    block_map_.partition_count = kBlockCount;
  }

  PartitionMap draw_placement(uint32_t worker_count) {
    std::vector<PartitionId> block_partitions;
    block_partitions.reserve(kBlockCount);
    for (BlockId block = 0; block < kBlockCount; ++block) {
      block_partitions.push_back(block < worker_count ? block : random_() % worker_count);
    }
    std::ranges::shuffle(block_partitions, random_);
    return place_blocks(block_map_, block_partitions);
  }

  JobState run_steps(const PartitionMap& map, const JobState& start, Step end_step) const {
    JobState end;
    run_partitions_in_memory(map.partition_count, [&](Transport& transport) {
      const std::vector<BlockId> blocks = get_partition_blocks(map, transport.get_partition());
      ThreadPool pool(1);
      const auto trainer = make_trainer({resolve_job_config(config_, 1), map}, graph_.get_info(),
                                        graph_.read_blocks(map, transport.get_partition()), transport, pool);
      std::vector<Bytes> cache_states;
      std::ranges::transform(blocks, std::back_inserter(cache_states),
                             [&](BlockId block) { return start.cache_states[block]; });
      EXPECT_TRUE(trainer->start_generation(transport, 1, start.model_state, cache_states));
      while (trainer->get_model_state().step() < end_step) {
        trainer->run_step({});
      }
      cache_states = trainer->take_snapshot().cache_states;
      const std::vector<Bytes> results =
          trainer->is_finished() ? trainer->compute_results() : std::vector<Bytes>(blocks.size());
      for (size_t index = 0; index < blocks.size(); ++index) {
        end.cache_states[blocks[index]] = cache_states[index];
        end.results[blocks[index]] = results[index];
      }
      if (transport.get_partition() == 0) {
        end.model_state = trainer->serialize_model_state();
      }
    });
    return end;
  }

  MemoryGraph graph_ = make_memory_graph(600);
  JobConfig config_ = GetParam().config;
  PartitionMap block_map_;
  std::mt19937 random_{61};
};

INSTANTIATE_TEST_SUITE_P(Jobs, BlockTest, testing::ValuesIn(list_cases()),
                         [](const auto& info) { return info.param.name; });

TEST_P(BlockTest, EveryPlacementHasTheBitsOfOneBlockPerWorker) {
  const JobState expected = run_steps(block_map_, {}, kStepCount);
  for (const uint32_t worker_count : {1, 3, 8, 16}) {
    EXPECT_TRUE(run_steps(draw_placement(worker_count), {}, kStepCount) == expected)
        << "worker_count=" << worker_count;
  }
  JobState state;
  for (Step step = 0; step < kStepCount;) {
    step = std::min<Step>(step + 1 + random_() % 9, kStepCount);
    state = run_steps(draw_placement(1 + random_() % kBlockCount), state, step);
  }
  EXPECT_TRUE(state == expected);

  std::swap(block_map_.shard_partitions[0], block_map_.shard_partitions[1]);
  EXPECT_FALSE(run_steps(draw_placement(1), {}, kStepCount).results == expected.results);
}

TEST(BlockErrorTest, NonFiniteFeatureInOneBlockFailsTheJob) {
  MemoryGraph graph = make_memory_graph(200);
  graph.features[135 * MemoryGraph::kFeatureCount] = INFINITY;
  graph.splits[135] = Split::kTrain;
  const PartitionMap map = place_blocks(graph.make_partition_map(5), {0, 0, 1, 1, 1});
  EXPECT_THAT([&] { run_job(graph, {.hidden = 8, .steps = 3}, map); },
              throws_error(ErrorCode::kNumerical, "step 1"));
}

}  // namespace
}  // namespace halograph
