#include "coordinator/policy/scheduling_policy.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>
#include <tuple>

namespace halograph {
namespace {

constexpr double kMaxSwitchTimeShare = 0.02;
// A set-up that was slow once, as with a blocked mount, must not protect a job for days.
constexpr double kMaxTimeSliceSeconds = 12 * 3600;
// Only this many entries at the front of the queue may preempt, which bounds the time of a decision.
constexpr size_t kMaxPreemptingEntryCount = 100;
// Nor does an entry start behind this many that lack only memory, because each test visits every worker.
constexpr size_t kMaxFailedPlacementCount = 100;

class SchedulePlanner {
 public:
  SchedulePlanner(const SchedulingInput& input, const UsageMap& usage)
      : input_(input), entries_(input.entries), free_count_(input.idle_worker_count) {
    size_t cluster_worker_count = input.idle_worker_count;
    for (size_t index = 0; index < entries_.size(); ++index) {
      const SchedulingEntry& entry = entries_[index];
      cluster_worker_count += entry.phase == SchedulingPhase::kQueued ? 0 : entry.worker_count;
      if (entry.phase == SchedulingPhase::kStopping) {
        released_.push_back(index);
        free_count_ += entry.worker_count;
      }
    }
    for (const size_t index : rank_entries(usage, cluster_worker_count)) {
      const SchedulingPhase phase = entries_[index].phase;
      if (phase == SchedulingPhase::kQueued) {
        queue_.push_back(index);
      } else if (phase == SchedulingPhase::kWithinSlice || phase == SchedulingPhase::kAfterSlice) {
        preemptible_.push_back(index);
      }
    }
    std::ranges::reverse(preemptible_);
  }

  SchedulingDecision make_decision() {
    bool is_blocked = false;
    size_t idle_count = input_.idle_worker_count;
    for (const size_t index : queue_) {
      const SchedulingEntry& entry = entries_[index];
      if (!is_blocked && !has_claim_ && entry.worker_count <= idle_count && test_placement(index)) {
        idle_count -= entry.worker_count;
        decision_.started_indices.push_back(index);
        input_.start_entry(index);
        if (!count_overtake(entry)) {
          continue;
        }
      }
      if (!decision_.started_indices.empty()) {
        break;
      }
      const size_t preemption_count = decision_.preemptions.size();
      const WaitCause cause =
          is_blocked || decision_.waiting.size() >= kMaxPreemptingEntryCount || is_job_preempted(entry)
              ? WaitCause::kEarlierJob
              : claim_workers(index);
      is_blocked |= cause == WaitCause::kFairShare && has_reservation(index);
      // Without the reservation, a preempted job that ranks before this one would take its workers back.
      const bool has_preempted = decision_.preemptions.size() > preemption_count;
      decision_.waiting.push_back({index, cause, has_preempted ? kMaxOvertakeCount : entry.overtake_count});
    }
    return std::move(decision_);
  }

 private:
  bool test_placement(size_t index) {
    const bool has_memory =
        failed_placement_count_ < kMaxFailedPlacementCount && input_.has_memory(index, {});
    failed_placement_count_ += has_memory ? 0 : 1;
    return has_memory;
  }

  // Two running jobs that both lack workers must not preempt each other.
  bool is_job_preempted(const SchedulingEntry& entry) const {
    return std::ranges::any_of(decision_.preemptions,
                               [&](const auto& item) { return entries_[item.first].job_id == entry.job_id; });
  }

  bool has_reservation(size_t index) const {
    return entries_[index].phase == SchedulingPhase::kQueued &&
           entries_[index].overtake_count >= kMaxOvertakeCount;
  }

  // A projected usage includes one time slice of each earlier job of the owner, whether that runs or not. So
  // a start or a preemption does not change it, and a user's many jobs alternate with those of other users.
  std::vector<size_t> rank_entries(const UsageMap& usage, size_t cluster_worker_count) {
    const double short_allowance = input_.time_slice_seconds * static_cast<double>(cluster_worker_count);
    for (const SchedulingEntry& entry : entries_) {
      is_expedited_.push_back(entry.is_short &&
                              get_usage(usage, {entry.owner, entry.priority, true}) < short_allowance);
    }
    std::vector<size_t> order(entries_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t index) {
      return std::pair(!is_expedited_[index], entries_[index].sequence_number);
    });
    UsageMap projection = usage;
    projected_usage_.resize(entries_.size());
    for (const size_t index : order) {
      const SchedulingEntry& entry = entries_[index];
      double& worker_seconds = projection[{entry.owner, entry.priority, false}];
      projected_usage_[index] = worker_seconds;
      worker_seconds += input_.time_slice_seconds * static_cast<double>(entry.worker_count);
    }
    std::ranges::stable_sort(order, {}, [&](size_t index) {
      return std::tuple(-static_cast<int>(entries_[index].priority), !is_expedited_[index],
                        !has_reservation(index), projected_usage_[index]);
    });
    return order;
  }

  bool has_enough_workers(size_t index, const std::vector<size_t>& victims) const {
    size_t worker_count = free_count_;
    for (const size_t victim : victims) {
      worker_count += entries_[victim].worker_count;
    }
    return worker_count >= entries_[index].worker_count;
  }

  bool can_start_after(size_t index, std::vector<size_t> victims) const {
    if (!has_enough_workers(index, victims)) {
      return false;
    }
    victims.insert(victims.end(), released_.begin(), released_.end());
    return input_.has_memory(index, victims);
  }

  // Whether the victims of the entry's own priority have a higher projected usage, averaged over their
  // workers. So a small job of a light user cannot protect all other jobs from one that needs every worker.
  bool is_preemption_fair(size_t index, const std::vector<size_t>& victims) const {
    double excess_usage = 0;
    for (const size_t victim : victims) {
      if (entries_[victim].priority == entries_[index].priority) {
        excess_usage += static_cast<double>(entries_[victim].worker_count) *
                        (projected_usage_[victim] - projected_usage_[index]);
      }
    }
    return is_expedited_[index] || has_reservation(index) || excess_usage >= 0;
  }

  // Spares as many of `victims` as `is_sufficient` allows, beginning with the best rank.
  template <typename Predicate>
  static void remove_needless_victims(std::vector<size_t>& victims, const Predicate& is_sufficient) {
    for (const size_t victim : std::vector(victims.rbegin(), victims.rend())) {
      std::vector<size_t> others = victims;
      std::erase(others, victim);
      if (is_sufficient(others)) {
        victims = std::move(others);
      }
    }
  }

  std::optional<std::vector<size_t>> select_victims(size_t index, std::vector<size_t> candidates) const {
    std::erase_if(candidates, [&](size_t victim) {
      return entries_[victim].priority == entries_[index].priority &&
             entries_[victim].phase == SchedulingPhase::kWithinSlice &&
             (!is_expedited_[index] || entries_[victim].is_short);
    });
    if (!has_enough_workers(index, candidates)) {
      return std::nullopt;
    }
    std::vector<size_t> victims = candidates;
    remove_needless_victims(victims, [&](const auto& others) { return has_enough_workers(index, others); });
    if (!is_preemption_fair(index, victims) || !can_start_after(index, candidates)) {
      return std::nullopt;
    }
    if (can_start_after(index, victims)) {
      return victims;
    }
    remove_needless_victims(candidates, [&](const auto& others) { return can_start_after(index, others); });
    return is_preemption_fair(index, candidates) ? std::optional(candidates) : std::nullopt;
  }

  // Sets aside idle workers and those of stopping jobs for the entry, after preempting jobs if it may.
  WaitCause claim_workers(size_t index) {
    const SchedulingEntry& entry = entries_[index];
    std::vector<size_t> candidates = preemptible_;
    std::erase_if(candidates, [&](size_t victim) {
      const Priority priority = entries_[victim].priority;
      return priority > entry.priority || entries_[victim].job_id == entry.job_id ||
             entry.preemption_scope == PreemptionScope::kNone ||
             (entry.preemption_scope == PreemptionScope::kLowerPriorities && priority == entry.priority);
    });
    const std::optional<std::vector<size_t>> victims = select_victims(index, candidates);
    if (!victims) {
      // Only a reservation depends on the exact answer.
      const bool is_attainable =
          has_reservation(index) ? can_start_after(index, candidates) : has_enough_workers(index, candidates);
      return is_attainable ? WaitCause::kFairShare : WaitCause::kHigherPriority;
    }
    for (const size_t victim : *victims) {
      decision_.preemptions[victim] = index;
      released_.push_back(victim);
      std::erase(preemptible_, victim);
      free_count_ += entries_[victim].worker_count;
    }
    free_count_ -= entry.worker_count;
    has_claim_ = true;
    return WaitCause::kStoppingJobs;
  }

  // Returns whether a count has risen, which may change the order.
  bool count_overtake(const SchedulingEntry& started) {
    // A job of a lower priority delays it by only a checkpoint.
    const auto head = std::ranges::find_if(decision_.waiting, [&](const WaitingEntry& waiting) {
      return waiting.cause == WaitCause::kFairShare && entries_[waiting.index].priority == started.priority;
    });
    if (head == decision_.waiting.end()) {
      return false;
    }
    ++head->overtake_count;
    return true;
  }

  const SchedulingInput& input_;
  const std::vector<SchedulingEntry>& entries_;
  // By entry. A short job is expedited while its owner's recent short jobs are within their allowance.
  std::vector<bool> is_expedited_;
  std::vector<double> projected_usage_;
  std::vector<size_t> queue_;        // the best rank first
  std::vector<size_t> preemptible_;  // the worst rank first
  std::vector<size_t> released_;
  // The idle workers and those of released_, less the claimed ones.
  size_t free_count_;
  // No later entry starts after a claim, because it could take the claimed workers' memory.
  bool has_claim_ = false;
  size_t failed_placement_count_ = 0;
  SchedulingDecision decision_;
};

}  // namespace

SchedulingDecision decide_schedule(const SchedulingInput& input, const UsageMap& usage) {
  return SchedulePlanner(input, usage).make_decision();
}

double compute_time_slice_seconds(double switch_seconds, double minimum_seconds) {
  return std::max(minimum_seconds, std::min(switch_seconds / kMaxSwitchTimeShare, kMaxTimeSliceSeconds));
}

}  // namespace halograph
