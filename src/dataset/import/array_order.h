// Decides which node each row of an array beside text tables belongs to.
#pragma once

#include "dataset/import/node_roles.h"

namespace halograph {

// Gives row i of the imported arrays to the node in row i of --nodes, or else of the dense features, unless
// options.array_rows is "id". options.assignment_rows orders context.assignment_file. Converts arrays of node
// IDs to rows. Throws kInvalidArgument where two orders fit. `has_matrix_edges` says that the edges are an
// adjacency matrix.
void align_array_rows(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                      bool has_matrix_edges, ImportContext& context);

// Does the same for the rows in edge_label_index.npy, where "id" means the order of node_ids.txt.
void align_pair_array(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                      ImportContext& context);

}  // namespace halograph
