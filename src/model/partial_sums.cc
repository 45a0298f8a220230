#include "model/partial_sums.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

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

// The edges from one neighbor. They share a slot by source or by destination, whichever needs fewer.
struct NeighborSlots {
  bool has_means() const { return destination_count < source_count; }

  size_t edge_count = 0;
  size_t source_count = 0;
  size_t destination_count = 0;
  uint32_t last_destination = UINT32_MAX;
  LargeVector<CutEdge> edges;  // by slot
};

// Calls visit_edge(neighbor, CutEdge) in ascending order of destination.
template <typename Visitor>
void visit_cut_edges(const ModelContext& context, const CsrMatrix& edges, const Visitor& visit_edge) {
  const std::span<const NeighborRows> neighbors = context.setup->neighbors;
  std::vector<std::pair<uint32_t, uint32_t>> neighbors_and_sources(context.halo_count);
  for (uint32_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    for (uint32_t source = 0; source < neighbors[neighbor].halo_rows.size(); ++source) {
      neighbors_and_sources[neighbors[neighbor].halo_rows[source] - context.owned_count] = {neighbor, source};
    }
  }
  for (uint32_t destination = 0; destination < edges.get_row_count(); ++destination) {
    for (EdgeIndex entry = edges.offsets[destination]; entry < edges.offsets[destination + 1]; ++entry) {
      if (edges.columns[entry] >= context.owned_count) {
        const auto [neighbor, source] = neighbors_and_sources[edges.columns[entry] - context.owned_count];
        visit_edge(neighbor, CutEdge{destination, source, entry});
      }
    }
  }
}

// By neighbor, without the edges, which would take several times the memory of `edges` on a high cut.
std::vector<NeighborSlots> count_slots(const ModelContext& context, const CsrMatrix& edges) {
  std::vector<NeighborSlots> slots(context.setup->neighbors.size());
  std::vector<uint8_t> is_read(context.halo_count);
  visit_cut_edges(context, edges, [&](uint32_t neighbor, const CutEdge& edge) {
    NeighborSlots& counts = slots[neighbor];
    ++counts.edge_count;
    counts.source_count +=
        std::exchange(is_read[edges.columns[edge.entry] - context.owned_count], 1) == 0 ? 1 : 0;
    counts.destination_count +=
        std::exchange(counts.last_destination, edge.destination) != edge.destination ? 1 : 0;
  });
  return slots;
}

void list_cut_edges(const ModelContext& context, const CsrMatrix& edges, std::span<NeighborSlots> slots) {
  for (NeighborSlots& neighbor_slots : slots) {
    neighbor_slots.edges.reserve(neighbor_slots.edge_count);
  }
  visit_cut_edges(context, edges,
                  [&](uint32_t neighbor, const CutEdge& edge) { slots[neighbor].edges.push_back(edge); });
  context.scheduler.get_pool().run_tasks(slots.size(), [&](size_t neighbor, int /*thread_index*/) {
    if (!slots[neighbor].has_means()) {
      std::ranges::sort(slots[neighbor].edges, {}, &CutEdge::source);
    }
  });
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
  std::vector<NeighborSlots> slots = count_slots(context, edges);
  std::array<double, 2> counts = {0, static_cast<double>(context.halo_count)};
  auto& [slot_count, halo_count] = counts;
  for (const NeighborSlots& neighbor_slots : slots) {
    slot_count +=
        static_cast<double>(std::min(neighbor_slots.source_count, neighbor_slots.destination_count));
  }
  setup.exchange.sum_over_partitions(counts);
  if (!should_condense_edges(slot_count, halo_count)) {
    return std::nullopt;
  }

  list_cut_edges(context, edges, slots);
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
    accept_request(std::exchange(requests[neighbor], {}), setup.neighbors[neighbor], builder);
    for (LocalRowId row = first_rows[neighbor]; row < first_rows[neighbor + 1]; ++row) {
      builder.add_received_slot(row);
    }
    builder.finish_neighbor();
  }
  condensed.plan = std::move(builder).finish_plan(context.scheduler);
  return condensed;
}

}  // namespace halograph
