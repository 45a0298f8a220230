// The int16 form of inputs that never change, such as the features and their aggregate.
//
// Their columns may differ widely in offset and size, and hold rare large values, so a scale per row would
// not be enough. An input is   centers + codes * diag(scales) + outliers,   where the outliers are a sparse
// fp32 matrix (journal/int16.md).
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "common/large_vector.h"
#include "kernels/int16_rows.h"
#include "model/tile_scheduler.h"

namespace halograph {

// Of the values of an input, up to the error of a sample.
constexpr double kMaxOutlierShare = 1.0 / 32;

class CenteredInput {
 public:
  // `values` is fp32, and must outlive this object.
  explicit CenteredInput(const MatrixView& values) : values_(values) {}

  // The following methods need CenteredInputs::start_pass. Both arrays have a value per padded column.
  std::span<const float> get_centers() const { return centers_; }
  std::span<const float> get_scales() const { return scales_; }

  // The tile's kInt16 rows, which may be in its scratch memory.
  MatrixView select_codes(Tile& tile) const;

  // output += outliers * weights, and sums += transpose(outliers) * gradient, for the tile's rows.
  void add_outlier_product(const Tile& tile, const MatrixView& weights, const MatrixView& output) const;
  void add_outlier_gradient(const Tile& tile, const MatrixView& gradient, const MatrixView& sums) const;

 private:
  friend class CenteredInputs;

  size_t get_code_bytes() const {
    return size_t{values_.row_count} * values_.column_count * sizeof(uint16_t);
  }
  void compute_scales(ThreadPool& pool);
  void find_outliers(TileScheduler& scheduler);
  std::span<const Outlier> select_outliers(const Tile& tile) const;
  void quantize_tile(Tile tile, const MatrixView& codes) const;

  MatrixView values_;
  std::vector<float> centers_;
  std::vector<float> scales_;
  std::vector<float> inverse_scales_;
  std::vector<Outlier> outliers_;  // in ascending order of rows
  // Without data, each use of a tile computes its codes again, which gives the same bits.
  MatrixView codes_;
  LargeVector<float> row_scales_;
};

// Keeps the codes of a model's inputs in memory that only fp32 passes use otherwise.
class CenteredInputs {
 public:
  // The result lives as long as this object.
  const CenteredInput& add_input(const MatrixView& values) { return inputs_.emplace_back(values); }
  void add_spare_memory(std::span<std::byte> bytes) { spare_memory_.push_back(bytes); }

  // Precedes every pass of the model, after all calls of the methods above.
  void start_pass(ElementType type, TileScheduler& scheduler);

 private:
  void assign_spare_memory(CenteredInput& input);

  std::deque<CenteredInput> inputs_;
  std::vector<std::span<std::byte>> spare_memory_;
  bool has_valid_codes_ = false;
};

}  // namespace halograph
