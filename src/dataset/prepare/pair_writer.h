// Adds the files of node pairs to a dataset.
#pragma once

#include <filesystem>
#include <span>

#include "dataset/format.h"
#include "dataset/prepare/pair_input.h"

namespace halograph {

// The graph that the pairs belong to.
struct PairGraph {
  // Supplies the shards and their edges.
  const Dataset& dataset;
  // By input node.
  std::span<const GlobalNodeId> global_ids;
  // The input's edge features if pair i is edge i, and otherwise null.
  const FeatureInput* aligned_edge_features = nullptr;
};

// Writes the files to `directory` and describes the pairs in `manifest`. A pair's features are its row of
// edge_label_features.npy or of graph.aligned_edge_features. Without both, they are the mean features of the
// edges from its source to its destination, provided that every pair has such an edge. Reports four units of
// progress per pair.
void write_pairs(const PairInput& pairs, const PairGraph& graph, const PrepareOptions& options,
                 const std::filesystem::path& directory, DatasetManifest& manifest, ImportFindings& findings,
                 Workspace& workspace);

}  // namespace halograph
