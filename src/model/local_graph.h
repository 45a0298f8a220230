// One partition's view of the graph, in local row numbers.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/graph_schema.h"
#include "common/ids.h"
#include "common/large_vector.h"
#include "common/series.h"
#include "common/task.h"

namespace halograph {

// An edge from an owned row to a hub of another partition; see partial_means.h.
struct MeanTerm {
  uint32_t mean = 0;
  LocalRowId row = 0;
  float weight = 1;  // positive
};

// The rows that a partition shares with one neighbor. Its halo_rows are in the order of that neighbor's
// boundary_rows, in which partial mean i is the row owned_count + i.
struct NeighborRows {
  std::vector<LocalRowId> halo_rows;
  std::vector<LocalRowId> boundary_rows;
};

// The pairs whose destination a partition owns. Their rows from owned_count on are a halo of their own, with
// the endpoints in other partitions, so that the hidden layers neither compute nor cache those nodes.
struct LocalPairs : PairData {
  std::vector<LocalRowId> candidate_rows;  // see negative_pairs.h
  // The node_sides of `sources`, `destinations` and `candidate_rows`, if the dataset has any.
  std::vector<bool> source_sides;
  std::vector<bool> destination_sides;
  std::vector<bool> candidate_sides;
  LocalRowId halo_count = 0;
  // For each of LocalGraph::neighbors: the endpoints of all pairs, and those of the training pairs.
  std::vector<NeighborRows> neighbors;
  std::vector<NeighborRows> training_neighbors;
};

// Consecutive ranks of training rows; see batch_sampler.h.
struct RankRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Rows [0, owned_count) are owned nodes, and the next halo_count rows are copies of other partitions' nodes.
struct LocalGraph {
  LocalRowId get_feature_row(LocalRowId row) const { return feature_rows.empty() ? row : feature_rows[row]; }

  std::span<const float> get_features(LocalRowId row) const {
    return std::span(features).subspan(size_t{get_feature_row(row)} * feature_count, feature_count);
  }

  void release_features() {
    features = LargeVector<float>();
    feature_rows = LargeVector<LocalRowId>();
    type_features.clear();
  }

  LocalRowId owned_count = 0;
  LocalRowId halo_count = 0;
  // No other partition reads an owned row at or after interior_begin. Computing those rows overlaps with
  // the exchange of the earlier ones.
  LocalRowId interior_begin = 0;

  LargeVector<InputNodeId> input_node_ids;  // [owned_count + halo_count]; keys of the dropout masks
  LargeVector<EdgeIndex> edge_offsets;      // [owned_count + 1]; every in-edge of the owned rows
  LargeVector<LocalRowId> edge_sources;     // [edge_count]; duplicate edges are adjacent
  LargeVector<float> edge_weights;          // [edge_count], or empty
  LargeVector<float> edge_features;         // [edge_count, edge_feature_count]

  // [owned_count + halo_count], or empty. Among the owned and among the halo rows, these ascend in the
  // dataset's order, in which nodes with common neighbors are close.
  LargeVector<uint32_t> dataset_positions;

  uint32_t feature_count = 0;
  LargeVector<float> features;  // [owned_count, feature_count]; see get_features
  // [owned_count], or empty for the identity: the row of `features` for each owned row. The model reorders
  // the features while it copies them.
  LargeVector<LocalRowId> feature_rows;
  NodeTargets targets;  // of the owned rows
  // With pairs, `targets` has only the splits: kTrain for each row on which the training loss depends.
  LocalPairs pairs;
  std::shared_ptr<SeriesReader> series;  // of the owned rows, if the job forecasts

  // With config.batch_size: those of the training nodes in the dataset's order, or of the training pairs.
  std::vector<RankRange> training_ranks;
  // Only in a ReceptiveField: by row, that row of the whole partition.
  LargeVector<LocalRowId> partition_rows;

  std::vector<NeighborRows> neighbors;
  std::vector<PartitionId> neighbor_ids;  // of `neighbors`, ascending

  // The partial means that this partition sends, and the ascending halo rows that are partial means.
  uint32_t mean_count = 0;
  std::vector<MeanTerm> mean_terms;
  std::vector<LocalRowId> mean_halo_rows;

  // As in ShardData. The nodes of `type_features` are in the order of get_feature_row.
  LargeVector<RelationId> edge_relations;
  std::vector<LargeVector<float>> type_features;
};

}  // namespace halograph
