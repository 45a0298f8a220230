// The participation that machines of given speeds would have, without a clock.
#pragma once

#include <deque>
#include <map>

#include "collective/all_reduce.h"
#include "training/quorum/lead_estimator.h"
#include "training/quorum/quorum.h"

namespace halograph {

// The time at which a pass that a partition starts at `start_time` ends. The unit is a normal machine's pass.
using GetFinishTime = std::function<double(PartitionId, double start_time)>;

// A ParticipationSource, of which each partition needs its own copy.
class TimingModel {
 public:
  TimingModel(QuorumShape shape, double share, GetFinishTime get_finish_time, QuorumWeights weights)
      : shape_(shape),
        share_(share),
        get_finish_time_(std::move(get_finish_time)),
        weights_(std::move(weights)) {}

  // Every partition has the same weight.
  TimingModel(QuorumShape shape, double share, GetFinishTime get_finish_time)
      : TimingModel(
            shape, share, std::move(get_finish_time),
            {std::vector<double>(shape.partition_count, 1), std::vector<double>(shape.partition_count, 1)}) {}

  // A late machine then continues at the newest weights, as in the records of release 0.2.0.
  void enable_skipped_passes() { skips_passes_ = true; }

  PlannedUpdate operator()(PartitionId partition, Step step, StepRules rules) {
    if (!rules.is_stale || machines_.empty()) {
      return restart_in_lockstep(partition, step);
    }
    const size_t group_count = choose_group_count(machines_.size());
    double close_time = 0;
    for (size_t index = 0; index < group_count; ++index) {
      close_time =
          std::max(close_time, close_group(get_part(std::span(machines_), index, group_count), step, rules));
    }
    Bytes record;
    PhaseSet own_phases;
    for (Machine& machine : machines_) {
      if (!skips_passes_ || machine.finish_time <= close_time + kReductionTime) {
        start_pass(machine, step, rules);
        own_phases = machine.partition == partition ? machine.passes.back().pass.phases : own_phases;
      }
      append_partition_entry(join_passes(machine), step, record);
    }
    Participation participation = parse_participation(record, step, shape_);
    for (Machine& machine : machines_) {
      machine.lead_estimator.observe_update(participation);
    }
    start_time_ = close_time + kReductionTime;
    return {std::move(participation.record), own_phases};
  }

 private:
  static constexpr double kReductionTime = 0.1;
  static constexpr double kGracePeriod = 0.1;

  struct SentPass {
    JoinedPass pass;
    double arrival_time = 0;
    Step row_deadline = 0;
  };

  struct Machine {
    PartitionId partition = 0;
    LeadEstimator lead_estimator;
    std::vector<Step> sent_versions;
    Step row_deadline = 0;  // of its last joined pass
    std::deque<SentPass> passes;
    double finish_time = 0;
    // Of the current step.
    double next_finish_time = 0;
    double quorum_time = 0;
    double close_time = 0;
  };

  // A start-up pass leaves each phase with the version of its last turn or a later one.
  PlannedUpdate restart_in_lockstep(PartitionId partition, Step step) {
    std::vector<Step> versions(shape_.phase_count);
    for (Step turn = std::max<Step>(step + 1 - shape_.phase_count, 0); turn <= step; ++turn) {
      versions[turn % shape_.phase_count] = turn;
    }
    machines_.clear();
    for (PartitionId index = 0; index < shape_.partition_count; ++index) {
      machines_.push_back({index, LeadEstimator(index, shape_, step + 1), versions, step + 1});
    }
    return {{}, shape_.make_scheduled_pass(partition, step).phases};
  }

  // The earliest time at which members with share_ of the group's `counts` have finished their next pass.
  double find_quorum_time(std::span<const Machine> group, const std::vector<double>& counts) const {
    std::map<double, double, std::greater<>> counts_by_finish_time;
    double total_count = 0;
    for (const Machine& machine : group) {
      counts_by_finish_time[machine.next_finish_time] += counts[machine.partition];
      total_count += counts[machine.partition];
    }
    double late_count = 0;
    for (const auto& [finish_time, count] : counts_by_finish_time) {
      late_count += count;
      if (late_count > (1 - share_) * total_count) {
        return finish_time;
      }
    }
    return counts_by_finish_time.rbegin()->first;
  }

  double close_group(std::span<Machine> group, Step step, StepRules rules) const {
    double barrier_time = 0;
    for (Machine& machine : group) {
      machine.next_finish_time =
          get_finish_time_(machine.partition, std::max(start_time_, machine.finish_time));
      barrier_time = std::max(barrier_time, machine.next_finish_time);
    }
    const double quorum_time = std::max(find_quorum_time(group, weights_.node_counts),
                                        find_quorum_time(group, weights_.training_node_counts));
    double close_time = rules.is_barrier ? barrier_time : quorum_time;
    for (const Machine& machine : group) {
      Step deadline = machine.row_deadline;
      for (const SentPass& sent : machine.passes) {
        if (std::min(deadline, sent.pass.step + shape_.get_max_lag()) <= step) {
          close_time = std::max(close_time, sent.arrival_time);
          deadline = sent.row_deadline;
        }
      }
      close_time = std::max(close_time, deadline <= step ? machine.next_finish_time : 0);
    }
    for (Machine& machine : group) {
      machine.quorum_time = quorum_time;
      machine.close_time = close_time;
    }
    return close_time;
  }

  static void start_pass(Machine& machine, Step step, StepRules rules) {
    const int64_t lead = rules.allows_late_passes ? machine.lead_estimator.get_lead() : 0;
    const PhaseSet phases = choose_sent_phases(step, lead, machine.sent_versions);
    for (const uint32_t phase : phases) {
      machine.sent_versions[phase] = step;
    }
    machine.finish_time = machine.next_finish_time;
    machine.passes.push_back(
        {{machine.partition, step, phases}, machine.finish_time, get_row_deadline(machine.sent_versions)});
  }

  static PartitionEntry join_passes(Machine& machine) {
    PartitionEntry entry = {machine.partition};
    for (; !machine.passes.empty() && machine.passes.front().arrival_time <= machine.close_time;
         machine.passes.pop_front()) {
      const SentPass& sent = machine.passes.front();
      entry.passes.push_back(sent.pass);
      const double delay = sent.arrival_time - machine.quorum_time - kGracePeriod;
      entry.delay = delay > 0 ? encode_delay(delay) : 0;
      machine.row_deadline = sent.row_deadline;
    }
    return entry;
  }

  QuorumShape shape_;
  double share_;
  GetFinishTime get_finish_time_;
  QuorumWeights weights_;
  std::vector<Machine> machines_;
  double start_time_ = 0;
  bool skips_passes_ = false;
};

}  // namespace halograph
