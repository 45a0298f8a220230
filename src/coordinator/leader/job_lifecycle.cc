#include "coordinator/leader/job_lifecycle.h"

#include <algorithm>

#include "checkpoint/piece_file.h"
#include "common/backoff.h"
#include "common/build_info.h"
#include "common/byte_count.h"
#include "common/error.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/member_capacity.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/recovery_cost.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/wait_limit.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/policy/scheduling_entry.h"
#include "training/job_map.h"
#include "training/step_summary.h"

namespace halograph {
namespace {

// A few of the workers that may return with `piece`.
std::vector<std::string> list_absent_holders(const ClusterState& state, const Job& job,
                                             const proto::Piece& piece) {
  constexpr size_t kMaxListedCount = 4;
  std::vector<std::string> names;
  for (const auto& [name, machine] : list_absent_replicas(state, job, piece)) {
    if (names.size() < kMaxListedCount) {
      names.push_back(name);
    }
  }
  return names;
}

bool has_recently_lost_holder(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  return std::ranges::any_of(piece.replicas(), [&](const proto::Replica& replica) {
    const Worker* worker = find_worker(state, replica.worker());
    return worker != nullptr && worker->status != WorkerStatus::kLive &&
           !has_lasted(state, worker->status_time, compute_wait_limit(state, job, job.record.members_size()));
  });
}

// Each attempt lasts two failure timeouts, and the second is on another machine if there is one.
bool has_undeliverable_cache(const Job& job) {
  constexpr size_t kMaxAttemptCount = 2;
  return std::ranges::any_of(job.failures.undelivered_caches,
                             [](const auto& item) { return item.second.size() >= kMaxAttemptCount; });
}

void record_numerical_changes(ClusterState& state, Job& job, const std::vector<std::string>& workers,
                              const proto::Layout& layout) {
  const proto::PartitionMap& map = layout.partition_map();
  const bool has_checkpoint = job.manifest && job.manifest->generation() > 0;
  if (!is_same_block_map(map, job.record.layout().partition_map()) ||
      (has_checkpoint && !is_same_block_map(map, job.manifest->partition_map()))) {
    change_record(state, job).mutable_totals()->set_has_numerical_change(true);
    if (job.config.blocks > 0) {
      add_job_event(
          state, job,
          fmt::format("with blocks={}, {} workers get a new block map of {} blocks, which changes the digest",
                      job.config.blocks, workers.size(), get_block_count(decode_partition_map(map))));
    }
    return;
  }
  const std::vector<PartitionId> previous_partitions =
      get_block_partitions(decode_partition_map(job.record.layout().partition_map()));
  const std::vector<PartitionId> partitions = get_block_partitions(decode_partition_map(map));
  for (BlockId block = 0; block < partitions.size(); ++block) {
    const PartitionId index = partitions[block];
    if (std::cmp_greater_equal(previous_partitions[block], job.record.members_size())) {
      continue;
    }
    const std::string& previous =
        job.record.members(static_cast<int>(previous_partitions[block])).instruction_set();
    const std::string& current = state.workers.at(workers[index]).info.instruction_set();
    if (previous != current) {
      change_record(state, job).mutable_totals()->set_has_numerical_change(true);
      add_job_event(state, job,
                    fmt::format("partition {} changes from instruction set {} to {}, which changes rounding",
                                index, previous, current));
      return;
    }
  }
}

void assign_members(ClusterState& state, Job& job, const std::vector<std::string>& workers) {
  change_record(state, job).clear_members();
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    Worker& worker = state.workers.at(workers[partition]);
    check_invariant(worker.job_id.empty(), "a new member belongs to no job");
    worker.job_id = job.record.job_id();
    worker.partition = partition;
    proto::JobMember& member = *change_record(state, job).add_members();
    *member.mutable_member() = make_member(worker);
    member.set_incarnation(worker.info.incarnation());
    member.set_instruction_set(worker.info.instruction_set());
  }
}

// Taking such a member back costs a move, and another outage if its fault returns.
void drop_excluded_members(ClusterState& state, Job& job) {
  std::vector<std::string> causes;
  for (const proto::JobMember& member : job.record.members()) {
    Worker* worker = find_worker(state, member.member().worker());
    if (worker != nullptr && worker->job_id == job.record.job_id() && worker->faults.is_excluded) {
      extend_exclusion(state, *worker);
      causes.push_back(fmt::format("{} ({})", worker->info.name(), worker->faults.cause));
    }
  }
  if (!causes.empty()) {
    add_job_event(state, job, fmt::format("excluded {}", fmt::join(causes, ", ")));
  }
}

Step estimate_survivor_step(const ClusterState& state, const Job& job,
                            const std::vector<std::string>& workers, const proto::Layout& layout) {
  const bool changes_map = !is_same_block_map(layout.partition_map(), job.record.layout().partition_map());
  const Step pending_step = is_survivor_step_expected(job) ? job.record.survivor_step() : 0;
  for (PartitionId partition = 0;
       job.record.is_generation_running() && partition < job.generation.partitions.size(); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    if (worker != nullptr && std::ranges::count(workers, worker->info.name()) > 0) {
      return std::max(pending_step, predict_survivor_step(job, changes_map));
    }
  }
  return 0;
}

void reset_generation_status(const ClusterState& state, Job& job, size_t partition_count) {
  job.generation = {.start_time = state.now,
                    .partitions = std::vector<PartitionStatus>(partition_count),
                    .commit_tracker = CommitTracker(partition_count)};
}

}  // namespace

RestorePlan plan_restore(const ClusterState& state, const Job& job, const proto::Layout& layout,
                         bool may_wait) {
  std::string error = find_cluster_storage_error(state);
  return error.empty() ? plan_piece_restore(state, job, layout, may_wait) : RestorePlan{std::move(error)};
}

std::string find_cluster_storage_error(const ClusterState& state) {
  return has_two_live_machines(state) ? describe_missing_holders(state)
                                      : "a checkpoint needs live workers on two machines whose disks accept "
                                        "writes; start a worker on another machine";
}

RestorePlan plan_piece_restore(const ClusterState& state, const Job& job, const proto::Layout& layout,
                               bool may_wait) {
  if (!job.manifest) {
    return {};
  }
  RestorePlan plan{
      .restores_caches =
          is_same_block_map(layout.partition_map(), job.manifest->partition_map()) &&
          (job.manifest->step() == 0 || job.manifest->step() != job.record.cache_rebuild_step())};
  const bool needs_caches = is_replay(job.record);
  bool is_cache_lost = !needs_caches && has_undeliverable_cache(job);
  for (const proto::Piece& piece : job.manifest->pieces()) {
    const bool is_required = is_parameter_piece(piece);
    if ((!is_required && !(plan.restores_caches && is_cache_piece(piece))) ||
        !state.replicas.get_piece_holders(job.record.job_id(), piece).empty()) {
      continue;
    }
    const std::vector<std::string> absent_holders = list_absent_holders(state, job, piece);
    const std::string error = fmt::format("no live worker holds piece {} of step {}; waiting for [{}]",
                                          piece.name(), piece.step(), fmt::join(absent_holders, ", "));
    if (is_required) {
      return {absent_holders.empty()
                  ? fmt::format("every replica of the {} of step {} is lost; submit "
                                "with --resume-from if an export or archive exists",
                                is_embeddings_piece(piece) ? "node embeddings" : "weights", piece.step())
                  : error};
    }
    is_cache_lost |=
        absent_holders.empty() || !(may_wait || needs_caches || has_recently_lost_holder(state, job, piece));
    plan.error = error;
  }
  return is_cache_lost ? RestorePlan{} : plan;
}

std::string find_restore_error(const ClusterState& state, const Job& job) {
  return plan_restore(state, job, proto::Layout(), /*may_wait=*/false).error;
}

WaitDeadline make_cache_deadline(const ClusterState& state, const Job& job, Instant time) {
  const bool can_rebuild = !is_replay(job.record) && find_restore_error(state, job).empty();
  return {can_rebuild ? time : kNoDeadline, "the job rebuilds its caches"};
}

void start_generation(ClusterState& state, Job& job, const std::vector<std::string>& workers,
                      proto::Layout layout, bool restores_caches, const std::string& cause) {
  check_invariant(workers.size() == layout.partition_map().partition_count(), "one worker per partition");
  job.generation.is_inherited = false;  // The generation rises below, so the step may fall.
  if (job.generation.outage) {
    record_recovery(state, job);
  }
  drop_excluded_members(state, job);
  change_record(state, job).set_survivor_step(estimate_survivor_step(state, job, workers, layout));
  end_generation(state, job);
  if (job.config.threads == 0) {
    change_record(state, job).set_has_automatic_threads(true);
  }
  set_job_config(state, job, resolve_config_for_workers(state, job, workers));
  record_numerical_changes(state, job, workers, layout);
  assign_members(state, job, workers);
  raise_generation(state, job);
  reset_generation_status(state, job, workers.size());
  job.generation.start_cause = cause;
  choose_recomputation(state, job, workers, layout);
  if (layout.recomputes_activations() && !job.record.layout().recomputes_activations()) {
    add_job_event(
        state, job,
        fmt::format("recomputing activations, because its workers do not have {} of free memory each",
                    format_byte_count(layout.worker_memory_bytes() + layout.activation_memory_bytes())));
  }
  proto::JobRecord& record = change_record(state, job);
  *record.mutable_layout() = std::move(layout);
  if (job.record.layout().version() != get_version()) {
    state.pending.layout_request_job_ids.push_back(job.record.job_id());
  }
  assign_member_capacities(state, job);
  record_cached_partitions(state, job);
  record.set_state(proto::JobRecord::ACTIVE);
  record.set_is_generation_running(true);
  record.mutable_scheduling()->set_accounting_time(state.wall_time);
  record.mutable_scheduling()->clear_reported_seconds();
  record.set_restores_caches(restores_caches);
  record.set_requested_checkpoint_step(0);
  job.stall_reason.clear();
  job.stall_log = {};
  job.drain_error.clear();
  job.queue_grace_period.reset();
  add_job_event(state, job,
                fmt::format("generation {} starts at step {} on {} workers: {}", job.record.generation(),
                            get_committed_step(job), workers.size(), cause));
  job.generation_index = request_job_confirmation(state, job);
  mark_members_outdated(state, job);
}

void end_generation(ClusterState& state, Job& job) {
  if (!job.record.is_generation_running()) {
    return;
  }
  cancel_move(state, job);
  if (const std::optional<Step> step = compute_job_step(job)) {
    change_record(state, job).set_minimum_step(*step);
  } else {
    raise_generation(state, job);
  }
  *change_record(state, job).mutable_totals()->mutable_statistics() = compute_job_statistics(job);
  for (const proto::JobMember& member : job.record.members()) {
    Worker* worker = find_worker(state, member.member().worker());
    if (worker != nullptr && worker->job_id == job.record.job_id()) {
      worker->job_id.clear();
      worker->partition.reset();
    }
  }
  change_record(state, job).set_is_generation_running(false);
  change_record(state, job).set_has_outage(false);
  // The last reports stay for the progress endpoint.
  job.generation = {.partitions = std::move(job.generation.partitions)};
  state.pending.is_schedule_outdated = true;
  mark_job_changed(state, job);
  mark_members_outdated(state, job);
}

void raise_generation(ClusterState& state, Job& job) {
  proto::JobRecord& record = change_record(state, job);
  record.set_generation(job.record.generation() + 1);
  record.set_minimum_step(get_committed_step(job));
  *record.mutable_summary() = job.record.committed_summary();
  job.history.erase(job.history.upper_bound(get_committed_step(job)), job.history.end());
}

void abort_generation(ClusterState& state, Job& job) {
  cancel_move(state, job);
  *change_record(state, job).mutable_totals()->mutable_statistics() = compute_job_statistics(job);
  raise_generation(state, job);
  std::optional<Outage> outage = std::move(job.generation.outage);
  reset_generation_status(state, job, job.record.members_size());
  job.generation.outage = std::move(outage);
  for (proto::JobMember& member : *change_record(state, job).mutable_members()) {
    member.clear_incarnation();
  }
  mark_job_changed(state, job);
  mark_members_outdated(state, job);
}

void requeue_job(ClusterState& state, Job& job) {
  end_generation(state, job);
  change_record(state, job).set_state(proto::JobRecord::QUEUED);
  change_record(state, job).set_overtake_count(kMaxOvertakeCount);
  job.queue_grace_period.emplace(state);
  state.pending.is_schedule_outdated = true;
  mark_job_changed(state, job);
}

void enqueue_job(ClusterState& state, Job& job, Instant request_time) {
  proto::JobRecord& record = change_record(state, job);
  record.set_state(proto::JobRecord::QUEUED);
  record.clear_reason();
  record.set_first_generation(job.record.generation() + 1);
  if (job.record.first_sequence_number() == 0) {
    record.set_first_sequence_number(job.record.submission_sequence_number());
  }
  record.set_submission_sequence_number(take_sequence_number(state));
  record.set_queue_time(state.wall_time - convert_to_seconds(state.now - request_time));
  job.queue_time = request_time;
  job.queue_grace_period.reset();
  record.clear_overtake_count();
  proto::JobScheduling& scheduling = *record.mutable_scheduling();
  scheduling.clear_run_seconds();
  scheduling.clear_slice_run_seconds();
  scheduling.clear_preemptor_job_id();
  job.failures = {};
  job.failed_placements = {};
  job.dataset_comparison = {};
  job.generation = {};
  state.pending.is_schedule_outdated = true;
  mark_job_changed(state, job);
}

void finish_job(ClusterState& state, Job& job, proto::JobRecord::State final_state,
                const std::string& reason) {
  end_generation(state, job);
  proto::JobRecord& record = change_record(state, job);
  record.set_state(final_state);
  record.clear_cancellation();
  // A cancelled job is what an export or a resumption finds. A failed one keeps the step that shows its
  // failure.
  if (final_state == proto::JobRecord::CANCELLED &&
      std::max(record.minimum_step(), compute_leading_step(job)) > get_committed_step(job)) {
    raise_generation(state, job);
    for (PartitionStatus& status : job.generation.partitions) {
      if (status.report) {
        status.report->set_step(get_committed_step(job));
      }
    }
  }
  // Only a saved model can be the best one.
  proto::StepSummary& summary = *record.mutable_summary();
  if (job.record.has_committed_summary()) {
    summarize_model_state(job.record.committed_summary(), summary);
  } else {
    summary.clear_best_step();
    summary.clear_best_metrics();
  }
  record.set_reason(abbreviate_text(reason, kMaxReasonBytes));
  proto::JobTotals& totals = *record.mutable_totals();
  totals.set_job_seconds(totals.job_seconds() + convert_to_seconds(state.now - job.queue_time));
  job.stall_reason.clear();
  job.stall_log = {};
  if (final_state == proto::JobRecord::SUCCEEDED) {
    // The saved model piece has the whole history, so the leader need not keep it in memory.
    job.history.clear();
    job.history_step = -1;
    clear_completed_replay(state, job);
  }
  add_job_event(state, job,
                final_state == proto::JobRecord::SUCCEEDED
                    ? fmt::format("succeeded after {:.3f} s", totals.job_seconds())
                : final_state == proto::JobRecord::FAILED ? "failed: " + reason
                                                          : reason);
  mark_job_changed(state, job);
}

Step request_checkpoint(ClusterState& state, Job& job) {
  change_record(state, job).set_requested_checkpoint_step(compute_leading_step(job) + 1);
  mark_job_changed(state, job);
  mark_members_outdated(state, job);
  return job.record.requested_checkpoint_step();
}

void set_stall_reason(ClusterState& state, Job& job, const std::string& reason,
                      const WaitDeadline& deadline) {
  constexpr size_t kMaxChangedJobCount = 100;
  job.stall_deadline = deadline;
  StallLog& log = job.stall_log;
  const bool was_stalled = !std::exchange(job.stall_reason, abbreviate_text(reason, kMaxReasonBytes)).empty();
  const bool is_queued = job.record.state() == proto::JobRecord::QUEUED;
  // One lost worker may stall the whole queue. The scheduler repeats its calls, so those events can wait.
  if (job.stall_reason == log.logged_reason ||
      (is_queued && state.pending.changed_job_ids.size() >= kMaxChangedJobCount) ||
      (was_stalled && !reason.empty() && state.now < log.next_event_time)) {
    return;
  }
  const Timeouts timeouts = get_timeouts(state);
  log.logged_reason = job.stall_reason;
  log.next_event_time =
      state.now + compute_backoff(timeouts.keep_alive, timeouts.max_backoff, log.event_count++);
  if (reason.empty()) {
    log = {};
  }
  add_job_event(state, job, reason.empty() ? "no longer stalled" : "stalled: " + reason);
}

void begin_move(ClusterState& state, Job& job, Move move) {
  for (const std::string& name : move.workers) {
    state.workers.at(name).job_id = job.record.job_id();
  }
  move.sequence_number = take_sequence_number(state);
  move.phase_start_time = state.now;
  if (move.targets.empty()) {
    move.phase = Move::Phase::kPreparing;
  } else {
    state.pending.layout_request_job_ids.push_back(job.record.job_id());
  }
  add_job_event(state, job, "preparing a move: " + move.cause);
  job.generation.move = std::move(move);
  mark_members_outdated(state, job);
}

void cancel_move(ClusterState& state, Job& job) {
  if (!job.generation.move) {
    return;
  }
  for (const std::string& name : job.generation.move->workers) {
    Worker* worker = find_worker(state, name);
    if (worker != nullptr && worker->job_id == job.record.job_id() && !worker->partition) {
      worker->job_id.clear();
    }
  }
  mark_members_outdated(state, job);
  job.generation.move.reset();
  state.pending.is_schedule_outdated = true;
}

const Worker* find_member_process(const ClusterState& state, const Job& job, PartitionId partition) {
  const proto::JobMember& member = job.record.members(static_cast<int>(partition));
  const Worker* worker = find_worker(state, member.member().worker());
  const bool is_same_process = worker != nullptr && worker->info.incarnation() == member.incarnation() &&
                               worker->job_id == job.record.job_id();
  return is_same_process ? worker : nullptr;
}

bool has_recent_report(const ClusterState& state, const Job& job, PartitionId partition) {
  const std::vector<PartitionStatus>& partitions = job.generation.partitions;
  return partition < partitions.size() && partitions[partition].report &&
         !has_lasted(state, partitions[partition].report_time, get_timeouts(state).report) &&
         find_member_process(state, job, partition) != nullptr;
}

}  // namespace halograph
