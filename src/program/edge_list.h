// A partition's edges of one relation, divided into tasks that threads can reduce into both endpoints without
// conflicts.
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

// The nodes of one type in a partition. Its owned rows precede its halo.
struct PartitionNodes {
  LocalRowId get_row_count() const { return input_node_ids.size(); }

  LocalRowId owned_count = 0;
  LargeVector<InputNodeId> input_node_ids;  // of the owned rows and the halo
  LocalRowId interior_begin = 0;            // No neighbor reads an owned row from this one on.
  RowsByDepth rows_by_depth;                // empty if every node is a target
};

// The edges of one relation, between the rows of its two node types.
struct PartitionEdges {
  RowType type;
  CsrMatrix in_edges;  // Duplicate edges are adjacent.
  uint32_t feature_count = 0;
  LargeVector<float> features;
};

// The graph of one partition. If it is untyped, its rows are numbered as in LocalGraph.
struct PartitionGraph {
  const PartitionNodes& get_endpoint_nodes(RelationId relation, uint32_t endpoint) const {
    return node_types[relations[relation].type.endpoint_types[endpoint]];
  }

  std::vector<PartitionNodes> node_types;
  std::vector<PartitionEdges> relations;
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
  EdgeList(const PartitionGraph& graph, RelationId relation, uint32_t thread_count, bool has_dropout);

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
CsrMatrix make_adjacency(const PartitionGraph& graph, RelationId relation, Domain domain, uint32_t endpoint,
                         bool has_weights, ThreadPool& pool);

}  // namespace halograph::program
