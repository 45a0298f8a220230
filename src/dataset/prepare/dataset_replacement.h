// Keeps prepare from deleting a dataset that jobs may still need.
#pragma once

#include "dataset/prepare/prepare.h"

namespace halograph {

// Throws kConflict if options.output_directory holds an intact dataset that differs from `info`, unless
// options.overwrites.
void check_dataset_may_be_replaced(const PrepareOptions& options, const DatasetInfo& info);

}  // namespace halograph
