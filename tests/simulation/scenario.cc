#include "tests/simulation/scenario.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace halograph::simulation {
namespace {

JobConfig draw_job_config(Random& random) {
  return {.model = random.draw_element<std::string>({"sage", "sage", "sage", "gcn", "gat", "gin"}),
          .layers = random.draw_element<int>({2, 2, 3}),
          // The wide model's pieces span several chunks.
          .hidden = random.draw_chance(0.02) ? 160 : 8,
          .dropout = random.draw_element<double>({0, 0.2}),
          .steps = random.draw_integer(20, 80),
          .seed = random.draw_integer(0, 1000),
          .staleness = random.draw_element<int>({0, 2, 4, 4, 8, 8}),
          .wire_bits = random.draw_element<int>({0, 4, 4, 8, 32}),
          .correction = random.draw_chance(0.8),
          .guard = random.draw_chance(0.5),
          .rebalance = random.draw_chance(0.5),
          .precision = random.draw_element<std::string>({"auto", "int16"}),
          .threads = 1,
          .evaluation_interval = random.draw_integer(5, 30),
          .checkpoint_interval = random.draw_element<int>({0, 1, 3, 5, 5, 10, 10}),
          .keep_checkpoints = random.draw_element<int>({1, 1, 2})};
}

JobScenario draw_job(Random& random, int cluster_worker_count) {
  JobScenario job{draw_job_config(random),
                  random.draw_chance(0.1) ? 1 : random.draw_integer(2, cluster_worker_count)};
  // This graph is too small for `auto` to select the corrected exchange and the mixed format, but a number of
  // synchronous steps selects the former. With the guard off, the exchange is background.
  JobConfig& config = job.config;
  config.synchronous_steps = config.guard && config.seed % 4 == 0 ? 8 : 0;
  if (config.guard) {
    config.wire_bits = 0;
    config.correction = true;
    config.precision = config.precision == "int16" && config.model != "gat" ? "mixed" : "auto";
  }
  job.submitted_step_count = job.config.steps - (random.draw_chance(0.15) ? random.draw_integer(1, 15) : 0);
  return job;
}

void restrict_faults(Scenario& scenario, FaultMix mix) {
  scenario.fault_mix = mix;
  scenario.jobs.resize(1);
  JobScenario& job = scenario.jobs[0];
  job.submitted_step_count = job.config.steps;
  if (mix == FaultMix::kLasting) {
    scenario.coordinator_count = 3;
    scenario.fault_count = 1;
  } else {
    job.config.rebalance = false;
    scenario.failure_timeout = 10s;
  }
}

// Without a spare, the job can only move shards, which random faults seldom make it do.
void add_straggler(Scenario& scenario) {
  scenario.initial_slowdown = 4;
  scenario.jobs.resize(1);
  JobScenario& job = scenario.jobs[0];
  job.worker_count = scenario.worker_count;
  job.config.rebalance = true;
  job.config.steps = job.submitted_step_count = 100;
}

void aim_faults_at_move(Scenario& scenario, Random& random) {
  scenario.straggler = random.draw_element<Straggler>({Straggler::kCompute, Straggler::kNetwork});
  scenario.fault_mix = FaultMix::kAny;
  scenario.fault_count = random.draw_integer(1, 4);
  scenario.worker_count = std::max(scenario.worker_count, 4);
  scenario.step_time = scenario.worker_count * random.draw_duration(200ms, 400ms);
  scenario.jobs.resize(1);
  JobScenario& job = scenario.jobs[0];
  job.worker_count = scenario.worker_count - (random.draw_chance(0.2) ? 1 : 0);
  job.config.rebalance = true;
  job.config.steps = job.submitted_step_count = 140;
  job.config.checkpoint_interval = random.draw_element<int>({0, 0, 10});
}

void slow_down_stale_jobs(Scenario& scenario, Random& random) {
  // A larger slowdown would move work, which only the unrestricted mix allows.
  scenario.initial_slowdown = scenario.fault_mix == FaultMix::kAny ? random.draw_integer(1, 5) : 2;
  scenario.worker_count = std::max(scenario.worker_count, random.draw_chance(0.1) ? 18 : 5);
  scenario.jobs[0].worker_count = scenario.worker_count - random.draw_integer(0, 1);
  for (JobScenario& job : scenario.jobs) {
    job.config.staleness = random.draw_element<int>({4, 5, 8, 8});
  }
}

// All links of a worker together take 1 to 6 failure timeouts to open.
void slow_down_link_opening(Scenario& scenario, Random& random) {
  const bool has_missing_links = scenario.seed >= kFirstMissingLinkSeed;
  scenario.machine_count = scenario.worker_count = random.draw_integer(has_missing_links ? 10 : 4, 16);
  scenario.partly_connected_worker =
      has_missing_links ? random.draw_integer(0, scenario.worker_count - 1) : -1;
  scenario.failure_timeout = 10s;
  scenario.link_open_time = random.draw_duration(10s, 60s) / (scenario.worker_count - 1);
  scenario.initial_slowdown = 1;
  scenario.fault_mix = FaultMix::kAny;
  scenario.fault_count = 0;
  scenario.jobs.resize(1);
  JobScenario& job = scenario.jobs[0];
  // Without spares the job shrinks, and the new partition map needs links that have closed meanwhile.
  job.worker_count = scenario.worker_count - (has_missing_links && job.config.rebalance ? 0 : 2);
}

void aim_faults_at_storage(Scenario& scenario, Random& random) {
  scenario.fault_mix = FaultMix::kAny;
  scenario.fault_count = random.draw_integer(3, 16);
  scenario.machine_count = scenario.seed >= kFirstLargeClusterSeed ? scenario.machine_count + 7
                                                                   : std::max(scenario.machine_count, 3);
  scenario.worker_count = std::max(scenario.worker_count, scenario.machine_count);
  if (scenario.seed >= kFirstSharedDiskSeed && scenario.seed < kFirstLargeClusterSeed) {
    scenario.coordinator_count = scenario.seed >= kFirstReplicatedRollbackSeed ? 3 : 1;
  }
  scenario.delays_reports = random.draw_chance(0.4);
  for (JobScenario& job : scenario.jobs) {
    job.config.keep_checkpoints = random.draw_integer(1, 3);
    job.config.checkpoint_interval = random.draw_element<int>({5, 10});
  }
  if (scenario.delays_reports) {
    // The final checkpoint replaces a pending one, whose replica target is often a spare.
    JobScenario& job = scenario.jobs[0];
    job.worker_count = random.draw_integer(1, 2);
    job.config.steps = job.submitted_step_count = 10 * random.draw_integer(2, 4) + 1;
  }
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
  // From about 10 partitions on, the collectives take other routes.
  scenario.worker_count = scenario.machine_count + random.draw_integer(0, random.draw_chance(0.03) ? 14 : 3);
  scenario.jobs.resize(random.draw_element<int>({1, 1, 1, 2}));
  for (JobScenario& job : scenario.jobs) {
    job = draw_job(random, scenario.worker_count);
  }
  const JobScenario& job = scenario.jobs[0];
  const Duration job_time = scenario.step_time * job.config.steps / job.worker_count;
  scenario.max_fault_interval = random.draw_duration(job_time / 5, job_time);
  if (random.draw_chance(0.25)) {
    restrict_faults(scenario, random.draw_element<FaultMix>({FaultMix::kBrief, FaultMix::kControlPlane,
                                                             FaultMix::kLasting, FaultMix::kLasting}));
  }
  scenario.history_piece_record_count = random.draw_element<int>({1, 7, 20, 1000});
  if (seed % 2 == 1) {
    scenario.min_cache_segment_bytes = seed % 4 == 1 ? 10 : 500;
  }
  if (scenario.fault_mix == FaultMix::kAny && random.draw_chance(0.08)) {
    add_straggler(scenario);
  }
  if (seed >= kFirstStorageSeed) {
    aim_faults_at_storage(scenario, random);
  } else if (seed >= kFirstSlowLinkSeed) {
    slow_down_link_opening(scenario, random);
  } else if (seed >= kFirstSlowWorkerSeed) {
    slow_down_stale_jobs(scenario, random);
  } else if (seed >= kFirstStragglerSeed) {
    aim_faults_at_move(scenario, random);
  }
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  std::string text = fmt::format(
      "seed {}: {} coordinators, {} workers on {} machines, failure_timeout={} s, step_time={:.2f} s, {} "
      "faults",
      scenario.seed, scenario.coordinator_count, scenario.worker_count, scenario.machine_count,
      convert_to_seconds(scenario.failure_timeout), convert_to_seconds(scenario.step_time),
      scenario.fault_count, fmt::underlying(scenario.fault_mix));
  for (const JobScenario& job : scenario.jobs) {
    text +=
        fmt::format("\n  a job on {} workers: {}", job.worker_count, format_job_config(job.config).dump());
  }
  return text;
}

}  // namespace halograph::simulation
