// The policies that change the members of a job that trains (docs/design/scheduling.md#membership-changes).
#pragma once

#include "coordinator/leader/job_edit.h"

namespace halograph {

// Hands the blocks of the members that are shutting down or on a draining machine to other workers.
JobEdits plan_departures(const ClusterState& state, const Job& job);

// Takes a hopeless straggler out of the job, or grows the job back to its requested workers.
JobEdits plan_optional_change(const ClusterState& state, const Job& job);

}  // namespace halograph
