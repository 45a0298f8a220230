#include "model/partial_sums.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace halograph {
namespace {

// A smaller saving does not justify the memory of a second matrix.
constexpr double kMaxSlotsPerHaloRow = 0.9;

// An edge from a halo row.
struct CutEdge {
  uint32_t destination = 0;
  uint32_t source = 0;  // an index into NeighborRows::halo_rows
  EdgeIndex entry = 0;
};

// The edges from one neighbor. Those of slot i end at slot_ends[i].
struct NeighborSlots {
  std::vector<CutEdge> edges;
  std::vector<size_t> slot_ends;
  bool has_means = false;
};

// By neighbor, in ascending order of destination.
std::vector<NeighborSlots> list_cut_edges(const ModelContext& context, const CsrMatrix& edges) {
  const std::span<const NeighborRows> neighbors = context.setup->neighbors;
  std::vector<std::pair<uint32_t, uint32_t>> neighbors_and_sources(context.halo_count);
  for (uint32_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    for (uint32_t source = 0; source < neighbors[neighbor].halo_rows.size(); ++source) {
      neighbors_and_sources[neighbors[neighbor].halo_rows[source] - context.owned_count] = {neighbor, source};
    }
  }
  std::vector<NeighborSlots> slots(neighbors.size());
  for (uint32_t destination = 0; destination < edges.get_row_count(); ++destination) {
    for (EdgeIndex entry = edges.offsets[destination]; entry < edges.offsets[destination + 1]; ++entry) {
      if (edges.columns[entry] >= context.owned_count) {
        const auto [neighbor, source] = neighbors_and_sources[edges.columns[entry] - context.owned_count];
        slots[neighbor].edges.push_back({destination, source, entry});
      }
    }
  }
  return slots;
}

// The end of each run of edges with an equal `key`.
std::vector<size_t> find_run_ends(std::span<const CutEdge> edges, uint32_t CutEdge::* key) {
  std::vector<size_t> ends;
  for (size_t end = 1; end <= edges.size(); ++end) {
    if (end == edges.size() || edges[end].*key != edges[end - 1].*key) {
      ends.push_back(end);
    }
  }
  return ends;
}

void choose_smaller_side(NeighborSlots& slots) {
  std::vector<CutEdge> edges_by_source = slots.edges;
  std::ranges::sort(edges_by_source, {}, &CutEdge::source);
  std::vector<size_t> source_ends = find_run_ends(edges_by_source, &CutEdge::source);
  slots.slot_ends = find_run_ends(slots.edges, &CutEdge::destination);
  slots.has_means = slots.slot_ends.size() < source_ends.size();
  if (!slots.has_means) {
    slots.edges = std::move(edges_by_source);
    slots.slot_ends = std::move(source_ends);
  }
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
  size_t begin = 0;
  for (const size_t end : slots.slot_ends) {
    const std::span slot_edges = std::span(slots.edges).subspan(begin, end - begin);
    ByteWriter(request).write_sized(slots.has_means ? list_mean_terms(slot_edges, edges.weights)
                                                    : std::vector{RequestedTerm{slot_edges.front().source}});
    for (const CutEdge& edge : slot_edges) {
      edges.columns[edge.entry] = next_row;
    }
    ++next_row;
    begin = end;
  }
  return request;
}

void accept_request(ByteView request, const NeighborRows& neighbor, RowPlanBuilder& builder) {
  for (ByteReader reader(request, "request of partial sums"); reader.get_remaining_size() > 0;) {
    for (const RequestedTerm term : reader.read_sized_vector<RequestedTerm>()) {
      builder.add_sent_term(neighbor.boundary_rows.at(term.source), term.weight);
    }
    builder.finish_sent_slot();
  }
}

}  // namespace

bool should_condense_edges(double slot_count, double halo_count) {
  return halo_count > 0 && slot_count <= kMaxSlotsPerHaloRow * halo_count;
}

std::optional<CondensedEdges> condense_edges(const ModelContext& context, const CsrMatrix& edges) {
  const TrainingSetup& setup = *context.setup;
  std::vector<NeighborSlots> slots = list_cut_edges(context, edges);
  context.scheduler.get_pool().run_tasks(
      slots.size(), [&](size_t neighbor, int /*thread_index*/) { choose_smaller_side(slots[neighbor]); });
  std::array<double, 2> counts = {0, static_cast<double>(context.halo_count)};
  auto& [slot_count, halo_count] = counts;
  for (const NeighborSlots& neighbor_slots : slots) {
    slot_count += static_cast<double>(neighbor_slots.slot_ends.size());
  }
  setup.exchange.sum_over_partitions(counts);
  if (!should_condense_edges(slot_count, halo_count)) {
    return std::nullopt;
  }

  CondensedEdges condensed = {edges};
  std::vector<Bytes> requests;
  std::vector<LocalRowId> first_rows = {context.owned_count};
  for (NeighborSlots& neighbor_slots : slots) {
    LocalRowId next_row = first_rows.back();
    requests.push_back(request_slots(std::move(neighbor_slots), condensed.edges, next_row));
    first_rows.push_back(next_row);
  }
  requests = setup.exchange.exchange_payloads(std::move(requests));
  RowPlanBuilder builder(context.grid, context.partial_means);
  for (size_t neighbor = 0; neighbor < requests.size(); ++neighbor) {
    accept_request(requests[neighbor], setup.neighbors[neighbor], builder);
    for (LocalRowId row = first_rows[neighbor]; row < first_rows[neighbor + 1]; ++row) {
      builder.add_received_slot(row);
    }
    builder.finish_neighbor();
  }
  condensed.plan = std::move(builder).finish_plan(context.scheduler);
  return condensed;
}

}  // namespace halograph
