#include "model/row_slots.h"

#include <cmath>
#include <utility>

namespace halograph {
namespace {

// Returns the slot of each of the neighbor's halo rows that `cut` reads, and appends them to `request`.
std::vector<uint32_t> request_sources(const NeighborCut& cut, size_t halo_count, Bytes& request) {
  std::vector<uint32_t> source_slots(halo_count, kNoSlot);
  for (const CutEdge& edge : cut.edges) {
    source_slots[edge.source] = 0;
  }
  uint32_t slot_count = 0;
  for (uint32_t source = 0; source < halo_count; ++source) {
    if (source_slots[source] != kNoSlot) {
      source_slots[source] = slot_count++;
      request_source(source, request);
    }
  }
  return source_slots;
}

void append_selection(ByteView is_selected, SlotSelection& selection) {
  uint32_t round_slot = selection.offsets.back();
  for (const char flag : is_selected) {
    selection.round_slots.push_back(flag != 0 ? round_slot++ : kNoSlot);
  }
  selection.offsets.push_back(round_slot);
}

}  // namespace

// A request has one byte per slot, which says whether it is selected, and then the slots' terms.
RowSlots assign_slots(const LocalGraph& graph, const CsrMatrix& hub_terms, std::vector<NeighborCut> cuts,
                      ByteView is_selected, CsrMatrix& edges, StaticExchange& exchange) {
  RowSlots slots;
  std::vector<Bytes> requests(cuts.size());
  for (size_t neighbor = 0; neighbor < cuts.size(); ++neighbor) {
    NeighborCut cut = std::move(cuts[neighbor]);
    Bytes terms = cut.has_mean_slots() ? std::move(cut.mean_request) : Bytes();
    const std::vector<uint32_t> source_slots =
        cut.has_mean_slots() ? std::vector<uint32_t>()
                             : request_sources(cut, graph.neighbors[neighbor].halo_rows.size(), terms);
    const uint32_t first_column = graph.owned_count + graph.halo_count + slots.received_offsets.back();
    Bytes is_slot_selected(cut.get_slot_count(), 0);
    EdgeIndex edge = 0;
    for (const CutDestination& destination : cut.destinations) {
      for (; edge < destination.end_edge; ++edge) {
        const auto [source, entry] = cut.edges[edge];
        const uint32_t slot = cut.has_mean_slots() ? destination.mean : source_slots[source];
        edges.columns[entry] = first_column + slot;
        if (is_selected[destination.row] != 0) {
          is_slot_selected[slot] = 1;
        }
        // The mean carries the signs.
        if (cut.has_mean_slots() && !edges.weights.empty()) {
          edges.weights[entry] = std::abs(edges.weights[entry]);
        }
      }
    }
    ByteWriter(requests[neighbor]).write_sized(is_slot_selected);
    requests[neighbor] += terms;
    append_selection(is_slot_selected, slots.received_selection);
    slots.received_offsets.push_back(slots.received_offsets.back() + cut.get_slot_count());
  }
  requests = exchange.exchange_payloads(std::move(requests));
  for (size_t neighbor = 0; neighbor < requests.size(); ++neighbor) {
    const Bytes request = std::move(requests[neighbor]);
    ByteReader reader(request, "request of slots");
    append_selection(reader.read_sized(), slots.sent_selection);
    append_requested_rows(reader.read_bytes(reader.get_remaining_size()), graph.neighbors[neighbor],
                          graph.owned_count, hub_terms, slots.sent_terms);
    slots.sent_offsets.push_back(slots.sent_terms.get_row_count());
  }
  return slots;
}

}  // namespace halograph
