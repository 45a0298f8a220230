// Treats a worker that is live but faulty as if it were lost, whatever its fault is.
//
// An excluded worker gets no partition, and replicas only if no other machine can take them. Its job replaces
// it or continues without it. The exclusion ends once the worker has been live and without a fault for its
// backoff, which starts at one failure timeout and doubles with each exclusion. See journal/exclusion.md.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// In both, `cause` is a clause that names the worker. A fault of an excluded worker only restarts its
// backoff, so a caller repeats exclude_worker for as long as the fault lasts.
void exclude_worker(ClusterState& state, Worker& worker, const std::string& cause);
// For a fault that may be a single event, such as a crash. The third one excludes the worker.
void record_worker_fault(ClusterState& state, Worker& worker, const std::string& cause);
// Undoes that for a worker that was not excluded before.
void withdraw_worker_fault(ClusterState& state, Worker& worker);

// Excludes no worker. The count expires with the faults.
void count_broken_link(ClusterState& state, Worker& worker);

// Multiplies the backoff by eight, for a worker whose next trial would cost a job much.
void extend_exclusion(ClusterState& state, Worker& worker);

// Ends the exclusion and forgets the faults.
void clear_worker_faults(ClusterState& state, Worker& worker);

// Whether the worker had a fault, or returned from a loss, within the last failure timeout, or fails its link
// probe.
bool has_recent_fault(const ClusterState& state, const Worker& worker);

// For a job that cannot run without `worker_count` further workers. Ends that many exclusions early, provided
// that enough of those workers have no recent fault.
void readmit_workers(ClusterState& state, const Job& job, size_t worker_count);

// Excludes the workers whose storage has failed or whose computation hangs, and ends the exclusions that are
// over. Call it periodically.
void update_exclusions(ClusterState& state);

// Only such a worker gets a partition: the members of a generation must write equal model pieces, and
// understand the leader's settings. Any other still stores replicas, and continues its running generation.
bool has_leader_build(const Worker& worker);

// Why the live worker gets no partition of `job` although its machine is in service, or empty.
std::string get_exclusion_reason(const Worker& worker, const Job& job = {});

}  // namespace halograph
