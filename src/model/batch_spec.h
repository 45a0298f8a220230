// Jobs whose updates each use a batch of the training nodes or pairs (docs/guide/batches.md). A forecasting
// job's batches are windows instead; see forecast_spec.h.
#pragma once

#include <cstdint>

#include "model/model_spec.h"

namespace halograph {

// The steps of an epoch, in which each training row is used once. It is 1 without batches.
uint64_t count_batches(const ModelSpec& spec);

inline bool uses_batches(const ModelSpec& spec) { return count_batches(spec) > 1; }

// The training rows of the largest batch, which is at most config.batch_size. Another has at most one less.
uint64_t count_batch_rows(const ModelSpec& spec);

// Throws kInvalidArgument for settings or a program that batches do not support.
void validate_batch_spec(const ModelSpec& spec);

}  // namespace halograph
