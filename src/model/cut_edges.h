// The edges that a sparse matrix has from each neighbor, and the weighted means that can replace them.
#pragma once

#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/boundary.h"
#include "model/local_graph.h"

namespace halograph {

struct CutEdge {
  uint32_t source = 0;  // an index into NeighborRows::halo_rows
  EdgeIndex entry = 0;
};

// A row with edges from the neighbor. Their sum is `magnitude` times the mean `mean`.
struct CutDestination {
  uint32_t row = 0;
  uint32_t mean = 0;
  EdgeIndex end_edge = 0;  // in NeighborCut::edges
  double magnitude = 0;    // the sum of the absolute weights
};

struct NeighborCut {
  // One row per source or one per mean describes the edges, whichever are fewer.
  bool has_mean_slots() const { return mean_count < source_count; }
  uint32_t get_slot_count() const { return std::min(mean_count, source_count); }

  LargeVector<CutEdge> edges;                // by destination
  LargeVector<CutDestination> destinations;  // ascending
  uint32_t source_count = 0;
  uint32_t mean_count = 0;  // Destinations with equal sources and relative weights share one.
  Bytes mean_request;       // the terms of each mean, for append_requested_rows
};

// By neighbor. The columns of `edges` are rows of `graph`, and halo rows count if `is_exchanged` is nonzero.
std::vector<NeighborCut> list_neighbor_cuts(const LocalGraph& graph, ByteView is_exchanged,
                                            const CsrMatrix& edges, ThreadPool& pool);

// Appends the row `source` by itself to a request.
void request_source(uint32_t source, Bytes& request);

// Appends a row to `terms` for each one that `neighbor` requests. Their columns are owned rows. `hub_terms`
// are those of PartialMeans.
void append_requested_rows(ByteView request, const NeighborRows& neighbor, LocalRowId owned_count,
                           const CsrMatrix& hub_terms, CsrMatrix& terms);

}  // namespace halograph
