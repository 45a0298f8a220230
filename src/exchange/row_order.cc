#include "exchange/row_order.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "common/arithmetic.h"

namespace halograph {
namespace {

// Rows move within one block only, so each array is permuted in place with a copy of that block.
class BlockPermutation {
 public:
  BlockPermutation(RowRange block, const std::vector<bool>& is_boundary)
      : block_(block), row_count_(is_boundary.size()), old_indices_(block.get_row_count()) {
    std::iota(old_indices_.begin(), old_indices_.end(), 0);
    std::ranges::stable_partition(old_indices_,
                                  [&](uint32_t index) { return is_boundary[block.begin + index]; });
  }

  void write_new_rows(std::span<LocalRowId> new_rows) const {
    for (uint32_t index = 0; index < old_indices_.size(); ++index) {
      new_rows[block_.begin + old_indices_[index]] = block_.begin + index;
    }
  }

  // `values` has one row of equal width per owned row, or is empty.
  template <typename Vector>
  void permute_rows(Vector& values) const {
    const size_t width = values.size() / row_count_;
    permute_ranges(values, [&](uint32_t index) { return (block_.begin + index) * width; });
  }

  void permute_edges(LocalGraph& graph) const {
    const std::span offsets = std::span(graph.edge_offsets).subspan(block_.begin, old_indices_.size() + 1);
    const std::vector<EdgeIndex> old_offsets(offsets.begin(), offsets.end());
    const auto get_old_offset = [&](uint32_t index) { return old_offsets[index]; };
    permute_ranges(graph.edge_sources, get_old_offset);
    if (!graph.edge_weights.empty()) {
      permute_ranges(graph.edge_weights, get_old_offset);
    }
    // The first and the last offset stay as they are, and the adjacent blocks read them.
    for (uint32_t index = 0; index + 1 < old_indices_.size(); ++index) {
      offsets[index + 1] =
          offsets[index] + old_offsets[old_indices_[index] + 1] - old_offsets[old_indices_[index]];
    }
  }

 private:
  // The values of the block's row `index` start at get_offset(index).
  template <typename Vector, typename OffsetFunction>
  void permute_ranges(Vector& values, const OffsetFunction& get_offset) const {
    auto output = values.begin() + get_offset(0);
    const std::vector old_values(output, values.begin() + get_offset(old_indices_.size()));
    for (const uint32_t index : old_indices_) {
      output = std::copy_n(old_values.begin() + (get_offset(index) - get_offset(0)),
                           get_offset(index + 1) - get_offset(index), output);
    }
  }

  RowRange block_;
  size_t row_count_;
  std::vector<uint32_t> old_indices_;
};

}  // namespace

void group_boundary_rows(LocalGraph& graph, std::span<LocalRowId> boundary_rows, ThreadPool& pool) {
  if (boundary_rows.empty()) {
    return;
  }
  std::vector<bool> is_boundary(graph.owned_count);
  for (const LocalRowId row : boundary_rows) {
    is_boundary[row] = true;
  }
  const auto visit_blocks = [&](const auto& visit_block) {
    pool.run_tasks(divide_rounding_up(graph.owned_count, kOrderBlockRows), [&](size_t index,
                                                                               int /*thread_index*/) {
      const auto first_row = static_cast<LocalRowId>(index * kOrderBlockRows);
      visit_block(RowRange{first_row, first_row + std::min(kOrderBlockRows, graph.owned_count - first_row)});
    });
  };
  std::vector<LocalRowId> new_rows(graph.owned_count);
  visit_blocks([&](RowRange block) {
    const BlockPermutation permutation(block, is_boundary);
    permutation.write_new_rows(new_rows);
    permutation.permute_edges(graph);
    permutation.permute_rows(graph.input_node_ids);
    permutation.permute_rows(graph.features);
    permutation.permute_rows(graph.targets.splits);
    permutation.permute_rows(graph.targets.classes);
    permutation.permute_rows(graph.targets.values);
  });
  visit_blocks([&](RowRange block) {
    for (EdgeIndex edge = graph.edge_offsets[block.begin]; edge < graph.edge_offsets[block.end]; ++edge) {
      LocalRowId& source = graph.edge_sources[edge];
      source = source < graph.owned_count ? new_rows[source] : source;
    }
  });
  for (LocalRowId& row : boundary_rows) {
    row = new_rows[row];
  }
}

}  // namespace halograph
