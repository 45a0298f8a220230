#include "program/chunk_sums.h"

#include <algorithm>
#include <functional>

namespace halograph::program {
namespace {

// Flushing the outer products after every tile would cost as much as computing them.
constexpr uint32_t kMatrixTilesPerFlush = 64;

void add_values(const float* values, std::span<double> totals) {
  std::transform(totals.begin(), totals.end(), values, totals.begin(), std::plus());
}

}  // namespace

ChunkSums::ChunkSums(uint32_t chunk_count, uint32_t row_count, uint32_t column_count)
    : row_count_(row_count),
      column_count_(column_count),
      sums_(size_t{chunk_count} * row_count * column_count, 0),
      chunks_(chunk_count) {}

MatrixView ChunkSums::start_tile(size_t chunk_index) {
  const size_t element_count = size_t{row_count_} * column_count_;
  float* sums = &sums_[chunk_index * element_count];
  Chunk& chunk = chunks_[chunk_index];
  if (chunk.tile_count == (row_count_ == 1 ? 1 : kMatrixTilesPerFlush)) {
    chunk.totals.resize(element_count);
    add_values(sums, chunk.totals);
    std::fill_n(sums, element_count, 0);
    chunk.tile_count = 0;
  }
  ++chunk.tile_count;
  return view_matrix(sums, row_count_, column_count_);
}

void ChunkSums::write_total(size_t width, std::span<float> output) const {
  std::vector<double> totals;
  for (size_t row = 0; row < output.size() / width; ++row) {
    totals.assign(width, 0);
    for (size_t chunk_index = 0; chunk_index < chunks_.size(); ++chunk_index) {
      add_values(&sums_[(chunk_index * row_count_ + row) * column_count_], totals);
      if (const std::vector<double>& flushed = chunks_[chunk_index].totals; !flushed.empty()) {
        std::transform(totals.begin(), totals.end(), &flushed[row * column_count_], totals.begin(),
                       std::plus());
      }
    }
    std::ranges::transform(totals, &output[row * width],
                           [](double total) { return static_cast<float>(total); });
  }
}

}  // namespace halograph::program
