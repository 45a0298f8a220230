// The stages of a MembershipChange.
//
// It is planned on the planner thread, and the workers load their new blocks while training continues. The
// job then pauses at a checkpoint, and the next generation starts from that saved step. Until then nothing of
// the change is stored, so a crash or a failover simply abandons it.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/job_edit.h"

namespace halograph {

// A change to the non-empty entries of `workers`, which is indexed by the job's partitions. Each keeps the
// blocks of its partition, and gains those of the empty entries.
MembershipChange make_membership_change(const Job& job, MembershipChange::Cause cause,
                                        std::string description, const std::vector<std::string>& workers);

// Whether every worker of the job's change can still run a partition.
bool are_change_workers_available(const ClusterState& state, const Job& job);

// Applies the planner's result to the job's change: its layout, or why there is none.
void apply_change_layout(ClusterState& state, Job& job, const proto::Layout& layout, std::string error);

// What advances the change of a job that has no fault, if it has one.
JobEdits plan_next_stage(const ClusterState& state, const Job& job);

// When the job's change stops waiting for its workers to prepare. kNoDeadline in another stage.
Instant get_preparation_deadline(const ClusterState& state, const Job& job);

// Whether the job has paused for a change, and saved that step.
bool is_change_saved(const Job& job);

// Whether `worker`, which belongs to the job's change, may have to load blocks for it.
bool needs_preparation(const Job& job, const Worker& worker);

// Whether the job has never started and its memory was estimated by another release or for fewer threads.
// This release resolves its automatic settings, such as the precision, which may need much more.
bool has_outdated_estimate(const Job& job);

// Has the planner estimate such a job's layout again, as a change without workers.
void request_new_estimate(ClusterState& state, Job& job);

// Gives a job that continues across an upgrade the estimate in `layout`, if that has the job's partition map.
void update_memory_reservation(ClusterState& state, Job& job, const proto::Layout& layout);

}  // namespace halograph
