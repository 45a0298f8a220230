// The accumulators of a sum over all rows of a partition. Its bits do not depend on the threads, and its
// rounding error does not grow with the rows.
#pragma once

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "kernels/matrix.h"

namespace halograph::program {

constexpr uint32_t kMaxChunkCount = 256;
// Adding the sums of a smaller chunk to the others would cost several percent of its outer products.
constexpr uint32_t kMinChunkRowCount = 512;
constexpr uint32_t kMinChunkEdgeCount = 1024;

// A loop is divided into this many chunks of consecutive rows, each of which one thread sums in order.
constexpr uint32_t choose_chunk_count(uint64_t row_count, uint32_t min_chunk_row_count) {
  return std::bit_floor(std::clamp<uint64_t>(row_count / min_chunk_row_count, 1, kMaxChunkCount));
}

// `count` is a power of two.
struct ChunkId {
  uint32_t index = 0;
  uint32_t count = 1;
};

// A kernel adds each tile to its thread's fp32 matrix, which is regularly moved to a total in fp64. The
// chunks' sums are added in a fixed binary tree, each as soon as its sibling is complete.
class ChunkSums {
 public:
  // Each thread has this many bytes per element, and the total has one more fp32 matrix.
  static constexpr size_t kBytesPerElement = sizeof(float) + sizeof(double);

  // The most fp32 matrices that wait for their sibling, if threads take consecutive chunks. At most every
  // second chunk has one.
  static uint32_t bound_waiting_count(uint32_t thread_count);

  // `column_count` is padded.
  ChunkSums(uint32_t thread_count, uint32_t row_count, uint32_t column_count);

  // The matrix to which the thread adds its next tile. Different threads may call this and finish_chunk
  // concurrently.
  MatrixView start_tile(int thread_index);

  // Call it for every chunk of a loop, also one without tiles. Further loops add to the same total.
  void finish_chunk(int thread_index, ChunkId chunk);

  // Writes the total as consecutive rows of `width` columns.
  void write_total(size_t width, std::span<float> output) const;

 private:
  using Sums = LargeVector<float>;  // empty for zeros

  // The alignment prevents false sharing.
  struct alignas(64) ThreadState {
    uint32_t tile_count = 0;  // in `sums`
    Sums sums;
    std::vector<double> totals;  // empty until the chunk's first flush
  };

  void merge_sums(Sums source, Sums& destination);

  uint32_t row_count_;
  uint32_t column_count_;
  std::vector<ThreadState> threads_;
  std::mutex mutex_;
  // The tree's nodes that wait for their sibling. The children of node i are 2i and 2i + 1.
  std::map<uint32_t, Sums> waiting_sums_;
  std::vector<Sums> unused_sums_;
  Sums total_;
};

}  // namespace halograph::program
