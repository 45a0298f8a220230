// Joins the NumPy layouts of a typed graph's node types and relations, each of which numbers its own nodes.
#pragma once

#include <filesystem>
#include <span>

#include "dataset/import/import.h"

namespace halograph {

// Writes edge_index.npy, kEdgeRelationsInputName, node_ids.txt, and any weights and pairs, for
// context.findings.schema. A relation without edges has an empty one of `relation_directories`.
void join_typed_layouts(std::span<const std::filesystem::path> relation_directories, ImportContext& context);

}  // namespace halograph
