#include "coordinator/policy/round_aggregator.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "common/median.h"
#include "common/profile_parameters.h"

namespace halograph {
namespace {

using proto::Round;

constexpr int kMaxListedWorkerCount = 5;
// All-reduces between two calibrations of the offsets.
constexpr uint64_t kCalibrationInterval = 16;

template <typename Range>
auto sum_values(const Range& values) {
  return std::reduce(values.begin(), values.end());
}

double get_busy_seconds(const ActivitySeconds& seconds) {
  return sum_values(seconds) - seconds[Round::WAITING_FOR_ROWS] - seconds[Round::WAITING_FOR_WORKERS];
}

void scale_to_total(ActivitySeconds& seconds, double total_seconds) {
  const double sum = sum_values(seconds);
  for (double& value : seconds) {
    value = sum > 0 ? value * total_seconds / sum : 0;
  }
}

void add_seconds(const ActivitySeconds& seconds, google::protobuf::RepeatedField<double>& totals) {
  totals.Resize(Round::Activity_ARRAYSIZE, 0);
  std::ranges::transform(seconds, totals, totals.begin(), std::plus());
}

// A worker that began a round early has then waited for the others, as far as it waited at all.
void remove_waiting_time(ActivitySeconds& seconds, double removed_seconds) {
  for (const Round::Activity activity : {Round::WAITING_FOR_WORKERS, Round::WAITING_FOR_ROWS}) {
    const double part = std::min(seconds[activity], removed_seconds);
    seconds[activity] -= part;
    removed_seconds -= part;
  }
}

// Interpolates linearly.
double get_quantile(std::span<const double> sorted_values, double quantile) {
  const double rank = quantile * static_cast<double>(sorted_values.size() - 1);
  const auto index = static_cast<size_t>(rank);
  return std::lerp(sorted_values[index], sorted_values[std::min(index + 1, sorted_values.size() - 1)],
                   rank - static_cast<double>(index));
}

struct Delay {
  PartitionId partition = 0;
  ActivitySeconds excess_seconds{};
  double extra_work_seconds = 0;
};

// All workers finish an exchange together with the one whose rows are late, so the one with the highest busy
// time is responsible. That is, unless another one finished much later still, as behind a slow link.
Delay find_delay(std::span<const ActivitySeconds> activities, std::span<const ProfiledWorker> workers) {
  const auto find_highest = [&](const auto& get_seconds) {
    const auto highest = std::ranges::max_element(activities, {}, get_seconds);
    return std::pair(static_cast<PartitionId>(highest - activities.begin()),
                     get_seconds(*highest) - compute_median_of(activities, get_seconds));
  };
  const auto [busiest, busy_excess] = find_highest(get_busy_seconds);
  const auto [latest, finish_excess] = find_highest(sum_values<ActivitySeconds>);
  const bool is_busiest_responsible = busy_excess >= finish_excess / 2;
  Delay delay{is_busiest_responsible ? busiest : latest};
  const ActivitySeconds& seconds = activities[delay.partition];
  for (size_t activity = 0; activity < seconds.size(); ++activity) {
    const double median = compute_median_of(activities, [&](const auto& item) { return item[activity]; });
    delay.excess_seconds[activity] = std::max(seconds[activity] - median, 0.0);
  }
  if (is_busiest_responsible) {
    delay.excess_seconds[Round::WAITING_FOR_ROWS] = delay.excess_seconds[Round::WAITING_FOR_WORKERS] = 0;
  }
  scale_to_total(delay.excess_seconds, is_busiest_responsible ? busy_excess : finish_excess);
  if (const double work = workers[delay.partition].expected_work; work > 0) {
    const double extra_share = 1 - compute_median_of(workers, &ProfiledWorker::expected_work) / work;
    delay.extra_work_seconds =
        std::clamp(extra_share * seconds[Round::COMPUTING], 0.0, delay.excess_seconds[Round::COMPUTING]);
  }
  return delay;
}

proto::LastWorker* find_listed_worker(proto::PhaseProfile& totals, const std::string& name) {
  auto& listed = *totals.mutable_last_workers();
  const auto entry = std::ranges::find(listed, name, &proto::LastWorker::worker);
  return entry == listed.end() ? nullptr : &*entry;
}

void update_listed_workers(const proto::LastWorker& worker, proto::PhaseProfile& totals) {
  const auto get_excess = [](const proto::LastWorker& entry) { return sum_values(entry.excess_seconds()); };
  if (proto::LastWorker* entry = find_listed_worker(totals, worker.worker())) {
    *entry = worker;
  } else if (totals.last_workers_size() < kMaxListedWorkerCount) {
    *totals.add_last_workers() = worker;
  } else if (proto::LastWorker& lowest =
                 *std::ranges::min_element(*totals.mutable_last_workers(), {}, get_excess);
             get_excess(lowest) < get_excess(worker)) {
    lowest = worker;
  }
}

// `workers` has all that were last in this generation. Each continues its listed totals of earlier ones.
void add_delay(const Delay& delay, const ProfiledWorker& identity,
               std::map<PartitionId, proto::LastWorker>& workers, proto::PhaseProfile& totals) {
  const auto [entry, is_new] = workers.try_emplace(delay.partition);
  proto::LastWorker& worker = entry->second;
  if (is_new) {
    if (const proto::LastWorker* earlier = find_listed_worker(totals, identity.worker)) {
      worker = *earlier;
    }
    worker.set_worker(identity.worker);
    worker.set_machine(identity.machine);
  }
  worker.set_round_count(worker.round_count() + 1);
  add_seconds(delay.excess_seconds, *worker.mutable_excess_seconds());
  worker.set_extra_work_seconds(worker.extra_work_seconds() + delay.extra_work_seconds);
  update_listed_workers(worker, totals);
  totals.set_last_worker_count(std::max<size_t>(
      {totals.last_worker_count(), workers.size(), static_cast<size_t>(totals.last_workers_size())}));
}

// `activities` has each worker's time from the start of the round until it finished.
void add_finishing_times(std::span<const ActivitySeconds> activities, proto::PhaseProfile& totals) {
  std::vector<double> finish_times(activities.size());
  std::ranges::transform(activities, finish_times.begin(), sum_values<ActivitySeconds>);
  std::ranges::sort(finish_times);
  const double p90_seconds = get_quantile(finish_times, 0.9);
  totals.set_half_seconds(totals.half_seconds() + get_quantile(finish_times, 0.5));
  totals.set_p90_seconds(totals.p90_seconds() + p90_seconds);
  totals.set_last_seconds(totals.last_seconds() + finish_times.back());
  for (ActivitySeconds seconds : activities) {
    seconds[Round::WAITING_FOR_WORKERS] += std::max(p90_seconds - sum_values(seconds), 0.0);
    scale_to_total(seconds, p90_seconds / static_cast<double>(activities.size()));
    add_seconds(seconds, *totals.mutable_activity_seconds());
  }
}

}  // namespace

void RoundAggregator::WorkerTimeline::drop_round() {
  ++earlier_round_counts[rounds.front().phase];
  ++first_index;
  rounds.pop_front();
}

bool RoundAggregator::add_batch(PartitionId partition, size_t partition_count,
                                const proto::RoundBatch& batch) {
  timelines_.resize(partition_count);
  WorkerTimeline& timeline = timelines_.at(partition);
  nonempty_timeline_count_ -= timeline.rounds.empty() ? 0 : 1;
  if (batch.first_index() > timeline.first_index + timeline.rounds.size()) {
    timeline = {.first_index = batch.first_index()};
    std::copy_n(batch.earlier_round_counts().begin(),
                std::min(batch.earlier_round_counts_size(), Round::Phase_ARRAYSIZE),
                timeline.earlier_round_counts.begin());
  }
  uint64_t index = batch.first_index();
  for (const Round& round : batch.rounds()) {
    if (index++ == timeline.first_index + timeline.rounds.size() && Round::Phase_IsValid(round.phase())) {
      WorkerRound& added =
          timeline.rounds.emplace_back(round.phase(), ActivitySeconds{}, round.sent_byte_count());
      std::copy_n(round.activity_seconds().begin(),
                  std::min(round.activity_seconds_size(), Round::Activity_ARRAYSIZE), added.seconds.begin());
    }
  }
  while (timeline.rounds.size() > 2 * get_max_retained_round_count(partition_count)) {
    timeline.drop_round();
  }
  nonempty_timeline_count_ += timeline.rounds.empty() ? 0 : 1;
  return nonempty_timeline_count_ == partition_count;
}

void RoundAggregator::add_complete_rounds(Generation generation, const RoundContext& context,
                                          proto::JobProfile& profile) {
  if (profile.generation() != generation) {
    profile.set_generation(generation);
    profile.clear_generation_round_counts();
  }
  profile.mutable_generation_round_counts()->Resize(Round::Phase_ARRAYSIZE, 0);
  while (profile.phases_size() < Round::Phase_ARRAYSIZE) {
    profile.add_phases();
  }
  skip_rounds(*std::ranges::max_element(timelines_, {}, &WorkerTimeline::first_index), profile);
  for (uint64_t index = sum_values(profile.generation_round_counts());; ++index) {
    nonempty_timeline_count_ = 0;
    for (WorkerTimeline& timeline : timelines_) {
      while (!timeline.rounds.empty() && timeline.first_index < index) {
        timeline.drop_round();
      }
      nonempty_timeline_count_ += timeline.rounds.empty() ? 0 : 1;
    }
    if (nonempty_timeline_count_ < timelines_.size()) {
      return;
    }
    const Round::Phase phase = timelines_.front().rounds.front().phase;
    add_round(context, *profile.mutable_phases(phase));
    ++profile.mutable_generation_round_counts()->at(phase);
  }
}

void RoundAggregator::skip_rounds(const WorkerTimeline& latest, proto::JobProfile& profile) {
  auto& round_counts = *profile.mutable_generation_round_counts();
  if (latest.first_index <= sum_values(round_counts)) {
    return;
  }
  for (int phase = 0; phase < Round::Phase_ARRAYSIZE; ++phase) {
    proto::PhaseProfile& totals = *profile.mutable_phases(phase);
    const uint64_t round_count = std::max(round_counts[phase], latest.earlier_round_counts[phase]);
    totals.set_skipped_round_count(totals.skipped_round_count() + round_count - round_counts[phase]);
    round_counts[phase] = round_count;
  }
  for (WorkerTimeline& timeline : timelines_) {
    timeline.offset_seconds = 0;
  }
  all_reduce_count_ = 0;
}

void RoundAggregator::add_round(const RoundContext& context, proto::PhaseProfile& totals) {
  const Round::Phase phase = timelines_.front().rounds.front().phase;
  double min_duration = INFINITY;
  double max_finish_time = 0;
  double max_unstopped_time = 0;
  double sent_byte_count = 0;
  for (const WorkerTimeline& timeline : timelines_) {
    const double duration = sum_values(timeline.rounds.front().seconds);
    min_duration = std::min(min_duration, duration);
    max_finish_time = std::max(max_finish_time, timeline.offset_seconds + duration);
    max_unstopped_time = std::max(max_unstopped_time, timeline.offset_seconds + duration -
                                                          timeline.rounds.front().seconds[Round::HOST]);
    sent_byte_count += static_cast<double>(timeline.rounds.front().sent_byte_count);
  }
  // The shortest all-reduce is that of the last worker to enter, unless its host keeps it from leaving.
  const double end_time =
      phase == Round::ALL_REDUCES ? std::min(min_duration, max_unstopped_time) : max_finish_time;

  std::vector<ActivitySeconds> activities;
  activities.reserve(timelines_.size());
  for (WorkerTimeline& timeline : timelines_) {
    ActivitySeconds seconds = timeline.rounds.front().seconds;
    const double finish_time = timeline.offset_seconds + sum_values(seconds);
    if (timeline.offset_seconds > 0) {
      const double host_seconds = std::min(timeline.offset_seconds, timeline.previous_host_seconds);
      seconds[Round::HOST] += host_seconds;
      seconds[Round::WAITING_FOR_WORKERS] += timeline.offset_seconds - host_seconds;
    } else {
      remove_waiting_time(seconds, -timeline.offset_seconds);
    }
    timeline.offset_seconds = finish_time - end_time;
    timeline.previous_host_seconds = seconds[Round::HOST];
    scale_to_total(seconds, phase == Round::ALL_REDUCES ? end_time : std::max(finish_time, 0.0));
    activities.push_back(seconds);
  }

  totals.set_measured_round_count(totals.measured_round_count() + 1);
  totals.set_sent_bytes_per_worker(totals.sent_bytes_per_worker() +
                                   sent_byte_count / static_cast<double>(timelines_.size()));
  totals.set_multiply_add_count(totals.multiply_add_count() + context.multiply_add_counts[phase]);
  totals.set_arithmetic_seconds(totals.arithmetic_seconds() + context.arithmetic_seconds[phase]);
  add_finishing_times(activities, totals);
  if (const Delay delay = find_delay(activities, context.workers); sum_values(delay.excess_seconds) > 0) {
    add_delay(delay, context.workers[delay.partition], last_workers_[phase], totals);
  }
  if (phase == Round::ALL_REDUCES) {
    calibrate_offsets();
  }
}

// Each worker leaves some all-reduces promptly. An offset that lasts through all of them is an error, from
// the workers' different starts or from the drift of their clocks.
void RoundAggregator::calibrate_offsets() {
  const bool is_first = all_reduce_count_ == 0 || all_reduce_count_ % kCalibrationInterval == 1;
  const bool is_last = all_reduce_count_ % kCalibrationInterval == 0;
  ++all_reduce_count_;
  for (WorkerTimeline& timeline : timelines_) {
    if (is_first || std::abs(timeline.offset_seconds) < std::abs(timeline.closest_offset_seconds)) {
      timeline.closest_offset_seconds = timeline.offset_seconds;
    }
    timeline.offset_seconds -= is_last ? timeline.closest_offset_seconds : 0;
  }
}

}  // namespace halograph
