// A partition's edges, divided into chunks that threads can reduce into both endpoints without conflicts.
//
// Each node's row belongs to one chunk. A chunk has the edges into its rows, and a copy of each edge from its
// rows into another chunk's. A reduction into the sources uses that copy instead of the original.
#pragma once

#include <span>
#include <vector>

#include "program/operator_kernels.h"

namespace halograph::program {

// The graph of one partition. Rows are numbered as in LocalGraph.
struct PartitionGraph {
  LocalRowId halo_count = 0;
  LargeVector<InputNodeId> input_node_ids;  // of the owned rows and the halo
  CsrMatrix in_edges;                       // Duplicate edges are adjacent.
  uint32_t edge_feature_count = 0;
  LargeVector<float> edge_features;
};

class EdgeList {
 public:
  // Smaller blocks fit the first-level cache better, but their calls cost more (journal/programs.md).
  static constexpr uint32_t kBlockEdgeCount = 64;

  EdgeList() = default;
  EdgeList(const PartitionGraph& graph, uint32_t chunk_count, bool has_dropout);

  uint32_t get_chunk_count() const { return offsets_.size() / kSectionCount; }

  // Calls visit_block(RowBlock) for the chunk's edges of `domain`, and with `includes_copies` for its copies.
  template <typename Visitor>
  void visit_blocks(uint32_t chunk_index, Domain domain, bool includes_copies,
                    const Visitor& visit_block) const {
    for (const Section section : {kNonLoops, kLoops, kCopies}) {
      if (domain == (section == kLoops ? Domain::kNonLoop : Domain::kLoop) ||
          (section == kCopies && !includes_copies)) {
        continue;
      }
      const size_t index = chunk_index * kSectionCount + section;
      for (EdgeIndex edge = offsets_[index]; edge < offsets_[index + 1]; edge += kBlockEdgeCount) {
        visit_block(get_block(edge, offsets_[index + 1], section));
      }
    }
  }

 private:
  enum Section : uint8_t { kNonLoops, kLoops, kCopies, kSectionCount };

  RowBlock get_block(EdgeIndex first_edge, EdgeIndex section_end, Section section) const;

  std::vector<EdgeIndex> offsets_;  // by chunk, then section
  std::array<LargeVector<LocalRowId>, 2> endpoints_;
  LargeVector<uint8_t> source_mask_;
  // The others are empty if the program does not need them.
  LargeVector<InputNodeId> dropout_keys_;
  LargeVector<float> weights_;
  uint32_t feature_count_ = 0;
  LargeVector<float> features_;
};

// The matrix whose row i has the other endpoints of the edges of `domain` whose `endpoint` is row i.
CsrMatrix make_adjacency(const PartitionGraph& graph, Domain domain, uint32_t endpoint, ThreadPool& pool);

}  // namespace halograph::program
