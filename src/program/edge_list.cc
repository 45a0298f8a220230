#include "program/edge_list.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/random.h"

namespace halograph::program {
namespace {

bool has_one_node_type(const PartitionEdges& edges) {
  return edges.type.endpoint_types[kSource] == edges.type.endpoint_types[kDestination];
}

// By endpoint, the chunk of each row. The destinations are divided into ranges with equal numbers of
// in-edges. A source that is not one of them joins one of its readers.
std::array<std::vector<uint16_t>, 2> assign_chunks(const PartitionEdges& relation, LocalRowId source_count,
                                                   uint32_t chunk_count) {
  const CsrMatrix& edges = relation.in_edges;
  const LocalRowId shared_count = has_one_node_type(relation) ? edges.get_row_count() : 0;
  std::vector<uint16_t> source_chunks(source_count);
  std::vector<uint16_t> chunks(edges.get_row_count());
  for (LocalRowId row = 0; row < chunks.size(); ++row) {
    chunks[row] = edges.offsets[row] * chunk_count / (edges.columns.size() + 1);
    for (EdgeIndex edge = edges.offsets[row]; edge < edges.offsets[row + 1]; ++edge) {
      if (edges.columns[edge] >= shared_count) {
        source_chunks[edges.columns[edge]] = chunks[row];
      }
    }
  }
  std::copy_n(chunks.begin(), shared_count, source_chunks.begin());
  return {std::move(source_chunks), std::move(chunks)};
}

struct ListedEdge {
  EdgeIndex index = 0;  // in PartitionEdges::in_edges
  LocalRowId source = 0;
  LocalRowId destination = 0;
  uint32_t duplicate_index = 0;
  bool is_loop = false;
};

template <typename Visitor>
void visit_edges(const PartitionEdges& relation, const Visitor& visit_edge) {
  const CsrMatrix& edges = relation.in_edges;
  const bool may_have_loops = has_one_node_type(relation);
  for (LocalRowId row = 0; row < edges.get_row_count(); ++row) {
    uint32_t duplicate_index = 0;
    for (EdgeIndex edge = edges.offsets[row]; edge < edges.offsets[row + 1]; ++edge) {
      const bool is_duplicate = edge > edges.offsets[row] && edges.columns[edge] == edges.columns[edge - 1];
      duplicate_index = is_duplicate ? duplicate_index + 1 : 0;
      visit_edge(ListedEdge{edge, edges.columns[edge], row, duplicate_index,
                            may_have_loops && edges.columns[edge] == row});
    }
  }
}

}  // namespace

EdgeList::EdgeList(const PartitionGraph& graph, RelationId relation, uint32_t thread_count, bool has_dropout)
    : feature_count_(graph.relations[relation].feature_count) {
  const PartitionEdges& edges = graph.relations[relation];
  const PartitionNodes& sources = graph.get_endpoint_nodes(relation, kSource);
  const PartitionNodes& destinations = graph.get_endpoint_nodes(relation, kDestination);
  const uint32_t chunk_count = choose_chunk_count(edges.in_edges.columns.size(), kMinChunkEdgeCount);
  const uint32_t task_count = std::min(thread_count, chunk_count);
  const std::array chunks = assign_chunks(edges, sources.get_row_count(), chunk_count);
  const auto get_task = [&](uint32_t chunk_index) { return chunk_index * task_count / chunk_count; };
  // The chunks' non-loops, their loops, and for each task its copies of earlier and of later edges.
  std::vector<Section> sections(size_t{2} * (chunk_count + task_count));
  const auto get_copies = [&](uint32_t task, bool are_later) -> Section& {
    return sections[2 * (chunk_count + task) + (are_later ? 1 : 0)];
  };
  // Calls visit_entry(edge, section, writes_source) for each edge and each copy.
  const auto visit_entries = [&](const auto& visit_entry) {
    visit_edges(edges, [&](const ListedEdge& edge) {
      const uint32_t chunk_index = chunks[kDestination][edge.destination];
      const uint32_t source_task = get_task(chunks[kSource][edge.source]);
      const bool is_copied = source_task != get_task(chunk_index);
      visit_entry(edge, sections[(edge.is_loop ? chunk_count : 0) + chunk_index], !is_copied);
      if (is_copied) {
        visit_entry(edge, get_copies(source_task, get_task(chunk_index) > source_task), true);
      }
    });
  };
  visit_entries([&](const ListedEdge&, Section& section, bool) { ++section.end; });
  EdgeIndex entry_count = 0;
  for (Section& section : sections) {
    section.begin = entry_count;
    entry_count += std::exchange(section.end, entry_count);
  }

  // The kernels read past the last entry.
  const EdgeIndex capacity = entry_count + std::max(kIndexLookahead, kColumnAlignment);
  endpoints_[kSource].resize(capacity, 0);
  endpoints_[kDestination].resize(capacity, 0);
  source_mask_.resize(capacity, 0);
  dropout_keys_.resize(has_dropout ? capacity : 0, 0);
  weights_.resize(edges.in_edges.weights.empty() ? 0 : capacity, 0);
  features_.resize(capacity * feature_count_, 0);
  visit_entries([&](const ListedEdge& edge, Section& section, bool writes_source) {
    const EdgeIndex entry = section.end++;
    endpoints_[kSource][entry] = edge.source;
    endpoints_[kDestination][entry] = edge.destination;
    source_mask_[entry] = writes_source ? 1 : 0;
    if (has_dropout) {
      dropout_keys_[entry] =
          hash_keys(sources.input_node_ids[edge.source], destinations.input_node_ids[edge.destination],
                    uint64_t{relation} << 32 | edge.duplicate_index);
    }
    if (!weights_.empty()) {
      weights_[entry] = edges.in_edges.weights[edge.index];
    }
    std::copy_n(edges.features.data() + edge.index * feature_count_, feature_count_,
                features_.data() + entry * feature_count_);
  });

  task_sections_.resize(task_count);
  for (const bool has_loops : {false, true}) {
    for (uint32_t task = 0; task < task_count; ++task) {
      task_sections_[task].push_back(get_copies(task, /*are_later=*/has_loops));
    }
    for (uint32_t chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
      const uint32_t index = (has_loops ? chunk_count : 0) + chunk_index;
      task_sections_[get_task(chunk_index)].push_back({has_loops ? Domain::kLoop : Domain::kNonLoop,
                                                       ChunkId{index, 2 * chunk_count}, sections[index].begin,
                                                       sections[index].end});
    }
  }
}

EdgeList::Section EdgeList::select_destinations(Section section, RowRange rows) const {
  const LocalRowId* destinations = endpoints_[kDestination].data();
  const auto find_edge = [&](LocalRowId row) -> EdgeIndex {
    return std::lower_bound(destinations + section.begin, destinations + section.end, row) - destinations;
  };
  return {section.domain, section.chunk, find_edge(rows.begin), find_edge(rows.end)};
}

RowBlock EdgeList::get_block(const Section& section, EdgeIndex first_edge) const {
  return {.rows = {0, static_cast<uint32_t>(std::min<EdgeIndex>(kBlockEdgeCount, section.end - first_edge))},
          .is_secondary = !section.chunk,
          .dropout_keys = dropout_keys_.empty() ? nullptr : &dropout_keys_[first_edge],
          .endpoints = {&endpoints_[kSource][first_edge], &endpoints_[kDestination][first_edge]},
          .source_mask = &source_mask_[first_edge],
          .edge_features = features_.data() + first_edge * feature_count_,
          .edge_weights = weights_.empty() ? nullptr : &weights_[first_edge]};
}

CsrMatrix make_adjacency(const PartitionGraph& graph, RelationId relation, Domain domain, uint32_t endpoint,
                         bool has_weights, ThreadPool& pool) {
  const CsrMatrix& in_edges = graph.relations[relation].in_edges;
  CsrMatrix matrix;
  matrix.offsets.assign(in_edges.offsets.size(), 0);
  matrix.columns.reserve(in_edges.columns.size());
  matrix.weights.reserve(has_weights ? in_edges.columns.size() : 0);
  visit_edges(graph.relations[relation], [&](const ListedEdge& edge) {
    if (domain != (edge.is_loop ? Domain::kNonLoop : Domain::kLoop)) {
      matrix.columns.push_back(edge.source);
      if (has_weights) {
        matrix.weights.push_back(in_edges.weights[edge.index]);
      }
      ++matrix.offsets[edge.destination + 1];
    }
  });
  std::partial_sum(matrix.offsets.begin(), matrix.offsets.end(), matrix.offsets.begin());
  if (endpoint == kSource) {
    return transpose_matrix(matrix, graph.get_endpoint_nodes(relation, kSource).get_row_count(), pool);
  }
  return matrix;
}

}  // namespace halograph::program
