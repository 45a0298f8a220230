#include "kernels/sparse_matrix.h"

#include <gmock/gmock.h>

#include "tests/kernels/test_matrices.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

using testing::ElementsAre;

constexpr uint32_t kSparseRowCount = 301;
constexpr uint32_t kColumnCount = 5000;

// Has empty rows and hubs. The first rows read few columns and the others read any, which selects both ways
// of prefetching.
CsrMatrix make_skewed_matrix(bool has_weights) {
  CsrMatrix matrix;
  for (uint32_t row = 0; row < kSparseRowCount; ++row) {
    const uint32_t degree = row % 97 == 50 ? 1003 : convert_to_index(hash_keys(1, row), 12);
    for (uint32_t entry = 0; entry < degree; ++entry) {
      matrix.columns.push_back(
          convert_to_index(hash_keys(2, row, entry), row < 150 ? row + 1 : kColumnCount));
      if (has_weights) {
        matrix.weights.push_back(draw_small_integer(3, row, entry));
      }
    }
    matrix.offsets.push_back(matrix.columns.size());
  }
  return matrix;
}

void expect_exact_product(const CsrMatrix& matrix, uint32_t width) {
  constexpr uint32_t kTileRowCount = 64;
  constexpr RowRange kRows = {3, kSparseRowCount};
  ThreadPool pool(2);
  const SparseMatrix sliced(matrix, kRows, kColumnCount, kTileRowCount, pool);
  const Matrix source = make_integer_matrix(ElementType::kFloat32, kColumnCount, width, 4);
  const Matrix output = make_integer_matrix(ElementType::kFloat32, kSparseRowCount, width, 5);
  std::vector<float> scales(kSparseRowCount);
  for (uint32_t row = 0; row < kSparseRowCount; ++row) {
    scales[row] = draw_small_integer(6, row, 0);
  }

  for (size_t tile = 0; tile < divide_rounding_up(kRows.get_row_count(), kTileRowCount); ++tile) {
    const RowRange rows = get_tile_rows(kRows, kTileRowCount, tile);
    sliced.multiply_tile(rows, source, &scales[rows.begin], output.get_rows(rows));
  }

  for (uint32_t row = kRows.begin; row < kRows.end; ++row) {
    for (uint32_t column = 0; column < width; ++column) {
      float sum = 0;
      for (EdgeIndex entry = matrix.offsets[row]; entry < matrix.offsets[row + 1]; ++entry) {
        sum += (matrix.weights.empty() ? 1 : matrix.weights[entry]) *
               get_element(source.get_view(), matrix.columns[entry], column);
      }
      ASSERT_EQ(get_element(output.get_view(), row, column), sum * scales[row]) << row << " " << column;
    }
  }
}

TEST(SparseMatrixTest, MultipliesRowsOfAnyDegree) {
  run_on_each_instruction_set([] {
    expect_exact_product(make_skewed_matrix(false), 32);
    expect_exact_product(make_skewed_matrix(false), 368);
    expect_exact_product(make_skewed_matrix(true), 47);
  });
}

TEST(SparseMatrixTest, TransposesDuplicatesAndWeights) {
  for (const int thread_count : {1, 3, 20}) {
    ThreadPool pool(thread_count);
    const CsrMatrix transposed = transpose_matrix({{0, 3, 3, 4}, {2, 0, 2, 0}, {1, 2, 3, 4}}, 4, pool);
    EXPECT_THAT(transposed.offsets, ElementsAre(0, 2, 2, 4, 4));
    EXPECT_THAT(transposed.columns, ElementsAre(0, 2, 0, 0));
    EXPECT_THAT(transposed.weights, ElementsAre(2, 4, 1, 3));
  }
}

TEST(SparseMatrixTest, SelectsRows) {
  const CsrMatrix selected =
      select_rows({{0, 3, 3, 4}, {2, 0, 2, 7}, {1, 2, 3, 4}}, std::vector<uint32_t>{1, 2});
  EXPECT_THAT(selected.offsets, ElementsAre(0, 0, 1));
  EXPECT_THAT(selected.columns, ElementsAre(7));
  EXPECT_THAT(selected.weights, ElementsAre(4));
}

}  // namespace
}  // namespace halograph
