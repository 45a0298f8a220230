// Turns a graph into the input of link prediction, in which only the remaining edges distinguish an evaluated
// link from a negative.
#pragma once

#include <filesystem>
#include <optional>

#include "dataset/input/edge_input.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

// Reads the NumPy layout in `directory`, whose edges are `edges`, and writes another to the new directory
// `output_directory`:
// - Its pairs are those of the input or, without any, the distinct edges that are not self-loops.
//   A validation or test split without negative pairs gets as many as it has links, after the other pairs.
//   If the links are bipartite, those join the two sides, which the layout then records.
// - Its edges lack the rows of a labeled edge list that are no links, and every edge between the two nodes of
//   a validation or test link.
// The input of a trained model keeps all links as edges, and its pairs keep their direction. They lose their
// labels if an evaluated link is an edge.
// Returns the seed if the split was drawn. Throws kInvalidArgument.
std::optional<uint64_t> split_links(const std::filesystem::path& directory, const EdgeInput& edges,
                                    const std::filesystem::path& output_directory,
                                    const PrepareOptions& options, ImportFindings& findings,
                                    Workspace& workspace);

// The same for the pairs in `directory` on a prepared graph, but writes no edges. Unless the pairs are for a
// trained model, a held-out link that is an edge is an error. `global_ids` is by input node.
std::optional<uint64_t> split_links(const std::filesystem::path& directory, const Dataset& dataset,
                                    std::span<const GlobalNodeId> global_ids,
                                    const std::filesystem::path& output_directory,
                                    const PrepareOptions& options, ImportFindings& findings,
                                    Workspace& workspace);

}  // namespace halograph
