#include "kernels/softmax.h"

#include <gmock/gmock.h>

#include <array>
#include <cmath>
#include <limits>
#include <vector>

#include "tests/kernels/test_matrices.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

void expect_cross_entropy(uint32_t class_count, float spread, float offset) {
  constexpr uint32_t kRowCount = 19;
  const auto get_logit = [&](size_t row, size_t column) {
    return draw_small_integer(1, row, column) * spread;
  };
  const Matrix logits = make_integer_matrix(ElementType::kFloat32, kRowCount, class_count, 1);
  std::vector<int32_t> classes;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    classes.push_back(static_cast<int32_t>(row * 7 % class_count));
    for (uint32_t column = 0; column < class_count; ++column) {
      logits.get_view().get_row(row)[column] = get_logit(row, column) + offset;
    }
  }
  std::vector<float> losses(kRowCount);

  compute_cross_entropy(logits.get_view(), class_count, classes.data(),
                        std::vector<float>(kRowCount, 3).data(), losses.data());

  for (uint32_t row = 0; row < kRowCount; ++row) {
    double total = 0;
    for (uint32_t column = 0; column < class_count; ++column) {
      total += std::exp(double{get_logit(row, column)});
    }
    const double loss = std::log(total) - get_logit(row, classes[row]);
    EXPECT_NEAR(losses[row], loss, 1e-6 * (1 + loss));
    for (uint32_t column = 0; column < logits.get_view().column_count; ++column) {
      const double probability = column < class_count ? std::exp(double{get_logit(row, column)}) / total : 0;
      const double target = static_cast<int32_t>(column) == classes[row] ? 1 : 0;
      EXPECT_NEAR(get_element(logits.get_view(), row, column), 3 * (probability - target), 2e-6);
    }
  }
}

TEST(SoftmaxTest, MatchesDoublePrecisionForExtremeLogits) {
  run_on_each_instruction_set([] {
    for (const uint32_t class_count : {1, 2, 16, 47}) {
      expect_cross_entropy(class_count, 0.375F, 0);
      expect_cross_entropy(class_count, 50, 1000);
      expect_cross_entropy(class_count, 2, -1000);
    }
  });
}

TEST(SoftmaxTest, PredictsTheFirstLargestLogitAndIgnoresPadding) {
  constexpr uint32_t kClassCount = 20;
  std::vector<float> logits(64, 0);
  std::fill_n(logits.data(), kClassCount, -2.0F);
  logits[18] = -1;
  logits[32 + 3] = logits[32 + 5] = logits[32 + 17] = 7;
  run_on_each_instruction_set([&] {
    std::vector<int32_t> classes(2);
    predict_classes(view_matrix(logits.data(), 2, 32), kClassCount, classes.data());
    EXPECT_THAT(classes, testing::ElementsAre(18, 3));
  });
}

TEST(SoftmaxTest, PredictsAValidClassForEveryCombinationOfNonFiniteLogits) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  constexpr std::array kValues = {std::numeric_limits<float>::quiet_NaN(), kInfinity, -kInfinity, 1.0F};
  constexpr uint32_t kRowCount = 256;
  constexpr uint32_t kStride = 32;
  std::vector<float> logits(size_t{kRowCount} * kStride);
  for (size_t index = 0; index < logits.size(); ++index) {
    logits[index] = kValues.at((index / kStride >> 2 * (index % 4)) % 4);
  }
  run_on_each_instruction_set([&] {
    for (const int32_t class_count : {1, 2, 3, 4, 16, 19}) {
      std::vector<int32_t> classes(kRowCount);
      predict_classes(view_matrix(logits.data(), kRowCount, kStride), class_count, classes.data());
      EXPECT_THAT(classes, testing::Each(testing::AllOf(testing::Ge(0), testing::Lt(class_count))));
    }
  });
}

}  // namespace
}  // namespace halograph
