#include "model/ordered_sum.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <future>

#include "common/random.h"

namespace halograph {
namespace {

// The magnitudes differ, so another order of the additions gives other bits.
float compute_ordered_term(size_t index, size_t column) {
  const uint64_t bits = hash_keys(index, column);
  return (convert_to_unit_interval(bits) - 0.5F) * static_cast<float>(1 << bits % 20);
}

TEST(OrderedSumTest, LaterTermsPassASlowOneAndAreAddedInOrder) {
  if (get_core_count() < 2) {
    GTEST_SKIP() << "the test needs two cores";
  }
  constexpr size_t kTermCount = 1000;
  constexpr size_t kPassingCount = 100;
  std::vector<float> expected(32);
  for (size_t index = 0; index < kTermCount; ++index) {
    for (size_t column = 0; column < expected.size(); ++column) {
      expected[column] += compute_ordered_term(index, column);
    }
  }
  std::promise<void> has_passed;
  std::atomic<size_t> finished_count = 0;
  const auto compute_term = [&](size_t index, std::span<float> term) {
    if (index == 0) {
      EXPECT_EQ(has_passed.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
    }
    for (size_t column = 0; column < term.size(); ++column) {
      term[column] += compute_ordered_term(index, column);
    }
    if (++finished_count == kPassingCount) {
      has_passed.set_value();
    }
  };
  ThreadPool pool(2);
  std::vector<float> total(expected.size());

  OrderedSum().add_terms(kTermCount, compute_term, total, pool);

  EXPECT_EQ(total, expected);
}

}  // namespace
}  // namespace halograph
