// Finds the files of a typed graph, and the flags that apply to each.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "dataset/import/import.h"

namespace halograph {

// A table, a directory of part files, or a directory with the NumPy layout.
struct TypedFile {
  // The node type, or SOURCE__RELATION__DESTINATION.
  std::string key;
  std::filesystem::path path;
  bool has_arrays = false;
  // The parts of a relation's key.
  std::vector<std::string> names;
};

// Each list is sorted by key.
struct TypedFiles {
  std::vector<TypedFile> node_types;
  std::vector<TypedFile> relations;
};

// Throws kInvalidArgument for an invalid or repeated name, and for a relation with an unknown node type.
TypedFiles find_typed_files(const std::filesystem::path& directory);

// Throws kInvalidArgument for a flag that a typed graph does not support, and for a selector whose table is
// unknown or ambiguous.
void validate_typed_flags(const TableOptions& options, const TypedFiles& files);

// The key that the flags of labels name, or an empty string.
std::string find_labeled_key(const TableOptions& options);

// The flags of one table. A selector KEY:COLUMN applies to the table with that key. One without a key applies
// to all tables or, if it selects targets, to the table that `may_have_targets`.
TableOptions select_node_options(const TableOptions& options, const TypedFile& file, bool may_have_targets);
TableOptions select_edge_options(const TableOptions& options, const TypedFile& file, bool may_have_targets);

}  // namespace halograph
