#include "coordinator/api/job_reason.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "coordinator/api/job_views.h"
#include "coordinator/leader/metadata_replication.h"

namespace halograph {
namespace {

constexpr Duration kMaxUnexplainedDelay = std::chrono::seconds(2);

// A time of day keeps the text constant, so that clients which print each new reason print it once.
JobReason add_deadline(const ClusterState& state, std::string text, const WaitDeadline& deadline) {
  if (deadline.time == kNoDeadline || deadline.time <= state.now) {
    return {std::move(text)};
  }
  const double wall_time = std::ceil(state.wall_time + convert_to_seconds(deadline.time - state.now));
  return {fmt::format("{}; by {:%F %T} UTC, {}", text, fmt::gmtime(static_cast<time_t>(wall_time)),
                      deadline.action),
          deadline.time};
}

// Empty if the running generation waits for neither a member nor its confirmation.
JobReason explain_missing_reports(const ClusterState& state, const Job& job) {
  const std::vector<std::string> names = list_unresponsive_workers(state, job);
  if (names.empty()) {
    return {};
  }
  Instant deadline = kNoDeadline;
  for (const std::string& name : names) {
    // A worker may send heartbeats, but no report.
    if (const Worker* worker = find_worker(state, name);
        worker != nullptr && has_lasted(state, worker->heartbeat_time, kMaxUnexplainedDelay)) {
      deadline = std::min(deadline, worker->loss_deadline);
    }
  }
  if (deadline == kNoDeadline && !is_index_confirmed(state, job.generation_index)) {
    return {"waiting for the holders of the metadata to store the job's generation"};
  }
  const bool is_extended = deadline != kNoDeadline && deadline > state.now + get_timeouts(state).failure;
  return add_deadline(
      state,
      fmt::format("waiting for the unresponsive worker {}{}{}", names.front(),
                  names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "",
                  is_extended ? ", for longer than usual because the leader's own link loses packets" : ""),
      {deadline, fmt::format("the job recovers, at worst from step {}", get_committed_step(job))});
}

std::string describe_stop_cause(const Job& job) {
  switch (job.record.cancellation().cause()) {
    case proto::Cancellation::PREEMPTION:
      return job.record.scheduling().preemptor_job_id().empty()
                 ? "a machine of the job is draining"
                 : job.record.scheduling().preemptor_job_id() + " preempts the job";
    case proto::Cancellation::TIME_LIMIT:
      return "the job has reached its time limit";
    default:
      return job.record.cancellation().user() + " cancelled the job";
  }
}

JobReason explain_recovery(const ClusterState& state, const Job& job) {
  JobReason reason = explain_missing_reports(state, job);
  const std::string& cause = job.generation.start_cause;
  reason.text = fmt::format("{}{}generation {} is starting from step {}{}{}", cause,
                            cause.empty() ? "" : "; ", job.record.generation(), get_committed_step(job),
                            reason.text.empty() ? "" : "; ", reason.text);
  return reason;
}

}  // namespace

JobReason explain_job_state(const ClusterState& state, const Job& job) {
  if (!is_job_unfinished(job)) {
    return {job.record.reason()};
  }
  const WaitDeadline cancellation_deadline = {
      job.record.has_cancellation() ? job.generation.cancellation_deadline : kNoDeadline,
      "the job ends without one"};
  if (!job.stall_reason.empty() && job.record.has_cancellation()) {
    return add_deadline(
        state,
        fmt::format("{}; waiting for a checkpoint, because {}", job.stall_reason, describe_stop_cause(job)),
        std::min(job.stall_deadline, cancellation_deadline,
                 [](const WaitDeadline& left, const WaitDeadline& right) { return left.time < right.time; }));
  }
  if (!job.stall_reason.empty()) {
    return add_deadline(state, job.stall_reason, job.stall_deadline);
  }
  if (job.record.state() == proto::JobRecord::QUEUED) {
    return {job.queue_reason};
  }
  if (job.record.has_cancellation()) {
    return add_deadline(state, "saving a checkpoint, because " + describe_stop_cause(job),
                        cancellation_deadline);
  }
  if (has_final_manifest(job) && has_lasted(state, job.repair.start_time, kMaxUnexplainedDelay)) {
    return {"copying the final weights to further machines"};
  }
  if (job.generation.move) {
    return {"moving: " + job.generation.move->cause};
  }
  if (job.generation.outage) {
    return {job.generation.outage->cause};
  }
  if (get_job_state_name(job) == "recovering") {
    return explain_recovery(state, job);
  }
  JobReason reason = explain_missing_reports(state, job);
  if (reason.text.empty() && job.record.scheduling().has_requested_layout()) {
    return {
        fmt::format("waiting to move to the {} workers of an update", job.record.requested_worker_count())};
  }
  return reason;
}

Duration get_report_age(const ClusterState& state, const Job& job, const PartitionStatus& status) {
  return state.now - (status.report ? status.report_time : job.generation.start_time);
}

bool is_partition_unresponsive(const ClusterState& state, const Job& job, const PartitionStatus& status) {
  return job.record.is_generation_running() && get_report_age(state, job, status) > kMaxUnexplainedDelay;
}

std::vector<std::string> list_unresponsive_workers(const ClusterState& state, const Job& job) {
  std::vector<std::string> names;
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    if (is_partition_unresponsive(state, job, job.generation.partitions[partition])) {
      names.push_back(get_member_name(job, partition));
    }
  }
  return names;
}

}  // namespace halograph
