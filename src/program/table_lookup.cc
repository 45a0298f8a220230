#include "program/table_lookup.h"

#include <algorithm>
#include <functional>

#include "program/chunk_sums.h"

namespace halograph::program {
namespace {

constexpr uint32_t kNoEntry = UINT32_MAX;
constexpr size_t kPrefetchedSlotCount = 8;

// A negative index counts from the end. A captured program has checked the index before.
uint32_t find_entry(float index, const TableShape& shape) {
  const double entry = index < 0 ? double{index} + shape.entry_count : index;
  return entry >= 0 && entry < shape.entry_count ? static_cast<uint32_t>(entry) : kNoEntry;
}

// Calls visit_entry(row, first_column, entry) for each valid index.
template <typename Visitor>
void visit_entries(const MatrixView& indices, uint32_t row_count, const TableShape& shape,
                   const Visitor& visit_entry) {
  for (uint32_t row = 0; row < row_count; ++row) {
    for (uint32_t column = 0; column < shape.index_count; ++column) {
      if (const uint32_t entry = find_entry(indices.get_row(row)[column], shape); entry != kNoEntry) {
        visit_entry(row, size_t{column} * shape.entry_width, size_t{entry});
      }
    }
  }
}

// Of the first lines only, because the processor follows a longer run by itself.
template <typename Element>
void prefetch_values(const Element* values, size_t count) {
  constexpr size_t kLineSize = 64 / sizeof(Element);
  for (size_t index = 0; index < std::min(count, 4 * kLineSize); index += kLineSize) {
    __builtin_prefetch(values + index);
    // GCC deletes a loop whose only effect is a prefetch.
    asm volatile("");
  }
}

}  // namespace

TableShape get_table_shape(const ValueGraph& graph, const Value& value) {
  const bool is_lookup = value.opcode == Opcode::kLookup;
  const uint32_t index_count = graph[value.inputs[is_lookup ? 0 : 1]].width;
  const uint32_t entry_width = (is_lookup ? value : graph[value.inputs[0]]).width / index_count;
  return {(is_lookup ? graph[value.inputs[1]] : value).width / entry_width, entry_width, index_count};
}

void evaluate_lookup(const Operands& operands) {
  const TableShape shape = get_table_shape(operands.graph, operands.value);
  const MatrixView& indices = operands.inputs[0].matrix;
  const MatrixView& output = operands.output;
  const float* table = operands.inputs[1].get_row(0);
  visit_entries(indices, output.row_count, shape, [&](uint32_t /*row*/, size_t /*column*/, size_t entry) {
    prefetch_values(table + entry * shape.entry_width, shape.entry_width);
  });
  fill_with_identity(Reduction::kSum, operands.value.width, output);
  visit_entries(indices, output.row_count, shape, [&](uint32_t row, size_t column, size_t entry) {
    std::copy_n(table + entry * shape.entry_width, shape.entry_width, output.get_row(row) + column);
  });
}

void evaluate_entry_sums(const Operands& operands) {
  operands.entry_sums->add_rows(operands.thread_index, operands.inputs[0].matrix, operands.inputs[1].matrix);
}

EntrySums::EntrySums(TableShape shape, uint32_t thread_count)
    : shape_(shape),
      chunks_(size_t{2} * kMaxChunkCount),
      threads_(thread_count),
      totals_(size_t{shape.entry_count} * shape.entry_width) {}

void EntrySums::start_chunk(int thread_index, uint32_t chunk_index) {
  threads_[thread_index].chunk = &chunks_[chunk_index];
  threads_[thread_index].open_slots.resize(shape_.entry_count);
}

void EntrySums::add_rows(int thread_index, const MatrixView& rows, const MatrixView& indices) {
  ThreadState& state = threads_[thread_index];
  Chunk& chunk = *state.chunk;
  const size_t width = shape_.entry_width;
  visit_entries(indices, rows.row_count, shape_, [&](uint32_t row, size_t column, size_t entry) {
    const float* terms = rows.get_row(row) + column;
    OpenSlot& slot = state.open_slots[entry];
    if (slot.term_count == 0) {
      slot.index = chunk.entries.size();
      chunk.entries.push_back(entry);
      chunk.sums.resize(chunk.sums.size() + width);
      std::copy_n(terms, width, &chunk.sums[slot.index * width]);
    } else {
      float* sums = &chunk.sums[slot.index * width];
      std::transform(sums, sums + width, terms, sums, std::plus());
    }
    slot.term_count = (slot.term_count + 1) % kMaxTermsPerSlot;
  });
}

void EntrySums::finish_chunk(int thread_index) {
  ThreadState& state = threads_[thread_index];
  for (const uint32_t entry : state.chunk->entries) {
    state.open_slots[entry].term_count = 0;
  }
}

void EntrySums::write_total(std::span<float> output, ThreadPool& pool) {
  const size_t width = shape_.entry_width;
  const size_t task_count = std::min<size_t>(pool.get_thread_count(), shape_.entry_count);
  pool.run_tasks(task_count, [&](size_t task_index, int /*thread_index*/) {
    const size_t begin = task_index * shape_.entry_count / task_count;
    const size_t end = (task_index + 1) * shape_.entry_count / task_count;
    const std::span totals = std::span(totals_).subspan(begin * width, (end - begin) * width);
    std::ranges::fill(totals, 0);
    std::vector<uint32_t> slots;
    for (const Chunk& chunk : chunks_) {
      slots.clear();
      for (uint32_t slot = 0; slot < chunk.entries.size(); ++slot) {
        if (begin <= chunk.entries[slot] && chunk.entries[slot] < end) {
          slots.push_back(slot);
        }
      }
      const auto get_totals = [&](size_t index) { return &totals_[chunk.entries[slots[index]] * width]; };
      for (size_t index = 0; index < slots.size(); ++index) {
        prefetch_values(get_totals(std::min(index + kPrefetchedSlotCount, slots.size() - 1)), width);
        double* entry_totals = get_totals(index);
        std::transform(entry_totals, entry_totals + width, &chunk.sums[slots[index] * width], entry_totals,
                       std::plus());
      }
    }
    std::ranges::transform(totals, &output[begin * width],
                           [](double total) { return static_cast<float>(total); });
  });
  for (Chunk& chunk : chunks_) {
    chunk.entries.clear();
    chunk.sums.clear();
  }
}

}  // namespace halograph::program
