// The decisions of the policies that change a job's members, and the one function that carries them out.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {
namespace job_edit {

// Reserves the change's workers and, if it has targets, asks the planner thread for its layout.
struct BeginChange {
  MembershipChange change;
};
// Frees those workers, and delays the next optional change.
struct AbandonChange {
  std::string reason;
};
// Asks the members for the checkpoint from which the change continues.
struct PauseForChange {};
// Starts the next generation.
struct CompleteChange {
  MembershipChange change;
  bool restores_caches = false;
};
// Saves a checkpoint, and returns the job to the queue. `preemptor` is null for a drain.
struct PreemptJob {
  const Job* preemptor = nullptr;
};
struct SetWorkerRequest {
  std::optional<WorkerRequest> request;
};
struct SetDrainError {
  std::string error;
};
struct SetHandover {
  bool is_awaited = false;
};

}  // namespace job_edit

using JobEdit = std::variant<job_edit::BeginChange, job_edit::AbandonChange, job_edit::PauseForChange,
                             job_edit::CompleteChange, job_edit::PreemptJob, job_edit::SetWorkerRequest,
                             job_edit::SetDrainError, job_edit::SetHandover>;
using JobEdits = std::vector<JobEdit>;

void apply_job_edits(ClusterState& state, Job& job, const JobEdits& edits);

}  // namespace halograph
