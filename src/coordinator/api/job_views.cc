#include "coordinator/api/job_views.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "coordinator/api/continuation_facts.h"
#include "coordinator/api/job_reason.h"
#include "coordinator/api/profile_view.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/worker_pool.h"
#include "dataset/format.h"
#include "model/constant_baseline.h"
#include "net/transport.h"
#include "training/exchange_reason.h"
#include "training/job_map.h"
#include "training/step_record_json.h"
#include "training/step_summary.h"

namespace halograph {
namespace {

uint32_t count_job_blocks(const Job& job) {
  return get_block_count(decode_partition_map(job.record.layout().partition_map()));
}

using nlohmann::json;

template <typename Value>
json make_nullable(bool is_present, const Value& value) {
  return is_present ? json(value) : json();
}

double compute_job_seconds(const ClusterState& state, const Job& job) {
  return job.record.totals().job_seconds() +
         (is_job_unfinished(job) ? convert_to_seconds(state.now - job.queue_time) : 0);
}

// From partition 0's recent steps, and the time that evaluations and snapshots have added so far.
json estimate_remaining_seconds(const Job& job, Step step) {
  if (!is_generation_training(job) || !job.generation.partitions.front().report) {
    return nullptr;
  }
  const proto::RunReport& report = *job.generation.partitions.front().report;
  const proto::RunStatistics& statistics = report.statistics();
  auto seconds = statistics.phase_seconds();
  // Without a plain step, the recent steps include their evaluations.
  const double added_share = statistics.step_seconds_median() > 0
                                 ? (seconds["evaluation"] + seconds["snapshot"]) / seconds["steps"]
                                 : 0;
  double remaining_seconds = (report.busy_seconds() + report.wait_seconds()) * (1 + added_share) *
                             static_cast<double>(job.config.steps - step);
  if (const proto::JobScheduling& scheduling = job.record.scheduling(); scheduling.time_limit_seconds() > 0) {
    remaining_seconds = std::min(remaining_seconds,
                                 std::max(scheduling.time_limit_seconds() - scheduling.run_seconds(), 0.0));
  }
  return make_nullable(report.busy_seconds() > 0, remaining_seconds);
}

json format_model_selection(const Job& job) {
  const auto [key, is_higher_better] = get_job_metric(job);
  const proto::StepSummary& summary = job.record.summary();
  const std::string_view stop_reason = get_stop_reason_name(find_job_stop_reason(job));
  const bool has_best = summary.best_metrics().contains(key);
  const Metrics best_metrics(summary.best_metrics().begin(), summary.best_metrics().end());
  const auto best_loss = best_metrics.find("validation_loss");
  const bool is_selected_by_loss =
      best_loss != best_metrics.end() && is_selection_metric_uninformative(key, best_metrics);
  return {{"selection_metric", key},
          {"is_higher_metric_better", is_higher_better},
          {"best_metric", has_best ? json(summary.best_metrics().at(key)) : json()},
          {"selection_loss", is_selected_by_loss ? json(best_loss->second) : json()},
          {"best_step", make_nullable(has_best, summary.best_step())},
          {"evaluations_since_best", summary.evaluations_since_best()},
          {"early_stopping_evaluations", job.config.early_stopping_evaluations},
          {"stopped_early", summary.stopped_early()},
          {"stop_reason", make_nullable(!stop_reason.empty(), stop_reason)}};
}

json format_scheduling(const Job& job) {
  constexpr std::array<const char*, 3> kStopNames = {"cancellation", "time_limit", "preemption"};
  const proto::JobScheduling& scheduling = job.record.scheduling();
  return {{"priority", get_priority_name(get_job_priority(job))},
          {"preemption_count", scheduling.preemption_count()},
          {"run_seconds", scheduling.run_seconds()},
          {"time_limit_seconds",
           make_nullable(scheduling.time_limit_seconds() > 0, scheduling.time_limit_seconds())},
          {"pending_stop",
           make_nullable(job.record.has_cancellation(), kStopNames.at(job.record.cancellation().cause()))}};
}

// The lowest of some partitions' steps may exceed what the others report to the next leader.
void store_partial_step(ClusterState& state, Job& job, Step step) {
  const bool is_partial = job.generation.is_inherited &&
                          std::ranges::any_of(job.generation.partitions,
                                              [](const PartitionStatus& status) { return !status.report; });
  if (is_partial && step > job.record.minimum_step()) {
    change_record(state, job).set_minimum_step(step);
  }
}

json format_sent_bytes(const proto::RunStatistics& statistics) {
  constexpr std::array<const char*, kTrafficClassCount> kNames = {"boundary", "all_reduce", "evaluation",
                                                                  "checkpoint", "setup"};
  json object;
  uint64_t total = 0;
  for (size_t index = 0; index < kNames.size(); ++index) {
    object[kNames[index]] = statistics.sent_byte_counts(static_cast<int>(index));
    total += statistics.sent_byte_counts(static_cast<int>(index));
  }
  object["total"] = total;
  return object;
}

json format_bytes_per_step(uint64_t byte_count, uint64_t step_count) {
  return step_count > 0 ? json(byte_count / step_count) : json();
}

}  // namespace

bool is_worker_unresponsive(const ClusterState& state, const Worker& worker) {
  if (!worker.partition) {
    return false;
  }
  const Job& job = state.jobs.at(worker.job_id);
  return is_partition_unresponsive(state, job, job.generation.partitions.at(*worker.partition));
}

SelectionMetric get_job_metric(const Job& job) {
  if (!job.record.selection_metric().empty()) {
    return {job.record.selection_metric(), job.record.is_higher_metric_better()};
  }
  // The record is from release 0.1.0. Later ones spare this parsing of up to 128 KB.
  const std::string task = json::parse(job.record.dataset_info_json()).at("task");
  return get_selection_metric({.config = job.config, .task = parse_task(task)});
}

std::string_view get_job_state_name(const Job& job) {
  switch (job.record.state()) {
    case proto::JobRecord::SUCCEEDED:
      return "succeeded";
    case proto::JobRecord::FAILED:
      return "failed";
    case proto::JobRecord::CANCELLED:
      return "cancelled";
    default:
      break;
  }
  if (!job.stall_reason.empty()) {
    return "stalled";
  }
  if (has_final_manifest(job) || (is_generation_training(job) && !job.generation.outage)) {
    return "running";
  }
  if (job.record.state() == proto::JobRecord::QUEUED) {
    return "queued";
  }
  return job.record.generation() == job.record.first_generation() && !job.generation.outage ? "starting"
                                                                                            : "recovering";
}

bool is_progress_confirmed(const Job& job) {
  return compute_job_step(job) && (!is_saved_step_uncertain(job) || job.is_commit_lost);
}

bool has_training_loss(const Job& job) {
  const proto::StepSummary& summary = job.record.summary();
  // A loss of 0 is valid once a step has left its build in the summary.
  return summary.loss() != 0 || (compute_job_step(job) > 0 && !summary.build_commit().empty());
}

void require_confirmed_progress(const Job& job) {
  if (!is_progress_confirmed(job)) {
    throw_error(ErrorCode::kUnavailable, "the new leader cannot confirm the progress of job {} until {}{}{}",
                job.record.job_id(),
                compute_job_step(job) ? "workers on two machines hold its latest checkpoint"
                                      : "one of its workers reports",
                job.stall_reason.empty() ? "" : "; ", job.stall_reason);
  }
}

json report_job_progress(ClusterState& state, Job& job) {
  require_confirmed_progress(job);
  const Step step = *compute_job_step(job);
  store_partial_step(state, job, step);
  const proto::JobRecord& record = job.record;
  const proto::StepSummary& summary = record.summary();
  const json metrics = format_number_map(summary.metrics());
  const bool has_loss = has_training_loss(job);
  const bool is_fresh = !has_loss || summary.is_fresh();
  const JobReason reason = explain_job_state(state, job);
  json progress = {{"job_id", record.job_id()},
                   {"name", record.name()},
                   {"owner", record.owner()},
                   {"sweep_id", make_nullable(!record.sweep_id().empty(), record.sweep_id())},
                   {"submission_time", record.submission_time()},
                   {"state", get_job_state_name(job)},
                   {"reason", reason.text},
                   {"max_wait_seconds", make_nullable(reason.deadline != kNoDeadline,
                                                      convert_to_seconds(reason.deadline - state.now))},
                   {"generation", record.generation()},
                   {"step", step},
                   {"total_steps", job.config.steps},
                   {"saved_step", make_nullable(get_saved_step(job) >= 0, get_saved_step(job))},
                   {"archive_error", record.archive_error()},
                   {"staleness_bound", job.config.staleness},
                   {"exchange_mode", is_fresh ? "fresh" : "stale"},
                   {"guard_decision", summary.guard_decision()},
                   {"loss", make_nullable(has_loss, summary.loss())},
                   {"validation_accuracy", metrics.value("validation_accuracy", json())},
                   {"metrics", metrics},
                   {"cache_error_before_correction", summary.cache_error_before_correction()},
                   {"cache_error_after_correction", summary.cache_error_after_correction()},
                   {"workers", record.layout().partition_map().partition_count()},
                   {"requested_workers", record.requested_worker_count()},
                   {"recovery_count", record.totals().recovery_count()},
                   {"rebalance_count", record.totals().rebalance_count()},
                   {"moved_block_count", compute_job_statistics(job).moved_block_count()}};
  if (summary.has_correction()) {
    progress.update(json(format_correction_statistics(summary.correction())));
  }
  progress.update(format_model_selection(job));
  progress.update(format_scheduling(job));
  progress["exchange_reason"] =
      describe_exchange_reason(job.config, count_job_blocks(job), has_loss ? step : 0, summary);
  const DataAvailability availability = compute_job_availability(state, job);
  progress["data_state"] = get_data_state_name(availability.state);
  progress["data_error"] = availability.error;
  if (!is_job_unfinished(job) && record.reason().empty()) {
    progress["reason"] = availability.error;
  }
  progress["queue_position"] = make_nullable(progress["state"] == "queued", job.queue_position);
  progress["unresponsive_worker_count"] = list_unresponsive_workers(state, job).size();
  progress["elapsed_seconds"] = compute_job_seconds(state, job);
  progress["remaining_seconds"] = progress["reason"] == "" ? estimate_remaining_seconds(job, step) : json();
  return progress;
}

json format_partitions(const ClusterState& state, const Job& job) {
  json partitions = json::array();
  // A job that ended in the queue may have another layout than its last generation had.
  if (job.record.state() == proto::JobRecord::QUEUED ||
      std::cmp_not_equal(job.generation.partitions.size(), job.record.layout().relative_speeds_size())) {
    return partitions;
  }
  const Step job_step = compute_job_step(job).value_or(0);
  const std::vector<PartitionId> block_partitions =
      get_block_partitions(decode_partition_map(job.record.layout().partition_map()));
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const PartitionStatus& status = job.generation.partitions[partition];
    const proto::RunReport& report = status.report ? *status.report : proto::RunReport::default_instance();
    const proto::Member& member = job.record.members(static_cast<int>(partition)).member();
    const Worker* worker = find_worker(state, member.worker());
    const StragglerCause cause = job.generation.straggler_detector.get_cause(partition);
    partitions.push_back(
        {{"partition", partition},
         {"worker", member.worker()},
         {"machine", member.machine()},
         {"rack", worker == nullptr || worker->info.rack().empty() ? json() : json(worker->info.rack())},
         {"step", std::max(report.step(), job_step)},
         {"max_staleness", report.max_staleness()},
         {"busy_seconds", report.busy_seconds()},
         {"wait_seconds", report.wait_seconds()},
         {"round_trip_seconds", report.round_trip_seconds()},
         {"straggler", cause != StragglerCause::kNone},
         {"straggler_cause", make_nullable(cause != StragglerCause::kNone,
                                           cause == StragglerCause::kCompute ? "compute" : "network")},
         {"work_share", report.moves_blocks()
                            ? report.work_share()
                            : job.record.layout().relative_speeds(static_cast<int>(partition))},
         {"block_count",
          report.moves_blocks() ? report.block_count() : std::ranges::count(block_partitions, partition)},
         {"is_unresponsive", is_partition_unresponsive(state, job, status)},
         {"report_age_seconds", convert_to_seconds(get_report_age(state, job, status))}});
  }
  return partitions;
}

json format_job_summary(const ClusterState& state, const Job& job) {
  const proto::JobTotals& totals = job.record.totals();
  const proto::StepSummary& summary = job.record.summary();
  const proto::RunStatistics statistics = compute_job_statistics(job);
  return {{"job_seconds", compute_job_seconds(state, job)},
          {"step_seconds_median", statistics.step_seconds_median()},
          {"step_seconds_p99", statistics.step_seconds_p99()},
          {"build_commit", get_training_commit(summary)},
          {"block_count", count_job_blocks(job)},
          {"recovery_count", totals.recovery_count()},
          {"rebalance_count", totals.rebalance_count()},
          {"moved_block_count", statistics.moved_block_count()},
          {"loaded_block_count", statistics.loaded_block_count()},
          {"preemption_count", job.record.scheduling().preemption_count()},
          {"cache_rebuild_count", totals.cache_rebuild_count()},
          {"digest_comparable", !totals.has_numerical_change() && is_digest_comparable(summary) &&
                                    find_job_stop_reason(job) != StopReason::kReplayEnd},
          {"archive_error", job.record.archive_error()},
          {"peak_worker_memory_bytes", statistics.peak_memory_bytes()},
          {"estimated_worker_memory_bytes", get_reserved_memory_bytes(job.record.layout())},
          {"recomputes_activations",
           job.config.recompute_activations == "on" || job.record.layout().recomputes_activations()},
          {"bytes_sent", format_sent_bytes(statistics)},
          {"boundary_bytes_per_stale_step",
           format_bytes_per_step(statistics.stale_step_boundary_bytes(), statistics.stale_step_count())},
          {"boundary_bytes_per_fresh_step",
           format_bytes_per_step(statistics.fresh_step_boundary_bytes(), statistics.fresh_step_count())},
          {"phase_seconds", format_number_map(statistics.phase_seconds())},
          {"profile", format_profile(totals.profile(), statistics, compute_job_seconds(state, job))}};
}

json format_number_map(const google::protobuf::Map<std::string, double>& numbers) {
  return std::map<std::string, double>(numbers.begin(), numbers.end());
}

json format_dataset_info(const DatasetInfo& info) {
  json object = {{"checksum", info.checksum},         {"node_count", info.node_count},
                 {"edge_count", info.edge_count},     {"feature_count", info.feature_count},
                 {"output_count", info.output_count}, {"task", get_task_name(info.task)},
                 {"train_count", info.train_count},   {"validation_count", info.validation_count},
                 {"test_count", info.test_count},     {"has_edge_weights", info.has_edge_weights},
                 {"has_node_ids", info.has_node_ids}, {"label_names", info.label_names},
                 {"is_symmetric", info.is_symmetric}};
  write_optional_dataset_keys(info, object);
  return object;
}

}  // namespace halograph
