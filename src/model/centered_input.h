// The int16 form of an input that never changes, such as the features beside their aggregate.
//
// Its columns may differ widely in offset and size, and hold rare large values, so a scale per row would not
// be enough. The input is   centers + codes * diag(scales) + outliers,   where the outliers are a sparse fp32
// matrix (journal/int16.md).
#pragma once

#include <cmath>
#include <span>
#include <vector>

#include "kernels/int16_rows.h"
#include "model/tile_scheduler.h"

namespace halograph {

// Of the values of an input, up to the error of a sample.
constexpr double kMaxOutlierShare = 1.0 / 32;

// The number of rows from which an input with `column_count` columns takes its scales, at most.
constexpr size_t get_max_sample_row_count(size_t column_count) {
  return std::clamp<size_t>((size_t{1} << 20) / column_count, 256, 2048);
}

class CenteredInput {
 public:
  // The input has the columns of each of `parts` in turn. They are fp32 matrices of one shape, whose rows
  // from `owned_count` on are halo rows. `spare_memory` caches the codes of as many tiles as fit. The memory
  // of both must outlive this object.
  CenteredInput(std::vector<MatrixView> parts, LocalRowId owned_count,
                std::span<const std::span<std::byte>> spare_memory, TileScheduler& scheduler);

  // Whether int16 suits nearly all rows. The following methods need that.
  bool is_accurate() const { return is_accurate_; }

  // Precedes select_codes whenever something else has used the spare memory.
  void fill_cache() const;

  uint32_t get_column_count() const { return parts_.size() * parts_[0].column_count; }
  std::span<const float> get_centers() const { return centers_; }
  std::span<const float> get_scales() const { return scales_; }

  // The kInt16 rows of an owned or halo tile. Uncached ones are computed in its scratch memory, with the same
  // bits.
  MatrixView select_codes(Tile& tile) const;
  std::span<const Outlier> select_outliers(const Tile& tile) const;

 private:
  // Calls visit(column, value) for each value of the row.
  template <typename Visitor>
  void visit_values(size_t row, const Visitor& visit) const;
  // The complement of what center_columns keeps.
  bool is_outlier(uint32_t column, float value) const {
    return !(std::abs(value - centers_[column]) <= max_deviations_[column]);
  }
  void compute_scales(std::span<const size_t> sample_rows);
  float estimate_error_factor(size_t row) const;
  void find_outliers();
  // The result has no data if the tile is not cached.
  MatrixView find_cached_codes(RowRange tile_rows) const;
  void quantize_tile(Tile tile, const MatrixView& codes) const;

  std::vector<MatrixView> parts_;
  RowRange halo_rows_;
  TileScheduler& scheduler_;
  bool is_accurate_ = false;
  std::vector<float> centers_;
  std::vector<float> max_deviations_;  // of values that are no outliers
  std::vector<float> scales_;
  std::vector<float> inverse_scales_;
  std::vector<Outlier> outliers_;  // in ascending order of rows
  // For the first tiles, owned before halo: the row scales, which the codes follow.
  std::vector<float*> cached_tiles_;
};

}  // namespace halograph
