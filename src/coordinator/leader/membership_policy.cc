#include "coordinator/leader/membership_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/arithmetic.h"
#include "coordinator/leader/holder_selection.h"
#include "coordinator/leader/membership_change.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/scheduler.h"
#include "coordinator/leader/single_link.h"
#include "coordinator/leader/timing_sampler.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/leader/worker_request.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// The predicted gain of a replacement must be this many times its cost, because a slowdown may end.
constexpr double kGainMargin = 2;
// Growing back also restores the job's memory headroom, so it need not repay its cost. The remaining steps
// must take this many times as long.
constexpr double kGrowthMargin = 6;

// Whether the job trains, and the leader knows all its members and their builds.
bool can_begin_change(const Job& job) {
  return get_job_phase(job) == JobPhase::kTraining && job.stall_reason.empty() &&
         std::ranges::all_of(job.generation.partitions,
                             [](const PartitionStatus& status) { return status.report.has_value(); });
}

// Its generation continues, but no other can start on its members.
bool has_member_of_another_build(const ClusterState& state, const Job& job) {
  return !std::ranges::all_of(list_member_names(job), [&](const std::string& name) {
    return has_leader_build(state.workers.at(name));
  });
}

// The members that stay, by partition. If any leaves, so do those that no next generation could use.
struct Departures {
  std::vector<std::string> workers;
  std::string draining_machine;
  std::vector<std::string> exiting_workers;
};

Departures find_departures(const ClusterState& state, const Job& job) {
  Departures departures{list_member_names(job)};
  for (std::string& name : departures.workers) {
    const Worker& worker = state.workers.at(name);
    if (worker.is_shutting_down) {
      departures.exiting_workers.push_back(name);
    } else if (is_machine_draining(state, worker.info.machine())) {
      departures.draining_machine = worker.info.machine();
    }
    if (!is_worker_in_service(state, worker) || !has_leader_build(worker)) {
      name.clear();
    }
  }
  return departures;
}

// If it fails, the members save a checkpoint and exit, and the job recovers from it. That is also the faster
// way if most of them leave, as at the end of an allocation.
JobEdits plan_handover(const ClusterState& state, const Job& job, Departures departures) {
  std::vector<std::string>& workers = departures.workers;
  const bool has_spares = fill_vacancies(state, job, workers);
  const bool can_shrink = job.config.rebalance && !has_member_of_another_build(state, job) &&
                          2 * std::ranges::count(workers, "") < std::ssize(workers);
  if (job.generation.has_failed_handover || !(has_spares || can_shrink)) {
    return {job_edit::SetWorkerRequest{}, job_edit::SetHandover{false}};
  }
  if (may_further_shutdowns_follow(state)) {
    return {job_edit::SetWorkerRequest{}, job_edit::SetHandover{true}};
  }
  // A preemption may take longer than the member has.
  if (const WorkerRequest request = make_worker_request(state, job, workers, /*can_shrink=*/true);
      !has_spares && request.is_open()) {
    return {job_edit::SetWorkerRequest{request},
            job_edit::SetHandover{request.status == WorkerRequest::Status::kPending}};
  }
  const size_t other_count = departures.exiting_workers.size() - 1;
  std::string description = fmt::format("worker {} is shutting down{}", departures.exiting_workers.front(),
                                        other_count > 0 ? fmt::format(" with {} more", other_count) : "");
  return {job_edit::SetHandover{true},
          job_edit::BeginChange{make_membership_change(job, MembershipChange::Cause::kDeparture,
                                                       std::move(description), workers)}};
}

JobEdits plan_drain(const ClusterState& state, const Job& job, Departures departures) {
  std::vector<std::string>& workers = departures.workers;
  const bool has_spares = fill_vacancies(state, job, workers);
  const job_edit::BeginChange begin_change{
      make_membership_change(job, MembershipChange::Cause::kDeparture,
                             fmt::format("machine {} is draining", departures.draining_machine), workers)};
  if (has_spares) {
    return {begin_change};
  }
  if (has_member_of_another_build(state, job)) {
    return {job_edit::SetWorkerRequest{},
            job_edit::SetDrainError{
                "its workers run another build than the leader, and too few upgraded ones are idle"}};
  }
  const bool may_shrink = job.config.rebalance && !begin_change.change.workers.empty();
  const bool can_shrink = may_shrink && job.drain_error.empty();
  const WorkerRequest request = make_worker_request(state, job, workers, can_shrink);
  if (request.is_open()) {
    return {job_edit::SetWorkerRequest{request}};
  }
  if (!can_shrink && can_run_after_drain(state, job)) {
    return {job_edit::SetWorkerRequest{}, job_edit::SetDrainError{}, job_edit::PreemptJob{}};
  }
  if (may_shrink) {
    return {begin_change};
  }
  return {job_edit::SetWorkerRequest{request},
          job_edit::SetDrainError{job.config.rebalance ? "no other worker is idle"
                                                       : "it has rebalance off and no spare is idle"}};
}

double count_remaining_steps(const Job& job) {
  return static_cast<double>(job.config.steps - compute_leading_step(job));
}

// A checkpoint and a start take about twice a warm start-up.
double estimate_change_seconds(const Job& job) { return 1 + 2 * job.record.totals().warm_startup_seconds(); }

// The factor by which the blocks of `leaving_count` members lengthen the others' steps.
double estimate_shrink_factor(const Job& job, size_t leaving_count) {
  const size_t block_count = get_block_count(decode_partition_map(job.record.layout().partition_map()));
  const size_t member_count = job.generation.partitions.size();
  size_t max_block_count = divide_rounding_up(block_count, member_count);
  for (const PartitionStatus& status : job.generation.partitions) {
    max_block_count = std::max<size_t>(max_block_count, status.report ? status.report->block_count() : 0);
  }
  return std::max(1.0, static_cast<double>(divide_rounding_up(block_count, member_count - leaving_count)) /
                           static_cast<double>(max_block_count));
}

// The new worker of each partition: a stable spare for a straggler, or else none.
std::vector<std::string> replace_stragglers(const ClusterState& state, const Job& job,
                                            std::span<const StragglerCause> causes) {
  std::vector<std::string> workers = list_member_names(job);
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (causes[partition] != StragglerCause::kNone) {
      workers[partition].clear();
    }
  }
  fill_vacancies(state, job, workers);
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    std::string& name = workers[partition];
    if (causes[partition] != StragglerCause::kNone && !name.empty() &&
        has_recent_fault(state, state.workers.at(name))) {
      name.clear();
    }
  }
  return workers;
}

JobEdits plan_replacement(const ClusterState& state, const Job& job) {
  const StragglerReport report = job.generation.straggler_detector.find_hopeless_partitions();
  if (report.causes.empty() || !are_step_timings_attributable(state, job)) {
    return {};
  }
  const std::vector<std::string> workers = replace_stragglers(state, job, report.causes);
  const size_t leaving_count = std::ranges::count(workers, "");
  if (leaving_count == workers.size() ||
      (report.step_seconds - report.healthy_step_seconds * estimate_shrink_factor(job, leaving_count)) *
              count_remaining_steps(job) <=
          kGainMargin * estimate_change_seconds(job)) {
    return {};
  }
  std::vector<std::string> descriptions;
  std::set<std::string> stragglers;
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (const StragglerCause cause = report.causes[partition]; cause != StragglerCause::kNone) {
      stragglers.insert(get_member_name(job, partition));
      descriptions.push_back(
          fmt::format("worker {} {} (relative speed {:.2f})", get_member_name(job, partition),
                      cause == StragglerCause::kCompute ? "computes slowly" : "has a slow network",
                      report.healthy_step_seconds / report.step_seconds));
    }
  }
  MembershipChange change = make_membership_change(job, MembershipChange::Cause::kStraggler,
                                                   fmt::format("{}", fmt::join(descriptions, ", ")), workers);
  change.has_slow_link = std::ranges::count(report.causes, StragglerCause::kNetwork) > 0;
  if (!is_change_speculative(job, change)) {
    change.stragglers = std::move(stragglers);
  } else if (!does_change_keep_digest(state, job, change)) {
    return {};
  }
  return {job_edit::BeginChange{std::move(change)}};
}

std::vector<std::string> select_further_workers(const ClusterState& state, const Job& job) {
  const std::vector<std::string> members = list_member_names(job);
  const size_t added_count = job.record.requested_worker_count() - members.size();
  std::vector<std::string> spares = select_idle_workers(state, job, added_count, members);
  if (spares.empty()) {
    // Each worker needs less after the growth. This is a lower bound, and apply_change_layout tests the
    // estimate.
    const uint64_t min_bytes = get_min_memory_demand(job.record.layout()).get_bytes(members.size() - 1);
    spares = select_idle_workers(
        state, job, added_count, members,
        {.memory = MemoryDemand{min_bytes * members.size() / job.record.requested_worker_count()}});
  }
  std::erase_if(spares,
                [&](const std::string& name) { return has_recent_fault(state, state.workers.at(name)); });
  return spares;
}

JobEdits plan_growth(const ClusterState& state, const Job& job) {
  // The scheduler gives a job the workers of an update, all at once.
  if (job.generation.partitions.size() >= job.record.requested_worker_count() ||
      job.record.scheduling().has_requested_layout() || is_any_job_waiting_for_workers(state)) {
    return {};
  }
  const std::vector<std::string> spares = select_further_workers(state, job);
  if (spares.empty() || job.generation.straggler_detector.get_step_seconds() * count_remaining_steps(job) <=
                            kGrowthMargin * estimate_change_seconds(job)) {
    return {};
  }
  MembershipChange change{.cause = MembershipChange::Cause::kGrowth, .workers = list_member_names(job)};
  for (PartitionId partition = 0; partition < change.workers.size(); ++partition) {
    change.targets.push_back({partition});
  }
  std::ranges::copy(spares, std::back_inserter(change.workers));
  change.targets.resize(change.workers.size());
  change.description = fmt::format("growing back to {} workers", change.workers.size());
  return {job_edit::BeginChange{std::move(change)}};
}

}  // namespace

JobEdits plan_departures(const ClusterState& state, const Job& job) {
  Departures departures = find_departures(state, job);
  const bool has_exiting_member = !departures.exiting_workers.empty();
  if (!can_begin_change(job)) {
    // A change has no worker that is shutting down, so it serves as their handover.
    return {job_edit::SetWorkerRequest{}, job_edit::SetHandover{has_exiting_member && job.generation.change}};
  }
  if (has_exiting_member) {
    return plan_handover(state, job, std::move(departures));
  }
  if (departures.draining_machine.empty() || state.now < job.next_change_time) {
    return {job_edit::SetWorkerRequest{}};
  }
  return plan_drain(state, job, std::move(departures));
}

JobEdits plan_optional_change(const ClusterState& state, const Job& job) {
  if (!can_begin_change(job) || !job.config.rebalance || state.now < job.next_change_time ||
      std::ranges::count(find_departures(state, job).workers, "") > 0) {
    return {};
  }
  const JobEdits edits = plan_replacement(state, job);
  return edits.empty() ? plan_growth(state, job) : edits;
}

}  // namespace halograph
