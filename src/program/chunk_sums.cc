#include "program/chunk_sums.h"

#include <functional>
#include <utility>

#include "kernels/rows.h"

namespace halograph::program {
namespace {

// Flushing the outer products after every tile would cost as much as computing them.
constexpr uint32_t kMatrixTilesPerFlush = 64;

}  // namespace

uint32_t ChunkSums::bound_waiting_count(uint32_t thread_count) {
  // A range of chunks leaves at most one node per level at each of its ends, and a thread has up to two
  // ranges.
  const uint32_t level_count = std::bit_width(kMaxChunkCount / std::min(thread_count, kMaxChunkCount));
  return std::min((4 * thread_count - 2) * level_count, kMaxChunkCount);
}

ChunkSums::ChunkSums(uint32_t thread_count, uint32_t row_count, uint32_t column_count)
    : row_count_(row_count), column_count_(column_count), threads_(thread_count) {}

MatrixView ChunkSums::start_tile(int thread_index) {
  ThreadState& state = threads_[thread_index];
  if (state.sums.empty()) {
    if (const std::lock_guard lock(mutex_); !unused_sums_.empty()) {
      state.sums = std::move(unused_sums_.back());
      unused_sums_.pop_back();
    }
    state.sums.assign(size_t{row_count_} * column_count_, 0);
  } else if (state.tile_count == (row_count_ == 1 ? 1 : kMatrixTilesPerFlush)) {
    state.totals.resize(state.sums.size());
    std::ranges::transform(state.totals, state.sums, state.totals.begin(), std::plus());
    std::ranges::fill(state.sums, 0);
    state.tile_count = 0;
  }
  ++state.tile_count;
  return view_matrix(state.sums.data(), row_count_, column_count_);
}

void ChunkSums::finish_chunk(int thread_index, ChunkId chunk) {
  ThreadState& state = threads_[thread_index];
  Sums sums = std::exchange(state.sums, {});
  std::ranges::transform(state.totals, sums, sums.begin(),
                         [](double total, float sum) { return static_cast<float>(total + sum); });
  state.totals.clear();
  state.tile_count = 0;
  for (uint32_t node = chunk.count + chunk.index; node > 1; node /= 2) {
    std::unique_lock lock(mutex_);
    auto sibling = waiting_sums_.extract(node ^ 1);
    if (sibling.empty()) {
      waiting_sums_.emplace(node, std::move(sums));
      return;
    }
    lock.unlock();
    merge_sums(std::move(sibling.mapped()), sums);
  }
  merge_sums(std::move(sums), total_);
}

void ChunkSums::merge_sums(Sums source, Sums& destination) {
  if (destination.empty()) {
    destination = std::move(source);
  } else if (!source.empty()) {
    add_column_sums(view_matrix(source.data(), 1, source.size()), destination.data());
    const std::lock_guard lock(mutex_);
    unused_sums_.push_back(std::move(source));
  }
}

void ChunkSums::write_total(size_t width, std::span<float> output) const {
  if (total_.empty()) {
    std::ranges::fill(output, 0);
    return;
  }
  for (size_t row = 0; row < output.size() / width; ++row) {
    std::copy_n(&total_[row * column_count_], width, &output[row * width]);
  }
}

}  // namespace halograph::program
