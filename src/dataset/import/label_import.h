// Node labels from a text table.
#pragma once

#include <vector>

#include "dataset/import/node_table.h"

namespace halograph {

// Writes labels.npy, with NaN for unlabeled nodes. Text labels are numbered in byte order, unless all are in
// context.model_class_names. Writes label_names.txt for text labels and for several named columns. Returns
// whether each node has at least one label.
std::vector<bool> import_labels(const NodeTable& table, const NodeSet& nodes, TableOptions options,
                                ImportContext& context);

}  // namespace halograph
