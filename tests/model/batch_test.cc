// The composition of batches, and the size of their receptive fields. tests/training/random_job_test.cc
// checks their gradients.
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "model/automatic_modes.h"
#include "model/batch_sampler.h"
#include "model/batch_spec.h"
#include "model/receptive_field.h"
#include "tests/support/error_matchers.h"
#include "tests/support/idle_boundary.h"

namespace halograph {
namespace {

using testing::ElementsAre;

ModelSpec make_batch_spec(uint64_t train_count, int64_t batch_size, int64_t seed = 0) {
  return {.config = {.seed = seed, .batch_size = batch_size},
          .feature_count = 4,
          .output_count = 2,
          .node_count = 5 * train_count,
          .train_count = train_count};
}

// The ranks in the batch of `step` of a partition whose rows all train.
std::vector<uint64_t> select_ranks(const ModelSpec& spec, const std::vector<RankRange>& ranges, Step step) {
  std::vector<uint64_t> row_ranks;
  for (const auto [begin, end] : ranges) {
    row_ranks.resize(row_ranks.size() + end - begin);
    std::iota(row_ranks.end() - static_cast<ptrdiff_t>(end - begin), row_ranks.end(), begin);
  }
  const LocalGraph graph = {.targets = {.splits = std::vector(row_ranks.size(), Split::kTrain)},
                            .training_ranks = ranges};
  std::vector<uint64_t> ranks;
  for (const uint32_t row : BatchSampler(spec, graph).select_rows(step)) {
    ranks.push_back(row_ranks[row]);
  }
  return ranks;
}

TEST(BatchSamplerTest, EachEpochDividesTheRowsEvenlyOnAnyPartitions) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 40; ++trial) {
    const uint64_t train_count = 2 + random() % (trial % 2 == 0 ? 50 : 20'000);
    const auto batch_size = static_cast<int64_t>(divide_rounding_up(train_count, 2 + random() % 30));
    const ModelSpec spec = make_batch_spec(train_count, batch_size, trial);
    std::vector<std::vector<RankRange>> partitions(3);
    for (uint64_t begin = 0, end = 0; begin < train_count; begin = end) {
      end = std::min(begin + random() % (2 + train_count / 8), train_count);
      partitions[random() % partitions.size()].push_back({begin, end});
    }
    const auto batch_count = static_cast<Step>(count_batches(spec));
    const Step first_step = trial * batch_count;
    std::vector<int> use_counts(train_count);
    for (Step step = first_step; step < first_step + batch_count; ++step) {
      std::vector<uint64_t> ranks;
      for (const std::vector<RankRange>& ranges : partitions) {
        std::ranges::copy(select_ranks(spec, ranges, step), std::back_inserter(ranks));
      }
      std::ranges::sort(ranks);
      ASSERT_EQ(ranks, select_ranks(spec, {{0, train_count}}, step));
      ASSERT_LE(ranks.size(), batch_size);
      ASSERT_GE(ranks.size(), train_count / batch_count);
      std::ranges::for_each(ranks, [&](uint64_t rank) { ++use_counts[rank]; });
    }
    EXPECT_THAT(use_counts, testing::Each(1)) << "trial=" << trial;
  }
}

// Where labels depend on location, a batch of few regions would be biased.
TEST(BatchSamplerTest, EveryBatchHasItsShareOfEachRegionAndChangesWithTheEpochAndTheSeed) {
  constexpr uint64_t kTrainCount = 400'000;
  constexpr uint64_t kRegionCount = 20;
  for (const int64_t batch_size : {400, 4000, 40'000}) {
    const ModelSpec spec = make_batch_spec(kTrainCount, batch_size);
    const std::vector<uint64_t> ranks = select_ranks(spec, {{0, kTrainCount}}, 3);
    std::vector<double> shares(kRegionCount);
    for (const uint64_t rank : ranks) {
      shares[rank * kRegionCount / kTrainCount] += 1.0 * kRegionCount / static_cast<double>(batch_size);
    }
    EXPECT_THAT(shares, testing::Each(testing::DoubleNear(1, 0.1)));
    EXPECT_NE(select_ranks(spec, {{0, kTrainCount}}, 3 + static_cast<Step>(count_batches(spec))), ranks);
    EXPECT_NE(select_ranks(make_batch_spec(kTrainCount, batch_size, /*seed=*/1), {{0, kTrainCount}}, 3),
              ranks);
  }
}

TEST(BatchSpecTest, SizeRuleCountsTheRowsOfOneBatch) {
  const auto resolve_modes = [](int64_t batch_size) {
    const JobConfig config = resolve_automatic_modes(make_batch_spec(1'000'000, batch_size));
    return config.exchange + " " + config.precision;
  };
  EXPECT_EQ(resolve_modes(99'999), "exact fp32");
  EXPECT_EQ(resolve_modes(100'000), "corrected mixed");
  EXPECT_EQ(resolve_modes(2'000'000), "corrected mixed");
}

TEST(BatchSpecTest, RefusesRowsThatAreCachedAcrossBatches) {
  ModelSpec spec = make_batch_spec(100, 10);
  spec.config.exchange = "background";
  EXPECT_THAT([&] { validate_model_spec(spec); }, throws_error(ErrorCode::kInvalidArgument, "batch_size=10"));
}

// Each node of a path reads its predecessor.
ReceptiveField find_path_field(const FieldShape& shape) {
  constexpr LocalRowId kNodeCount = 20;
  CsrMatrix edges = {.offsets = {0, 0}};
  for (LocalRowId row = 1; row < kNodeCount; ++row) {
    edges.columns.push_back(row - 1);
    edges.offsets.push_back(row);
  }
  const LocalGraph graph = {.owned_count = kNodeCount,
                            .input_node_ids = LargeVector<InputNodeId>(kNodeCount, 0)};
  ReceptiveFieldFinder finder(shape, graph, std::move(edges));
  IdleBoundary exchange;
  finder.find_field(std::vector<LocalRowId>{9, 17}, exchange);
  return finder.find_field(std::vector<LocalRowId>{10, 1}, exchange);
}

TEST(ReceptiveFieldTest, HasOnlyTheRowsWithinItsHops) {
  const ReceptiveField field = find_path_field({.hop_count = 2});
  EXPECT_THAT(field.graph.partition_rows, ElementsAre(10, 1, 9, 0, 8));
  EXPECT_THAT(field.edges.columns, ElementsAre(2, 3, 4));
  EXPECT_EQ(field.graph.owned_count, 5);
  EXPECT_EQ(find_path_field({.hop_count = 2, .computes_last_rows = true}).graph.owned_count, 4);
  EXPECT_THAT(find_path_field({.hop_count = 1, .has_reverse_hops = true}).graph.partition_rows,
              ElementsAre(10, 1, 9, 0, 11, 2));
}

}  // namespace
}  // namespace halograph
