// The transitions of a job and of its generations.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Whether a generation can start from the job's committed manifest.
struct RestorePlan {
  // Why it cannot start yet, or empty.
  std::string error;
  bool restores_caches = false;
};

// A cache whose holders may still return is an error with `may_wait`, for the wait limit after their loss,
// and in a replay. Otherwise the caches are rebuilt, as they are if live holders have failed to deliver one.
RestorePlan plan_restore(const ClusterState& state, const Job& job, const proto::Layout& layout,
                         bool may_wait);

// The two parts of plan_restore: why no job can store a checkpoint, or empty, and the plan if it can.
std::string find_cluster_storage_error(const ClusterState& state);
RestorePlan plan_piece_restore(const ClusterState& state, const Job& job, const proto::Layout& layout,
                               bool may_wait);

// Why no generation can start, whatever its layout, or empty.
std::string find_restore_error(const ClusterState& state, const Job& job);

// Of a restore that waits for absent replicas until `time`: none, unless it can rebuild them then.
WaitDeadline make_cache_deadline(const ClusterState& state, const Job& job, Instant time);

// Raises the generation and gives partition p of `layout` to workers[p], which is live and either idle or
// the job's own. The same transaction fixes the manifest to restore, because receipts of the previous
// generation are refused from here on. It destroys the job's move, so `workers` must not be that move's.
void start_generation(ClusterState& state, Job& job, const std::vector<std::string>& workers,
                      proto::Layout layout, bool restores_caches, const std::string& cause);

// Frees the job's workers. The reported step stays where it was.
void end_generation(ClusterState& state, Job& job);

// Raises the generation without starting it, so that the step may fall to the committed one. The members stay
// reserved and keep their graphs in memory.
void abort_generation(ClusterState& state, Job& job);

// Discards the steps after the committed one, which a job may do only as its generation rises.
void raise_generation(ClusterState& state, Job& job);

// Ends the generation and puts the job at the head of the queue.
void requeue_job(ClusterState& state, Job& job);

// Queues a submitted or resumed job.
void enqueue_job(ClusterState& state, Job& job, Instant request_time);

// `final_state` is SUCCEEDED, FAILED or CANCELLED.
void finish_job(ClusterState& state, Job& job, proto::JobRecord::State final_state,
                const std::string& reason);

// Asks for a checkpoint of a step that no partition has reached, and returns that step.
Step request_checkpoint(ClusterState& state, Job& job);

// An empty reason ends the stall. Within a stall, changes of the reason are logged at doubling intervals, so
// a mass failure writes few events.
void set_stall_reason(ClusterState& state, Job& job, const std::string& reason,
                      const WaitDeadline& deadline = {});

// Reserves the move's workers and, if it has targets, asks the planner thread for its layout.
void begin_move(ClusterState& state, Job& job, Move move);

// Frees the workers that the job's move reserved, if it has one.
void cancel_move(ClusterState& state, Job& job);

// The worker process that was given `partition`, whatever its status, or null if it has been replaced.
const Worker* find_member_process(const ClusterState& state, const Job& job, PartitionId partition);

// Whether that process has reported within Timeouts::report.
bool has_recent_report(const ClusterState& state, const Job& job, PartitionId partition);

}  // namespace halograph
