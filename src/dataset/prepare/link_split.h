// Turns a graph into the input of link prediction.
#pragma once

#include <filesystem>
#include <optional>

#include "dataset/input/edge_input.h"
#include "dataset/prepare/pair_input.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

// Reads the NumPy layout in `directory`, whose edges are `edges`, and writes another to the new directory
// `output_directory`:
// - Its pairs are those of the input or, without any, the distinct edges that are not self-loops.
//   A validation or test split without negative pairs gets as many as it has links, after the other pairs.
// - Its edges lack every edge between the two nodes of a validation or test link.
// Returns the seed if the split was drawn. Throws kInvalidArgument.
std::optional<uint64_t> split_links(const std::filesystem::path& directory, const EdgeInput& edges,
                                    const std::filesystem::path& output_directory,
                                    const PrepareOptions& options, ImportFindings& findings,
                                    Workspace& workspace);

// For links on a prepared graph, whose edges cannot be removed. Throws kInvalidArgument if an edge joins the
// two nodes of a validation or test link, or if a link is in two splits. `global_ids` is by input node.
void check_links_are_held_out(const PairInput& pairs, const Dataset& dataset,
                              std::span<const GlobalNodeId> global_ids, std::vector<std::string>& notes,
                              Workspace& workspace);

}  // namespace halograph
