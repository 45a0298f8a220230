// Forty users share 64 workers for two weeks, under the scheduling policy and under that of release 0.3.0.
// The test prints the figures of docs/operations/sharing.md.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/random.h"
#include "coordinator/policy/scheduling_policy.h"

namespace halograph {
namespace {

using enum SchedulingPhase;

constexpr size_t kWorkerCount = 64;
constexpr int kUserCount = 40;
constexpr int kFloodingUser = 0;
constexpr double kHour = 3600;
constexpr double kArrivalSeconds = 14 * 24 * kHour;
constexpr double kTickSeconds = 30;
constexpr double kTimeSliceSeconds = 1800;
// Of a start and of a stop, during which a job holds its workers and computes nothing.
constexpr double kSetupSeconds = 30;
constexpr double kSaveSeconds = 30;

struct SimulatedJob {
  SchedulingEntry entry;
  int user = 0;
  double submission_time = 0;
  double remaining_seconds = 0;
  double overhead_seconds = 0;  // left of the present start or stop
  double slice_run_seconds = 0;
  bool keeps_slice = false;
  double first_wait_seconds = -1;
};

// User 0 submits 300 jobs at once. User u of the others submits one job, and more at a rate proportional to
// 1 / u, for at least `load` times the cluster in all. Each of those jobs has one export.
std::vector<SimulatedJob> draw_jobs(uint64_t seed, double load) {
  uint64_t draw_count = 0;
  const auto draw_unit = [&] { return double{convert_to_unit_interval(hash_keys(seed, draw_count++))}; };
  std::vector<SimulatedJob> jobs;
  const auto add_job = [&](int user, size_t worker_count, double time, double seconds, bool is_short) {
    jobs.push_back({{.job_id = std::to_string(jobs.size()),
                     .owner = std::to_string(user),
                     .worker_count = worker_count,
                     .is_short = is_short},
                    user,
                    time,
                    seconds});
  };
  for (int index = 0; index < 300; ++index) {
    add_job(kFloodingUser, 16, 0, 4 * kHour, false);
  }
  double demand = 0;
  for (int number = 1; number < kUserCount || demand < load * kWorkerCount * kArrivalSeconds; ++number) {
    const int user = number < kUserCount ? number : static_cast<int>(std::pow(kUserCount, draw_unit()));
    const size_t worker_count = size_t{1} << static_cast<int>(7 * draw_unit());
    const double seconds = kHour / 6 * std::pow(6 * 72, draw_unit());  // 10 minutes to 3 days
    add_job(user, worker_count, kArrivalSeconds * draw_unit(), seconds, false);
    add_job(user, worker_count, kArrivalSeconds * draw_unit(), kTickSeconds, true);
    demand += static_cast<double>(worker_count) * seconds;
  }
  std::ranges::stable_sort(jobs, {}, &SimulatedJob::submission_time);
  for (size_t index = 0; index < jobs.size(); ++index) {
    jobs[index].entry.sequence_number = index;
  }
  return jobs;
}

// The worker-seconds are those of the two weeks. The waits cover every job.
struct SimulationResult {
  std::vector<double> computed_worker_seconds = std::vector<double>(kUserCount);
  // What each user would have computed with equal shares of divisible workers, up to each user's demand.
  std::vector<double> fair_worker_seconds = std::vector<double>(kUserCount);
  double slice_switch_worker_seconds = 0;
  double short_switch_worker_seconds = 0;
  // The longest time for which a user had a queued job and no running one.
  double longest_user_wait_seconds = 0;
  // Until the first start, sorted, without the flooding user.
  std::vector<double> training_waits;
  std::vector<double> short_waits;
  size_t unfinished_job_count = 0;
};

class QueueSimulation {
 public:
  explicit QueueSimulation(std::vector<SimulatedJob> jobs) : jobs_(std::move(jobs)) {}

  SimulationResult run_policy(bool is_previous_policy) {
    auto arrival = jobs_.begin();
    for (int tick = 0; time_ < 4 * kArrivalSeconds; time_ = ++tick * kTickSeconds) {
      for (; arrival != jobs_.end() && arrival->submission_time <= time_; ++arrival) {
        unfinished_.push_back(&*arrival);
        has_changed_ = true;
      }
      // Without an event only the usage changes, and slowly.
      if (std::exchange(has_changed_, false) || tick % 20 == 0) {
        account_interval();
        is_previous_policy ? apply_previous_policy() : apply_policy();
        input_ = make_input();
      }
      advance_jobs();
    }
    for (const SimulatedJob& job : jobs_) {
      if (job.user != kFloodingUser) {
        (job.entry.is_short ? result_.short_waits : result_.training_waits).push_back(job.first_wait_seconds);
      }
    }
    std::ranges::sort(result_.training_waits);
    std::ranges::sort(result_.short_waits);
    result_.unfinished_job_count = unfinished_.size();
    return result_;
  }

 private:
  SchedulingInput make_input() const {
    SchedulingInput input{.idle_worker_count = idle_count_, .time_slice_seconds = kTimeSliceSeconds};
    for (const SimulatedJob* job : unfinished_) {
      input.entries.push_back(job->entry);
    }
    return input;
  }

  void start_job(SimulatedJob& job) {
    job.entry.phase = kWithinSlice;
    job.entry.overtake_count = 0;
    job.overhead_seconds = kSetupSeconds;
    job.first_wait_seconds =
        job.first_wait_seconds < 0 ? time_ - job.submission_time : job.first_wait_seconds;
    idle_count_ -= job.entry.worker_count;
    last_start_numbers_[job.user] = ++start_count_;
  }

  void apply_policy() {
    for (bool has_started = true; has_started;) {
      const SchedulingDecision decision = decide_schedule(make_input(), usage_);
      for (const auto& [victim, preemptor] : decision.preemptions) {
        SimulatedJob& job = *unfinished_[victim];
        const bool is_for_short_job = unfinished_[preemptor]->entry.is_short;
        job.keeps_slice = is_for_short_job && job.entry.phase == kWithinSlice;
        job.entry.phase = kStopping;
        job.overhead_seconds = kSaveSeconds;
        const double switch_worker_seconds =
            (kSaveSeconds + kSetupSeconds) * static_cast<double>(job.entry.worker_count);
        if (is_for_short_job) {
          usage_[{unfinished_[preemptor]->entry.owner, Priority::kNormal, true}] += switch_worker_seconds;
        }
        (is_for_short_job ? result_.short_switch_worker_seconds : result_.slice_switch_worker_seconds) +=
            time_ < kArrivalSeconds ? switch_worker_seconds : 0;
      }
      for (const WaitingEntry& waiting : decision.waiting) {
        unfinished_[waiting.index]->entry.overtake_count = waiting.overtake_count;
      }
      has_started = !decision.started_indices.empty();
      for (const size_t index : decision.started_indices) {
        start_job(*unfinished_[index]);
      }
    }
  }

  // Users take turns, the one with the earliest last start first. No job is preempted, and none is overtaken
  // more than kMaxOvertakeCount times.
  void apply_previous_policy() {
    std::vector<std::pair<std::tuple<bool, int, int>, SimulatedJob*>> queue;
    std::vector<int> job_counts(kUserCount);
    for (SimulatedJob* job : unfinished_) {
      if (job->entry.phase == kQueued) {
        queue.emplace_back(std::tuple(job->entry.overtake_count < kMaxOvertakeCount, job_counts[job->user]++,
                                      last_start_numbers_[job->user]),
                           job);
      }
    }
    std::ranges::stable_sort(queue, {}, [](const auto& item) { return item.first; });
    std::vector<SchedulingEntry*> waiting;
    bool is_blocked = false;
    for (const auto& [turn, job] : queue) {
      if (is_blocked || job->entry.worker_count > idle_count_) {
        waiting.push_back(&job->entry);
        is_blocked |= job->entry.overtake_count >= kMaxOvertakeCount;
        continue;
      }
      start_job(*job);
      for (SchedulingEntry* entry : waiting) {
        is_blocked |= ++entry->overtake_count >= kMaxOvertakeCount;
      }
    }
  }

  // Covers the time since the previous decision, whose outcome is input_.
  void account_interval() {
    const double seconds = time_ - std::exchange(decision_time_, time_);
    accumulate_usage(usage_, input_.entries, input_.idle_worker_count, seconds, kTimeSliceSeconds);
    std::vector<double> demands(kUserCount);
    std::vector<bool> is_running(kUserCount);
    for (const SchedulingEntry& entry : input_.entries) {
      const int user = jobs_[entry.sequence_number].user;
      demands[user] += static_cast<double>(entry.worker_count);
      is_running[user] = is_running[user] || entry.phase != kQueued;
    }
    std::vector<int> users(kUserCount);
    std::iota(users.begin(), users.end(), 0);
    std::ranges::sort(users, {}, [&](int user) { return demands[user]; });
    double free_count = time_ <= kArrivalSeconds ? kWorkerCount : 0;
    for (int rank = 0; rank < kUserCount; ++rank) {
      const int user = users[rank];
      const double share = std::min(demands[user], free_count / (kUserCount - rank));
      free_count -= share;
      result_.fair_worker_seconds[user] += share * seconds;
      user_waits_[user] = demands[user] > 0 && !is_running[user] ? user_waits_[user] + seconds : 0;
      result_.longest_user_wait_seconds = std::max(result_.longest_user_wait_seconds, user_waits_[user]);
    }
  }

  void advance_jobs() {
    for (SimulatedJob* job : unfinished_) {
      if (job->entry.phase != kQueued) {
        advance_job(*job);
      }
    }
    std::erase_if(unfinished_, [](const SimulatedJob* job) { return job->remaining_seconds <= 0; });
  }

  void advance_job(SimulatedJob& job) {
    SchedulingEntry& entry = job.entry;
    const SchedulingPhase previous_phase = entry.phase;
    job.slice_run_seconds += kTickSeconds;
    if (job.overhead_seconds > 0) {
      job.overhead_seconds -= kTickSeconds;
    } else {
      job.remaining_seconds -= kTickSeconds;
      result_.computed_worker_seconds[job.user] +=
          time_ < kArrivalSeconds ? kTickSeconds * static_cast<double>(entry.worker_count) : 0;
    }
    if (job.remaining_seconds <= 0 || (entry.phase == kStopping && job.overhead_seconds <= 0)) {
      idle_count_ += entry.worker_count;
      entry.phase = kQueued;
      entry.overtake_count = job.keeps_slice ? kMaxOvertakeCount : 0;
      job.slice_run_seconds = job.keeps_slice ? job.slice_run_seconds : 0;
    } else if (entry.phase == kWithinSlice &&
               job.slice_run_seconds >=
                   compute_time_slice_seconds(kSetupSeconds + kSaveSeconds, kTimeSliceSeconds)) {
      entry.phase = kAfterSlice;
    }
    has_changed_ |= entry.phase != previous_phase;
  }

  std::vector<SimulatedJob> jobs_;
  std::vector<SimulatedJob*> unfinished_;
  double time_ = 0;
  double decision_time_ = 0;
  bool has_changed_ = false;
  size_t idle_count_ = kWorkerCount;
  SchedulingInput input_;
  UsageMap usage_;
  int start_count_ = 0;
  std::vector<int> last_start_numbers_ = std::vector<int>(kUserCount);
  std::vector<double> user_waits_ = std::vector<double>(kUserCount);
  SimulationResult result_;
};

double get_percentile(const std::vector<double>& sorted_values, size_t percent) {
  return sorted_values.at((sorted_values.size() - 1) * percent / 100);
}

double convert_to_percent(double worker_seconds) {
  return 100 * worker_seconds / (kWorkerCount * kArrivalSeconds);
}

double compute_utilization_percent(const SimulationResult& result) {
  return convert_to_percent(
      std::reduce(result.computed_worker_seconds.begin(), result.computed_worker_seconds.end()));
}

// The part of the computed time that would have to go to other users for proportions as in the fair shares.
double compute_misallocated_percent(const SimulationResult& result) {
  const double computed =
      std::reduce(result.computed_worker_seconds.begin(), result.computed_worker_seconds.end());
  const double fair = std::reduce(result.fair_worker_seconds.begin(), result.fair_worker_seconds.end());
  double share = 0;
  for (int user = 0; user < kUserCount; ++user) {
    share += std::max(
        0.0, result.computed_worker_seconds[user] / computed - result.fair_worker_seconds[user] / fair);
  }
  return 100 * share;
}

void print_result(std::string_view name, const SimulationResult& result) {
  fmt::print(
      "{}: utilization {:.1f}%, switching {:.2f}% for slices and {:.2f}% for exports, wait p50 {:.2f} h and "
      "p99 "
      "{:.1f} h, export wait p50 {:.0f} s and p99 {:.0f} s, longest user wait {:.1f} h, misallocated "
      "{:.1f}%\n"
      "  percent of the cluster by user, computed/fair:",
      name, compute_utilization_percent(result), convert_to_percent(result.slice_switch_worker_seconds),
      convert_to_percent(result.short_switch_worker_seconds),
      get_percentile(result.training_waits, 50) / kHour, get_percentile(result.training_waits, 99) / kHour,
      get_percentile(result.short_waits, 50), get_percentile(result.short_waits, 99),
      result.longest_user_wait_seconds / kHour, compute_misallocated_percent(result));
  for (int user = 0; user < kUserCount; ++user) {
    fmt::print(" {:.1f}/{:.1f}", convert_to_percent(result.computed_worker_seconds[user]),
               convert_to_percent(result.fair_worker_seconds[user]));
  }
  fmt::print("\n");
}

// The seed, and the load without the flood.
class FairShareSimulationTest : public testing::TestWithParam<std::tuple<int, double>> {};

TEST_P(FairShareSimulationTest, FloodStarvesNoUser) {
  const auto [seed, load] = GetParam();
  const std::vector<SimulatedJob> jobs = draw_jobs(seed, load);
  const SimulationResult previous = QueueSimulation(jobs).run_policy(/*is_previous_policy=*/true);
  const SimulationResult result = QueueSimulation(jobs).run_policy(/*is_previous_policy=*/false);
  fmt::print("seed {}, load {}, {} jobs\n", seed, load, jobs.size());
  print_result("release 0.3.0", previous);
  print_result("fair shares", result);

  EXPECT_EQ(result.unfinished_job_count, 0);
  EXPECT_LT(result.longest_user_wait_seconds, 48 * kHour);
  EXPECT_LT(get_percentile(result.training_waits, 50), get_percentile(previous.training_waits, 50));
  EXPECT_LT(result.short_waits.back(), kTimeSliceSeconds / 6);
  EXPECT_LT(convert_to_percent(result.slice_switch_worker_seconds), 2);
  EXPECT_GT(compute_utilization_percent(result), compute_utilization_percent(previous));
  EXPECT_LT(compute_misallocated_percent(result), compute_misallocated_percent(previous));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FairShareSimulationTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(0.7, 1.2)));

}  // namespace
}  // namespace halograph
