// Has the workers that a job may need next test their datasets and links, all at once and ahead of time.
//
// A dataset error disqualifies the worker for that dataset until a probe passes. Links may merely be slow to
// open, so an isolated worker is only chosen last, until a broken link confirms it. See
// journal/candidate-probes.md.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sets Worker::probe_order. Idle workers probe for every unfinished job. Members do so for their own job
// after a failed run or a broken link, since their runs are otherwise the better test. All workers probe a
// suspected dataset of a job that waits for workers, so that it preempts none that lack it. All workers of a
// machine probe their links if one of them cannot send its replica. Call it periodically.
void plan_candidate_probes(ClusterState& state);

void apply_probe_errors(ClusterState& state, Worker& worker, const proto::ProbeErrors& errors);

// Why the worker cannot open the job's dataset, or empty.
std::string describe_dataset_error(const Worker& worker, const Job& job);

}  // namespace halograph
