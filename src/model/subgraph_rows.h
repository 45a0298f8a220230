// Divides a partition's rows into subgraphs, and finds those that the loss reaches.
#pragma once

#include "model/subgraph_plan.h"

namespace halograph {

// These are constants of the job, because the sums depend on them. At width 32, the rows of a subgraph of the
// default size fill about half a MiB of cache (journal/subgraphs.md).
constexpr uint32_t kMinSubgraphRowCount = 256;
constexpr uint32_t kDefaultSubgraphRowCount = 1024;

// The layers that omit rows have their own edges, at most this many times the graph's in all.
constexpr double kMaxSelectedCopies = 1;

// The layers of a NetworkPlan.
size_t count_plan_layers(const ModelSpec& spec);

// By owned row, the number of layers that have to compute it for the training loss.
using RowDepths = LargeVector<uint16_t>;

struct ReachedRows {
  RowDepths depths;
  size_t complete_layer_count = 0;  // These first layers compute all rows, on all partitions.
};

// A collective call.
ReachedRows find_reached_rows(const PlanInputs& inputs, StaticExchange& exchange);

struct SubgraphSize {
  uint32_t row_count = 0;
  bool has_private_sources = false;  // see PointPlan
};

// Private sources pay if they add at most this many rows per owned row to those that layer 0 computes.
double get_max_added_sources(const ModelSpec& spec);

// The padded inputs of the first linear map.
uint32_t count_feature_columns(const ModelSpec& spec);

// The owned rows in the dataset's order, in which nodes with common neighbors are close.
LargeVector<LocalRowId> sort_owned_rows(const LocalGraph& graph);

SubgraphSize choose_subgraph_size(const PlanInputs& inputs, std::span<const LocalRowId> sorted_rows);

// `row_count` is a multiple of kStripRowCount, so only the last subgraph has padding.
Subgraphs make_subgraphs(const PlanInputs& inputs, std::span<const LocalRowId> sorted_rows,
                         uint32_t row_count, const RowDepths& depths, ThreadPool& pool);

// Appends a list of the first `count` of `rows`. The following ones, or else the last one, are its padding.
void append_row_list(const LocalGraph& graph, std::span<const LocalRowId> rows, uint32_t count,
                     RowLists& lists);

// The rows of each subgraph that `layer` has to compute.
RowLists select_layer_rows(const LocalGraph& graph, const RowLists& subgraphs, const RowDepths& depths,
                           size_t layer);

}  // namespace halograph
