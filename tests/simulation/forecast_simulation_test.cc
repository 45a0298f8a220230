// Forecasting jobs, whose workers read windows on threads of their own, under the faults of the other jobs.
#include <gtest/gtest.h>

#include <utility>

#include "tests/simulation/seed_runner.h"

namespace halograph::simulation {
namespace {

std::vector<Scenario> draw_forecast_scenarios(uint64_t seed_count) {
  std::vector<Scenario> scenarios;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    for (JobScenario& job : scenarios.emplace_back(draw_scenario(seed)).jobs) {
      const JobConfig drawn = std::exchange(job.config, {});
      JobConfig& config = job.config;
      config.model = drawn.model;
      config.layers = drawn.layers;
      config.hidden = 8;
      config.dropout = drawn.dropout;
      config.steps = drawn.steps;
      config.seed = drawn.seed;
      config.rebalance = drawn.rebalance;
      config.threads = drawn.threads;
      config.evaluation_interval = drawn.evaluation_interval;
      config.checkpoint_interval = drawn.checkpoint_interval;
      config.keep_checkpoints = drawn.keep_checkpoints;
      config.exchange = seed % 2 == 0 ? "exact" : "corrected";
      config.node_embeddings = seed % 5 == 0 ? 2 : 0;
      config.window = 3;
      config.horizon = 2;
      config.batch_size = 2;
      config.evaluation_windows = 1;
    }
  }
  return scenarios;
}

TEST(ForecastSimulationTest, KeepsEveryPromiseUnderFaults) {
  const std::vector<Scenario> scenarios = draw_forecast_scenarios(32);
  const std::vector<Outcome> outcomes = SeedRunner(/*series_step_count=*/100).run_scenarios(scenarios);

  EventCounts event_counts;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    EXPECT_EQ(outcomes[index].checker, "")
        << "seed " << scenarios[index].seed << ": " << outcomes[index].message;
    event_counts.insert(outcomes[index].event_counts.begin(), outcomes[index].event_counts.end());
  }
  for (const char* name : {"state recovering", "digest of the undisturbed run", "graph kept in memory"}) {
    EXPECT_TRUE(event_counts.contains(name)) << "no seed had the event '" << name << "'";
  }
}

}  // namespace
}  // namespace halograph::simulation
