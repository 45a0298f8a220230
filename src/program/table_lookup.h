// The kernel of Opcode::kLookup, and the accumulators of its gradient.
#pragma once

#include <span>
#include <vector>

#include "common/parallel.h"
#include "program/operator_kernels.h"

namespace halograph::program {

// A lookup reads `index_count` entries for each row.
struct TableShape {
  uint32_t entry_count = 0;
  uint32_t entry_width = 0;
  uint32_t index_count = 0;
};

// Of a kLookup or kSumEntries.
TableShape get_table_shape(const ValueGraph& graph, const Value& value);

void evaluate_lookup(const Operands& operands);
void evaluate_entry_sums(const Operands& operands);

// Sums rows by their index. Each chunk has sums only for the entries that it reads, and those are added in
// the order of the chunks. So the cost does not grow with the table, and the bits do not depend on the
// threads.
class EntrySums {
 public:
  // A chunk begins another slot after this many terms, which bounds the rounding error.
  static constexpr uint32_t kMaxTermsPerSlot = 256;

  EntrySums(TableShape shape, uint32_t thread_count);

  // Different threads may call these two concurrently.
  void add_rows(int thread_index, const MatrixView& rows, const MatrixView& indices);
  void finish_chunk(int thread_index);

  // The thread's next rows are those of this chunk, whose index is below 2 * kMaxChunkCount.
  void start_chunk(int thread_index, uint32_t chunk_index);

  // Writes the table's gradient, and forgets the chunks.
  void write_total(std::span<float> output, ThreadPool& pool);

 private:
  struct alignas(64) Chunk {
    std::vector<uint32_t> entries;  // by slot
    LargeVector<float> sums;
  };

  struct OpenSlot {
    uint32_t index = 0;
    uint32_t term_count = 0;  // 0 if the entry has no open slot
  };

  struct alignas(64) ThreadState {
    Chunk* chunk = nullptr;
    std::vector<OpenSlot> open_slots;  // by entry
  };

  TableShape shape_;
  std::vector<Chunk> chunks_;
  std::vector<ThreadState> threads_;
  LargeVector<double> totals_;
};

}  // namespace halograph::program
