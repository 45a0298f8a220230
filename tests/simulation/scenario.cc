#include "tests/simulation/scenario.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace halograph::simulation {
namespace {

JobConfig draw_job_config(Random& random) {
  return {.layers = random.draw_element<int>({2, 2, 3}),
          .hidden = 8,
          .dropout = random.draw_element<double>({0, 0.2}),
          .steps = random.draw_integer(20, 80),
          .seed = random.draw_integer(0, 1000),
          .staleness = random.draw_element<int>({0, 2, 4, 4, 8, 8}),
          .wire_bits = random.draw_element<int>({0, 0, 0, 8, 32}),
          .correction = random.draw_chance(0.8),
          .guard = random.draw_chance(0.3),
          .rebalance = random.draw_chance(0.5),
          .precision = "fp32",
          .threads = 1,
          .evaluation_interval = random.draw_integer(5, 30),
          .checkpoint_interval = random.draw_element<int>({0, 1, 3, 5, 5, 10, 10}),
          .keep_checkpoints = random.draw_element<int>({1, 1, 2})};
}

}  // namespace

Scenario draw_scenario(uint64_t seed) {
  Random random(hash_keys(seed, 1));
  Scenario scenario{.seed = seed,
                    .coordinator_count = random.draw_element<int>({1, 3, 3}),
                    .machine_count = random.draw_integer(2, 5),
                    .failure_timeout = random.draw_element<Duration>({4s, 10s}),
                    .step_time = random.draw_duration(200ms, 4s),
                    .max_network_latency = random.draw_duration(100us, 20ms),
                    .max_store_latency = random.draw_duration(1ms, 50ms),
                    .max_sync_time = random.draw_duration(1ms, 200ms),
                    .preemption_probability = random.draw_element<double>({0, 0.01, 0.1}),
                    .fault_count = random.draw_integer(1, 20),
                    .may_lose_caches = random.draw_chance(0.3)};
  scenario.worker_count = scenario.machine_count + random.draw_integer(0, 3);
  scenario.jobs.resize(random.draw_element<int>({1, 1, 1, 2}));
  for (JobScenario& job : scenario.jobs) {
    job.config = draw_job_config(random);
    job.worker_count =
        random.draw_chance(0.1) ? 1 : random.draw_integer(2, std::min(scenario.worker_count, 6));
  }
  const JobScenario& job = scenario.jobs[0];
  const Duration job_time = scenario.step_time * job.config.steps / job.worker_count;
  scenario.max_fault_interval = random.draw_duration(job_time / 5, job_time);
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  std::string text = fmt::format(
      "seed {}: {} coordinators, {} workers on {} machines, failure_timeout={} s, step_time={:.2f} s, {} "
      "faults",
      scenario.seed, scenario.coordinator_count, scenario.worker_count, scenario.machine_count,
      convert_to_seconds(scenario.failure_timeout), convert_to_seconds(scenario.step_time),
      scenario.fault_count);
  for (const JobScenario& job : scenario.jobs) {
    text +=
        fmt::format("\n  a job on {} workers: {}", job.worker_count, format_job_config(job.config).dump());
  }
  return text;
}

}  // namespace halograph::simulation
