// Shrinks a fresh exchange for a layer that reads its sources only through a fixed sparse matrix.
//
// The edges from one neighbor connect some of its sources with some of this partition's destinations. Either
// side describes them: one row per source, or the destinations' distinct weighted means of sources. The
// smaller side travels, and its gradients return. As with a hub (partial_means.h), a destination's edges then
// all point at its mean, so the matrix keeps its shape, and stays unweighted if it was.
#pragma once

#include <vector>

#include "model/cut_edges.h"

namespace halograph {

// The slots of one direction that travel in a round.
struct SlotSelection {
  std::vector<uint32_t> offsets = {0};  // as in FreshRound
  std::vector<uint32_t> round_slots;    // by slot: its number in the round, or kNoSlot
};

struct RowSlots {
  std::vector<uint32_t> sent_offsets = {0};  // as in FreshRound
  std::vector<uint32_t> received_offsets = {0};
  CsrMatrix sent_terms;  // by sent slot; its columns are owned rows
  // Those that the selected rows read.
  SlotSelection sent_selection;
  SlotSelection received_selection;
};

// A collective call. `cuts` are those of `edges`, and their columns become owned_count + halo_count + their
// slot. `is_selected` is by row of `edges`. `hub_terms` are those of PartialMeans.
RowSlots assign_slots(const LocalGraph& graph, const CsrMatrix& hub_terms, std::vector<NeighborCut> cuts,
                      ByteView is_selected, CsrMatrix& edges, StaticExchange& exchange);

}  // namespace halograph
