// The file of --pairs, which replaces the targets of an input of any format.
#pragma once

#include "dataset/import/edge_table.h"
#include "dataset/import/node_id_list.h"
#include "dataset/import/node_table.h"

namespace halograph {

// Throws kInvalidArgument for a flag that needs pairs which the input lacks.
void validate_pair_flags(const TableOptions& options, const ImportContext& context);

// Returns `options` with the defaults for all that applies to options.pairs_file.
TableOptions clear_pair_options(TableOptions options);

// Writes edge_label_index.npy and the other files of options.pairs_file.
void import_pair_file(const TableOptions& options, const NodeSet& nodes, const EdgeConventions& conventions,
                      ImportContext& context);

// The same, but reads the IDs only if the file is a table.
void import_pair_file(const TableOptions& options, const NodeIdList& ids, const EdgeConventions& conventions,
                      ImportContext& context);

}  // namespace halograph
