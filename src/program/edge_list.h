// A partition's edges, divided into tasks that threads can reduce into both endpoints without conflicts.
//
// The graph alone determines the chunks, which are ranges of rows, and a task has consecutive chunks. It has
// the edges into its rows, and a copy of each edge from its rows into another task's. A reduction into the
// sources uses that copy instead of the original. With any number of tasks, a row gets the terms of its
// non-loops in the order of their destinations, and then those of its loops.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "program/chunk_sums.h"
#include "program/operator_kernels.h"
#include "program/row_depths.h"

namespace halograph::program {

// The graph of one partition. Rows are numbered as in LocalGraph.
struct PartitionGraph {
  LocalRowId halo_count = 0;
  LargeVector<InputNodeId> input_node_ids;  // of the owned rows and the halo
  CsrMatrix in_edges;                       // Duplicate edges are adjacent.
  uint32_t edge_feature_count = 0;
  LargeVector<float> edge_features;
  RowsByDepth rows_by_depth;  // empty if every node is a target
};

class EdgeList {
 public:
  // Smaller blocks fit the first-level cache better, but their calls cost more (journal/programs.md).
  static constexpr uint32_t kBlockEdgeCount = 64;

  // Consecutive entries. Unless they are copies, they are the non-loops or the loops of a chunk's rows.
  struct Section {
    Domain domain = Domain::kNonLoop;
    std::optional<ChunkId> chunk;
    EdgeIndex begin = 0;
    EdgeIndex end = 0;
  };

  EdgeList() = default;
  EdgeList(const PartitionGraph& graph, uint32_t thread_count, bool has_dropout);

  size_t get_task_count() const { return task_sections_.size(); }

  // In the order in which the task visits them.
  std::span<const Section> get_sections(size_t task_index) const { return task_sections_[task_index]; }

  // The part of `section` whose destinations are in `rows`.
  Section select_destinations(Section section, RowRange rows) const;

  // The block of `section` that begins at `first_edge`.
  RowBlock get_block(const Section& section, EdgeIndex first_edge) const;

 private:
  std::vector<std::vector<Section>> task_sections_;
  std::array<LargeVector<LocalRowId>, 2> endpoints_;
  LargeVector<uint8_t> source_mask_;
  // The others are empty if the program does not need them.
  LargeVector<InputNodeId> dropout_keys_;
  LargeVector<float> weights_;
  uint32_t feature_count_ = 0;
  LargeVector<float> features_;
};

// The matrix whose row i has the other endpoints of the edges of `domain` whose `endpoint` is row i.
CsrMatrix make_adjacency(const PartitionGraph& graph, Domain domain, uint32_t endpoint, bool has_weights,
                         ThreadPool& pool);

}  // namespace halograph::program
