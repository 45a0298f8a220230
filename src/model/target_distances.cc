#include "model/target_distances.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "common/arithmetic.h"
#include "common/error.h"

namespace halograph {
namespace {

using Distance = uint8_t;

// Calls visit_row(row) for the rows below `row_count`, concurrently.
template <typename VisitRow>
void visit_rows(LocalRowId row_count, ThreadPool& pool, const VisitRow& visit_row) {
  constexpr LocalRowId kRowsPerTask = 4096;
  pool.run_tasks(divide_rounding_up(row_count, kRowsPerTask), [&](size_t task_index, int /*thread_index*/) {
    const auto first_row = static_cast<LocalRowId>(task_index * kRowsPerTask);
    for (LocalRowId row = first_row; row < std::min(first_row + kRowsPerTask, row_count); ++row) {
      visit_row(row);
    }
  });
}

// Lowers the distance of each row of `received` to that of its counterpart in the neighbor's `sent`.
void exchange_distances(const LocalGraph& graph, std::vector<LocalRowId> NeighborRows::* sent,
                        std::vector<LocalRowId> NeighborRows::* received, std::span<Distance> distances,
                        StaticExchange& exchange) {
  std::vector<Bytes> payloads(graph.neighbors.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    for (const LocalRowId row : graph.neighbors[index].*sent) {
      payloads[index].push_back(static_cast<char>(distances[row]));
    }
  }
  payloads = exchange.exchange_payloads(std::move(payloads));
  for (size_t index = 0; index < payloads.size(); ++index) {
    const std::vector<LocalRowId>& rows = graph.neighbors[index].*received;
    check_invariant(payloads[index].size() == rows.size(), "a neighbor sends one distance per slot");
    for (size_t slot = 0; slot < rows.size(); ++slot) {
      distances[rows[slot]] = std::min(distances[rows[slot]], static_cast<Distance>(payloads[index][slot]));
    }
  }
}

// By row. A node that is farther than `max_distance` gets max_distance + 1.
LargeVector<Distance> compute_distances(std::span<const LocalRowId> target_rows, Distance max_distance,
                                        const LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool) {
  LargeVector<Distance> distances(graph.owned_count + graph.halo_count, max_distance + 1);
  for (const LocalRowId row : target_rows) {
    distances[row] = 0;
  }
  const auto get_distance = [&](LocalRowId row) {
    return std::atomic_ref(distances[row]).load(std::memory_order_relaxed);
  };
  exchange_distances(graph, &NeighborRows::boundary_rows, &NeighborRows::halo_rows, distances, exchange);
  for (Distance distance = 0; distance < max_distance; ++distance) {
    const auto reach_row = [&](LocalRowId row) {
      if (get_distance(row) > distance + 1) {
        std::atomic_ref(distances[row]).store(distance + 1, std::memory_order_relaxed);
      }
    };
    visit_rows(graph.owned_count, pool, [&](LocalRowId row) {
      const auto sources =
          std::span(graph.edge_sources)
              .subspan(graph.edge_offsets[row], graph.edge_offsets[row + 1] - graph.edge_offsets[row]);
      if (get_distance(row) == distance) {
        std::ranges::for_each(sources, reach_row);
      } else if (get_distance(row) > distance + 1 &&
                 std::ranges::find(sources, distance, get_distance) != sources.end()) {
        reach_row(row);
      }
    });
    exchange_distances(graph, &NeighborRows::halo_rows, &NeighborRows::boundary_rows, distances, exchange);
    exchange_distances(graph, &NeighborRows::boundary_rows, &NeighborRows::halo_rows, distances, exchange);
  }
  return distances;
}

// No other partition reads an owned row from this one on, and no such row reads the halo.
LocalRowId find_interior_begin(const LocalGraph& graph) {
  const auto halo_edge = std::find_if(graph.edge_sources.rbegin(), graph.edge_sources.rend(),
                                      [&](LocalRowId source) { return source >= graph.owned_count; });
  const auto reader_end = std::ranges::lower_bound(
      graph.edge_offsets, static_cast<EdgeIndex>(graph.edge_sources.rend() - halo_edge));
  return std::max(graph.interior_begin, static_cast<LocalRowId>(reader_end - graph.edge_offsets.begin()));
}

// Moves the `width` values of each edge to its position after the renumbering.
template <typename Element>
void reorder_edge_values(const LocalGraph& graph, std::span<const LocalRowId> new_rows,
                         std::span<const EdgeIndex> new_offsets, LargeVector<Element>& values,
                         ThreadPool& pool) {
  if (values.empty()) {
    return;
  }
  const size_t width = values.size() / new_offsets.back();
  LargeVector<Element> new_values(values.size());
  visit_rows(graph.owned_count, pool, [&](LocalRowId row) {
    std::copy(values.data() + graph.edge_offsets[row] * width,
              values.data() + graph.edge_offsets[row + 1] * width,
              new_values.data() + new_offsets[new_rows[row]] * width);
  });
  values = std::move(new_values);
}

void renumber_rows(std::span<const LocalRowId> new_rows, LocalGraph& graph, ThreadPool& pool) {
  LargeVector<InputNodeId> input_node_ids(new_rows.size());
  LargeVector<LocalRowId> feature_rows(graph.owned_count);
  LargeVector<EdgeIndex> offsets(graph.edge_offsets.size(), 0);
  visit_rows(static_cast<LocalRowId>(new_rows.size()), pool, [&](LocalRowId row) {
    input_node_ids[new_rows[row]] = graph.input_node_ids[row];
    if (row < graph.owned_count) {
      feature_rows[new_rows[row]] = graph.get_feature_row(row);
      offsets[new_rows[row] + 1] = graph.edge_offsets[row + 1] - graph.edge_offsets[row];
      for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
        graph.edge_sources[edge] = new_rows[graph.edge_sources[edge]];
      }
    }
  });
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  reorder_edge_values(graph, new_rows, offsets, graph.edge_sources, pool);
  reorder_edge_values(graph, new_rows, offsets, graph.edge_weights, pool);
  reorder_edge_values(graph, new_rows, offsets, graph.edge_features, pool);
  reorder_edge_values(graph, new_rows, offsets, graph.edge_relations, pool);
  graph.edge_offsets = std::move(offsets);
  graph.input_node_ids = std::move(input_node_ids);
  graph.feature_rows = std::move(feature_rows);
  graph.dataset_positions = LargeVector<uint32_t>();
  for (NeighborRows& neighbor : graph.neighbors) {
    for (std::vector<LocalRowId>* rows : {&neighbor.boundary_rows, &neighbor.halo_rows}) {
      std::ranges::transform(*rows, rows->begin(), [&](LocalRowId row) { return new_rows[row]; });
    }
  }
}

}  // namespace

// The boundary rows get descending distances and the interior rows ascending ones, so each depth is one
// range.
program::RowsByDepth order_rows_by_distance(std::span<const LocalRowId> target_rows, program::Depth max_depth,
                                            LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool) {
  check_invariant(graph.mean_count == 0 && graph.mean_halo_rows.empty(), "a program has no partial means");
  const LargeVector<Distance> distances = compute_distances(target_rows, max_depth, graph, exchange, pool);
  graph.interior_begin = find_interior_begin(graph);
  const size_t distance_count = max_depth + 2;
  const auto get_class = [&](LocalRowId row) {
    return row < graph.interior_begin ? distance_count - 1 - distances[row]
                                      : (row < graph.owned_count ? 1 : 2) * distance_count + distances[row];
  };
  std::vector<LocalRowId> class_offsets(3 * distance_count + 1);
  for (LocalRowId row = 0; row < distances.size(); ++row) {
    ++class_offsets[get_class(row) + 1];
  }
  std::partial_sum(class_offsets.begin(), class_offsets.end(), class_offsets.begin());
  program::RowsByDepth rows_by_depth;
  for (size_t depth = 0; depth + 1 < distance_count; ++depth) {
    rows_by_depth.push_back(
        {{{class_offsets[distance_count - 1 - depth], class_offsets[distance_count + depth + 1]},
          {graph.owned_count, class_offsets[2 * distance_count + depth + 1]}}});
  }
  LargeVector<LocalRowId> new_rows(distances.size());
  for (LocalRowId row = 0; row < distances.size(); ++row) {
    new_rows[row] = class_offsets[get_class(row)]++;
  }
  renumber_rows(new_rows, graph, pool);
  return rows_by_depth;
}

}  // namespace halograph
