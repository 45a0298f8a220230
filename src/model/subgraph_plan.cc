#include "model/subgraph_plan.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <numeric>

#include "kernels/strips.h"
#include "model/subgraph_rows.h"

namespace halograph {
namespace {

constexpr uint32_t kNoRow = UINT32_MAX;
// Further sources of a subgraph, such as those of a hub, are shared ones.
constexpr uint32_t kMaxPrivateSourcesPerRow = 12;

using SharedRows = std::shared_ptr<const RowLists>;

enum class PointKind : uint8_t { kComputed, kFresh, kCached };

// One row of `edges` per row of `lists`, which is empty for their padding. It has room for the terms of the
// sent slots, which costs no memory until they are written.
CsrMatrix select_listed_rows(const CsrMatrix& edges, const RowLists& lists, ThreadPool& pool) {
  CsrMatrix selected;
  selected.offsets.reserve(2 * size_t{lists.get_row_count()} + 1);
  for (size_t list = 0; list < lists.get_list_count(); ++list) {
    for (uint32_t row = lists.offsets[list]; row < lists.offsets[list + 1]; ++row) {
      const bool is_padding = row - lists.offsets[list] >= lists.counts[list];
      selected.offsets.push_back(selected.offsets.back() +
                                 (is_padding ? 0 : edges.get_degree(lists.rows[row])));
    }
  }
  selected.columns.reserve(2 * selected.offsets.back());
  selected.columns.resize(selected.offsets.back());
  selected.weights.resize(edges.weights.empty() ? 0 : selected.columns.size());
  pool.run_tasks(lists.get_list_count(), [&](size_t list, int /*thread_index*/) {
    for (uint32_t row = lists.offsets[list]; row < lists.offsets[list + 1]; ++row) {
      const EdgeIndex begin = edges.offsets[lists.rows[row]];
      const EdgeIndex degree = selected.get_degree(row);
      std::copy_n(edges.columns.data() + begin, degree, selected.columns.data() + selected.offsets[row]);
      if (!edges.weights.empty()) {
        std::copy_n(edges.weights.data() + begin, degree, selected.weights.data() + selected.offsets[row]);
      }
    }
  });
  return selected;
}

// Moves the entries with a column of at least `first_column` to the result, where they count from it.
CsrMatrix extract_entries(CsrMatrix& matrix, uint32_t first_column) {
  CsrMatrix extracted;
  extracted.offsets.reserve(matrix.offsets.size());
  const bool has_weights = !matrix.weights.empty();
  EdgeIndex kept_count = 0;
  EdgeIndex entry = 0;
  for (EdgeIndex& end : std::span(matrix.offsets).subspan(1)) {
    for (; entry < end; ++entry) {
      if (matrix.columns[entry] >= first_column) {
        extracted.columns.push_back(matrix.columns[entry] - first_column);
        if (has_weights) {
          extracted.weights.push_back(matrix.weights[entry]);
        }
        continue;
      }
      if (has_weights) {
        matrix.weights[kept_count] = matrix.weights[entry];
      }
      matrix.columns[kept_count++] = matrix.columns[entry];
    }
    end = kept_count;
    extracted.offsets.push_back(extracted.columns.size());
  }
  matrix.columns.resize(kept_count);
  matrix.weights.resize(has_weights ? kept_count : 0);
  return extracted;
}

void append_rows(const CsrMatrix& rows, CsrMatrix& matrix) {
  const size_t first_entry = matrix.columns.size();
  for (const EdgeIndex end : std::span(rows.offsets).subspan(1)) {
    matrix.offsets.push_back(first_entry + end);
  }
  matrix.columns.reserve(first_entry + rows.columns.size());
  matrix.columns.insert(matrix.columns.end(), rows.columns.begin(), rows.columns.end());
  if (!matrix.weights.empty() ||
      std::ranges::any_of(rows.weights, [](float weight) { return weight != 1; })) {
    matrix.weights.reserve(matrix.columns.size());
    matrix.weights.resize(first_entry, 1);
    matrix.weights.insert(matrix.weights.end(), rows.weights.begin(), rows.weights.end());
  }
}

// The lists, and then tiles of the other rows of `matrix`.
std::vector<EdgeBlock> list_blocks(const CsrMatrix& matrix, const RowLists& lists, uint32_t column_count) {
  std::vector<EdgeBlock> blocks;
  blocks.reserve(lists.get_list_count());
  for (size_t list = 0; list < lists.get_list_count(); ++list) {
    blocks.push_back({lists.get_range(list), {0, column_count}});
  }
  for (uint32_t row = lists.get_row_count(); row < matrix.get_row_count(); row += kSlotTileRowCount) {
    blocks.push_back({{row, std::min(row + kSlotTileRowCount, matrix.get_row_count())}, {0, column_count}});
  }
  return blocks;
}

std::span<uint32_t> get_columns(CsrMatrix& matrix, RowRange rows) {
  return std::span(matrix.columns)
      .subspan(matrix.offsets[rows.begin], matrix.offsets[rows.end] - matrix.offsets[rows.begin]);
}

class PlanBuilder {
 public:
  PlanBuilder(const PlanInputs& inputs, StaticExchange& exchange, ThreadPool& pool)
      : inputs_(inputs),
        graph_(inputs.graph),
        exchange_(exchange),
        pool_(pool),
        layer_count_(count_plan_layers(inputs.spec)),
        reached_(find_reached_rows(inputs, exchange)),
        is_mean_(graph_.halo_count, 0) {
    const LargeVector<LocalRowId> sorted_rows = sort_owned_rows(graph_);
    size_ = choose_subgraph_size(inputs, sorted_rows);
    subgraphs_ = make_subgraphs(inputs, sorted_rows, size_.row_count, reached_.depths, pool);
    for (const LocalRowId row : inputs.mean_halo_rows) {
      is_mean_[row - graph_.owned_count] = 1;
    }
  }

  // Training comes first, so that a point which inference shares has its transpose.
  SubgraphPlans make_plans() && {
    SubgraphPlans plans;
    std::vector<SharedRows> rows(layer_count_, subgraphs_.rows);
    if (inputs_.has_fresh_training) {
      for (size_t layer = reached_.complete_layer_count; layer < layer_count_; ++layer) {
        rows[layer] =
            std::make_shared<RowLists>(select_layer_rows(graph_, *subgraphs_.rows, reached_.depths, layer));
      }
      plans.fresh_training = make_plan(rows, PointKind::kFresh, /*is_training=*/true, inputs_.has_messages);
      std::fill(rows.begin(), rows.end() - 1, subgraphs_.rows);
    }
    if (inputs_.has_stale_training) {
      // Without slots, the two kinds are the same.
      plans.stale_training = make_plan(rows, inputs_.has_any_halo ? PointKind::kCached : PointKind::kFresh,
                                       /*is_training=*/true);
    }
    if (inputs_.field_levels.empty()) {
      rows.back() = subgraphs_.rows;
      plans.inference = make_plan(rows, PointKind::kFresh, /*is_training=*/false);
    }
    plans.subgraphs = std::move(subgraphs_);
    return plans;
  }

 private:
  // `rows` are by layer.
  NetworkPlan make_plan(std::span<const SharedRows> rows, PointKind exchanged_kind, bool is_training,
                        bool ends_with_messages = false) {
    NetworkPlan plan{.outputs = rows.back()};
    for (size_t layer = 1; layer < layer_count_; ++layer) {
      const bool is_computed = layer == 1 && inputs_.computes_halo_rows;
      const PointKind kind = is_computed ? PointKind::kComputed : exchanged_kind;
      const SharedRows& sources = rows[is_computed ? layer : layer - 1];
      const bool has_messages = ends_with_messages && layer + 1 == layer_count_;
      std::shared_ptr<const PointPlan>& point =
          points_[{kind, sources.get(), rows[layer].get(), has_messages}];
      if (point == nullptr) {
        const bool may_share_outputs = inputs_.may_share_outputs && is_training &&
                                       kind == PointKind::kFresh && layer + 1 == layer_count_;
        point = std::make_shared<PointPlan>(
            make_point(kind, sources, rows[layer], is_training, may_share_outputs, has_messages));
      }
      plan.points.push_back(point);
    }
    return plan;
  }

  PointPlan make_point(PointKind kind, const SharedRows& sources, const SharedRows& destinations,
                       bool is_training, bool may_share_outputs, bool has_messages) {
    PointPlan point{
        .sources = sources, .destinations = destinations, .computes_halo_rows = kind == PointKind::kComputed};
    if (const LargeVector<float>& scales = inputs_.matrix.row_scales; !scales.empty()) {
      point.row_scales.resize(destinations->get_row_count());
      std::ranges::transform(destinations->rows, point.row_scales.begin(),
                             [&](LocalRowId row) { return scales[row]; });
    }
    CsrMatrix edges = select_listed_rows(inputs_.matrix.edges, *destinations, pool_);
    if (kind == PointKind::kComputed && size_.has_private_sources) {
      point.sources = std::make_shared<RowLists>();
      point.private_sources = make_private_sources(*destinations, edges, is_training);
    }
    append_rows(make_slots(kind, may_share_outputs, edges, point), edges);
    number_sources(edges, point);
    describe_dependencies(edges, point);
    if (has_messages) {
      point.subgraph_sums =
          extract_subgraph_sums(edges, point.sources->offsets, destinations->get_row_count(), pool_);
    }
    const uint32_t column_count = point.get_source_rows().get_row_count() + point.get_received_count();
    std::vector<EdgeBlock> blocks = list_blocks(edges, *destinations, column_count);
    for (size_t list = 0; list < destinations->get_list_count(); ++list) {
      blocks[list].rows = point.has_edges[list] ? blocks[list].rows : RowRange();
    }
    point.edges = SlicedEdges(edges, blocks, /*has_cached_sources=*/false, pool_);
    if (is_training) {
      const uint32_t row_count = edges.get_row_count();
      edges = transpose_matrix(edges, column_count, pool_);
      point.transposed_edges = SlicedEdges(edges, list_blocks(edges, point.get_source_rows(), row_count),
                                           /*has_cached_sources=*/false, pool_);
    }
    return point;
  }

  // Returns the sources of one list, and replaces its `columns` with their indices. A shared source gets its
  // row plus kMaxRowCount.
  std::vector<LocalRowId> list_private_sources(std::span<const LocalRowId> own_rows,
                                               std::span<uint32_t> columns) const {
    const size_t max_count = size_t{size_.row_count} * kMaxPrivateSourcesPerRow;
    std::vector<LocalRowId> rows(own_rows.begin(), own_rows.end());
    boost::unordered_flat_map<LocalRowId, uint32_t> indices(4 * own_rows.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      indices.try_emplace(rows[index], index);
    }
    for (uint32_t& column : columns) {
      if (const auto known = indices.find(column); known != indices.end()) {
        column = known->second;
      } else if (rows.size() == max_count ||
                 (column >= graph_.owned_count && is_mean_[column - graph_.owned_count] != 0)) {
        column += SlicedEdges::kMaxRowCount;
      } else {
        rows.push_back(column);
        column = indices[rows.back()] = rows.size() - 1;
      }
    }
    return rows;
  }

  // Leaves the edges from shared sources in `edges`.
  PointPlan::PrivateSources make_private_sources(const RowLists& destinations, CsrMatrix& edges,
                                                 bool is_training) const {
    std::vector<std::vector<LocalRowId>> lists(destinations.get_list_count());
    pool_.run_tasks(lists.size(), [&](size_t list, int /*thread_index*/) {
      const RowRange range = destinations.get_range(list);
      lists[list] =
          list_private_sources(std::span(destinations.rows).subspan(range.begin, range.get_row_count()),
                               get_columns(edges, range));
    });
    CsrMatrix private_edges = std::exchange(edges, {});
    edges = extract_entries(private_edges, SlicedEdges::kMaxRowCount);
    PointPlan::PrivateSources sources;
    std::vector<EdgeBlock> blocks;
    for (size_t list = 0; list < lists.size(); ++list) {
      append_row_list(graph_, lists[list], lists[list].size(), sources.rows);
      blocks.push_back({destinations.get_range(list), sources.rows.get_range(list)});
    }
    pool_.run_tasks(lists.size(), [&](size_t list, int /*thread_index*/) {
      for (uint32_t& column : get_columns(private_edges, blocks[list].rows)) {
        column += blocks[list].columns.begin;
      }
    });
    sources.edges = SlicedEdges(private_edges, blocks, /*has_cached_sources=*/true, pool_);
    if (is_training) {
      for (EdgeBlock& block : blocks) {
        std::swap(block.rows, block.columns);
      }
      private_edges = transpose_matrix(private_edges, sources.rows.get_row_count(), pool_);
      sources.transposed_edges = SlicedEdges(private_edges, blocks, /*has_cached_sources=*/true, pool_);
    }
    return sources;
  }

  // Changes `edges` as assign_slots does, and returns the terms of the sent slots.
  CsrMatrix make_slots(PointKind kind, bool may_share_outputs, CsrMatrix& edges, PointPlan& point) const {
    if (kind == PointKind::kCached) {
      point.has_rounds = true;
      point.sent_offsets.push_back(inputs_.mean_terms.get_row_count());
      point.received_offsets.push_back(graph_.halo_count);
      for (uint32_t& column : edges.columns) {
        column += column >= graph_.owned_count ? graph_.halo_count : 0;
      }
      return inputs_.mean_terms;
    }
    point.has_rounds = kind == PointKind::kFresh || inputs_.has_any_means;
    if (!point.has_rounds) {
      return {};
    }
    std::vector<NeighborCut> cuts = list_neighbor_cuts(
        graph_, kind == PointKind::kComputed ? is_mean_ : Bytes(graph_.halo_count, 1), edges, pool_);
    const std::span<const LocalRowId> rows = point.destinations->rows;
    if (const std::optional<SummedNodes> summed_nodes =
            may_share_outputs ? plan_output_round(cuts, rows.size(), inputs_.spec.output_count, exchange_)
                              : std::nullopt) {
      CsrMatrix means;
      point.shared_outputs = share_outputs(graph_, inputs_.mean_terms, cuts,
                                           {rows, point.row_scales, *summed_nodes}, means, exchange_, pool_);
      point.has_rounds = false;
      point.sent_offsets.push_back(means.get_row_count());
      extract_entries(edges, graph_.owned_count);
      return means;
    }
    Bytes is_in_split(rows.size(), 0);
    std::ranges::transform(rows, is_in_split.begin(),
                           [&](LocalRowId row) { return graph_.targets.splits[row] != Split::kNone; });
    RowSlots slots = assign_slots(graph_, inputs_.mean_terms, std::move(cuts), is_in_split, edges, exchange_);
    point.evaluated_sent_slots = std::move(slots.sent_selection);
    point.evaluated_received_slots = std::move(slots.received_selection);
    point.sent_offsets = std::move(slots.sent_offsets);
    point.received_offsets = std::move(slots.received_offsets);
    return std::move(slots.sent_terms);
  }

  // Replaces the columns with rows of the source matrix. Sources that are in no list get further lists, which
  // happens only at a computed point.
  void number_sources(CsrMatrix& edges, PointPlan& point) const {
    const uint32_t first_slot = graph_.owned_count + graph_.halo_count;
    LargeVector<uint32_t> source_rows(first_slot, kNoRow);
    const RowLists& listed = *point.sources;
    for (uint32_t row = listed.get_row_count(); row-- > 0;) {
      source_rows[listed.rows[row]] = row;
    }
    std::vector<LocalRowId> further_rows;
    std::vector<uint32_t*> slot_columns;
    for (uint32_t& column : edges.columns) {
      if (column >= first_slot) {
        slot_columns.push_back(&column);
        continue;
      }
      if (source_rows[column] == kNoRow) {
        source_rows[column] = listed.get_row_count() + further_rows.size();
        further_rows.push_back(column);
      }
      column = source_rows[column];
    }
    if (!further_rows.empty()) {
      RowLists lists = listed;
      for (std::span rows(further_rows); !rows.empty(); rows = rows.subspan(lists.counts.back())) {
        append_row_list(graph_, rows, std::min<size_t>(rows.size(), size_.row_count), lists);
      }
      point.sources = std::make_shared<RowLists>(std::move(lists));
    }
    const uint32_t source_count = point.sources->get_row_count();
    for (uint32_t* column : slot_columns) {
      *column += source_count - first_slot;
    }
  }

  static void describe_dependencies(CsrMatrix& edges, PointPlan& point) {
    const RowLists& sources = *point.sources;
    const RowLists& destinations = *point.destinations;
    for (size_t list = 0; list < destinations.get_list_count(); ++list) {
      const std::span columns = get_columns(edges, destinations.get_range(list));
      point.has_edges.push_back(!columns.empty() || !point.private_sources);
      point.reads_slots.push_back(
          std::ranges::any_of(columns, [&](uint32_t column) { return column >= sources.get_row_count(); }));
    }
    point.is_sent.resize(sources.get_list_count());
    for (const uint32_t column : get_columns(edges, {destinations.get_row_count(), edges.get_row_count()})) {
      point.is_sent[std::ranges::upper_bound(sources.offsets, column) - sources.offsets.begin() - 1] = true;
    }
  }

  const PlanInputs& inputs_;
  const LocalGraph& graph_;
  StaticExchange& exchange_;
  ThreadPool& pool_;
  size_t layer_count_;
  ReachedRows reached_;
  Bytes is_mean_;  // by halo row
  SubgraphSize size_;
  Subgraphs subgraphs_;
  // By kind, sources, destinations and use of messages. The lists outlive their keys, because the points have
  // them.
  std::map<std::tuple<PointKind, const RowLists*, const RowLists*, bool>, std::shared_ptr<const PointPlan>>
      points_;
};

}  // namespace

SubgraphPlans make_subgraph_plans(const PlanInputs& inputs, StaticExchange& exchange, ThreadPool& pool) {
  return PlanBuilder(inputs, exchange, pool).make_plans();
}

}  // namespace halograph
