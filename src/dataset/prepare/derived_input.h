// The files from which a dataset is derived.
#pragma once

#include "dataset/import/import.h"
#include "dataset/prepare/parent_dataset.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

// Whether `options` replaces the labels or the split.
bool changes_targets(const PrepareOptions& options);

// Throws kInvalidArgument unless `options` changes the labels, split or features, and nothing else.
void validate_derivation(const PrepareOptions& options);

// Gives context.output_directory the files of the NumPy layout that `options` supplies, and node_ids.txt.
// features.npy holds the new or the added features.
void import_derived_input(const PrepareOptions& options, const ParentDataset& parent, ImportContext& context);

}  // namespace halograph
