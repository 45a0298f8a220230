// What a fault costs a job, and how often the job has one.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Whether a recovery that starts now would continue from the survivors' step, because it cannot use saved
// caches.
bool would_survivors_save(const Job& job, bool changes_block_map);

// The step that such a recovery would save first: the survivors' last step, their last keyframe, or 0.
Step predict_survivor_step(const Job& job, bool changes_block_map);

// The time that a recovery would lose if it started now: a warm start-up, and the
// steps that it would repeat.
Duration estimate_recovery_cost(const Job& job, bool changes_block_map);

// Records that the generation trains after `seconds`. A warm start-up is the shortest set-up and restore of a
// member. The other members waited for peers, and a spare reads its shards during the wait for a silent
// member.
void record_startup(ClusterState& state, Job& job, double seconds);

// Records that a recovery starts now, unless more frequent checkpoints would save it next to nothing.
void record_recovery(ClusterState& state, Job& job);

// The value of Directive.faults_per_second.
double estimate_fault_rate(const ClusterState& state, const Job& job);

}  // namespace halograph
