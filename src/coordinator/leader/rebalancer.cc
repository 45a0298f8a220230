#include "coordinator/leader/rebalancer.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/backoff.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/scheduler.h"
#include "coordinator/leader/single_link.h"
#include "coordinator/leader/timing_sampler.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/leader/worker_request.h"
#include "exchange/schedule.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// Below this speed, a worker's fixed costs exceed what it could contribute.
constexpr double kMinimumUsefulSpeed = 0.05;

// The predicted gain must be this many times the cost, because a slowdown may end.
constexpr double kGainMargin = 2;
// Giving work back also restores the job's cut and memory headroom, so it need not repay its cost. The
// remaining steps must take this many times as long.
constexpr double kReturnMargin = 6;

std::vector<std::string> list_members(const Job& job) {
  std::vector<std::string> workers;
  for (const proto::JobMember& member : job.record.members()) {
    workers.push_back(member.member().worker());
  }
  return workers;
}

std::vector<double> list_planned_speeds(const Job& job) {
  return {job.record.layout().relative_speeds().begin(), job.record.layout().relative_speeds().end()};
}

// The pause of a move: a checkpoint, the setup and the rebuilding step take about twice the setup. Shards are
// read before the pause. The partition that loaded last waited for no other during its setup.
double estimate_pause_seconds(const Job& job) {
  double setup_seconds = job.record.totals().startup_seconds();
  for (const PartitionStatus& status : job.generation.partitions) {
    if (status.report && status.report->statistics().phase_seconds().contains("setup")) {
      setup_seconds = std::min(setup_seconds, status.report->statistics().phase_seconds().at("setup"));
    }
  }
  return 1 + 2 * setup_seconds;
}

// What the start-up passes after a cache rebuild take beyond ordinary steps (exchange/schedule.h). Together
// they send every row about once per phase, and wait for it. The first resembles the job's own first step,
// and the others send wire_bits where that one sends at least 8.
double estimate_rebuild_seconds(const Job& job) {
  const proto::RunStatistics statistics = compute_job_statistics(job);
  const double first_pass_seconds =
      std::max(0.0, statistics.first_fresh_step_seconds() - statistics.step_seconds_median());
  const uint32_t pass_count = job.record.summary().is_fresh() ? 1 : get_phase_count(job.config);
  const double size_ratio = std::min(1.0, static_cast<double>(job.config.wire_bits) / 8);
  return first_pass_seconds * (1 + (pass_count - 1) * size_ratio);
}

bool does_move_repay_cost(const Job& job, const SpeedEstimate& estimate, std::span<const double> new_speeds) {
  const std::vector<double> planned_speeds = list_planned_speeds(job);
  const double step_gain = estimate_step_gain(estimate, planned_speeds, new_speeds);
  const auto step_count = static_cast<double>(job.config.steps - compute_leading_step(job));
  const bool has_straggler = std::ranges::any_of(
      estimate.causes, [](StragglerCause cause) { return cause != StragglerCause::kNone; });
  const bool keeps_caches =
      std::ranges::equal(planned_speeds, new_speeds) ||
      keeps_block_map(job.config, job.record.layout().partition_map(), new_speeds.size());
  const double move_seconds =
      estimate_pause_seconds(job) + (keeps_caches ? 0 : estimate_rebuild_seconds(job));
  return step_gain * step_count > kGainMargin * move_seconds ||
         (!has_straggler && step_gain > 0 &&
          estimate.critical_seconds * step_count > kReturnMargin * move_seconds);
}

// Whether a worker gets a larger share, but not yet the whole one.
bool has_trial_share(const Job& job, const SpeedEstimate& estimate) {
  return !std::ranges::equal(
      estimate.speeds, list_planned_speeds(job),
      [](double speed, double planned_speed) { return speed <= planned_speed || speed == 1; });
}

// Each move doubles the wait for the next one, so a flapping worker causes few. A quiet period resets it. A
// trial share may delay every step, so that wait begins only after the move that raises or withdraws it.
void begin_optional_move(ClusterState& state, Job& job, const SpeedEstimate& estimate, Move move) {
  job.slowdown_sources.clear();
  for (PartitionId partition = 0; partition < estimate.slowdown_sources.size(); ++partition) {
    job.slowdown_sources[get_member_name(job, partition)] = estimate.slowdown_sources[partition];
  }
  const Timeouts timeouts = get_timeouts(state);
  if (state.now > job.next_move_time + timeouts.expiry) {
    job.recent_move_count = 0;
  }
  const Duration backoff = compute_backoff(timeouts.failure, timeouts.max_backoff, job.recent_move_count++);
  job.next_move_time = state.now + (has_trial_share(job, estimate) ? timeouts.failure : backoff);
  begin_move(state, job, std::move(move));
}

// Its generation continues, but no other can start on its members.
bool has_member_of_another_build(const ClusterState& state, const Job& job) {
  return !std::ranges::all_of(
      list_members(job), [&](const std::string& name) { return has_leader_build(state.workers.at(name)); });
}

// Returns whether the job has a member on a draining machine.
bool consider_drain(ClusterState& state, Job& job, const std::optional<WorkerRequest>& previous_request) {
  std::vector<std::string> workers = list_members(job);
  std::string machine;
  for (std::string& name : workers) {
    if (const std::string& candidate = state.workers.at(name).info.machine();
        is_machine_draining(state, candidate)) {
      machine = candidate;
      name.clear();
    } else if (!has_leader_build(state.workers.at(name))) {
      name.clear();
    }
  }
  if (machine.empty() || state.now < job.next_move_time) {
    return !machine.empty();
  }
  const std::string cause = fmt::format("machine {} is draining", machine);
  if (fill_vacancies(state, job, workers)) {
    begin_move(state, job, {.cause = cause, .workers = workers, .layout = job.record.layout()});
    return true;
  }
  if (has_member_of_another_build(state, job)) {
    job.drain_error = "its workers run another build than the leader, and too few upgraded ones are idle";
    return true;
  }
  Move move = make_shrinking_move(job, workers);
  const bool may_shrink = job.config.rebalance && !move.workers.empty();
  const bool can_shrink = may_shrink && job.drain_error.empty();
  if (request_workers(state, job, workers, can_shrink, previous_request)) {
    return true;
  }
  if (!can_shrink && can_run_after_drain(state, job)) {
    job.drain_error.clear();
    preempt_job_for_drain(state, job);
  } else if (may_shrink) {
    move.cause = cause;
    begin_move(state, job, std::move(move));
  } else {
    job.drain_error =
        job.config.rebalance ? "no other worker is idle" : "it has rebalance off and no spare is idle";
    return true;
  }
  job.generation.worker_request.reset();
  return true;
}

std::vector<double> list_target_speeds(const Move& move) {
  std::vector<double> speeds;
  speeds.reserve(move.targets.size());
  for (const PartitionTarget& target : move.targets) {
    speeds.push_back(target.relative_speed);
  }
  return speeds;
}

std::string describe_speed_change(const Job& job, const SpeedEstimate& estimate, PartitionId partition) {
  const StragglerCause cause = estimate.causes[partition];
  return fmt::format("worker {} {} (relative speed {:.2f})", get_member_name(job, partition),
                     cause == StragglerCause::kCompute   ? "computes slowly"
                     : cause == StragglerCause::kNetwork ? "has a slow network"
                     : estimate.speeds[partition] < 1    ? "has become faster"
                                                         : "has recovered",
                     estimate.speeds[partition]);
}

// The new worker of each partition: a stable spare for a straggler where there is one, and otherwise the
// same.
std::vector<std::string> replace_stragglers(const ClusterState& state, const Job& job,
                                            const SpeedEstimate& estimate) {
  std::vector<std::string> workers = list_members(job);
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (estimate.causes[partition] != StragglerCause::kNone) {
      workers[partition].clear();
    }
  }
  fill_vacancies(state, job, workers);
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (workers[partition].empty() || has_recent_fault(state, state.workers.at(workers[partition]))) {
      workers[partition] = get_member_name(job, partition);
    }
  }
  return workers;
}

// A worker with a slow link gives up all its shards: its halo and the all-reduce do not shrink with its
// share. One that computes slowly does so only if a reduced share did not suffice, because the leader can
// observe the recovery of a member alone. Workers that move blocks have already tried that.
bool should_leave_job(const PartitionStatus& status, StragglerCause cause, double planned_speed,
                      double speed) {
  const bool moves_blocks = status.report && status.report->moves_blocks();
  return cause == StragglerCause::kNetwork ||
         (cause == StragglerCause::kCompute &&
          (moves_blocks || (planned_speed < 1 && speed < kMinimumUsefulSpeed)));
}

Move make_straggler_move(const Job& job, const SpeedEstimate& estimate,
                         const std::vector<std::string>& workers) {
  Move move;
  std::vector<std::string> descriptions;
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    const double speed = estimate.speeds[partition];
    const double planned_speed = job.record.layout().relative_speeds(static_cast<int>(partition));
    if (speed != planned_speed) {
      descriptions.push_back(describe_speed_change(job, estimate, partition));
    }
    const bool is_spare = workers[partition] != get_member_name(job, partition);
    if (is_spare || !should_leave_job(job.generation.partitions[partition], estimate.causes[partition],
                                      planned_speed, speed)) {
      move.workers.push_back(workers[partition]);
      move.targets.push_back({partition, is_spare ? 1 : std::max(speed, kMinimumUsefulSpeed)});
    }
  }
  move.cause = fmt::format("{}", fmt::join(descriptions, ", "));
  return move;
}

bool consider_growth(ClusterState& state, Job& job, const SpeedEstimate& estimate) {
  const std::vector<std::string> members = list_members(job);
  // The scheduler gives a job the workers of an update, all at once.
  if (members.size() >= job.record.requested_worker_count() ||
      job.record.scheduling().has_requested_layout() || is_any_job_waiting_for_workers(state)) {
    return false;
  }
  Move move = make_straggler_move(job, estimate, members);
  const size_t kept_count = move.workers.size();
  const size_t added_count = job.record.requested_worker_count() - members.size();
  std::vector<std::string> spares = select_idle_workers(state, job, added_count, members);
  if (spares.empty()) {
    // Each worker needs less after the growth. This is a lower bound, and apply_move_layout tests the
    // estimate.
    const uint64_t min_bytes = get_min_memory_demand(job.record.layout()).get_bytes(members.size() - 1);
    spares = select_idle_workers(
        state, job, added_count, members,
        {.memory = MemoryDemand{min_bytes * members.size() / job.record.requested_worker_count()}});
  }
  for (const std::string& name : spares) {
    if (!has_recent_fault(state, state.workers.at(name))) {
      move.workers.push_back(name);
      move.targets.emplace_back();
    }
  }
  if (kept_count < members.size() || move.workers.size() == kept_count ||
      !does_move_repay_cost(job, estimate, list_target_speeds(move))) {
    return false;
  }
  move.cause = fmt::format("growing back to {} workers", move.workers.size());
  begin_optional_move(state, job, estimate, std::move(move));
  return true;
}

void consider_stragglers(ClusterState& state, Job& job, const SpeedEstimate& estimate) {
  const std::vector<double> planned_speeds = list_planned_speeds(job);
  if (estimate.speeds == planned_speeds) {
    return;
  }
  Move move = make_straggler_move(job, estimate, replace_stragglers(state, job, estimate));
  const std::vector<double> speeds = list_target_speeds(move);
  if (speeds.empty() || !does_move_repay_cost(job, estimate, speeds)) {
    return;
  }
  if (speeds == planned_speeds) {
    // With spares for every straggler the partition map stays, and so do the job's numbers.
    move.targets.clear();
    move.layout = job.record.layout();
  }
  move.has_slow_link = std::ranges::count(estimate.causes, StragglerCause::kNetwork) > 0;
  const bool is_speculative = is_move_speculative(job, move);
  if (is_speculative && !does_move_keep_digest(state, job, move)) {
    return;
  }
  for (const std::string& name : list_members(job)) {
    if (!is_speculative && std::ranges::count(move.workers, name) == 0) {
      move.stragglers.insert(name);
      mark_membership_changed(state);
    }
  }
  begin_optional_move(state, job, estimate, std::move(move));
}

}  // namespace

void consider_rebalance(ClusterState& state, Job& job) {
  if (job.generation.outage) {
    return;
  }
  const std::optional<WorkerRequest> previous_request = std::exchange(job.generation.worker_request, {});
  if (!is_generation_training(job) || job.record.has_cancellation()) {
    return;
  }
  sample_step_timings(state, job);
  const bool has_every_member_reported = std::ranges::all_of(
      job.generation.partitions, [](const PartitionStatus& status) { return status.report.has_value(); });
  if (job.generation.move || !has_every_member_reported || !job.stall_reason.empty() ||
      consider_drain(state, job, previous_request) || !job.config.rebalance ||
      state.now < job.next_move_time || has_member_of_another_build(state, job)) {
    return;
  }
  const SpeedEstimate estimate = job.generation.straggler_detector.estimate_speeds();
  if (!estimate.speeds.empty() && !consider_growth(state, job, estimate) &&
      are_step_timings_attributable(state, job)) {
    consider_stragglers(state, job, estimate);
  }
}

}  // namespace halograph
