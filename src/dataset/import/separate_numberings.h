// Recognizes an edge list whose two columns each number their own kind of node, such as users and items.
#pragma once

#include <optional>
#include <string>

#include "dataset/input/edge_input.h"

namespace halograph {

// The remedies, for the end of an error message.
constexpr const char* kSharedIdsAdvice =
    "give each kind its own IDs, as an offset or a prefix does, or pass --shared-ids if equal IDs are the "
    "same "
    "node";

// Returns a clause if the sources are the first U nodes and the destinations the first I, in the way that
// separate numberings are. The nodes must be in the order of their IDs. If `are_nodes_listed`, another file
// gave the node count, which must then be that of both kinds together.
std::optional<std::string> describe_separate_numberings(const EdgeInput& edges, bool are_nodes_listed);

}  // namespace halograph
