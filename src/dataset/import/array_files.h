// Arrays and sparse matrices that stand beside text tables, or in the place of one.
#pragma once

#include <filesystem>
#include <optional>

#include "dataset/import/node_roles.h"

namespace halograph {

// The nodes that such files imply: one per row.
struct ArrayRows {
  uint64_t node_count = 0;
  std::filesystem::path path;
  // Only for a Matrix Market file: the ID of the first row if no other file has IDs.
  std::optional<int64_t> default_first_id;
};

// Imports the .npy, SciPy .npz and Matrix Market files of `options`, and clears their paths. Returns nothing
// if none of them has a row per node. `rows` is present if the nodes are already known.
std::optional<ArrayRows> import_array_files(TableOptions& options, ImportContext& context,
                                            std::optional<ArrayRows> rows = std::nullopt);

// Gives each row its number as its ID.
NodeSet number_array_rows(const ArrayRows& rows, const NodeTables& tables, const TableOptions& options,
                          ImportContext& context);

}  // namespace halograph
