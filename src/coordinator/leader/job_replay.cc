#include "coordinator/leader/job_replay.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/json_parser.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/layout_planner.h"
#include "coordinator/leader/replay_segments.h"
#include "dataset/partition/partition_map_json.h"
#include "training/job_map.h"

namespace halograph {
namespace {

nlohmann::json format_whole_map(const proto::Layout& layout) {
  return format_partition_map(get_block_map(decode_partition_map(layout.partition_map())), {});
}

nlohmann::json format_segment_map(const proto::ReplaySegment& segment) {
  return segment.partition_map_json().empty() ? format_whole_map(segment.layout())
                                              : nlohmann::json::parse(segment.partition_map_json());
}

// The last segment has no layout: its first_step is the record's end_step. Release 0.2.0 stored none such.
bool is_end_marker(const proto::ReplaySegment& segment) {
  return !segment.has_layout() && !segment.is_deferred();
}

}  // namespace

// The records of release 0.2.0 lack is_replay.
bool is_replay(const proto::JobRecord& record) {
  return record.is_replay() || !record.replay_segments().empty();
}

std::string format_replay_maps(const Job& job) {
  if (!is_replay(job.record)) {
    return "";
  }
  nlohmann::json maps;
  maps.emplace_back(format_whole_map(job.record.layout()))["first_step"] = job.record.cache_rebuild_step();
  for (const proto::ReplaySegment& segment : job.record.replay_segments()) {
    if (!segment.has_layout()) {
      maps.back()[segment.is_deferred() ? "next_step" : "end_step"] = segment.first_step();
    } else {
      maps.emplace_back(format_segment_map(segment))["first_step"] = segment.first_step();
    }
  }
  return maps.dump();
}

Step get_replay_stop_step(const Job& job) {
  const auto& segments = job.record.replay_segments();
  return segments.empty() || is_end_marker(segments[0]) ? 0 : segments[0].first_step();
}

Step get_replay_end_step(const Job& job) {
  const auto& segments = job.record.replay_segments();
  return !segments.empty() && is_end_marker(*segments.rbegin()) ? segments.rbegin()->first_step() : 0;
}

void clear_completed_replay(ClusterState& state, Job& job) {
  const Step end_step = get_replay_end_step(job);
  if (end_step > 0
          ? get_saved_step(job) >= end_step
          : job.record.replay_segments().empty() && job.record.state() == proto::JobRecord::SUCCEEDED) {
    change_record(state, job).clear_is_replay();
    change_record(state, job).clear_replay_segments();
  }
}

bool advance_replay(ClusterState& state, Job& job) {
  const auto& segments = job.record.replay_segments();
  if (segments.empty() || is_end_marker(segments[0]) || get_saved_step(job) != segments[0].first_step()) {
    return false;
  }
  if (segments[0].is_deferred()) {
    if (state.now >= job.generation.next_segment_plan_time && !get_deferred_maps(job).empty()) {
      job.generation.next_segment_plan_time = state.now + get_timeouts(state).failure;
      state.pending.layout_request_job_ids.push_back(job.record.job_id());
    }
    return false;
  }
  requeue_job(state, job);
  proto::JobRecord& record = change_record(state, job);
  record.set_cache_rebuild_step(segments[0].first_step());
  proto::Layout& layout = *record.mutable_layout();
  const PartitionMap map = parse_partition_map(format_segment_map(segments[0]),
                                               get_block_map(decode_partition_map(layout.partition_map())));
  layout = segments[0].layout();
  *layout.mutable_partition_map() = encode_partition_map(
      place_blocks(map, get_block_partitions(decode_partition_map(layout.partition_map()))));
  // The next start is no recovery.
  record.set_first_generation(job.record.generation() + 1);
  record.mutable_replay_segments()->DeleteSubrange(0, 1);
  add_job_event(state, job,
                fmt::format("the replayed job rebuilt its caches at step {}, on {} workers",
                            get_saved_step(job), job.record.layout().partition_map().partition_count()));
  return true;
}

std::string get_deferred_maps(const Job& job) {
  const auto& segments = job.record.replay_segments();
  const bool is_due = job.record.is_generation_running() && !segments.empty() && segments[0].is_deferred() &&
                      get_saved_step(job) == segments[0].first_step();
  return is_due && job.generation.partitions.front().report
             ? job.generation.partitions.front().report->next_replay_maps_json()
             : "";
}

SegmentPlan plan_deferred_segment(const CoordinatorEnvironment& environment, const proto::JobRecord& record,
                                  const JobConfig& config, const std::string& maps_json,
                                  const std::vector<std::string>& dataset_roots) {
  const Step step = record.replay_segments(0).first_step();
  const std::string error_prefix = fmt::format("cannot continue the replay at step {}: ", step);
  std::unique_ptr<Dataset> dataset;
  try {
    dataset = environment.open_dataset(
        record.dataset_location(), {.expected_checksum = record.dataset_checksum(), .roots = dataset_roots});
    SegmentPlan plan{plan_replay_segments(parse_json(maps_json, "replay_maps_json"), *dataset, config,
                                          record.requested_worker_count(), step,
                                          record.layout().replay_state_bytes())};
    if (plan.segments.empty() || plan.segments[0].first_step() != step) {
      throw_error(ErrorCode::kInvalidArgument, "the model state's replay_maps_json has no valid map for it");
    }
    return plan;
  } catch (const Error& error) {
    return {.error = error_prefix + error.what(),
            .is_error_permanent = dataset && error.get_code() == ErrorCode::kInvalidArgument};
  } catch (const std::exception& error) {
    return {.error = error_prefix + error.what()};
  }
}

void apply_segment_plan(ClusterState& state, Job& job, const SegmentPlan& plan) {
  if (plan.is_error_permanent) {
    finish_job(state, job, proto::JobRecord::FAILED, plan.error);
    return;
  }
  job.generation.segment_plan_error = plan.error;
  if (plan.error.empty()) {
    change_record(state, job).mutable_replay_segments()->Assign(plan.segments.begin(), plan.segments.end());
    mark_job_changed(state, job);
  }
}

}  // namespace halograph
