// Carries out a planned change of a job's workers or partition map.
//
// A move is planned on the planner thread and prepared by the workers while training continues. The job then
// pauses at a checkpoint, and the next generation starts from that saved step. Until then nothing about the
// move is stored, so a crash or a failover simply abandons it.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// A move to the non-empty entries of `workers`, each of which keeps its partition's shards and gains others.
Move make_shrinking_move(const Job& job, const std::vector<std::string>& workers);

// Whether every worker of the job's move can still run a partition.
bool are_move_workers_available(const ClusterState& state, const Job& job);

// Applies the planner's result to the job's move: its layout, or why there is none.
void apply_move_layout(ClusterState& state, Job& job, const proto::Layout& layout, std::string error);

// Advances the move of a job that has no fault, if it has one.
void advance_move(ClusterState& state, Job& job);

// Whether `worker`, which belongs to the job's move, has to read shards for it.
bool needs_move_preparation(const Job& job, const Worker& worker);

// Whether the job has never started and its memory was estimated by another release or for fewer threads.
// This release resolves its automatic settings, such as the precision, which may need much more.
bool has_outdated_estimate(const Job& job);

// Has the planner estimate such a job's layout again, as a move without workers.
void request_new_estimate(ClusterState& state, Job& job);

// Gives a job that continues across an upgrade the estimate in `layout`, if that has the job's partition map.
void update_memory_reservation(ClusterState& state, Job& job, const proto::Layout& layout);

}  // namespace halograph
