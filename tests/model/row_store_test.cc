#include "model/row_store.h"

#include <gtest/gtest.h>

#include "tests/kernels/test_matrices.h"

namespace halograph {
namespace {

constexpr RowRange kRows = {0, 5000};
constexpr uint32_t kWidth = 32;

// The values grow from tile to tile, and a late one is far larger than all others.
Matrix make_growing_values() {
  Matrix values = make_integer_matrix(ElementType::kFloat32, kRows.end, kWidth, 1);
  for (uint32_t row = 0; row < kRows.end; ++row) {
    values.get_view().get_row(row)[0] = static_cast<float>(row) / 100;
  }
  values.get_view().get_row(4000)[5] = 300;
  return values;
}

TEST(RowStoreTest, GivesAllTilesOneScaleWithoutSaturation) {
  const Matrix values = make_growing_values();
  for (const int thread_count : {1, 3}) {
    ThreadPool pool(thread_count);
    TileScheduler scheduler({.feature_count = kWidth, .output_count = 2}, kRows.end, pool);
    RowStore activations(Matrix(ElementType::kUint8, kRows.end, kWidth), scheduler);
    RowStore gradients(Matrix(ElementType::kInt8, kRows.end, kWidth), scheduler);

    scheduler.run_tiles(kRows, [&](const Tile& tile) {
      const MatrixView rows = values.get_rows(tile.get_rows());
      activations.store_activations(tile, rows, {}, nullptr, nullptr);
      gradients.store_gradient(tile, rows, nullptr, hash_keys(tile.get_rows().begin));
    });
    activations.finish_pass();
    gradients.finish_pass();

    const MatrixView& unsigned_rows = activations.get_matrix().get_view();
    const MatrixView& signed_rows = gradients.get_matrix().get_view();
    ASSERT_LE(unsigned_rows.scale, 1.5 * 300 / UINT8_MAX);
    ASSERT_LE(signed_rows.scale, 1.5 * 300 / INT8_MAX);
    for (uint32_t row = 0; row < kRows.end; ++row) {
      for (uint32_t column = 0; column < kWidth; ++column) {
        const float value = get_element(values.get_view(), row, column);
        ASSERT_NEAR(get_element(unsigned_rows, row, column), std::max(value, 0.0F), unsigned_rows.scale);
        ASSERT_EQ(get_element(unsigned_rows, row, column) > 0, value > 0);
        ASSERT_NEAR(get_element(signed_rows, row, column), value, 2 * signed_rows.scale);
      }
    }
  }
}

}  // namespace
}  // namespace halograph
