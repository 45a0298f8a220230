#include "model/feature_store.h"

#include <algorithm>
#include <bit>

namespace halograph {
namespace {

void split_values(const float* values, size_t count, uint16_t* rounded, uint16_t* lower_halves) {
  for (size_t index = 0; index < count; ++index) {
    const auto bits = std::bit_cast<uint32_t>(values[index]);
    rounded[index] = (bits + 0x8000) >> 16;
    lower_halves[index] = bits;
  }
}

// The sign of the lower half undoes the rounding.
void join_values(const uint16_t* rounded, const uint16_t* lower_halves, size_t count, float* values) {
  for (size_t index = 0; index < count; ++index) {
    const uint32_t upper_half = uint32_t{rounded[index]} << 16;
    values[index] = std::bit_cast<float>(upper_half + static_cast<int16_t>(lower_halves[index]));
  }
}

}  // namespace

FeatureStore::FeatureStore(ElementType type, uint32_t feature_count, std::span<const float> owned_values,
                           std::span<const float> halo_values, TileScheduler& scheduler)
    : features_(type, (owned_values.size() + halo_values.size()) / feature_count, feature_count) {
  const MatrixView view = features_.get_view();
  const size_t padding_count = view.stride - feature_count;
  lower_halves_.resize(type == ElementType::kBfloat16 ? size_t{view.row_count} * view.stride : 0);
  scheduler.run_tiles({0, view.row_count}, [&](const Tile& tile) {
    for (size_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
      const size_t index = row * feature_count;
      const float* values =
          index < owned_values.size() ? &owned_values[index] : &halo_values[index - owned_values.size()];
      if (type == ElementType::kBfloat16) {
        uint16_t* lower_halves = &lower_halves_[row * view.stride];
        split_values(values, feature_count, view.get_row<uint16_t>(row), lower_halves);
        std::fill_n(view.get_row<uint16_t>(row) + feature_count, padding_count, 0);
        std::fill_n(lower_halves + feature_count, padding_count, 0);
      } else {
        std::fill_n(std::copy_n(values, feature_count, view.get_row(row)), padding_count, 0);
      }
    }
  });
}

void FeatureStore::convert_values(ElementType type, TileScheduler& scheduler) {
  const MatrixView source = features_.get_view();
  if (source.type == type) {
    return;
  }
  Matrix converted(type, source.row_count, source.column_count);
  lower_halves_.resize(size_t{source.row_count} * source.stride);
  scheduler.run_tiles({0, source.row_count}, [&](const Tile& tile) {
    const size_t row = tile.get_rows().begin;
    const size_t count = size_t{tile.get_row_count()} * source.stride;
    uint16_t* lower_halves = lower_halves_.data() + row * source.stride;
    if (type == ElementType::kBfloat16) {
      split_values(source.get_row(row), count, converted.get_view().get_row<uint16_t>(row), lower_halves);
    } else {
      join_values(source.get_row<uint16_t>(row), lower_halves, count, converted.get_view().get_row(row));
    }
  });
  features_ = std::move(converted);
  if (type == ElementType::kFloat32) {
    lower_halves_ = LargeVector<uint16_t>();
  }
}

}  // namespace halograph
