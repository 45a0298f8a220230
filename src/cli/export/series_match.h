// Whether a trained model may forecast another dataset's series.
#pragma once

#include "common/job_config.h"
#include "dataset/dataset.h"

namespace halograph {

// Throws kInvalidArgument unless both or neither of the datasets have a series, with equally many channels.
// It also compares the channels' names, the interval, --missing-reading and the time zone, unless
// `allows_mismatch`. `config` is that of the job on `training`.
void check_series_matches_training(const JobConfig& config, const DatasetInfo& training,
                                   const DatasetInfo& graph, bool allows_mismatch);

}  // namespace halograph
