// Decides whether a first row such as 0,1 is data, or the header that pandas writes for unnamed columns.
//
// Both readings can have the same bytes, so each function scans whole files for a regularity that only one of
// them has. It then skips or keeps the row and adds a note, or throws kInvalidArgument if there is none. A
// table whose first row is not column numbers is left as it is, and is not read.
#pragma once

#include <span>

#include "dataset/import/edge_table.h"
#include "dataset/import/node_table.h"

namespace halograph {

// `has_node_list` is whether another file lists every node.
void resolve_numbered_header(EdgeTable& edges, bool has_node_list, ImportContext& context);

// `edges` must already be resolved.
void resolve_numbered_header(NodeTable& nodes, const EdgeTable& edges, ImportContext& context);

// For the ID lists of all splits, whose header is 0.
void resolve_numbered_headers(std::span<NodeTable> id_lists, ImportContext& context);

}  // namespace halograph
