// Factors the edges into an output layer, so that each subgraph sums its own sources while they are in the
// cache. With few training nodes, those sums are much fewer than the sources, and only they become messages.
#pragma once

#include <optional>
#include <span>

#include "kernels/sliced_edges.h"
#include "model/row_lists.h"

namespace halograph {

// Each list of sources has one sum for each row of the edges that reads it.
struct SubgraphSums {
  RowLists rows;  // only their offsets
  // They make each sum a share of a mean, so that sums and their gradients have similar magnitudes.
  LargeVector<float> row_scales;
  LargeVector<float> message_scales;  // They undo that, and apply any weight that all terms have.
  SlicedEdges edges;                  // from the sources, by list
  SlicedEdges transposed_edges;
};

// The columns of `edges` are the rows of the lists of sources, which begin at `source_offsets`, and then any
// slots. Its first `destination_count` rows are not sent slots. Unless it returns nullopt because there would
// be too many sums, the sums replace the sources as its columns.
std::optional<SubgraphSums> extract_subgraph_sums(CsrMatrix& edges, std::span<const uint32_t> source_offsets,
                                                  uint32_t destination_count, ThreadPool& pool);

}  // namespace halograph
