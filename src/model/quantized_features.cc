#include "model/quantized_features.h"

#include <algorithm>
#include <cmath>

#include "kernels/quantization.h"

namespace halograph {
namespace {

// The largest ratio of a column's largest magnitude to its median nonzero one (journal/int8.md).
constexpr float kMaxMagnitudeRatio = 64;

// Calls update(row, values, results) for each row, with one result per chunk and column. Returns the
// results of each column after `combine`.
template <typename Result, typename Update, typename Combine>
std::vector<Result> reduce_columns(const MatrixView& features, TileScheduler& scheduler, const Update& update,
                                   const Combine& combine) {
  std::vector results(scheduler.get_chunk_count(), std::vector<Result>(features.column_count));
  scheduler.run_tiles({0, features.row_count}, [&](Tile tile) {
    const MatrixView values = tile.convert_rows(features.get_rows(tile.get_rows()), ElementType::kFloat32);
    for (uint32_t row = 0; row < values.row_count; ++row) {
      update(tile.get_rows().begin + row, std::span<const float>(values.get_row(row), values.column_count),
             results[tile.get_chunk_index()].data());
    }
  });
  for (size_t chunk_index = 1; chunk_index < results.size(); ++chunk_index) {
    std::ranges::transform(results[0], results[chunk_index], results[0].begin(), combine);
  }
  return std::move(results[0]);
}

void update_maxima(LocalRowId /*row*/, std::span<const float> values, float* maxima) {
  for (size_t column = 0; column < values.size(); ++column) {
    maxima[column] = std::max(maxima[column], std::abs(values[column]));
  }
}

// Adds 1 to a column's balance if its value is large enough for its scale, and -1 if it is too small but not
// zero.
void quantize_row(std::span<const float> values, const float* scales, uint8_t* __restrict codes,
                  int32_t* __restrict balances) {
  for (size_t column = 0; column < values.size(); ++column) {
    const float multiple = values[column] / scales[column];
    codes[column] = static_cast<int32_t>(multiple + (get_zero_code(ElementType::kInt8) + 0.5F));
    balances[column] += 2 * static_cast<int>(std::abs(multiple) >= INT8_MAX / kMaxMagnitudeRatio) -
                        static_cast<int>(multiple != 0);
  }
}

}  // namespace

std::optional<QuantizedFeatures> quantize_features(const MatrixView& features, TileScheduler& scheduler) {
  QuantizedFeatures result{Matrix(ElementType::kInt8, features.row_count, features.column_count),
                           reduce_columns<float>(features, scheduler, update_maxima, std::ranges::max)};
  for (float& scale : result.column_scales) {
    scale = compute_scale(scale, INT8_MAX);
  }
  const auto quantize_values = [&](LocalRowId row, std::span<const float> values, int32_t* balances) {
    quantize_row(values, result.column_scales.data(), result.rows.get_view().get_row<uint8_t>(row), balances);
  };
  if (std::ranges::min(reduce_columns<int32_t>(features, scheduler, quantize_values, std::plus())) < 0) {
    return std::nullopt;
  }
  return result;
}

}  // namespace halograph
