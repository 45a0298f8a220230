#include "model/roc_auc.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/random.h"

namespace halograph {
namespace {

TEST(RocAucTest, MatchesTheCountOfPairsAtAnyOffsetAndSpread) {
  constexpr uint32_t kNodeCount = 6000;
  for (const auto& [offset, spread] :
       {std::pair(0.0F, 1.0F), {-8, 1e-3F}, {5, 2e-6F}, {0, 1e-30F}, {0, 1e30F}, {0, 0}}) {
    for (const uint32_t positive_interval : {2, 500}) {
      RankedScores scores(kNodeCount, 2);
      std::vector<float> positives;
      std::vector<float> negatives;
      for (uint32_t node = 0; node < kNodeCount; ++node) {
        const bool is_positive = node % positive_interval == 0;
        const float score =
            offset + spread * (convert_to_unit_interval(hash_keys(node)) - (is_positive ? 0.3F : 0.5F));
        (is_positive ? positives : negatives).push_back(score);
        scores.add_score(node, Split::kTest, 1, is_positive, score);
        scores.add_score(node, Split::kTest, 0, /*is_positive=*/false, score);
      }
      double expected = 0;
      for (const float positive : positives) {
        for (const float negative : negatives) {
          expected += positive == negative ? 0.5 : static_cast<double>(positive > negative);
        }
      }
      expected /= static_cast<double>(positives.size() * negatives.size());
      Metrics metrics;
      scores.refine_metrics([](std::span<double> /*values*/) {}, metrics);
      EXPECT_EQ(metrics.size(), 1);
      EXPECT_NEAR(metrics.at("test_roc_auc"), expected, kMaxRocAucError) << offset << ", " << spread;
    }
  }
}

}  // namespace
}  // namespace halograph
