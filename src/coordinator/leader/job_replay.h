// Takes a replay through the partition maps and cache rebuilds of its original job.
//
// The workers stop at the first step of the next JobRecord.replay_segments and save it. The job then starts
// again from that checkpoint, with the segment's layout and without its caches.
//
// The record holds only the first segments. A later one is deferred: partition 0 reports its map from the
// model state, and the planner thread computes its layout.
#pragma once

#include "coordinator/interfaces/coordinator_environment.h"
#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Whether only the record may change the job's arithmetic, so that the job waits where another would adapt.
bool is_replay(const proto::JobRecord& record);

// The value of Manifest.replay_maps_json, which is empty unless the job is a replay.
std::string format_replay_maps(const Job& job);

// The value of Assignment.stop_step.
Step get_replay_stop_step(const Job& job);

// The value of Assignment.replay_end_step.
Step get_replay_end_step(const Job& job);

// Makes a replay that has succeeded or is extended an ordinary job, unless its record has further steps.
void clear_completed_replay(ClusterState& state, Job& job);

// Requeues the job with its next segment if it has saved that segment's first step, and returns whether it
// did.
bool advance_replay(ClusterState& state, Job& job);

// The partition_maps of the deferred segment whose first step the job has saved. Empty until they are
// reported.
std::string get_deferred_maps(const Job& job);

// Segments, or why there are none.
struct SegmentPlan {
  std::vector<proto::ReplaySegment> segments;
  std::string error;
  bool is_error_permanent = false;
};

// Reads the dataset, so it never runs on the control thread. Never throws.
SegmentPlan plan_deferred_segment(const CoordinatorEnvironment& environment, const proto::JobRecord& record,
                                  const JobConfig& config, const std::string& maps_json,
                                  const std::vector<std::string>& dataset_roots);

void apply_segment_plan(ClusterState& state, Job& job, const SegmentPlan& plan);

}  // namespace halograph
