#include "program/edge_list.h"

#include <algorithm>
#include <numeric>

#include "common/random.h"

namespace halograph::program {
namespace {

// Owned rows are divided into ranges with equal numbers of in-edges. A halo row joins one of its readers.
std::vector<uint16_t> assign_chunks(const PartitionGraph& graph, uint32_t chunk_count) {
  const CsrMatrix& edges = graph.in_edges;
  const LocalRowId owned_count = edges.get_row_count();
  std::vector<uint16_t> chunks(owned_count + graph.halo_count);
  for (LocalRowId row = 0; row < owned_count; ++row) {
    chunks[row] = edges.offsets[row] * chunk_count / (edges.columns.size() + 1);
    for (EdgeIndex edge = edges.offsets[row]; edge < edges.offsets[row + 1]; ++edge) {
      if (edges.columns[edge] >= owned_count) {
        chunks[edges.columns[edge]] = chunks[row];
      }
    }
  }
  return chunks;
}

struct ListedEdge {
  EdgeIndex index = 0;  // in PartitionGraph::in_edges
  LocalRowId source = 0;
  LocalRowId destination = 0;
  uint32_t duplicate_index = 0;
};

template <typename Visitor>
void visit_edges(const CsrMatrix& edges, const Visitor& visit_edge) {
  for (LocalRowId row = 0; row < edges.get_row_count(); ++row) {
    uint32_t duplicate_index = 0;
    for (EdgeIndex edge = edges.offsets[row]; edge < edges.offsets[row + 1]; ++edge) {
      const bool is_duplicate = edge > edges.offsets[row] && edges.columns[edge] == edges.columns[edge - 1];
      duplicate_index = is_duplicate ? duplicate_index + 1 : 0;
      visit_edge(ListedEdge{edge, edges.columns[edge], row, duplicate_index});
    }
  }
}

}  // namespace

EdgeList::EdgeList(const PartitionGraph& graph, uint32_t chunk_count, bool has_dropout)
    : offsets_(chunk_count * kSectionCount + 1), feature_count_(graph.edge_feature_count) {
  const std::vector<uint16_t> chunks = assign_chunks(graph, chunk_count);
  // Calls visit_entry(edge, section_index, writes_source) for each edge and each copy.
  const auto visit_entries = [&](const auto& visit_entry) {
    visit_edges(graph.in_edges, [&](const ListedEdge& edge) {
      const bool is_copied = chunks[edge.source] != chunks[edge.destination];
      const Section section = edge.source == edge.destination ? kLoops : kNonLoops;
      visit_entry(edge, chunks[edge.destination] * kSectionCount + section, !is_copied);
      if (is_copied) {
        visit_entry(edge, chunks[edge.source] * kSectionCount + kCopies, true);
      }
    });
  };
  visit_entries([&](const ListedEdge&, size_t section_index, bool) { ++offsets_[section_index + 1]; });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());

  // The kernels read past the last entry.
  const EdgeIndex capacity = offsets_.back() + std::max(kIndexLookahead, kColumnAlignment);
  endpoints_[kSource].resize(capacity, 0);
  endpoints_[kDestination].resize(capacity, 0);
  source_mask_.resize(capacity, 0);
  dropout_keys_.resize(has_dropout ? capacity : 0, 0);
  weights_.resize(graph.in_edges.weights.empty() ? 0 : capacity, 0);
  features_.resize(capacity * feature_count_, 0);
  std::vector<EdgeIndex> next_entries = offsets_;
  visit_entries([&](const ListedEdge& edge, size_t section_index, bool writes_source) {
    const EdgeIndex entry = next_entries[section_index]++;
    endpoints_[kSource][entry] = edge.source;
    endpoints_[kDestination][entry] = edge.destination;
    source_mask_[entry] = writes_source ? 1 : 0;
    if (has_dropout) {
      dropout_keys_[entry] = hash_keys(graph.input_node_ids[edge.source],
                                       graph.input_node_ids[edge.destination], edge.duplicate_index);
    }
    if (!weights_.empty()) {
      weights_[entry] = graph.in_edges.weights[edge.index];
    }
    std::copy_n(graph.edge_features.data() + edge.index * feature_count_, feature_count_,
                features_.data() + entry * feature_count_);
  });
}

RowBlock EdgeList::get_block(EdgeIndex first_edge, EdgeIndex section_end, Section section) const {
  return {.rows = {0, static_cast<uint32_t>(std::min<EdgeIndex>(kBlockEdgeCount, section_end - first_edge))},
          .is_secondary = section == kCopies,
          .dropout_keys = dropout_keys_.empty() ? nullptr : &dropout_keys_[first_edge],
          .endpoints = {&endpoints_[kSource][first_edge], &endpoints_[kDestination][first_edge]},
          .source_mask = &source_mask_[first_edge],
          .edge_features = features_.data() + first_edge * feature_count_,
          .edge_weights = weights_.empty() ? nullptr : &weights_[first_edge]};
}

CsrMatrix make_adjacency(const PartitionGraph& graph, Domain domain, uint32_t endpoint, ThreadPool& pool) {
  CsrMatrix matrix;
  matrix.offsets.assign(graph.in_edges.offsets.size(), 0);
  matrix.columns.reserve(graph.in_edges.columns.size());
  visit_edges(graph.in_edges, [&](const ListedEdge& edge) {
    if (domain != (edge.source == edge.destination ? Domain::kNonLoop : Domain::kLoop)) {
      matrix.columns.push_back(edge.source);
      ++matrix.offsets[edge.destination + 1];
    }
  });
  std::partial_sum(matrix.offsets.begin(), matrix.offsets.end(), matrix.offsets.begin());
  if (endpoint == kSource) {
    return transpose_matrix(matrix, matrix.get_row_count() + graph.halo_count, pool);
  }
  return matrix;
}

}  // namespace halograph::program
