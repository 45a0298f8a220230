// An undirected graph whose edges are on disk: the input, or one of its contractions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/files.h"
#include "common/large_vector.h"
#include "dataset/external/record_spool.h"
#include "dataset/input/edge_input.h"
#include "dataset/partition/weighted_graph.h"

namespace halograph {

// The edges of consecutive nodes, in arbitrary order within a node.
struct GraphChunk {
  uint32_t first_node = 0;
  std::span<const uint32_t> degrees;
  std::span<const uint32_t> neighbors;
  std::span<const uint32_t> weights;  // empty if all are 1

  uint32_t get_weight(size_t edge) const { return weights.empty() ? 1 : weights[edge]; }
};

// Each edge is stored at both ends. There are no self-loops. The chunks depend only on the graph.
class StreamedGraph {
 public:
  // Ignores edge directions and edge weights. A node's weight is its load.
  static StreamedGraph read_input(const EdgeInput& input, EdgeSummary summary, bool is_undirected,
                                  Workspace& workspace);

  // Merges the nodes with the same entry in `clusters`, whose values cover [0, cluster_count).
  StreamedGraph contract_clusters(std::span<const uint32_t> clusters, uint32_t cluster_count,
                                  Workspace& workspace) const;

  uint32_t get_node_count() const { return node_weights_.size(); }
  uint64_t get_edge_count() const {
    return chunk_offsets_.back() / sizeof(uint32_t) / (has_edge_weights_ ? 2 : 1);
  }
  std::span<const uint32_t> get_node_weights() const { return node_weights_; }
  size_t get_chunk_count() const { return chunk_nodes_.size() - 1; }

  // How many threads may each hold a chunk, a label for each of its edges, and a LabelCounter for a node.
  int get_chunk_concurrency(const Workspace& workspace) const;

  // The result points into `buffer`. Reports one unit of progress per edge. Thread-safe.
  GraphChunk read_chunk(size_t chunk_index, LargeVector<uint32_t>& buffer, Workspace& workspace) const;

  // Returns about `max_edge_count` of the edges of a contracted graph, and their unsampled total weight.
  std::pair<WeightedGraph, uint64_t> load_graph(uint64_t max_edge_count, Workspace& workspace) const;

 private:
  StreamedGraph(LargeVector<uint32_t> node_weights, bool has_edge_weights, Workspace& workspace);

  // Also defines the chunks.
  template <typename GetMaxDegree>
  RecordSpool create_spool(const GetMaxDegree& get_max_degree, Workspace& workspace);
  void encode_input_chunk(const BlockRecords& records, LargeVector<uint32_t>& output);
  void encode_contracted_chunk(const BlockRecords& records, LargeVector<uint32_t>& output);

  LargeVector<uint32_t> node_weights_;
  LargeVector<uint32_t> degrees_;
  bool has_edge_weights_;
  File file_;
  std::vector<uint32_t> chunk_nodes_;    // [chunk_count + 1]
  std::vector<uint64_t> chunk_offsets_;  // [chunk_count + 1], in file_
};

}  // namespace halograph
