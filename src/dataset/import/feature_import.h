// Node features from a text table.
#pragma once

#include "dataset/import/node_table.h"

namespace halograph {

// Writes features.npy. A dense table must have a row for every node. In a sparse table, unlisted features are
// 0, and an entry may be repeated only with the same value.
void import_features(const NodeTable& table, const NodeSet& nodes, ImportContext& context);

}  // namespace halograph
