#include "kernels/quantization.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>

#include "kernels/quantized_product.h"
#include "tests/kernels/test_matrices.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

// Half of the codes are at the ends of the range, where sums of 16 bits would saturate.
Matrix make_code_matrix(ElementType type, uint32_t row_count, uint32_t width, int min_code, int max_code) {
  Matrix matrix(type, row_count, width);
  matrix.set_scale(0.5F);
  uint64_t index = 0;
  for (std::byte& code : matrix.get_view().get_bytes()) {
    const int offset =
        static_cast<int>(convert_to_index(hash_keys(width, index++), 2 * (max_code - min_code)));
    code =
        static_cast<std::byte>(std::clamp(min_code + offset - (max_code - min_code) / 2, min_code, max_code));
  }
  return matrix;
}

TEST(QuantizationTest, FindsTheRangeOfScaledRowsAndReportsNonFiniteValues) {
  run_on_each_instruction_set([] {
    std::vector<float> values(96);
    const MatrixView rows = view_matrix(values.data(), 2, 48);
    values[47] = 3;
    values[50] = -2;
    const ValueRange range = find_value_range(rows, std::array{1.0F, 4.0F}.data());
    EXPECT_EQ(range.max_value, 3);
    EXPECT_EQ(range.max_magnitude, 8);
    for (const float value :
         {std::numeric_limits<float>::infinity(), -std::numeric_limits<float>::quiet_NaN()}) {
      values[7] = value;
      EXPECT_TRUE(std::isnan(compute_scale(find_value_range(rows).max_value, 255)));
    }
  });
}

TEST(QuantizationTest, FindsTheLargestMultipleAtEveryPosition) {
  run_on_each_instruction_set([] {
    const Matrix rows(ElementType::kInt8, 7, 48);
    const std::span codes = rows.get_view().get_bytes();
    for (std::byte& code : codes) {
      std::ranges::fill(codes, std::byte{130});
      for (const auto& [value, expected] :
           {std::pair{140, 12}, {100, 28}, {254, 126}, {255, 128}, {0, 128}}) {
        code = static_cast<std::byte>(value);
        ASSERT_EQ(find_max_multiple(rows.get_view()), expected);
      }
    }
  });
}

TEST(QuantizationTest, RoundsValuesBelowTheScaleWithoutBias) {
  run_on_each_instruction_set([] {
    constexpr uint32_t kRowCount = 2000;
    const auto get_value = [](size_t column) { return (static_cast<float>(column) - 20) / 50; };
    std::vector<float> values(size_t{kRowCount} * 48);
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = get_value(index % 48);
    }
    const Matrix codes(ElementType::kInt8, kRowCount, 48);
    quantize_rows(view_matrix(values.data(), kRowCount, 48), nullptr, hash_keys(1), codes.get_view());
    for (size_t column = 0; column < 48; ++column) {
      EXPECT_NEAR(compute_column_mean(codes.get_view(), column), get_value(column), 0.01);
    }
  });
}

TEST(QuantizationTest, MultipliesTransposedCodesExactly) {
  run_on_each_instruction_set([] {
    const auto limit = static_cast<int>(get_max_right_operand());
    for (const ElementType type : {ElementType::kUint8, ElementType::kInt8}) {
      for (const uint32_t row_count : {1, 22, 128, 200}) {
        const Matrix left = make_code_matrix(type, row_count, 80, 0, 255);
        const Matrix right = make_code_matrix(ElementType::kInt8, row_count, 48, 128 - limit, 128 + limit);
        const Matrix sums = make_integer_matrix(ElementType::kFloat32, 80, 48, 3);
        std::vector<uint32_t> left_buffer(get_packed_word_count(type, row_count, 80), ~0U);
        std::vector<uint32_t> right_buffer(get_packed_word_count(type, row_count, 48), ~0U);

        add_transposed_product(pack_rows(left.get_view(), left_buffer),
                               pack_rows(right.get_view(), right_buffer, OperandSide::kRight),
                               sums.get_view());

        for (uint32_t index = 0; index < 80 * 48; ++index) {
          float expected = draw_small_integer(3, index / 48, index % 48);
          for (uint32_t inner = 0; inner < row_count; ++inner) {
            expected += get_element(left.get_view(), inner, index / 48) *
                        get_element(right.get_view(), inner, index % 48);
          }
          ASSERT_EQ(get_element(sums.get_view(), index / 48, index % 48), expected);
        }
      }
    }
  });
}

void expect_cancelling_roundings(ElementType type, uint32_t input_count, uint32_t output_count) {
  constexpr uint32_t kRoundingCount = 64;
  constexpr uint32_t kRowCount = 15;
  const Matrix rows = make_code_matrix(type, kRowCount, input_count, 0, 255);
  const Matrix values = make_integer_matrix(ElementType::kFloat32, output_count, input_count, 1);
  const Matrix bias = make_integer_matrix(ElementType::kFloat32, 1, output_count, 2);
  WeightCopies term{PackedWeights(ElementType::kFloat32, input_count, output_count)};
  PackedWeights& exact = term.source;
  exact.assign_values(values.get_view().get_row(0), 1, values.get_view().stride);
  const Matrix expected = make_integer_matrix(ElementType::kFloat32, kRowCount, output_count, 3);
  const Matrix actual = make_integer_matrix(ElementType::kFloat32, kRowCount, output_count, 3);
  const ProductOptions options{.bias = bias.get_view().get_row(0), .accumulate = true};

  for (uint32_t index = 0; index < kRoundingCount; index += 2) {
    std::array copies = {PackedWeights(ElementType::kInt8, input_count, output_count),
                         PackedWeights(ElementType::kInt8, input_count, output_count)};
    term.copies = copies;
    PackedWeights::quantize_weights({&term, 1}, {index, 1, kRoundingCount});
    for (const PackedWeights& copy : copies) {
      multiply_rows(rows.get_view(), copy, actual.get_view(), options);
      multiply_rows(rows.get_view(), exact, expected.get_view(), options);
    }
  }

  // The sum of all roundings of a weight is within half of the scale of the exact sum.
  const double tolerance = 0.5 * 4 / get_max_right_operand() * 127.5 * input_count;
  for (uint32_t index = 0; index < kRowCount * output_count; ++index) {
    ASSERT_NEAR(get_element(actual.get_view(), index / output_count, index % output_count),
                get_element(expected.get_view(), index / output_count, index % output_count), tolerance);
  }
}

TEST(QuantizationTest, ErrorsOfComplementaryWeightRoundingsCancel) {
  run_on_each_instruction_set([] {
    for (const ElementType type : {ElementType::kUint8, ElementType::kInt8}) {
      expect_cancelling_roundings(type, 32, 32);
      expect_cancelling_roundings(type, 3, 47);
      expect_cancelling_roundings(type, 100, 9);
    }
  });
}

// Two terms with equal scales, and their product as separate terms.
struct TwoTerms {
  static constexpr uint32_t kRowCount = 21;
  static constexpr Dropout kDropout = {.key = 4, .probability = 0.5F};

  explicit TwoTerms(uint32_t width)
      : rows{make_code_matrix(ElementType::kUint8, kRowCount, width, 0, 255),
             make_code_matrix(ElementType::kInt8, kRowCount, width, 30, 200)},
        weights{PackedWeights(ElementType::kInt8, width, width),
                PackedWeights(ElementType::kInt8, width, width)},
        values(ElementType::kFloat32, kRowCount, width) {
    std::vector<WeightCopies> copies;
    for (size_t index = 0; index < 2; ++index) {
      copies.push_back({PackedWeights(ElementType::kFloat32, width, width), {&weights[index], 1}});
      const Matrix source = make_integer_matrix(ElementType::kFloat32, width, width, index);
      copies.back().source.assign_values(source.get_view().get_row(0), 1, width);
      terms[index] = {rows[index].get_view(), &weights[index]};
    }
    PackedWeights::quantize_weights(copies, {});
    multiply_rows(terms[0].rows, weights[0], values.get_view());
    multiply_rows(terms[1].rows, weights[1], values.get_view(), {.accumulate = true});
  }

  std::array<Matrix, 2> rows;
  std::array<PackedWeights, 2> weights;
  std::array<ProductTerm, 2> terms;
  Matrix values;
};

void expect_near_elements(const MatrixView& actual, const MatrixView& expected, double tolerance) {
  for (uint32_t row = 0; row < actual.row_count; ++row) {
    for (uint32_t column = 0; column < actual.column_count; ++column) {
      ASSERT_NEAR(get_element(actual, row, column), get_element(expected, row, column), tolerance);
    }
  }
}

TEST(QuantizationTest, FusedActivationMatchesSeparateKernelsAndReportsSaturation) {
  run_on_each_instruction_set([] {
    for (const uint32_t width : {32, 80}) {
      const TwoTerms product(width);
      const MatrixView expected = product.values.get_view();
      std::vector<InputNodeId> nodes(TwoTerms::kRowCount);
      std::iota(nodes.begin(), nodes.end(), 70);
      Matrix codes(ElementType::kUint8, TwoTerms::kRowCount, width);
      codes.set_scale(find_value_range(expected).max_value / 100);
      const Matrix values(ElementType::kFloat32, TwoTerms::kRowCount, width);
      ActivationOutput output{TwoTerms::kDropout, nodes.data(), codes.get_view(), nullptr,
                              values.get_view().get_row(0)};

      ASSERT_TRUE(multiply_and_activate(product.terms, nullptr, output));

      expect_near_elements(values.get_view(), expected, 0.01);
      apply_relu_and_dropout(expected, TwoTerms::kDropout, nodes.data(), expected);
      expect_near_elements(output.rows, expected, output.rows.scale);
      EXPECT_NEAR(find_max_multiple(output.rows), find_value_range(expected).max_value / output.rows.scale,
                  0.51);
      for (const float scale :
           {output.rows.scale / 2, compute_scale(0, UINT8_MAX), std::numeric_limits<float>::quiet_NaN()}) {
        output.rows.scale = scale;
        ASSERT_TRUE(multiply_and_activate(product.terms, nullptr, output));
        EXPECT_GT(find_max_multiple(output.rows), UINT8_MAX);
      }
    }
  });
}

TEST(QuantizationTest, FusedGradientMatchesSeparateKernelsAndRefusesUnequalScales) {
  run_on_each_instruction_set([] {
    for (const uint32_t width : {32, 80}) {
      TwoTerms product(width);
      const MatrixView expected = product.values.get_view();
      apply_activation_derivative(TwoTerms::kDropout, product.terms[0].rows, expected);
      Matrix codes(ElementType::kInt8, TwoTerms::kRowCount, width);
      codes.set_scale(find_value_range(expected).max_magnitude / 50.5F);
      std::vector<float> sums(width, 0);
      const GradientOutput output{TwoTerms::kDropout, product.terms[0].rows, hash_keys(2), codes.get_view()};
      std::vector<uint32_t> buffer(get_packed_word_count(ElementType::kInt8, TwoTerms::kRowCount, width));

      ASSERT_TRUE(multiply_and_quantize_gradient(product.terms, output));
      add_column_sums(pack_rows(output.rows, buffer, OperandSide::kRight), sums.data());

      EXPECT_NEAR(find_max_multiple(output.rows), 50.5, 0.5);
      expect_near_elements(output.rows, expected, output.rows.scale);
      for (uint32_t column = 0; column < width; ++column) {
        EXPECT_NEAR(sums[column] / TwoTerms::kRowCount, compute_column_mean(output.rows, column), 0.01);
      }
      product.terms[1].rows.scale *= 2;
      EXPECT_FALSE(multiply_and_quantize_gradient(product.terms, output));
    }
  });
}

}  // namespace
}  // namespace halograph
