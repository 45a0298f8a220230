#include "exchange/drift_regression.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/random.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// Rows of rank 3, which make the Gram matrix as ill-conditioned as its penalty allows.
Matrix make_low_rank_rows(uint32_t row_count, uint32_t width, float scale) {
  Matrix values(ElementType::kFloat32, row_count, width);
  fill_with_zeros(values.get_view());
  for (uint32_t row = 0; row < row_count; ++row) {
    for (uint32_t index = 0; index < 3 * width; ++index) {
      values.get_view().get_row(row)[index / 3] += scale *
                                                   convert_to_unit_interval(hash_keys(1, row, index % 3)) *
                                                   (convert_to_unit_interval(hash_keys(2, index)) - 0.5F);
    }
  }
  Matrix rows(ElementType::kBfloat16, row_count, width);
  copy_rows(values.get_view(), rows.get_view());
  return rows;
}

// The relative error of the forecast drift of rows that have doubled.
double measure_forecast_error(uint32_t width, int thread_count) {
  const uint32_t row_count = 2 * width + 5;
  const Matrix old_rows = make_low_rank_rows(row_count, width, 1);
  ThreadPool pool(thread_count);
  DriftRegression regression(2, row_count, width, pool);
  regression.set_sample(0, old_rows.get_view());
  regression.set_sample(1, make_low_rank_rows(row_count, width, 2).get_view());
  regression.set_gain(1);
  const Matrix transition(ElementType::kFloat32, width, width);
  std::vector<float> bias(width);
  regression.fit_drift(0, transition.get_view(), bias.data());

  const Matrix values(ElementType::kFloat32, row_count, width);
  copy_rows(old_rows.get_view(), values.get_view());
  double squared_error = 0;
  double squared_drift = 0;
  for (uint32_t row = 0; row < row_count; row += 7) {
    const float* drift = values.get_view().get_row(row);
    for (uint32_t column = 0; column < width; ++column) {
      double forecast = bias[column];
      for (uint32_t input = 0; input < width; ++input) {
        forecast += drift[input] * transition.get_view().get_row(input)[column];
      }
      squared_error += std::pow(forecast - drift[column], 2);
      squared_drift += std::pow(drift[column], 2);
    }
  }
  return std::sqrt(squared_error / squared_drift);
}

TEST(DriftRegressionTest, FitsALinearDriftEquallyAtEveryThreadCount) {
  for (const uint32_t width : {16, 32, 48, 272}) {
    const double error = measure_forecast_error(width, 1);
    EXPECT_LT(error, 0.005) << "width=" << width;
    EXPECT_EQ(measure_forecast_error(width, 3), error) << "width=" << width;
  }
}

}  // namespace
}  // namespace halograph
