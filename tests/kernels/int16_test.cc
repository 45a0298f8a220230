// Seeded property tests of the int16 kernels.
#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>

#include "common/random.h"
#include "kernels/activation.h"
#include "kernels/int16_product.h"
#include "kernels/int16_rows.h"
#include "kernels/sparse_matrix.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;
constexpr ElementType kInt16 = ElementType::kInt16;
constexpr uint64_t kCaseCount = 60;

class RandomCase {
 public:
  explicit RandomCase(uint64_t seed) : seed_(seed) {}

  uint32_t draw_index(uint32_t bound) { return convert_to_index(hash_keys(seed_, counter_++), bound); }
  uint32_t draw_width() { return draw_index(3) == 0 ? 32 : 1 + draw_index(150); }

  // Uniform values, equal values, rare values that are a million times larger, one nonzero column, or rows of
  // very different magnitudes. Equal values and one column give the largest integer sums.
  Matrix draw_matrix(uint32_t row_count, uint32_t width) {
    const uint32_t kind = draw_index(5);
    const float magnitude = std::ldexp(1.0F, static_cast<int>(draw_index(24)) - 16);
    Matrix matrix(kFloat32, row_count, width);
    fill_with_zeros(matrix.get_view());
    for (uint32_t row = 0; row < row_count; ++row) {
      for (uint32_t column = 0; column < width; ++column) {
        const float uniform = static_cast<float>(draw_index(2001)) / 1000 - 1;
        const std::array values = {uniform, 1.0F, draw_index(200) == 0 ? 1e6F * uniform : uniform,
                                   column == 0 ? -1.0F : 0, std::ldexp(uniform, static_cast<int>(row % 20))};
        matrix.get_view().get_row(row)[column] = magnitude * values[kind];
      }
    }
    return matrix;
  }

 private:
  uint64_t seed_;
  uint64_t counter_ = 0;
};

// Calls check_case(RandomCase&) for each seed and instruction set, and expects that the fp32 matrix that it
// returns has the same bits on all of them.
template <typename CheckCase>
void check_random_cases(const CheckCase& check_case) {
  for (uint64_t seed = 0; seed < kCaseCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::vector<Matrix> results;
    run_on_each_instruction_set([&] {
      if (has_int16_kernels()) {
        RandomCase random(seed);
        results.push_back(check_case(random));
        EXPECT_TRUE(
            std::ranges::equal(results.back().get_view().get_bytes(), results[0].get_view().get_bytes()));
      }
    });
  }
}

float& get_value(const Matrix& matrix, size_t row, size_t column) {
  return matrix.get_view().get_row(row)[column];
}

double compute_row_norm(const Matrix& matrix, size_t row) {
  const float* values = matrix.get_view().get_row(row);
  return std::sqrt(std::inner_product(values, values + matrix.get_view().column_count, values, 0.0));
}

Matrix quantize_matrix(const Matrix& values) {
  Matrix codes = Matrix::make_switchable(kInt16, values.get_view().row_count, values.get_view().column_count);
  copy_rows(values.get_view(), codes.get_view());
  return codes;
}

Matrix decode_matrix(const Matrix& codes) {
  Matrix values(kFloat32, codes.get_view().row_count, codes.get_view().column_count);
  copy_rows(codes.get_view(), values.get_view());
  return values;
}

// A sum of products in double precision.
struct DotProduct {
  void add_term(double left, double right) {
    sum += left * right;
    left_squares += left * left;
    right_squares += right * right;
  }
  double get_norm_product() const { return std::sqrt(left_squares * right_squares); }

  double sum = 0;
  double left_squares = 0;
  double right_squares = 0;
};

// Calls get_expected(row, column), which returns a value and its tolerance, for each element.
template <typename GetExpected>
void expect_elements(const Matrix& actual, const GetExpected& get_expected) {
  for (uint32_t row = 0; row < actual.get_view().row_count; ++row) {
    for (uint32_t column = 0; column < actual.get_view().column_count; ++column) {
      const auto [expected, tolerance] = get_expected(row, column);
      ASSERT_NEAR(get_value(actual, row, column), expected, tolerance)
          << "row=" << row << " column=" << column;
    }
  }
}

Matrix multiply_by_weights(const Matrix& rows, const Matrix& weights) {
  const MatrixView& view = weights.get_view();
  PackedWeights packed(kInt16, view.column_count, view.row_count);
  packed.assign_values(view.get_row(0), 1, view.stride);
  Matrix product(kFloat32, rows.get_view().row_count, view.row_count);
  multiply_rows(rows.get_view(), packed, product.get_view());
  return product;
}

Matrix multiply_transposed(const Matrix& codes, const Matrix& right) {
  const MatrixView& view = codes.get_view();
  std::vector<uint32_t> buffer(get_int16_word_count(view.row_count, view.column_count));
  Matrix sums(kFloat32, view.column_count, right.get_view().column_count);
  fill_with_zeros(sums.get_view());
  add_int16_transposed_product(pack_int16_rows(view, buffer), right.get_view(), sums.get_view());
  return sums;
}

TEST(Int16Test, QuantizationErrorIsHalfOfTheRowsScale) {
  check_random_cases([](RandomCase& random) {
    const uint32_t row_count = 1 + random.draw_index(300);
    const Matrix values = random.draw_matrix(row_count, random.draw_width());
    Matrix decoded = decode_matrix(quantize_matrix(values));
    expect_elements(decoded, [&](size_t row, size_t column) {
      return std::pair(get_value(values, row, column), 0.52 * compute_row_norm(values, row) / kMaxRowNorm);
    });
    return decoded;
  });
}

TEST(Int16Test, ProductWithWeightsNeverOverflows) {
  check_random_cases([](RandomCase& random) {
    const uint32_t width = random.draw_width();
    const Matrix rows = random.draw_matrix(1 + random.draw_index(40), width);
    const Matrix weights = random.draw_matrix(pad_column_count(random.draw_width()), width);
    Matrix product = multiply_by_weights(rows, weights);
    expect_elements(product, [&](size_t row, size_t column) {
      DotProduct expected;
      for (size_t input = 0; input < width; ++input) {
        expected.add_term(get_value(rows, row, input), get_value(weights, column, input));
      }
      return std::pair(expected.sum, expected.get_norm_product() * std::sqrt(width) / kMaxRowNorm);
    });
    return product;
  });
}

TEST(Int16Test, ProductOfTheWidestParallelRowsDoesNotOverflow) {
  const Matrix ones(kFloat32, 1, kMaxInt16ColumnCount);
  std::fill_n(ones.get_view().get_row(0), kMaxInt16ColumnCount, 1);
  run_on_each_instruction_set([&] {
    if (has_int16_kernels()) {
      EXPECT_NEAR(get_value(multiply_by_weights(ones, ones), 0, 0) / kMaxInt16ColumnCount, 1, 0.01);
    }
  });
}

TEST(Int16Test, TransposedProductNeverOverflows) {
  check_random_cases([](RandomCase& random) {
    const uint32_t row_count = std::min(1 + random.draw_index(400), 256U);
    const Matrix codes = quantize_matrix(random.draw_matrix(row_count, 1 + random.draw_index(50)));
    const Matrix left = decode_matrix(codes);
    const Matrix right = random.draw_matrix(row_count, 1 + random.draw_index(50));
    Matrix sums = multiply_transposed(codes, right);
    expect_elements(sums, [&](size_t left_column, size_t right_column) {
      DotProduct expected;
      for (size_t row = 0; row < row_count; ++row) {
        const double scale = codes.get_view().row_scales[row];
        expected.add_term(get_value(left, row, left_column) / scale,
                          get_value(right, row, right_column) * scale);
      }
      // The right codes have a norm of at least 4,000, and each is within 0.5.
      return std::pair(expected.sum, expected.get_norm_product() * std::sqrt(row_count) / 8000);
    });
    return sums;
  });
}

TEST(Int16Test, AggregationSumsTheDecodedRows) {
  check_random_cases([](RandomCase& random) {
    constexpr RowRange kRows = {0, 40};
    const Matrix codes = quantize_matrix(random.draw_matrix(100, random.draw_width()));
    const Matrix sources = decode_matrix(codes);
    CsrMatrix edges;
    for (uint32_t row = 0; row < kRows.end; ++row) {
      edges.offsets.push_back(edges.offsets.back() + (row == 7 ? 500 : random.draw_index(12)));
    }
    edges.columns.resize(edges.offsets.back());
    edges.weights.resize(random.draw_index(2) * edges.columns.size());
    std::ranges::generate(edges.columns, [&] { return random.draw_index(100); });
    std::ranges::generate(edges.weights, [&] { return static_cast<float>(random.draw_index(100)) / 7 - 3; });
    ThreadPool pool(1);
    Matrix sums(kFloat32, kRows.end, codes.get_view().column_count);
    SparseMatrix(edges, kRows, 100, kRows.end, pool).multiply_tile(kRows, codes, nullptr, sums.get_view());
    expect_elements(sums, [&](size_t row, size_t column) {
      DotProduct expected;
      for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
        expected.add_term(edges.weights.empty() ? 1 : edges.weights[entry],
                          get_value(sources, edges.columns[entry], column));
      }
      return std::pair(expected.sum, 1e-5 * expected.get_norm_product());
    });
    return sums;
  });
}

TEST(Int16Test, ActivationsAreZeroExactlyWhereReluOrDropoutRemovesThem) {
  check_random_cases([](RandomCase& random) {
    const uint32_t row_count = 1 + random.draw_index(200);
    const uint32_t width = pad_column_count(random.draw_width());
    const Matrix values = random.draw_matrix(row_count, width);
    const Dropout dropout = {.key = 9, .probability = static_cast<float>(random.draw_index(4)) / 4};
    std::vector<InputNodeId> nodes(row_count);
    std::iota(nodes.begin(), nodes.end(), 1000);
    const Matrix codes = Matrix::make_switchable(kInt16, row_count, width);
    std::vector<uint8_t> active_mask(size_t{row_count} * width / kMaskColumnsPerByte);
    const Matrix gradient(kFloat32, row_count, width);
    std::fill_n(gradient.get_view().get_row(0), row_count * width, 1);

    write_activations({.values = values.get_view(),
                       .dropout = dropout,
                       .nodes = nodes.data(),
                       .rows = codes.get_view(),
                       .bypasses_cache = random.draw_index(2) == 0,
                       .active_mask = active_mask.data()});
    apply_activation_derivative(dropout, codes.get_view(), gradient.get_view());

    expect_elements(gradient, [&](size_t row, size_t column) {
      const bool is_active = get_value(values, row, column) > 0;
      EXPECT_EQ(active_mask[(row * width + column) / 8] >> column % 8 & 1, is_active ? 1 : 0);
      return std::pair(is_active && !is_dropped(dropout, nodes[row], column) ? dropout.get_scale() : 0, 0.0);
    });
    Matrix decoded = decode_matrix(codes);
    expect_elements(decoded, [&](size_t row, size_t column) {
      const double slope = get_value(gradient, row, column);
      return std::pair(slope * get_value(values, row, column),
                       1.01 * slope * compute_row_norm(values, row) / kMaxRowNorm);
    });
    return decoded;
  });
}

TEST(Int16Test, NonFiniteOrHugeValueGivesNonFiniteResultsInItsRowOnly) {
  check_random_cases([](RandomCase& random) {
    constexpr float kNan = std::numeric_limits<float>::quiet_NaN();
    constexpr std::array kInvalidValues = {kNan, -kNan, std::numeric_limits<float>::infinity(), 3e19F};
    const uint32_t width = random.draw_width();
    const uint32_t column = random.draw_index(width);
    const Matrix valid = random.draw_matrix(2, width);
    const Matrix invalid = random.draw_matrix(2, width);
    get_value(invalid, 1, column) = kInvalidValues[random.draw_index(4)];
    const Matrix activations = Matrix::make_switchable(kInt16, 2, width);
    apply_relu_and_dropout(invalid.get_view(), Dropout(), nullptr, activations.get_view());

    for (const Matrix& result : {decode_matrix(quantize_matrix(invalid)), decode_matrix(activations),
                                 multiply_by_weights(invalid, valid)}) {
      EXPECT_TRUE(std::isfinite(get_value(result, 0, 0)));
      EXPECT_FALSE(std::isfinite(get_value(result, 1, 0)));
    }
    EXPECT_FALSE(std::isfinite(get_value(multiply_transposed(activations, valid), 0, 0)));
    if (!std::isfinite(get_value(invalid, 1, column))) {
      EXPECT_FALSE(std::isfinite(get_value(multiply_by_weights(valid, invalid), 0, 1)));
      EXPECT_FALSE(std::isfinite(get_value(multiply_transposed(quantize_matrix(valid), invalid), 0, column)));
    }
    return Matrix();
  });
}

}  // namespace
}  // namespace halograph
