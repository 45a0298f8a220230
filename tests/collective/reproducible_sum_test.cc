#include "collective/reproducible_sum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <random>

#include "net/memory_transport.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

using ExactNumber = boost::multiprecision::cpp_int;

template <typename Value>
class ReproducibleSumTest : public testing::Test {
 protected:
  using Limits = std::numeric_limits<Value>;
  using Terms = std::vector<std::vector<Value>>;  // by term, then by element
  static constexpr int kUnitExponent = Limits::min_exponent - Limits::digits;
  static constexpr int kExponentCount = Limits::max_exponent - kUnitExponent;

  // In units of the smallest subnormal value.
  static ExactNumber convert_exactly(Value value) {
    const int exponent = std::max(value == 0 ? 0 : std::ilogb(value) - Limits::digits + 1, kUnitExponent);
    return ExactNumber(static_cast<int64_t>(std::ldexp(value, -exponent))) *
           (ExactNumber(1) << (exponent - kUnitExponent));
  }

  // Gives the terms to random partitions in a random order.
  std::vector<Value> sum_terms(Terms terms, uint32_t partition_count) {
    std::ranges::shuffle(terms, random_);
    std::vector<PartitionId> owners(terms.size());
    std::ranges::generate(owners, [&] { return random_() % partition_count; });
    Terms totals(partition_count, terms.front());
    run_partitions_in_memory(partition_count, [&](Transport& transport) {
      ReproducibleSum<Value> sum(terms.size());
      sum.reset_sums(terms.front().size());
      for (size_t index = 0; index < terms.size(); ++index) {
        if (owners[index] == transport.get_partition()) {
          sum.add_terms(terms[index]);
        }
      }
      sum.reduce_sums(transport, totals[transport.get_partition()], TrafficClass::kAllReduce);
    });
    for (const std::vector<Value>& partition_totals : totals) {
      EXPECT_TRUE(view_bytes(partition_totals) == view_bytes(totals.front()));
    }
    return totals.front();
  }

  Value sum_values(const std::vector<Value>& values) {
    Terms terms;
    for (const Value value : values) {
      terms.push_back({value});
    }
    return sum_terms(terms, 2).front();
  }

  // The terms of an element are near one exponent, far apart, mostly zero, of one sign, or cancel each other.
  Terms draw_terms(size_t term_count, size_t element_count, int max_exponent) {
    Terms terms(term_count, std::vector<Value>(element_count));
    for (size_t element = 0; element < element_count; ++element) {
      const int top_exponent = max_exponent - static_cast<int>(random_() % kExponentCount);
      const int spread = std::array{1, 4, 70, kExponentCount}[random_() % 4];
      const uint64_t kind = random_() % 5;
      for (size_t index = 0; index < term_count; ++index) {
        const Value fraction =
            kind == 0 ? 1 - Limits::epsilon() / 2 : std::uniform_real_distribution<Value>(-1, 1)(random_);
        Value& term = terms[index][element];
        term = std::ldexp(fraction, top_exponent - static_cast<int>(random_() % spread));
        term = kind == 1 && random_() % term_count > 1 ? 0 : term;
        term = kind == 2 && index % 2 == 1 ? -terms[index - 1][element] : term;
      }
    }
    return terms;
  }

  std::mt19937_64 random_{61};
};

using ValueTypes = testing::Types<float, double>;
TYPED_TEST_SUITE(ReproducibleSumTest, ValueTypes);

TYPED_TEST(ReproducibleSumTest, TotalsAreWithinTheErrorBoundOfTheExactSum) {
  using Limits = TestFixture::Limits;
  for (const uint32_t term_count : {1U, 2U, 3U, 15U, 16U, 127U, 1000U, kMaxBinnedTermCount}) {
    const auto count_bits = static_cast<int>(std::bit_width(term_count));
    const int bin_bits = (std::same_as<TypeParam, float> ? 30 : 60) - count_bits;
    const auto terms =
        this->draw_terms(term_count, 300 + 20'000 / term_count, Limits::max_exponent - count_bits);
    const std::vector<TypeParam> totals = this->sum_terms(terms, 3);
    for (size_t element = 0; element < totals.size(); ++element) {
      ExactNumber expected = 0;
      TypeParam largest = 0;
      for (const std::vector<TypeParam>& term : terms) {
        expected += this->convert_exactly(term[element]);
        largest = std::max(largest, std::abs(term[element]));
      }
      ASSERT_TRUE(std::isfinite(totals[element]));
      const ExactNumber total = this->convert_exactly(totals[element]);
      const ExactNumber error = abs(total - expected);
      const ExactNumber bound =
          (this->convert_exactly(largest) * term_count >> bin_bits) + (abs(total) >> Limits::digits);
      ASSERT_LE(error, bound) << "term_count=" << term_count << " element=" << element;
    }
  }
}

TYPED_TEST(ReproducibleSumTest, BitsDependNeitherOnTheOrderNorOnThePartitions) {
  using Limits = TestFixture::Limits;
  const std::array special_values = {Limits::infinity(),       -Limits::infinity(), Limits::quiet_NaN(),
                                     -Limits::signaling_NaN(), Limits::max(),       Limits::lowest(),
                                     Limits::denorm_min(),     -TypeParam{0}};
  for (const uint32_t term_count : {2, 7, 64, 1000}) {
    auto terms = this->draw_terms(term_count, 1500, Limits::max_exponent);
    for (size_t count = 0; count < 600; ++count) {
      terms[this->random_() % term_count][this->random_() % 300] =
          special_values[this->random_() % special_values.size()];
    }
    const std::vector<TypeParam> expected = this->sum_terms(terms, 1);
    for (const uint32_t partition_count : {1, 2, 5, 19}) {
      EXPECT_TRUE(view_bytes(this->sum_terms(terms, partition_count)) == view_bytes(expected))
          << "term_count=" << term_count << " partition_count=" << partition_count;
    }
    run_on_each_instruction_set(
        [&] { EXPECT_TRUE(view_bytes(this->sum_terms(terms, 2)) == view_bytes(expected)); });
  }
}

TYPED_TEST(ReproducibleSumTest, SoleNonzeroTermIsTheTotal) {
  const auto expected = this->draw_terms(1, 2000, TestFixture::Limits::max_exponent).front();
  typename TestFixture::Terms terms(1000, std::vector<TypeParam>(expected.size(), -TypeParam{0}));
  terms.front() = expected;
  EXPECT_EQ(this->sum_terms(terms, 4), expected);
}

TYPED_TEST(ReproducibleSumTest, CountsAreExact) {
  const TypeParam count = std::same_as<TypeParam, float> ? 16'001 : 8'000'000'000'001;
  EXPECT_EQ(this->sum_values(std::vector<TypeParam>(1000, count)), 1000 * count);
}

TYPED_TEST(ReproducibleSumTest, NonFiniteTermsAndOverflowsGiveNonFiniteTotals) {
  using Limits = TestFixture::Limits;
  constexpr TypeParam kInfinity = Limits::infinity();
  EXPECT_EQ(this->sum_values({1, 2, kInfinity, kInfinity}), kInfinity);
  EXPECT_EQ(this->sum_values({Limits::max(), Limits::max(), -kInfinity}), -kInfinity);
  EXPECT_TRUE(std::isnan(this->sum_values({kInfinity, 1, 2, -kInfinity})));
  EXPECT_TRUE(std::isnan(this->sum_values({1, 2, Limits::quiet_NaN(), 0})));
  EXPECT_EQ(this->sum_values({Limits::max(), Limits::max()}), kInfinity);
  EXPECT_EQ(this->sum_values({Limits::max(), Limits::max(), Limits::lowest()}), Limits::max());
}

}  // namespace
}  // namespace halograph
