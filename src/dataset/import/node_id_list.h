// The node IDs of a dataset or of the NumPy layout, to which further tables refer.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "dataset/import/node_dictionary.h"

namespace halograph {

struct NodeIdList {
  using VisitId = std::function<void(uint64_t line_number, std::string_view id)>;

  std::filesystem::path directory;
  uint64_t node_count = 0;
  // Visits the lines of node_ids.txt. Empty if a node's ID is its row.
  std::function<void(const VisitId&)> scan_ids;
};

NodeIdList list_layout_ids(const std::filesystem::path& directory);

// Maps each ID to its row. Throws kInvalidArgument for an empty or repeated ID.
NodeDictionary read_node_dictionary(const NodeIdList& ids, const ImportContext& context);

}  // namespace halograph
