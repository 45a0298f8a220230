#include "model/cut_edges.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <utility>

namespace halograph {
namespace {

// A request is one sized list of terms per row.
struct RequestedTerm {
  uint32_t source = 0;
  float weight = 1;
};

// Appends the terms of the mean of `edges`, and returns its magnitude.
double append_mean_terms(std::span<CutEdge> edges, const LargeVector<float>& weights,
                         std::vector<RequestedTerm>& terms) {
  std::ranges::sort(edges, {}, [](const CutEdge& edge) { return std::pair(edge.source, edge.entry); });
  const auto get_weight = [&](const CutEdge& edge) { return weights.empty() ? 1.0 : weights[edge.entry]; };
  double magnitude = 0;
  for (const CutEdge& edge : edges) {
    magnitude += std::abs(get_weight(edge));
  }
  for (auto edge = edges.begin(); edge != edges.end();) {
    const uint32_t source = edge->source;
    double weight = 0;
    for (; edge != edges.end() && edge->source == source; ++edge) {
      weight += get_weight(*edge);
    }
    terms.push_back({source, magnitude > 0 ? static_cast<float>(weight / magnitude) : 0});
  }
  return magnitude;
}

void assign_means(const LargeVector<float>& weights, NeighborCut& cut) {
  // The keys of `means` point into it, so it never grows.
  std::vector<RequestedTerm> terms;
  terms.reserve(cut.edges.size());
  boost::unordered_flat_map<ByteView, uint32_t> means(cut.destinations.size());
  EdgeIndex begin_edge = 0;
  for (CutDestination& destination : cut.destinations) {
    const size_t first_term = terms.size();
    destination.magnitude = append_mean_terms(
        std::span(cut.edges).subspan(begin_edge, destination.end_edge - begin_edge), weights, terms);
    begin_edge = destination.end_edge;
    const auto [mean, is_new] =
        means.try_emplace(view_bytes(std::span(terms).subspan(first_term)), means.size());
    destination.mean = mean->second;
    if (is_new) {
      ByteWriter(cut.mean_request).write_sized(mean->first);
    } else {
      terms.resize(first_term);
    }
  }
  cut.mean_count = means.size();
}

}  // namespace

std::vector<NeighborCut> list_neighbor_cuts(const LocalGraph& graph, ByteView is_exchanged,
                                            const CsrMatrix& edges, ThreadPool& pool) {
  std::vector<std::pair<uint32_t, uint32_t>> neighbors_and_sources(graph.halo_count);
  for (uint32_t neighbor = 0; neighbor < graph.neighbors.size(); ++neighbor) {
    const std::vector<LocalRowId>& halo_rows = graph.neighbors[neighbor].halo_rows;
    for (uint32_t source = 0; source < halo_rows.size(); ++source) {
      neighbors_and_sources[halo_rows[source] - graph.owned_count] = {neighbor, source};
    }
  }
  std::vector<NeighborCut> cuts(graph.neighbors.size());
  std::vector<uint8_t> is_read(graph.halo_count);
  for (uint32_t row = 0; row < edges.get_row_count(); ++row) {
    for (EdgeIndex entry = edges.offsets[row], end = edges.offsets[row + 1]; entry < end; ++entry) {
      const uint32_t halo_index = edges.columns[entry] - graph.owned_count;
      if (halo_index >= graph.halo_count || is_exchanged[halo_index] == 0) {
        continue;
      }
      const auto [neighbor, source] = neighbors_and_sources[halo_index];
      NeighborCut& cut = cuts[neighbor];
      cut.source_count += std::exchange(is_read[halo_index], 1) == 0 ? 1 : 0;
      if (cut.destinations.empty() || cut.destinations.back().row != row) {
        cut.destinations.push_back({row});
      }
      cut.edges.push_back({source, entry});
      cut.destinations.back().end_edge = cut.edges.size();
    }
  }
  pool.run_tasks(cuts.size(), [&](size_t neighbor, int /*thread_index*/) {
    // Adjacent elements of `cuts` share a cache line.
    NeighborCut cut = std::move(cuts[neighbor]);
    assign_means(edges.weights, cut);
    cuts[neighbor] = std::move(cut);
  });
  return cuts;
}

void request_source(uint32_t source, Bytes& request) {
  ByteWriter(request).write_sized(std::array{RequestedTerm{source}});
}

void append_requested_rows(ByteView request, const NeighborRows& neighbor, LocalRowId owned_count,
                           const CsrMatrix& hub_terms, CsrMatrix& terms) {
  for (ByteReader reader(request, "request of partial sums"); reader.get_remaining_size() > 0;) {
    for (ByteReader row_reader(reader.read_sized(), "terms of a partial sum");
         row_reader.get_remaining_size() > 0;) {
      const auto term = row_reader.read_value<RequestedTerm>();
      const LocalRowId row = neighbor.boundary_rows.at(term.source);
      if (row < owned_count) {
        terms.columns.push_back(row);
        terms.weights.push_back(term.weight);
        continue;
      }
      const uint32_t mean = row - owned_count;
      for (EdgeIndex entry = hub_terms.offsets[mean]; entry < hub_terms.offsets[mean + 1]; ++entry) {
        terms.columns.push_back(hub_terms.columns[entry]);
        terms.weights.push_back(term.weight * hub_terms.weights[entry]);
      }
    }
    terms.offsets.push_back(terms.columns.size());
  }
}

}  // namespace halograph
