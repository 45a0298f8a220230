#include "coordinator/policy/round_aggregator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "coordinator/api/profile_view.h"

namespace halograph {
namespace {

using nlohmann::json;
using proto::Round;

constexpr double kAllReduceSeconds = 0.002;

// Steps on one global clock. The aggregator gets only each worker's durations.
struct ReferenceJob {
  explicit ReferenceJob(size_t worker_count) : rounds(worker_count), clocks(worker_count) {
    for (size_t index = 0; index < worker_count; ++index) {
      context.workers.push_back({fmt::format("worker-{}", index), fmt::format("machine-{}", index)});
    }
  }

  void add_round(size_t worker, Round::Phase phase, ActivitySeconds seconds) {
    clocks[worker] += std::reduce(seconds.begin(), seconds.end());
    Round& round = rounds[worker].emplace_back();
    round.set_phase(phase);
    for (const double value : seconds) {
      round.add_activity_seconds(static_cast<float>(value * (worker == 0 ? first_clock_rate : 1)));
    }
  }

  // The last worker is stopped for `stop_seconds` before it leaves the all-reduce, and the others are not.
  void run_step(const std::vector<double>& computing_seconds, double stop_seconds = 0) {
    for (size_t worker = 0; worker < clocks.size(); ++worker) {
      add_round(worker, Round::CACHED_PASSES, {computing_seconds[worker]});
    }
    std::vector<double> finish_times = clocks;
    std::ranges::sort(finish_times);
    const size_t count = finish_times.size();
    half_seconds += (finish_times[(count - 1) / 2] + finish_times[count / 2]) / 2 - end_time;
    last_seconds += finish_times.back() - end_time;
    end_time = finish_times.back() + kAllReduceSeconds;
    for (size_t worker = 0; worker < count; ++worker) {
      add_round(worker, Round::ALL_REDUCES,
                {0, 0, 0, 0, end_time - clocks[worker], worker == count - 1 ? stop_seconds : 0});
    }
  }

  void report_rounds(RoundAggregator& aggregator, size_t worker, size_t begin, size_t end,
                     Generation generation = 1) {
    proto::RoundBatch batch;
    batch.set_first_index(begin);
    batch.mutable_earlier_round_counts()->Resize(Round::Phase_ARRAYSIZE, 0);
    for (size_t index = 0; index < begin; ++index) {
      ++batch.mutable_earlier_round_counts()->at(rounds[worker][index].phase());
    }
    for (size_t index = begin; index < end; ++index) {
      *batch.add_rounds() = rounds[worker][index];
    }
    if (aggregator.add_batch(worker, rounds.size(), batch)) {
      aggregator.add_complete_rounds(generation, context, profile);
    }
  }

  // With an aggregator of its own, as a new leader or generation has.
  void report_to_new_aggregator(size_t begin, size_t end, Generation generation = 1) {
    RoundAggregator aggregator;
    for (size_t worker = 0; worker < rounds.size(); ++worker) {
      report_rounds(aggregator, worker, begin, end, generation);
    }
  }

  json format_view() const { return format_profile(profile, {}, end_time); }

  RoundContext context;
  std::vector<std::vector<Round>> rounds;
  std::vector<double> clocks;
  double first_clock_rate = 1;
  double end_time = 0;
  double half_seconds = 0;
  double last_seconds = 0;
  proto::JobProfile profile;
};

TEST(RoundAggregatorTest, MatchesAGlobalClockInAnyOrderOfRepeatedBatches) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    const size_t worker_count = seed == 0 ? 1000 : 2 + random() % 20;
    ReferenceJob job(worker_count);
    const double drift = seed % 2 == 0 ? 0 : 1e-4;
    job.first_clock_rate = 1 + drift;
    for (int step = 0; step < 100; ++step) {
      std::vector<double> seconds(worker_count);
      std::ranges::generate(seconds, [&] { return std::lognormal_distribution(-3.0, 0.5)(random); });
      job.run_step(seconds, /*stop_seconds=*/step > 0 && step < 99 && random() % 5 == 0 ? 1.5 : 0);
    }
    RoundAggregator aggregator;
    std::vector<size_t> reported_counts(worker_count);
    while (std::ranges::min(reported_counts) < 200) {
      const size_t worker = random() % worker_count;
      const size_t begin = reported_counts[worker] - std::min<size_t>(reported_counts[worker], random() % 3);
      reported_counts[worker] = std::min<size_t>(reported_counts[worker] + random() % 40, 200);
      job.report_rounds(aggregator, worker, begin, reported_counts[worker]);
    }
    const json view = job.format_view();
    const json& passes = view["phases"][0];
    // The drift of 16 steps may add up before a calibration, and each of those steps may have that error.
    const double tolerance = 1e-4 + 16 * drift * job.end_time;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(passes["measured_round_count"], 100);
    EXPECT_NEAR(passes["half_seconds"], job.half_seconds, tolerance);
    EXPECT_NEAR(passes["last_seconds"], job.last_seconds, tolerance);
    EXPECT_NEAR(view["phases"][1]["last_seconds"], 100 * kAllReduceSeconds, tolerance);
    EXPECT_EQ(view["last_workers"][0]["worker"], job.context.workers.back().worker);
    EXPECT_EQ(view["last_workers"][0]["reason"], "host");
    EXPECT_LT(job.profile.ByteSizeLong(), 1500);
  }
}

TEST(RoundAggregatorTest, SharesAreOfTheMeanWorkerUpToTheNinetiethPercentile) {
  ReferenceJob job(11);
  job.run_step({1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 10});
  job.report_to_new_aggregator(0, 2);
  const json passes = job.format_view()["phases"][0];
  EXPECT_NEAR(passes["p90_seconds"], 2, 1e-6);
  EXPECT_NEAR(passes["long_tail_seconds"], 8, 1e-6);
  EXPECT_NEAR(passes["shares"]["computing"], 13.0 / 22, 1e-6);
  EXPECT_NEAR(passes["shares"]["waiting_for_workers"], 9.0 / 22, 1e-6);
  EXPECT_NEAR(passes["last_workers"][0]["delay_seconds"], 9, 1e-6);
}

TEST(RoundAggregatorTest, NamesTheWorkerAndTheReason) {
  const auto find_last_worker = [](ActivitySeconds others, ActivitySeconds second, double expected_work = 1) {
    ReferenceJob job(3);
    job.context.workers[1].expected_work = expected_work;
    for (size_t worker = 0; worker < 3; ++worker) {
      job.add_round(worker, Round::EXACT_PASSES, worker == 1 ? second : others);
    }
    job.report_to_new_aggregator(0, 1);
    const json worker = job.format_view()["last_workers"][0];
    return fmt::format("{} {}", worker["worker"].get<std::string>(), worker["reason"].get<std::string>());
  };
  // In the first three cases, the others finish later, because they wait for its rows.
  EXPECT_EQ(find_last_worker({1, 0, 0, 2.1}, {3}), "worker-1 slower_processor");
  EXPECT_EQ(find_last_worker({1, 0, 0, 2.1}, {3}, /*expected_work=*/3), "worker-1 more_work");
  EXPECT_EQ(find_last_worker({1, 0, 0, 2.1}, {1, 0, 0, 0, 0, 2}), "worker-1 host");
  EXPECT_EQ(find_last_worker({1}, {0.9, 0, 0, 2}), "worker-1 network");
}

TEST(RoundAggregatorTest, ContinuesAcrossLeadersAndGenerations) {
  ReferenceJob job(3);
  for (int step = 0; step < 50; ++step) {
    job.run_step({1, 1, 3});
  }
  job.report_to_new_aggregator(0, 40);
  job.report_to_new_aggregator(10, 60);
  EXPECT_EQ(job.format_view()["phases"][0]["round_count"], 30);
  // The workers have discarded the rounds of ten steps.
  job.report_to_new_aggregator(80, 100);
  job.report_to_new_aggregator(0, 20, /*generation=*/2);
  const json passes = job.format_view()["phases"][0];
  EXPECT_EQ(passes["round_count"], 60);
  EXPECT_EQ(passes["measured_round_count"], 50);
  EXPECT_NEAR(passes["last_seconds"], 180, 1e-3);
  EXPECT_NEAR(passes["last_workers"][0]["delay_seconds"], 120, 1e-3);
}

TEST(RoundAggregatorTest, DiscardsOldRoundsWhileOneWorkerDoesNotReport) {
  ReferenceJob job(2);
  for (int step = 0; step < 5000; ++step) {
    job.run_step({1, 2});
  }
  job.report_to_new_aggregator(0, 10'000);
  const json passes = job.format_view()["phases"][0];
  EXPECT_EQ(passes["round_count"], 5000);
  EXPECT_EQ(passes["measured_round_count"], 4096);
  EXPECT_NEAR(passes["last_seconds"], 10'000, 0.1);
}

}  // namespace
}  // namespace halograph
