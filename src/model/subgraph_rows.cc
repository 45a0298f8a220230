#include "model/subgraph_rows.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "kernels/strips.h"
#include "model/architecture.h"
#include "model/optimizer.h"
#include "model/row_plan.h"

namespace halograph {
namespace {

constexpr uint32_t kMaxSubgraphRowCount = 4096;
// A smaller graph has smaller subgraphs, so that several threads have work.
constexpr uint32_t kMinSubgraphCount = 16;
constexpr size_t kSampledSubgraphCount = 16;

// Omitting fewer rows does not justify another copy of the edges.
constexpr double kMaxSelectedShare = 0.9;

// Raises the depths of the sources of the rows that `layer` computes to `layer`.
void add_sources(const PlanInputs& inputs, size_t layer, RowDepths& depths, StaticExchange& exchange) {
  const LocalGraph& graph = inputs.graph;
  Bytes is_read(graph.owned_count + graph.halo_count, 0);
  const auto mark_sources = [&](const CsrMatrix& matrix, uint32_t row) {
    for (EdgeIndex entry = matrix.offsets[row]; entry < matrix.offsets[row + 1]; ++entry) {
      is_read[matrix.columns[entry]] = 1;
    }
  };
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    if (depths[row] > layer) {
      mark_sources(inputs.matrix.edges, row);
    }
  }
  const RowMasks masks = agree_on_masks(graph.neighbors, is_read, exchange);
  for (size_t neighbor = 0; neighbor < graph.neighbors.size(); ++neighbor) {
    const std::vector<LocalRowId>& rows = graph.neighbors[neighbor].boundary_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (masks.boundary_masks[neighbor][index] == 0) {
        continue;
      }
      if (rows[index] < graph.owned_count) {
        is_read[rows[index]] = 1;
      } else {
        mark_sources(inputs.mean_terms, rows[index] - graph.owned_count);
      }
    }
  }
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    depths[row] = std::max<size_t>(depths[row], is_read[row] != 0 ? layer : 0);
  }
}

// The rows and their sources per row, in a sample of the subgraphs.
double estimate_source_ratio(const PlanInputs& inputs, std::span<const LocalRowId> sorted_rows,
                             uint32_t row_count) {
  const CsrMatrix& edges = inputs.matrix.edges;
  const size_t subgraph_count = divide_rounding_up(sorted_rows.size(), row_count);
  const size_t sample_count = std::min(subgraph_count, kSampledSubgraphCount);
  std::vector<uint8_t> last_samples(inputs.graph.owned_count + inputs.graph.halo_count);
  size_t source_count = 0;
  size_t sampled_row_count = 0;
  for (size_t sample = 1; sample <= sample_count; ++sample) {
    const auto count_source = [&](LocalRowId row) {
      source_count += std::exchange(last_samples[row], sample) != sample ? 1 : 0;
    };
    const RowRange range = get_tile_rows({0, inputs.graph.owned_count}, row_count,
                                         (2 * sample - 1) * subgraph_count / (2 * sample_count));
    for (const LocalRowId row : sorted_rows.subspan(range.begin, range.get_row_count())) {
      count_source(row);
      std::ranges::for_each(std::span(edges.columns).subspan(edges.offsets[row], edges.get_degree(row)),
                            count_source);
    }
    sampled_row_count += range.get_row_count();
  }
  return static_cast<double>(source_count) / static_cast<double>(sampled_row_count);
}

std::vector<RowRange> list_runs(std::vector<LocalRowId> rows, LocalRowId interior_begin) {
  std::ranges::sort(rows);
  std::vector<RowRange> runs;
  for (const LocalRowId row : rows) {
    if (runs.empty() || runs.back().end != row || row == interior_begin ||
        runs.back().get_row_count() == kSlotTileRowCount) {
      runs.push_back({row, row});
    }
    ++runs.back().end;
  }
  return runs;
}

}  // namespace

size_t count_plan_layers(const ModelSpec& spec) {
  return spec.config.layers + (spec.config.input_projection ? 1 : 0);
}

ReachedRows find_reached_rows(const PlanInputs& inputs, StaticExchange& exchange) {
  const LocalGraph& graph = inputs.graph;
  const size_t layer_count = count_plan_layers(inputs.spec);
  ReachedRows reached{RowDepths(graph.owned_count, 0)};
  if (!inputs.has_fresh_training) {
    return reached;
  }
  RowDepths& depths = reached.depths;
  if (!inputs.field_levels.empty()) {
    for (size_t distance = inputs.field_levels.size(); distance-- > 0;) {
      std::fill_n(depths.begin(), inputs.field_levels[distance].owned_count, layer_count - distance);
    }
    return reached;
  }
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    depths[row] = graph.targets.splits[row] == Split::kTrain ? layer_count : 0;
  }
  // The whitened optimizer samples the hidden rows of all nodes.
  size_t depth = layer_count - 1;
  double selected_count = 0;
  for (; depth > (inputs.computes_halo_rows ? 1 : 0) && !is_whitened(inputs.spec.config); --depth) {
    add_sources(inputs, depth, depths, exchange);
    std::array<double, 2> counts = {
        static_cast<double>(std::ranges::count_if(depths, [&](size_t value) { return value >= depth; })),
        static_cast<double>(graph.owned_count)};
    exchange.sum_over_partitions(counts);
    selected_count += counts[0];
    if (counts[0] > kMaxSelectedShare * counts[1] || selected_count > kMaxSelectedCopies * counts[1]) {
      reached.complete_layer_count = depth;
      break;
    }
  }
  reached.complete_layer_count = is_whitened(inputs.spec.config) ? depth : reached.complete_layer_count;
  for (uint16_t& value : depths) {
    value = std::max<size_t>(value, reached.complete_layer_count);
  }
  return reached;
}

// They save writing and reading each hidden row and its gradient, which takes as long as this many inputs of
// the row's products. They also save a third of a wide model's memory, which is worth a few more rows.
double get_max_added_sources(const ModelSpec& spec) {
  constexpr double kSavedInputCount = 48;
  constexpr double kShareForMemory = 0.15;
  const double width_ratio = static_cast<double>(pad_column_count(spec.config.hidden)) /
                             pad_column_count(std::max<uint32_t>(spec.feature_count, 1));
  return std::clamp(kSavedInputCount / count_feature_columns(spec),
                    kShareForMemory * std::min(width_ratio, 1.0), 1.0);
}

uint32_t count_feature_columns(const ModelSpec& spec) {
  return pad_column_count(spec.feature_count) *
         std::min<size_t>(list_affine_keys(spec, 0)[0].weights.size(), 2);
}

LargeVector<LocalRowId> sort_owned_rows(const LocalGraph& graph) {
  LargeVector<LocalRowId> rows(graph.owned_count);
  std::iota(rows.begin(), rows.end(), 0);
  if (!graph.dataset_positions.empty()) {
    std::ranges::inplace_merge(rows, rows.begin() + graph.interior_begin, {},
                               [&](LocalRowId row) { return graph.dataset_positions[row]; });
  }
  return rows;
}

SubgraphSize choose_subgraph_size(const PlanInputs& inputs, std::span<const LocalRowId> sorted_rows) {
  const LocalGraph& graph = inputs.graph;
  const uint32_t default_count = std::clamp(pad_row_count(graph.owned_count / kMinSubgraphCount),
                                            kMinSubgraphRowCount, kDefaultSubgraphRowCount);
  if (inputs.computes_halo_rows && graph.owned_count > 0) {
    const double min_ratio = 1 + static_cast<double>(graph.halo_count) / graph.owned_count;
    const uint32_t max_count = default_count * (kMaxSubgraphRowCount / kDefaultSubgraphRowCount);
    // Larger subgraphs repeat fewer sources.
    const uint32_t min_count =
        std::clamp(pad_row_count(graph.owned_count / kMinSubgraphCount), default_count, 2 * default_count);
    for (uint32_t row_count = min_count; row_count <= max_count; row_count *= 2) {
      if (estimate_source_ratio(inputs, sorted_rows, row_count) - min_ratio <=
          get_max_added_sources(inputs.spec)) {
        return {row_count, true};
      }
    }
  }
  return {default_count, false};
}

void append_row_list(const LocalGraph& graph, std::span<const LocalRowId> rows, uint32_t count,
                     RowLists& lists) {
  for (size_t index = 0; index < pad_row_count(count); ++index) {
    lists.rows.push_back(rows[std::min(index, rows.size() - 1)]);
    lists.nodes.push_back(graph.input_node_ids[lists.rows.back()]);
    if (!graph.partition_rows.empty()) {
      lists.partition_rows.push_back(graph.partition_rows[lists.rows.back()]);
    }
  }
  lists.counts.push_back(count);
  lists.offsets.push_back(lists.rows.size());
}

Subgraphs make_subgraphs(const PlanInputs& inputs, std::span<const LocalRowId> sorted_rows,
                         uint32_t row_count, const RowDepths& depths, ThreadPool& pool) {
  const LocalGraph& graph = inputs.graph;
  std::vector<std::vector<LocalRowId>> lists(divide_rounding_up(graph.owned_count, row_count));
  Subgraphs subgraphs{.positions = LargeVector<uint32_t>(graph.owned_count),
                      .runs = std::vector<std::vector<RowRange>>(lists.size())};
  pool.run_tasks(lists.size(), [&](size_t subgraph, int /*thread_index*/) {
    const RowRange range = get_tile_rows({0, graph.owned_count}, row_count, subgraph);
    std::vector<LocalRowId>& rows = lists[subgraph];
    rows.assign(sorted_rows.begin() + range.begin, sorted_rows.begin() + range.end);
    if (inputs.has_stale_training) {
      subgraphs.runs[subgraph] = list_runs(rows, graph.interior_begin);
    }
    std::ranges::stable_sort(rows, std::greater(), [&](LocalRowId row) { return depths[row]; });
    for (size_t index = 0; index < rows.size(); ++index) {
      subgraphs.positions[rows[index]] = range.begin + index;
    }
  });
  RowLists rows;
  rows.rows.reserve(pad_row_count(graph.owned_count));
  rows.nodes.reserve(rows.rows.capacity());
  for (const std::vector<LocalRowId>& list : lists) {
    append_row_list(graph, list, list.size(), rows);
  }
  subgraphs.rows = std::make_shared<RowLists>(std::move(rows));
  return subgraphs;
}

RowLists select_layer_rows(const LocalGraph& graph, const RowLists& subgraphs, const RowDepths& depths,
                           size_t layer) {
  RowLists selected;
  for (size_t list = 0; list < subgraphs.get_list_count(); ++list) {
    const std::span rows = std::span(subgraphs.rows).subspan(subgraphs.offsets[list], subgraphs.counts[list]);
    const auto end = std::ranges::partition_point(rows, [&](LocalRowId row) { return depths[row] > layer; });
    append_row_list(graph, rows, end - rows.begin(), selected);
  }
  return selected;
}

}  // namespace halograph
