// Measures how far a job's validation score falls between its last evaluations
// (docs/guide/accuracy.md#unstable-jobs).
#pragma once

#include "training.pb.h"

namespace halograph {

// Adds the validation score of `record`, if it has one, to history.recent_scores.
void add_recent_score(const proto::StepRecord& record, proto::SealedHistory& history);

// The largest fall from one of history.recent_scores to the next, in the second half of the steps. 0 unless
// it exceeds the standard error of a score on `validation_count` nodes or pairs.
double compute_score_swing(const proto::SealedHistory& history, uint64_t validation_count);

}  // namespace halograph
