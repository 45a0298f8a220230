// Takes a replay through the partition maps and cache rebuilds of its original job.
//
// The workers stop at the first step of the next JobRecord.replay_segments and save it. The job then starts
// again from that checkpoint, with the segment's layout and without its caches.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Whether only the record may change the job's arithmetic, so that the job waits where another would adapt.
bool is_replay(const proto::JobRecord& record);

// The value of Manifest.replay_maps_json, which is empty unless the job is a replay.
std::string format_replay_maps(const Job& job);

// The value of Assignment.stop_step.
Step get_replay_stop_step(const Job& job);

// Makes a succeeded replay an ordinary job, unless its record has further steps for an extension.
void clear_completed_replay(Job& job);

// Requeues the job with its next segment if it has saved that segment's first step, and returns whether it
// did.
bool advance_replay(ClusterState& state, Job& job);

}  // namespace halograph
