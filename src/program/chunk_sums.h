// The accumulators of a sum over all rows of a partition, whose rounding error does not grow with the rows.
#pragma once

#include <span>
#include <vector>

#include "kernels/matrix.h"

namespace halograph::program {

// A kernel adds each tile to its chunk's fp32 matrix, which is regularly moved to a total in fp64.
class ChunkSums {
 public:
  static constexpr size_t kBytesPerElement = sizeof(float) + sizeof(double);

  // `column_count` is padded.
  ChunkSums(uint32_t chunk_count, uint32_t row_count, uint32_t column_count);

  // The matrix to which the chunk's next tile is added. Different chunks may call it concurrently.
  MatrixView start_tile(size_t chunk_index);

  // Writes the sum over the chunks, as consecutive rows of `width` columns.
  void write_total(size_t width, std::span<float> output) const;

 private:
  // The alignment prevents false sharing.
  struct alignas(64) Chunk {
    uint32_t tile_count = 0;     // in its fp32 matrix
    std::vector<double> totals;  // empty until the first flush
  };

  uint32_t row_count_;
  uint32_t column_count_;
  LargeVector<float> sums_;
  std::vector<Chunk> chunks_;
};

}  // namespace halograph::program
