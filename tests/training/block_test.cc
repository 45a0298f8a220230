// A job's bits depend on its block map, and not on which worker runs which block.
#include <gmock/gmock.h>

#include <random>

#include "common/background_thread.h"
#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"
#include "tests/training/training_job.h"
#include "training/block_group.h"
#include "training/block_mover.h"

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
          {"CorrectedPairs", {.layers = 2, .hidden = 8, .exchange = "corrected"}, /*has_pairs=*/true},
          {"LateCorrected", {.model = "gcn", .hidden = 16, .synchronous_steps = 6, .precision = "mixed"}},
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
    config_.blocks = kBlockCount;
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

// Workers that keep their blocks from one generation to the next, and move them at random.
class BlockMoveTest : public BlockTest {
 protected:
  struct Worker {
    explicit Worker(std::optional<int64_t> max_log_bytes) : store(max_log_bytes) {}

    ThreadPool pool{2};
    BlockStore store;
  };

  void resize_workers(size_t worker_count) {
    std::ranges::shuffle(workers_, random_);
    workers_.resize(std::min(worker_count, workers_.size()));
    while (workers_.size() < worker_count) {
      workers_.push_back(std::make_unique<Worker>(max_log_bytes_));
    }
  }

  std::vector<ShardData> read_blocks(std::span<const BlockId> blocks) const {
    std::vector<ShardData> shards;
    for (const BlockId block : blocks) {
      shards.push_back(graph_.read_partition(block_map_, block));
    }
    return shards;
  }

  // Saves `end_step`, and is lost `lost_step_count` steps later, whatever its moves are doing.
  JobState run_generation(const PartitionMap& map, const JobState& start, Step end_step,
                          Step lost_step_count = 0) {
    JobState end;
    const uint32_t seed = random_() | 1U;
    const std::vector<PartitionId> placement = get_block_partitions(map);
    std::vector<uint32_t> max_block_counts(map.partition_count);
    for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
      max_block_counts[partition] = std::ranges::count(placement, partition) + 1 + random_() % 3;
    }
    run_partitions_in_memory(map.partition_count, [&](Transport& transport) {
      const PartitionId partition = transport.get_partition();
      auto& [pool, store] = *workers_[partition];
      const std::vector<BlockId> first_blocks = get_partition_blocks(map, partition);
      store.remove_surplus_blocks(first_blocks, max_block_counts[partition]);
      const size_t new_block_count = store.list_missing_blocks(first_blocks).size();
      store.agree_on_missing_blocks(transport, placement);
      const std::vector<BlockId> missing_blocks = store.list_missing_blocks(first_blocks);
      reloaded_block_count_ += missing_blocks.size() - new_block_count;
      const JobConfig config = resolve_job_config(config_, 1);
      const auto trainer = make_trainer({.config = config, .partition_map = map, .block_store = &store},
                                        graph_.get_info(), read_blocks(missing_blocks), transport, pool);
      std::vector<Bytes> cache_states;
      std::ranges::transform(first_blocks, std::back_inserter(cache_states),
                             [&](BlockId block) { return start.cache_states[block]; });
      EXPECT_TRUE(trainer->start_generation(transport, 1, start.model_state, cache_states));
      const auto read_further_blocks = [&](const std::vector<BlockId>& blocks, const auto& /*is_cancelled*/) {
        if (partition == failing_partition_) {
          ++failed_read_count_;
          throw_error(ErrorCode::kUnavailable, "the dataset is unreachable");
        }
        make_background_thread();
        return read_blocks(blocks);
      };
      const std::unique_ptr<BlockMover> mover =
          BlockMover::make_mover({config,
                                  transport,
                                  *trainer,
                                  store,
                                  max_block_counts,
                                  partition == 0 ? seed : 0,
                                  {get_system_runtime(), read_further_blocks}});
      const auto run_steps_until = [&](Step last_step) {
        for (Step step = trainer->get_model_state().step(); step < last_step; ++step) {
          if (!mover) {
            trainer->run_step({});
            continue;
          }
          mover->move_blocks();
          if (step % 2 == 0) {
            EXPECT_TRUE(wait_until([&] { return !mover->is_building(); }));
          }
          mover->end_step(trainer->run_step({.partition_values = mover->get_step_values()}).partition_values,
                          1);
          moved_block_count_ += mover->take_counts().moved_block_count;
          EXPECT_LE(store.get_blocks().size(), max_block_counts[partition]);
        }
      };
      run_steps_until(end_step);
      cache_states = trainer->take_snapshot().cache_states;
      const std::vector<BlockId> blocks = trainer->get_blocks().get_block_ids();
      const std::vector<Bytes> results =
          trainer->is_finished() ? trainer->compute_results() : std::vector<Bytes>(blocks.size());
      for (size_t index = 0; index < blocks.size(); ++index) {
        end.cache_states[blocks[index]] = cache_states[index];
        end.results[blocks[index]] = results[index];
      }
      if (partition == 0) {
        end.model_state = trainer->serialize_model_state();
      }
      run_steps_until(std::min(end_step + lost_step_count, kStepCount));
    });
    return end;
  }

  JobState run_random_generations() {
    JobState state;
    for (Step step = 0; step < kStepCount;) {
      step = std::min<Step>(step + 5 + random_() % 8, kStepCount);
      resize_workers(2 + random_() % 4);
      state = run_generation(draw_placement(workers_.size()), state, step, random_() % 4);
      if (random_() % 2 == 0) {
        workers_.pop_back();
      }
    }
    return state;
  }

  bool can_move_blocks() const { return !uses_stale_rows(resolve_job_config(config_, 1), kBlockCount); }

  std::optional<int64_t> max_log_bytes_;
  std::optional<PartitionId> failing_partition_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::atomic<size_t> moved_block_count_ = 0;
  std::atomic<size_t> reloaded_block_count_ = 0;
  std::atomic<size_t> failed_read_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Jobs, BlockMoveTest, testing::ValuesIn(list_cases()),
                         [](const auto& info) { return info.param.name; });

TEST_P(BlockMoveTest, MovesAndFaultsChangeNoBitAndReloadNoBlock) {
  const JobState expected = run_steps(block_map_, {}, kStepCount);
  resize_workers(3);
  EXPECT_TRUE(run_generation(draw_placement(3), {}, kStepCount) == expected);
  EXPECT_EQ(moved_block_count_ > 0, can_move_blocks());
  EXPECT_TRUE(run_random_generations() == expected);
  EXPECT_EQ(reloaded_block_count_, 0);
}

class CorrectedMoveTest : public BlockMoveTest {};

INSTANTIATE_TEST_SUITE_P(Jobs, CorrectedMoveTest,
                         testing::Values(BlockCase{"Corrected", {.hidden = 8, .exchange = "corrected"}}));

TEST_P(CorrectedMoveTest, BlocksWithoutLogsMoveOnlyBetweenGenerations) {
  max_log_bytes_ = 100;
  EXPECT_TRUE(run_random_generations() == run_steps(block_map_, {}, kStepCount));
  EXPECT_EQ(moved_block_count_, 0);
  EXPECT_GT(reloaded_block_count_, 0);
}

TEST_P(CorrectedMoveTest, WorkerThatCannotLoadBlocksStopsNoOtherMove) {
  failing_partition_ = 1;
  resize_workers(3);
  EXPECT_TRUE(run_generation(draw_placement(3), {}, kStepCount) == run_steps(block_map_, {}, kStepCount));
  EXPECT_GT(moved_block_count_, 0);
  EXPECT_EQ(failed_read_count_, 1);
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
