#include "kernels/strip_product.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numeric>

#include "common/random.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr StripFormat kInt16 = StripFormat::kInt16;
constexpr StripFormat kInt8 = StripFormat::kInt8;

using GetValue = std::function<float(size_t row, size_t column)>;

// Uniform in [-1, 1].
GetValue make_random_values(uint64_t seed) {
  return [=](size_t row, size_t column) {
    return 2 * convert_to_unit_interval(hash_keys(seed, row, column)) - 1;
  };
}

// The values of each operand at which sums are largest, and random ones.
std::vector<GetValue> list_extreme_values(uint64_t seed) {
  return {[](size_t /*row*/, size_t /*column*/) { return 1.0F; },
          [](size_t /*row*/, size_t /*column*/) { return -1.0F; },
          [](size_t row, size_t column) { return (row + column) % 4 < 2 ? 1.0F : -1.0F; },
          [](size_t row, size_t column) { return row % 29 == column % 29 ? 1.0F : 0; },
          make_random_values(seed)};
}

// Values in [-1, 1], rounded to multiples of 1 / max_code so that their codes are exact.
struct Operand {
  Operand(const GetValue& get_value, uint32_t rows, uint32_t columns, StripFormat format, int32_t max_code,
          uint64_t key = 0)
      : row_count(rows), column_count(columns), codes(size_t{rows} * columns) {
    for (size_t index = 0; index < codes.size(); ++index) {
      codes[index] = std::round(get_value(index / columns, index % columns) * static_cast<float>(max_code));
    }
    convert_codes(format, format == kInt8 ? 1 << kInt8Shift : 1, key);
  }

  void convert_codes(StripFormat format, float factor, uint64_t key) {
    for (LargeVector<uint32_t>* words : {&left_columns, &right_columns, &rows_in_order}) {
      words->resize(count_strip_words(format, row_count, column_count));
    }
    StripOutputs outputs = {format, key, nullptr, nullptr, left_columns.data(), right_columns.data()};
    (format == kInt16 ? outputs.int16_rows : outputs.int8_rows) = rows_in_order.data();
    encode_strips({codes.data(), std::vector(column_count, factor).data(), column_count}, row_count,
                  column_count, outputs);
  }

  double get_code(size_t row, size_t column) const { return codes[row * column_count + column]; }

  uint32_t row_count;
  uint32_t column_count;
  std::vector<float> codes;
  LargeVector<uint32_t> left_columns;
  LargeVector<uint32_t> right_columns;
  LargeVector<uint32_t> rows_in_order;
};

std::vector<float> multiply_operand(const Operand& left, const GetValue& get_weight, uint32_t column_count,
                                    StripFormat format, uint64_t key) {
  const uint32_t depth = left.column_count;
  std::vector<float> weights(size_t{depth} * column_count);
  for (size_t index = 0; index < weights.size(); ++index) {
    weights[get_weight_index(index % depth, index / depth, depth)] = get_weight(index % depth, index / depth);
  }
  std::vector<uint32_t> words(weights.size());
  std::vector<uint32_t> offsets(weights.size());
  std::vector<float> scales(column_count);
  std::vector<float> norms(column_count);
  std::vector<uint32_t> initial_sums(size_t{2} * column_count);
  StripWeights packed = {format,        depth,          column_count, words.data(),
                         scales.data(), offsets.data(), norms.data(), initial_sums.data()};
  pack_weights(weights.data(), std::vector(depth, 1.0F).data(), key, packed);
  std::vector<float> output(size_t{left.row_count} * column_count);
  multiply_strips(left.rows_in_order.data(), left.row_count, packed, nullptr,
                  RowOutput{output.data(), column_count});
  return output;
}

std::vector<float> multiply_transposed(const Operand& left, const Operand& right, StripFormat format) {
  const TransposedProduct product = {format,
                                     left.row_count,
                                     left.left_columns.data(),
                                     left.column_count,
                                     right.right_columns.data(),
                                     right.column_count};
  std::vector<uint32_t> sums((size_t{left.column_count} + 1) * right.column_count);
  add_transposed_strips(product, sums.data());
  const std::vector<float> ones(std::max(left.column_count, right.column_count), 1);
  std::vector<float> output(sums.size());
  decode_transposed_sums(product, sums.data(), {ones.data(), nullptr, ones.data()}, output.data());
  return output;
}

// Returns the result of `compute_values`, which must be the same on each instruction set.
std::vector<float> compute_on_each_instruction_set(
    const std::function<std::vector<float>()>& compute_values) {
  std::vector<float> expected = compute_values();
  run_on_each_instruction_set([&] {
    if (has_integer_strips()) {
      EXPECT_TRUE(compute_values() == expected);
    }
  });
  return expected;
}

class StripProductTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_integer_strips()) {
      GTEST_SKIP() << "the instruction set has no integer strips";
    }
  }
};

// A sum that overflowed would be off by about its whole range.
TEST_F(StripProductTest, NoSumOfAPlainProductOverflowsAtTheExtremes) {
  constexpr uint32_t kRowCount = 16;
  constexpr uint32_t kColumnCount = 48;
  for (const auto& [format, depth, tolerance] : {std::tuple{kInt16, 16U, 1e-4},
                                                 {kInt16, 64, 5e-4},
                                                 {kInt16, kMaxInt16Depth, 0.01},
                                                 {kInt8, 16, 0.04},
                                                 {kInt8, 80, 0.04},
                                                 {kInt8, kMaxInt16Depth, 0.04}}) {
    const int32_t max_code = format == kInt8 ? kMaxInt8Code : kMaxInt16Code;
    for (const GetValue& get_input : list_extreme_values(1)) {
      for (const GetValue& get_weight : list_extreme_values(2)) {
        const std::vector<float> output = compute_on_each_instruction_set([&] {
          return multiply_operand({get_input, kRowCount, depth, format, max_code}, get_weight, kColumnCount,
                                  format, 7);
        });
        const Operand inputs(get_input, kRowCount, depth, format, max_code);
        for (size_t index = 0; index < output.size(); index += 5) {
          double expected = 0;
          double bound = 0;
          for (size_t input = 0; input < depth; ++input) {
            expected +=
                inputs.get_code(index / kColumnCount, input) * get_weight(input, index % kColumnCount);
            bound += std::abs(inputs.get_code(index / kColumnCount, input));
          }
          ASSERT_NEAR(output[index], expected, tolerance * bound) << "depth=" << depth;
        }
      }
    }
  }
}

TEST_F(StripProductTest, ATransposedProductIsExactAtTheExtremes) {
  for (const StripFormat format : {kInt16, kInt8}) {
    // Wide operands are copied first.
    const uint32_t max_count = get_max_transposed_row_count(format);
    for (const auto& [row_count, left_count, right_count] : {std::tuple{kStripRowCount, 32U, 48U},
                                                             {max_count, 32, 48},
                                                             {max_count, 144, 16},
                                                             {max_count, 16, 176}}) {
      for (const GetValue& get_left : list_extreme_values(3)) {
        for (const GetValue& get_right : list_extreme_values(4)) {
          const Operand left(get_left, row_count, left_count, format,
                             format == kInt8 ? kMaxInt8Code : kMaxInt16Code);
          const Operand right(get_right, row_count, right_count, format,
                              format == kInt8 ? kMaxInt8Code : kMaxInt16Code);
          std::vector<float> expected;
          for (size_t input = 0; input <= left.column_count; ++input) {
            for (size_t column = 0; column < right.column_count; ++column) {
              double sum = 0;
              for (size_t row = 0; row < row_count; ++row) {
                sum +=
                    (input < left.column_count ? left.get_code(row, input) : 1) * right.get_code(row, column);
              }
              expected.push_back(static_cast<float>(sum));
            }
          }
          ASSERT_TRUE(compute_on_each_instruction_set(
                          [&] { return multiply_transposed(left, right, format); }) == expected);
        }
      }
    }
  }
}

// The mean of n unbiased, independent roundings has 1 / sqrt(n) of their error.
TEST_F(StripProductTest, TheErrorOfInt8AveragesOut) {
  constexpr uint32_t kSize = 32;
  constexpr int kDrawCount = 1600;
  // Most values are far below one code, as gradients are.
  const GetValue get_value = [](size_t row, size_t column) {
    return std::pow(make_random_values(5)(row, column), 9);
  };
  const GetValue get_weight = make_random_values(6);
  const auto make_operand = [&](uint64_t key) {
    Operand operand(get_value, kSize, kSize, kInt16, kMaxInt16Code);
    operand.convert_codes(kInt8, 1, key);
    return operand;
  };
  const Operand exact(get_value, kSize, kSize, kInt16, kMaxInt16Code);
  for (const bool is_transposed : {false, true}) {
    std::vector<double> error_sums(size_t{kSize} * kSize);
    double squared_error_sum = 0;
    for (int draw = 0; draw < kDrawCount; ++draw) {
      const Operand left = make_operand(hash_keys(draw, 0));
      const std::vector<float> output =
          is_transposed ? multiply_transposed(left, make_operand(hash_keys(draw, 1)), kInt8)
                        : multiply_operand(left, get_weight, kSize, kInt8, hash_keys(draw, 1));
      for (size_t index = 0; index < error_sums.size(); ++index) {
        double error = output[index];
        for (size_t term = 0; term < kSize; ++term) {
          constexpr double kStep = 1 << kInt8Shift;
          error -=
              is_transposed
                  ? exact.get_code(term, index / kSize) * exact.get_code(term, index % kSize) / kStep / kStep
                  : exact.get_code(index / kSize, term) * get_weight(term, index % kSize) / kStep;
        }
        error_sums[index] += error;
        squared_error_sum += error * error;
      }
    }
    const double ratio =
        std::inner_product(error_sums.begin(), error_sums.end(), error_sums.begin(), 0.0) / squared_error_sum;
    EXPECT_THAT(ratio, testing::DoubleNear(1, 0.35)) << "is_transposed=" << is_transposed;
  }
}

}  // namespace
}  // namespace halograph
