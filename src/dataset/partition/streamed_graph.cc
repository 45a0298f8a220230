#include "dataset/partition/streamed_graph.h"

#include <algorithm>
#include <numeric>

#include "dataset/partition/label_counter.h"
#include "dataset/partition/load_model.h"

namespace halograph {
namespace {

// Calls visit_edge(node, edge) for every edge of `chunk`.
template <typename VisitEdge>
void scan_chunk(const GraphChunk& chunk, const VisitEdge& visit_edge) {
  size_t edge = 0;
  for (uint32_t index = 0; index < chunk.degrees.size(); ++index) {
    for (const size_t end = edge + chunk.degrees[index]; edge < end; ++edge) {
      visit_edge(chunk.first_node + index, WeightedEdge{chunk.neighbors[edge], chunk.get_weight(edge)});
    }
  }
}

// Adds one record (neighboring cluster, weight) per node of `chunk` and cluster that it has an edge to.
void spool_cluster_edges(const GraphChunk& chunk, std::span<const uint32_t> clusters, int thread_index,
                         RecordSpool& spool) {
  std::vector<uint32_t> neighbor_clusters(chunk.neighbors.size());
  std::ranges::transform(chunk.neighbors, neighbor_clusters.begin(),
                         [&](uint32_t node) { return clusters[node]; });
  LabelCounter counter;
  size_t edge = 0;
  for (uint32_t index = 0; index < chunk.degrees.size(); ++index) {
    const uint32_t cluster = clusters[chunk.first_node + index];
    counter.reset_entries(std::min<size_t>(chunk.degrees[index], clusters.size()));
    for (const size_t end = edge + chunk.degrees[index]; edge < end; ++edge) {
      if (neighbor_clusters[edge] != cluster) {
        counter.add_weight(neighbor_clusters[edge], chunk.get_weight(edge));
      }
    }
    for (const LabelCounter::Entry& entry : counter.get_entries()) {
      uint32_t* record = spool.add_record(thread_index, cluster);
      record[0] = entry.label;
      record[1] = clamp_edge_weight(entry.weight);
    }
  }
}

}  // namespace

StreamedGraph::StreamedGraph(LargeVector<uint32_t> node_weights, bool has_edge_weights, Workspace& workspace)
    : node_weights_(std::move(node_weights)),
      has_edge_weights_(has_edge_weights),
      file_(workspace.create_scratch_file()) {}

template <typename GetMaxDegree>
RecordSpool StreamedGraph::create_spool(const GetMaxDegree& get_max_degree, Workspace& workspace) {
  BlockLayout layout = make_block_layout(get_node_count(), get_max_degree);
  chunk_nodes_ = layout.node_offsets;
  return {workspace, std::move(layout), has_edge_weights_ ? 2U : 1U};
}

StreamedGraph StreamedGraph::read_input(const EdgeInput& input, EdgeSummary summary, bool is_undirected,
                                        Workspace& workspace) {
  // The in-edges of a symmetric graph already store each edge at both ends.
  const bool adds_reverse_edges = !summary.is_symmetric;
  StreamedGraph graph(std::move(summary.in_degrees), false, workspace);
  graph.degrees_ = std::move(summary.out_degrees);
  for (uint32_t node = 0; node < graph.get_node_count(); ++node) {
    const uint32_t in_degree = graph.node_weights_[node];
    graph.degrees_[node] += adds_reverse_edges ? in_degree : 0;
    graph.node_weights_[node] = compute_owned_load(1, is_undirected ? graph.degrees_[node] : in_degree);
  }
  RecordSpool spool = graph.create_spool([&](uint32_t node) { return graph.degrees_[node]; }, workspace);
  input.scan_edges(workspace, [&](std::span<InputEdge> edges, int thread_index) {
    for (const InputEdge& edge : edges) {
      if (edge.source == edge.destination) {
        continue;
      }
      *spool.add_record(thread_index, edge.destination) = edge.source;
      if (adds_reverse_edges) {
        *spool.add_record(thread_index, edge.source) = edge.destination;
      }
    }
  });
  graph.chunk_offsets_ =
      spool.write_blocks(graph.file_, std::bind_front(&StreamedGraph::encode_input_chunk, &graph));
  return graph;
}

void StreamedGraph::encode_input_chunk(const BlockRecords& records, LargeVector<uint32_t>& output) {
  for (uint32_t index = 0; index < records.get_node_count(); ++index) {
    degrees_[records.first_node + index] = records.offsets[index + 1] - records.offsets[index];
  }
  output.insert(output.end(), records.words + records.offsets.front(),
                records.words + records.offsets.back());
}

StreamedGraph StreamedGraph::contract_clusters(std::span<const uint32_t> clusters, uint32_t cluster_count,
                                               Workspace& workspace) const {
  StreamedGraph graph(LargeVector<uint32_t>(cluster_count, 0), true, workspace);
  LargeVector<uint64_t> max_degrees(cluster_count, 0);
  for (uint32_t node = 0; node < get_node_count(); ++node) {
    graph.node_weights_[clusters[node]] += node_weights_[node];
    max_degrees[clusters[node]] += std::min(degrees_[node], cluster_count);
  }
  graph.degrees_.resize(cluster_count);
  RecordSpool spool = graph.create_spool([&](uint32_t cluster) { return max_degrees[cluster]; }, workspace);
  // The spool's write buffers take the other half of the memory.
  const int concurrency = std::max(get_chunk_concurrency(workspace) / 2, 1);
  std::vector<LargeVector<uint32_t>> buffers(concurrency);
  workspace.run_tasks(get_chunk_count(), concurrency, [&](size_t chunk_index, int thread_index) {
    spool_cluster_edges(read_chunk(chunk_index, buffers[thread_index], workspace), clusters, thread_index,
                        spool);
  });
  buffers.clear();
  graph.chunk_offsets_ =
      spool.write_blocks(graph.file_, std::bind_front(&StreamedGraph::encode_contracted_chunk, &graph));
  return graph;
}

void StreamedGraph::encode_contracted_chunk(const BlockRecords& records, LargeVector<uint32_t>& output) {
  LabelCounter counter;
  // The weights overwrite records that have been summed, and follow the neighbors.
  uint32_t* const weights = records.words + 2 * records.offsets.front();
  size_t edge_count = 0;
  for (uint32_t index = 0; index < records.get_node_count(); ++index) {
    counter.reset_entries(
        std::min<uint64_t>(records.offsets[index + 1] - records.offsets[index], get_node_count()));
    for (uint64_t record = records.offsets[index]; record < records.offsets[index + 1]; ++record) {
      counter.add_weight(records.words[2 * record], records.words[2 * record + 1]);
    }
    degrees_[records.first_node + index] = counter.get_entries().size();
    for (const LabelCounter::Entry& entry : counter.get_entries()) {
      output.push_back(entry.label);
      weights[edge_count++] = clamp_edge_weight(entry.weight);
    }
  }
  output.insert(output.end(), weights, weights + edge_count);
}

int StreamedGraph::get_chunk_concurrency(const Workspace& workspace) const {
  const uint64_t max_degree = std::max<uint64_t>(std::ranges::max(degrees_), kSpoolBlockSize);
  const uint64_t max_label_count = std::min<uint64_t>(max_degree, get_node_count());
  return workspace.get_concurrency(3 * sizeof(uint32_t) * max_degree +
                                   LabelCounter::kMaxBytesPerLabel * max_label_count);
}

GraphChunk StreamedGraph::read_chunk(size_t chunk_index, LargeVector<uint32_t>& buffer,
                                     Workspace& workspace) const {
  const uint64_t byte_count = chunk_offsets_[chunk_index + 1] - chunk_offsets_[chunk_index];
  buffer.clear();
  buffer.resize(byte_count / sizeof(uint32_t));
  file_.read_at(chunk_offsets_[chunk_index], {reinterpret_cast<char*>(buffer.data()), byte_count});
  const size_t edge_count = buffer.size() / (has_edge_weights_ ? 2 : 1);
  workspace.get_progress().add_work(edge_count);
  const uint32_t first_node = chunk_nodes_[chunk_index];
  return {first_node, std::span(degrees_).subspan(first_node, chunk_nodes_[chunk_index + 1] - first_node),
          std::span(buffer).first(edge_count), std::span(buffer).subspan(edge_count)};
}

std::pair<WeightedGraph, uint64_t> StreamedGraph::load_graph(uint64_t max_edge_count,
                                                             Workspace& workspace) const {
  LargeVector<uint32_t> buffer;
  const auto scan_edges = [&](const auto& visit_edge) {
    for (size_t chunk_index = 0; chunk_index < get_chunk_count(); ++chunk_index) {
      scan_chunk(read_chunk(chunk_index, buffer, workspace), visit_edge);
    }
  };
  EdgeSampler sampler;
  scan_edges([&](uint32_t, WeightedEdge edge) { sampler.count_edge(edge.weight); });
  sampler.set_max_edge_count(max_edge_count);

  WeightedGraph graph{{node_weights_.begin(), node_weights_.end()},
                      std::vector<uint32_t>(get_node_count() + 1)};
  scan_edges([&](uint32_t node, WeightedEdge edge) {
    if (sampler.should_keep_edge(node, edge)) {
      graph.edges.push_back(edge);
      ++graph.edge_offsets[node + 1];
    }
  });
  std::partial_sum(graph.edge_offsets.begin(), graph.edge_offsets.end(), graph.edge_offsets.begin());
  for (uint32_t node = 0; node < get_node_count(); ++node) {
    std::ranges::sort(graph.edges.begin() + graph.edge_offsets[node],
                      graph.edges.begin() + graph.edge_offsets[node + 1], {}, &WeightedEdge::neighbor);
  }
  return {std::move(graph), sampler.get_total_weight()};
}

}  // namespace halograph
