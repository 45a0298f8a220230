#include "exchange/row_order.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace halograph {
namespace {

template <typename Body>
void visit_rows(size_t row_count, ThreadPool& pool, const Body& body) {
  constexpr size_t kTaskRows = 4096;
  pool.run_tasks((row_count + kTaskRows - 1) / kTaskRows, [&](size_t task_index, int /*thread_index*/) {
    for (size_t row = task_index * kTaskRows; row < std::min(row_count, (task_index + 1) * kTaskRows);
         ++row) {
      body(row);
    }
  });
}

// `values` has one row of equal width per element of `old_rows`, or is empty.
template <typename Vector>
void permute_rows(Vector& values, std::span<const LocalRowId> old_rows, ThreadPool& pool) {
  const size_t width = values.size() / old_rows.size();
  Vector permuted(values.size());
  visit_rows(old_rows.size(), pool, [&](size_t row) {
    std::copy_n(values.data() + old_rows[row] * width, width, permuted.data() + row * width);
  });
  values = std::move(permuted);
}

void permute_edges(LocalGraph& graph, std::span<const LocalRowId> old_rows,
                   std::span<const LocalRowId> new_rows, ThreadPool& pool) {
  LargeVector<EdgeIndex> offsets(graph.owned_count + 1);
  offsets[0] = 0;
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    offsets[row + 1] =
        offsets[row] + graph.edge_offsets[old_rows[row] + 1] - graph.edge_offsets[old_rows[row]];
  }
  LargeVector<LocalRowId> sources(graph.edge_sources.size());
  visit_rows(graph.owned_count, pool, [&](size_t row) {
    const EdgeIndex old_offset = graph.edge_offsets[old_rows[row]];
    const EdgeIndex edge_count = offsets[row + 1] - offsets[row];
    for (EdgeIndex index = 0; index < edge_count; ++index) {
      const LocalRowId source = graph.edge_sources[old_offset + index];
      sources[offsets[row] + index] = source < graph.owned_count ? new_rows[source] : source;
    }
  });
  const auto permute_values = [&]<typename Element>(LargeVector<Element>& values) {
    if (values.empty()) {
      return;
    }
    const size_t width = values.size() / sources.size();
    LargeVector<Element> permuted(values.size());
    visit_rows(graph.owned_count, pool, [&](size_t row) {
      std::copy_n(values.data() + graph.edge_offsets[old_rows[row]] * width,
                  (offsets[row + 1] - offsets[row]) * width, permuted.data() + offsets[row] * width);
    });
    values = std::move(permuted);
  };
  permute_values(graph.edge_weights);
  permute_values(graph.edge_features);
  permute_values(graph.edge_relations);
  graph.edge_offsets = std::move(offsets);
  graph.edge_sources = std::move(sources);
}

}  // namespace

void move_boundary_rows_first(LocalGraph& graph, std::span<LocalRowId> boundary_rows, ThreadPool& pool) {
  LargeVector<LocalRowId>& old_rows = graph.dataset_positions;
  old_rows.resize(graph.owned_count);
  std::iota(old_rows.begin(), old_rows.end(), 0);
  if (boundary_rows.empty()) {
    graph.interior_begin = 0;
    return;
  }
  std::vector<bool> is_boundary(graph.owned_count);
  for (const LocalRowId row : boundary_rows) {
    is_boundary[row] = true;
  }
  graph.interior_begin = std::stable_partition(old_rows.begin(), old_rows.end(),
                                               [&](LocalRowId row) { return is_boundary[row]; }) -
                         old_rows.begin();
  std::vector<LocalRowId> new_rows(graph.owned_count);
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    new_rows[old_rows[row]] = row;
  }
  for (LocalRowId& row : boundary_rows) {
    row = new_rows[row];
  }
  permute_edges(graph, old_rows, new_rows, pool);
  permute_rows(graph.input_node_ids, old_rows, pool);
  graph.feature_rows = old_rows;
  permute_rows(graph.targets.splits, old_rows, pool);
  permute_rows(graph.targets.classes, old_rows, pool);
  permute_rows(graph.targets.values, old_rows, pool);
  permute_rows(graph.targets.sample_weights, old_rows, pool);
}

}  // namespace halograph
