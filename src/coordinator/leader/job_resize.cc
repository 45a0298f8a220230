#include "coordinator/leader/job_resize.h"

#include <fmt/format.h>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

uint32_t get_partition_count(const proto::Layout& layout) { return layout.partition_map().partition_count(); }

bool can_begin_resize(const ClusterState& state, const Job& job) {
  return job.record.scheduling().has_requested_layout() && is_generation_training(job) &&
         compute_job_step(job) && !job.generation.outage && !job.generation.move &&
         !job.record.has_cancellation() && job.stall_reason.empty() && state.now >= job.next_move_time;
}

}  // namespace

void request_resize(ClusterState& state, Job& job, const proto::Layout& layout) {
  cancel_move(state, job);
  if (get_partition_count(layout) > get_partition_count(get_target_layout(job))) {
    change_record(state, job).clear_overtake_count();  // The reservation was for fewer workers.
  }
  change_record(state, job).set_requested_worker_count(get_partition_count(layout));
  *change_record(state, job).mutable_scheduling()->mutable_requested_layout() = layout;
  job.next_move_time = std::min(job.next_move_time, state.now);
  advance_resize(state, job);
  state.pending.is_schedule_outdated = true;
  mark_job_changed(state, job);
}

void advance_resize(ClusterState& state, Job& job) {
  if (!job.record.scheduling().has_requested_layout()) {
    return;
  }
  const uint32_t requested_count = get_partition_count(get_target_layout(job));
  const uint32_t present_count = get_partition_count(job.record.layout());
  const bool is_needed =
      is_job_unfinished(job) && !has_final_manifest(job) && requested_count != present_count;
  if (is_needed && job.record.state() != proto::JobRecord::QUEUED) {
    if (requested_count < present_count && can_begin_resize(state, job)) {
      try_begin_resize(state, job);
    }
    return;
  }
  if (is_needed) {
    cancel_move(state, job);
    *change_record(state, job).mutable_layout() = get_target_layout(job);
    state.pending.is_schedule_outdated = true;
  }
  change_record(state, job).mutable_scheduling()->clear_requested_layout();
  mark_job_changed(state, job);
}

size_t count_workers_to_add(const ClusterState& state, const Job& job) {
  const uint32_t requested_count = get_partition_count(get_target_layout(job));
  return can_begin_resize(state, job)
             ? requested_count - std::min(requested_count, get_partition_count(job.record.layout()))
             : 0;
}

bool try_begin_resize(ClusterState& state, Job& job) {
  const proto::Layout& layout = get_target_layout(job);
  std::vector<std::string> workers = select_requested_workers(state, job);
  if (workers.empty()) {
    return false;
  }
  begin_move(state, job,
             {.cause = fmt::format("an update asked for {} workers", get_partition_count(layout)),
              .workers = std::move(workers),
              .layout = layout});
  return true;
}

std::vector<std::string> select_requested_workers(const ClusterState& state, const Job& job) {
  return job.record.scheduling().has_requested_layout()
             ? select_workers_for_layout(state, job, get_target_layout(job))
             : std::vector<std::string>();
}

const proto::Layout& get_target_layout(const Job& job) {
  const proto::JobScheduling& scheduling = job.record.scheduling();
  return scheduling.has_requested_layout() ? scheduling.requested_layout() : job.record.layout();
}

}  // namespace halograph
