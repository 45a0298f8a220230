#include "model/row_slots.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace halograph {
namespace {

// An edge from a halo row.
struct CutEdge {
  uint32_t destination = 0;
  uint32_t source = 0;  // an index into NeighborRows::halo_rows
  EdgeIndex entry = 0;
};

// The edges from one neighbor. They share a slot by source or by destination, whichever needs fewer.
struct NeighborSlots {
  bool has_means() const { return destination_count < source_count; }

  size_t source_count = 0;
  size_t destination_count = 0;
  LargeVector<CutEdge> edges;  // by slot
};

// By neighbor, in ascending order of destination.
std::vector<NeighborSlots> list_cut_edges(const LocalGraph& graph, ByteView is_exchanged,
                                          const CsrMatrix& edges) {
  std::vector<std::pair<uint32_t, uint32_t>> neighbors_and_sources(graph.halo_count);
  for (uint32_t neighbor = 0; neighbor < graph.neighbors.size(); ++neighbor) {
    const std::vector<LocalRowId>& halo_rows = graph.neighbors[neighbor].halo_rows;
    for (uint32_t source = 0; source < halo_rows.size(); ++source) {
      neighbors_and_sources[halo_rows[source] - graph.owned_count] = {neighbor, source};
    }
  }
  std::vector<NeighborSlots> slots(graph.neighbors.size());
  std::vector<uint8_t> is_read(graph.halo_count);
  for (uint32_t destination = 0; destination < edges.get_row_count(); ++destination) {
    for (EdgeIndex entry = edges.offsets[destination]; entry < edges.offsets[destination + 1]; ++entry) {
      const uint32_t halo_index = edges.columns[entry] - graph.owned_count;
      if (halo_index >= graph.halo_count || is_exchanged[halo_index] == 0) {
        continue;
      }
      const auto [neighbor, source] = neighbors_and_sources[halo_index];
      auto& [source_count, destination_count, cut_edges] = slots[neighbor];
      source_count += std::exchange(is_read[halo_index], 1) == 0 ? 1 : 0;
      destination_count += cut_edges.empty() || cut_edges.back().destination != destination ? 1 : 0;
      cut_edges.push_back({destination, source, entry});
    }
  }
  return slots;
}

// A request is one list of terms per slot.
struct RequestedTerm {
  uint32_t source = 0;
  float weight = 1;
};

// Returns the terms of the mean of `slot_edges`. It carries their signs, so their `weights` lose them.
std::vector<RequestedTerm> list_mean_terms(std::span<CutEdge> slot_edges, LargeVector<float>& weights) {
  std::ranges::stable_sort(slot_edges, {}, &CutEdge::source);
  const auto get_weight = [&](const CutEdge& edge) { return weights.empty() ? 1.0 : weights[edge.entry]; };
  double magnitude = 0;
  for (const CutEdge& edge : slot_edges) {
    magnitude += std::abs(get_weight(edge));
  }
  std::vector<RequestedTerm> terms;
  for (auto edge = slot_edges.begin(); edge != slot_edges.end();) {
    const uint32_t source = edge->source;
    double weight = 0;
    for (; edge != slot_edges.end() && edge->source == source; ++edge) {
      weight += get_weight(*edge);
      if (!weights.empty()) {
        weights[edge->entry] = std::abs(weights[edge->entry]);
      }
    }
    terms.push_back({source, magnitude > 0 ? static_cast<float>(weight / magnitude) : 0});
  }
  return terms;
}

// Points the edges of each slot at the halo row `next_row`, which it increments, and returns the request.
Bytes request_slots(NeighborSlots slots, CsrMatrix& edges, LocalRowId& next_row) {
  Bytes request;
  const auto key = slots.has_means() ? &CutEdge::destination : &CutEdge::source;
  for (auto begin = slots.edges.begin(); begin != slots.edges.end();) {
    const auto end =
        std::find_if(begin, slots.edges.end(), [&](const CutEdge& edge) { return edge.*key != *begin.*key; });
    const std::span slot_edges(begin, end);
    ByteWriter(request).write_sized(slots.has_means()
                                        ? list_mean_terms(slot_edges, edges.weights)
                                        : std::vector{RequestedTerm{slot_edges.front().source}});
    for (const CutEdge& edge : slot_edges) {
      edges.columns[edge.entry] = next_row;
    }
    ++next_row;
    begin = end;
  }
  return request;
}

// Appends the sent slots that `request` asks for to `terms`.
void accept_request(ByteView request, const NeighborRows& neighbor, LocalRowId owned_count,
                    const CsrMatrix& mean_terms, CsrMatrix& terms) {
  for (ByteReader reader(request, "request of partial sums"); reader.get_remaining_size() > 0;) {
    for (const RequestedTerm term : reader.read_sized_vector<RequestedTerm>()) {
      const LocalRowId row = neighbor.boundary_rows.at(term.source);
      if (row < owned_count) {
        terms.columns.push_back(row);
        terms.weights.push_back(term.weight);
        continue;
      }
      const uint32_t mean = row - owned_count;
      for (EdgeIndex entry = mean_terms.offsets[mean]; entry < mean_terms.offsets[mean + 1]; ++entry) {
        terms.columns.push_back(mean_terms.columns[entry]);
        terms.weights.push_back(term.weight * mean_terms.weights[entry]);
      }
    }
    terms.offsets.push_back(terms.columns.size());
  }
}

}  // namespace

RowSlots assign_slots(const LocalGraph& graph, const CsrMatrix& mean_terms, ByteView is_exchanged,
                      CsrMatrix& edges, StaticExchange& exchange, ThreadPool& pool) {
  std::vector<NeighborSlots> neighbor_slots = list_cut_edges(graph, is_exchanged, edges);
  pool.run_tasks(neighbor_slots.size(), [&](size_t neighbor, int /*thread_index*/) {
    if (!neighbor_slots[neighbor].has_means()) {
      std::ranges::sort(neighbor_slots[neighbor].edges, {}, &CutEdge::source);
    }
  });
  RowSlots slots;
  std::vector<Bytes> requests;
  const LocalRowId first_column = graph.owned_count + graph.halo_count;
  LocalRowId next_column = first_column;
  for (NeighborSlots& cut_edges : neighbor_slots) {
    requests.push_back(request_slots(std::move(cut_edges), edges, next_column));
    slots.received_offsets.push_back(next_column - first_column);
  }
  requests = exchange.exchange_payloads(std::move(requests));
  for (size_t neighbor = 0; neighbor < requests.size(); ++neighbor) {
    accept_request(std::exchange(requests[neighbor], {}), graph.neighbors[neighbor], graph.owned_count,
                   mean_terms, slots.sent_terms);
    slots.sent_offsets.push_back(slots.sent_terms.get_row_count());
  }
  return slots;
}

}  // namespace halograph
