#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/simulation/fault_injector.h"
#include "tests/simulation/seed_runner.h"

namespace halograph::simulation {
namespace {

constexpr uint64_t kDefaultSeedCount = 300;
constexpr uint64_t kStragglerSeedCount = 40;
constexpr uint64_t kSlowWorkerSeedCount = 80;
constexpr uint64_t kLinkSeedCount = 10;
constexpr uint64_t kStorageSeedCount = 100;

// Branches of the recovery code that the seeds must reach, besides every kind of fault.
const std::vector<std::string> kRequiredEvents = {
    "ambiguous commit applied",
    "ambiguous commit fenced",
    "caches restored",
    "corrected row read from a checkpoint",
    "corrected step after a new map",
    "digest after a move or rebuild",
    "digest of the undisturbed run",
    "graph kept in memory",
    "history continues across a recovery",
    "history piece of an earlier generation",
    "finished job extended",
    "job grew",
    "job shrank",
    "shards moved",
    "replica re-created",
    "row used at the bound",
    "saved step survived a rollback",
    "stall during a lasting fault",
    "success despite a lasting fault",
    "surplus replica deleted",
    "survivors' step on a new map",
    "survivors' step without caches",
    "cancelled job resumed",
    "state recovering",
    "state stalled",
    "worker exited after SIGTERM",
};

std::vector<Scenario> draw_scenarios(uint64_t first_seed, uint64_t last_seed, Defect defect = Defect::kNone) {
  std::vector<Scenario> scenarios;
  for (uint64_t seed = first_seed; seed <= last_seed; ++seed) {
    scenarios.push_back(draw_scenario(seed));
    scenarios.back().defect = defect;
  }
  return scenarios;
}

// HALOGRAPH_SIMULATION_SEEDS is "SEED" or "FIRST-LAST".
std::vector<Scenario> draw_selected_scenarios(uint64_t default_seed_count) {
  const char* variable = std::getenv("HALOGRAPH_SIMULATION_SEEDS");
  const std::string range = variable != nullptr ? variable : fmt::format("1-{}", default_seed_count);
  return draw_scenarios(std::stoull(range), std::stoull(range.substr(range.find('-') + 1)));
}

// Returns the number of seeds that had each event.
EventCounts expect_no_violation(const std::vector<Scenario>& scenarios) {
  const std::vector<Outcome> outcomes =
      SeedRunner().run_scenarios(scenarios, /*prints_log=*/scenarios.size() == 1);

  EventCounts seed_counts;
  EventCounts total_counts;
  double simulated_seconds = 0;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const Outcome& outcome = outcomes[index];
    if (!outcome.checker.empty()) {
      ADD_FAILURE() << fmt::format("seed {} [{}] {}", scenarios[index].seed, outcome.checker,
                                   outcome.message);
    }
    simulated_seconds += outcome.simulated_seconds;
    for (const auto& [name, count] : outcome.event_counts) {
      ++seed_counts[name];
      total_counts[name] += count;
    }
  }
  if (outcomes.size() >= kDefaultSeedCount) {
    fmt::print("{} seeds, {:.1f} simulated hours\n{:>8} {:>10}  event\n", outcomes.size(),
               simulated_seconds / 3600, "seeds", "times");
    for (const auto& [name, count] : seed_counts) {
      fmt::print("{:8} {:10}  {}\n", count, total_counts[name], name);
    }
  }
  return seed_counts;
}

// Also requires each of the events `names`. Any change of the code redraws all faults, so a rare event can be
// absent by chance. The scenarios are then repeated with other faults, under the same checkers.
EventCounts expect_events(const std::vector<Scenario>& scenarios, const std::vector<std::string>& names) {
  constexpr size_t kMaxRepetitionCount = 7;
  constexpr size_t kBatchSize = 32;
  // It keeps a seed in its family, and its remainders, which select racks and segments.
  constexpr uint64_t kSeedOffset = 120'000;
  EventCounts seed_counts = expect_no_violation(scenarios);
  if (scenarios.size() == 1) {
    return seed_counts;  // It is being debugged.
  }
  const auto has_event = [&](const std::string& name) { return seed_counts.contains(name); };
  const size_t end_index = (1 + kMaxRepetitionCount) * scenarios.size();
  for (size_t index = scenarios.size(); index < end_index && !std::ranges::all_of(names, has_event);) {
    std::vector<Scenario> batch;
    for (; index < end_index && batch.size() < kBatchSize; ++index) {
      batch.emplace_back(scenarios[index % scenarios.size()]).seed += index / scenarios.size() * kSeedOffset;
    }
    for (const auto& [name, count] : expect_no_violation(batch)) {
      seed_counts[name] += count;
    }
  }
  for (const std::string& name : names) {
    EXPECT_TRUE(has_event(name)) << "no seed had the event '" << name << "'";
  }
  return seed_counts;
}

TEST(SimulationTest, KeepsEveryPromiseUnderFaults) {
  const std::vector<Scenario> scenarios = draw_selected_scenarios(kDefaultSeedCount);
  std::vector<std::string> events;
  if (scenarios.size() >= kDefaultSeedCount && scenarios.front().seed < kFirstStragglerSeed) {
    events = FaultInjector::list_fault_events();
    events.insert(events.end(), kRequiredEvents.begin(), kRequiredEvents.end());
  }
  expect_events(scenarios, events);
}

TEST(SimulationTest, StragglersAreMovedUnderFaults) {
  expect_events(draw_scenarios(kFirstStragglerSeed, kFirstStragglerSeed + kStragglerSeedCount - 1),
                {"shards moved", "job shrank", "job grew"});
}

TEST(SimulationTest, StaleJobsWithASlowWorkerSurviveFaults) {
  expect_events(
      draw_scenarios(kFirstSlowWorkerSeed, kFirstSlowWorkerSeed + kSlowWorkerSeedCount - 1),
      {"history continues across a recovery", "digest after a move or rebuild", "finished job extended"});
}

std::vector<Scenario> select_corrected_exchange(std::vector<Scenario> scenarios) {
  for (Scenario& scenario : scenarios) {
    for (JobScenario& job : scenario.jobs) {
      job.config.exchange = "corrected";
      job.config.staleness = std::max<int64_t>(job.config.staleness, 4);
      job.config.wire_bits = 0;
      job.config.correction = true;
    }
  }
  return scenarios;
}

TEST(SimulationTest, CorrectedJobsSurviveFaults) {
  expect_events(select_corrected_exchange(draw_selected_scenarios(60)),
                {"corrected row read from the cache", "corrected row read from a checkpoint", "caches built",
                 "survivors' step without caches", "digest of the undisturbed run",
                 "digest after a move or rebuild", "finished job extended"});
}

// What the defaults are for a large graph.
JobConfig make_large_job_config(int64_t step_count, int64_t seed) {
  return {.hidden = 32,
          .steps = step_count,
          .seed = seed,
          .exchange = "corrected",
          .precision = "mixed",
          .threads = 1};
}

TEST(SimulationTest, JobsWithTheDefaultSettingsSurviveFaults) {
  std::vector<Scenario> scenarios = draw_selected_scenarios(8);
  for (Scenario& scenario : scenarios) {
    scenario.jobs.resize(1);
    JobScenario& job = scenario.jobs[0];
    job.config = make_large_job_config(160, job.config.seed);
    job.submitted_step_count = job.config.steps;
    // Without a spare, a long fault or a slow worker moves blocks or, with one each, changes their map.
    job.worker_count = scenario.worker_count;
    job.config.blocks = scenario.seed % 3 == 0 ? 0 : 2 * job.worker_count + 1;
    scenario.initial_slowdown = scenario.seed % 2 == 0 ? 4 : 1;
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_count = 8;
    scenario.max_fault_interval = scenario.step_time * job.config.steps / job.worker_count;
  }
  expect_events(scenarios, {"corrected step after a new map", "corrected row read from the cache",
                            "job shrank with the same blocks", "digest comparable after blocks moved",
                            "history continues across a recovery"});
}

// The update checker trains each block on a worker of its own, and refuses a needless new block map.
TEST(SimulationTest, JobsWithSeveralBlocksPerWorkerKeepTheirDigestUnderFaults) {
  std::vector<Scenario> scenarios = draw_selected_scenarios(16);
  if (scenarios.size() > 1) {
    std::ranges::copy(draw_scenarios(kFirstStragglerSeed, kFirstStragglerSeed + 7),
                      std::back_inserter(scenarios));
  }
  for (Scenario& scenario : scenarios) {
    for (JobScenario& job : scenario.jobs) {
      job.config.blocks = scenario.worker_count + static_cast<int64_t>(hash_keys(scenario.seed, 61) % 16);
    }
  }
  expect_events(scenarios, {"job shrank with the same blocks", "job grew with the same blocks",
                            "shards moved with the same blocks", "digest comparable after blocks moved",
                            "caches restored", "row used at the bound"});
}

// The update checker also requires one pass of each block in each step.
TEST(SimulationTest, RandomMovesOfBlocksKeepTheDigestUnderFaults) {
  std::vector<Scenario> scenarios = select_corrected_exchange(draw_selected_scenarios(12));
  for (Scenario& scenario : scenarios) {
    scenario.random_move_seed = scenario.seed;
    scenario.trigger_event = std::array{"", kBlockBuildEvent, kBlockMoveEvent}.at(scenario.seed % 3);
    for (JobScenario& job : scenario.jobs) {
      job.config.blocks = scenario.worker_count + 1 + static_cast<int64_t>(hash_keys(scenario.seed, 61) % 8);
      // The other mixes expect a job that never shrinks.
      job.config.rebalance |= scenario.fault_mix == FaultMix::kAny;
      if (scenario.seed % 4 == 0) {
        job.config.exchange = "exact";
        job.config.staleness = 0;
      } else if (scenario.seed % 2 == 1 && job.config.model != "gat") {
        job.config.precision = "mixed";
      }
    }
  }
  expect_events(scenarios, {kBlockBuildEvent, kBlockMoveEvent, "blocks kept beside new ones",
                            "job shrank with the same blocks", "job grew with the same blocks",
                            "digest comparable after blocks moved", "survivors' step without caches"});
}

// Odd seeds move fixed blocks at random, and even ones have one block per worker.
TEST(SimulationTest, NodeEmbeddingsKeepTheDigestUnderFaultsAndMoves) {
  std::vector<Scenario> scenarios = select_corrected_exchange(draw_selected_scenarios(6));
  for (Scenario& scenario : scenarios) {
    const bool has_fixed_blocks = scenario.seed % 2 == 1;
    scenario.random_move_seed = has_fixed_blocks ? scenario.seed : 0;
    for (JobScenario& job : scenario.jobs) {
      job.config.node_embeddings = 3;
      job.config.precision = "auto";
      job.config.blocks = has_fixed_blocks ? scenario.worker_count + 1 +
                                                 static_cast<int64_t>(hash_keys(scenario.seed, 61) % 8)
                                           : 0;
      job.config.rebalance |= scenario.fault_mix == FaultMix::kAny;
      if (scenario.seed % 3 == 0) {
        job.config.exchange = "exact";
        job.config.staleness = 0;
      }
    }
  }
  const EventCounts seed_counts =
      expect_events(scenarios, {kBlockMoveEvent, "history continues across a recovery"});
  EXPECT_FALSE(seed_counts.contains(kSurvivorCheckpointEvent));
}

TEST(SimulationTest, LinksThatAreSlowToOpenExcludeNoWorker) {
  expect_events(draw_scenarios(kFirstSlowLinkSeed, kFirstSlowLinkSeed + kLinkSeedCount - 1),
                {"link took over 10 s to open"});
}

TEST(SimulationTest, MissingLinksExcludeOnlyTheirCommonEnd) {
  expect_events(draw_scenarios(kFirstMissingLinkSeed, kFirstMissingLinkSeed + kLinkSeedCount - 1),
                {"link took over 10 s to open", "state recovering"});
}

// The spares' probes open their links first, so the members may have none for over a failure timeout.
TEST(SimulationTest, LinksThatQueueBehindProbesExcludeNoWorker) {
  std::vector<Scenario> scenarios = draw_scenarios(kFirstSlowLinkSeed, kFirstSlowLinkSeed + 29);
  for (Scenario& scenario : scenarios) {
    scenario.machine_count = scenario.worker_count = 10;
    scenario.link_open_time = 60s / 9;
    JobScenario& job = scenario.jobs[0];
    job.worker_count = 8;
    job.config.steps = job.submitted_step_count = 3;
  }
  expect_events(scenarios, {"state stalled"});
}

void expect_retained_checkpoints(uint64_t first_seed, const std::vector<std::string>& events) {
  expect_events(draw_scenarios(first_seed, first_seed + kStorageSeedCount - 1), events);
}

TEST(SimulationTest, RetainedCheckpointsSurviveReadErrorsAndDrains) {
  expect_retained_checkpoints(kFirstStorageSeed,
                              {"fault: read errors", "fault: one corrupt read", "fault: unreadable files",
                               "fault: drain of a stopped machine", "replica moved off a drained machine"});
}

TEST(SimulationTest, RetainedCheckpointsSurviveARollbackWithALostDisk) {
  expect_retained_checkpoints(kFirstSharedDiskSeed,
                              {"fault: store rollback with a lost disk", "saved step survived a rollback"});
}

TEST(SimulationTest, RetainedCheckpointsSurviveARollbackOfThreeStoresWithALostDisk) {
  expect_retained_checkpoints(kFirstReplicatedRollbackSeed,
                              {"fault: store rollback with a lost disk", "saved step survived a rollback"});
}

TEST(SimulationTest, EightHoldersNeedNoAdministrator) {
  const EventCounts seed_counts =
      expect_events(draw_scenarios(kFirstLargeClusterSeed, kFirstLargeClusterSeed + kStorageSeedCount - 1),
                    {"fault: store rollback with a lost disk", "fault: permanent loss of a machine",
                     "fault: power loss of all machines", "saved step survived a rollback",
                     "surplus irreplaceable replica deleted"});
  EXPECT_FALSE(seed_counts.contains("destroyed machine removed"));
}

TEST(SimulationTest, JobSucceedsWhileFourOfEightHoldersStayDown) {
  std::vector<Scenario> scenarios = draw_scenarios(kFirstStandbySeed, kFirstStandbySeed + 7);
  for (Scenario& scenario : scenarios) {
    scenario.jobs.resize(1);
    scenario.jobs[0].worker_count = 2;
    scenario.fault_mix = FaultMix::kLasting;
    scenario.fault_kind = "outage of four holders";
    scenario.fault_count = 1;
    scenario.delays_faults_until_saved = true;
  }
  const EventCounts seed_counts = expect_events(scenarios, {"success despite a lasting fault"});
  EXPECT_FALSE(seed_counts.contains("stall during a lasting fault"));
}

TEST(SimulationTest, SavedStepsSurviveRollbacksAndOutagesOfFourHolders) {
  expect_events(draw_scenarios(kFirstStandbySeed, kFirstStandbySeed + 15),
                {"fault: outage of four holders", "fault: store rollback with a lost disk",
                 "saved step survived a rollback"});
}

// One job on three of four machines.
std::vector<Scenario> draw_scenarios_with_spare(uint64_t seed_count) {
  std::vector<Scenario> scenarios = draw_scenarios(1, seed_count);
  for (Scenario& scenario : scenarios) {
    scenario.machine_count = scenario.worker_count = 4;
    scenario.initial_slowdown = 1;
    scenario.jobs.resize(1);
    scenario.jobs[0].worker_count = 3;
    scenario.fault_mix = FaultMix::kLasting;
    scenario.fault_count = 0;
  }
  return scenarios;
}

TEST(SimulationTest, JobFinishesWhileATrainingThreadHangs) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(8);
  for (Scenario& scenario : scenarios) {
    scenario.fault_kind = "hung training thread";
    scenario.fault_count = 1;
    scenario.jobs[0].config.staleness = 4;
  }
  expect_events(scenarios, {"success despite a lasting fault", "state recovering"});
}

// One fault hits one of four workers, while a job with stale rows trains on `job_worker_count` of them.
std::vector<Scenario> draw_outages(const std::string& fault_kind, Duration duration, int job_worker_count) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(12);
  for (Scenario& scenario : scenarios) {
    JobScenario& job = scenario.jobs[0];
    job.worker_count = job_worker_count;
    job.config.staleness = 4;
    job.config.rebalance = true;
    job.config.checkpoint_interval = 10;
    job.config.steps = job.submitted_step_count = 300;
    scenario.step_time = 1s;
    scenario.failure_timeout = 10s;
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = fault_kind;
    scenario.fault_count = 1;
    scenario.fault_duration = duration;
    scenario.delays_faults_until_saved = true;
    scenario.max_fault_interval = 10s;
  }
  return scenarios;
}

TEST(SimulationTest, PauseOfTwoSecondsCausesNoRecovery) {
  EXPECT_FALSE(
      expect_no_violation(draw_outages("pause of a worker", 2s, 3)).contains("graph kept in memory"));
}

// The steps are short, so the wait limit is at its minimum. Half of the jobs have a spare.
TEST(SimulationTest, PausesOfTwoSecondsReplaceNoMemberOfAJobWithTheDefaultSettings) {
  std::vector<Scenario> scenarios = draw_outages("pause of a worker", 2s, 3);
  scenarios.resize(4);
  for (Scenario& scenario : scenarios) {
    JobScenario& job = scenario.jobs[0];
    job.config = make_large_job_config(200, job.config.seed);
    job.submitted_step_count = job.config.steps;
    job.worker_count += static_cast<int>(scenario.seed % 2);
    scenario.step_time = 1s;
    scenario.fault_mix = FaultMix::kBrief;
    scenario.fault_count = 6;
    scenario.delays_faults_until_saved = false;
    scenario.max_fault_interval = 1s;
  }
  expect_events(scenarios, {"fault: pause of a worker", "corrected row read from the cache"});
}

TEST(SimulationTest, CutOfUpToTwoSecondsCausesNoRecovery) {
  std::vector<Scenario> scenarios = draw_outages("isolated machine", 2s, 3);
  for (Scenario& scenario : scenarios) {
    scenario.fault_duration -= static_cast<int64_t>(scenario.seed % 2) * 500ms;
  }
  EXPECT_FALSE(expect_no_violation(scenarios).contains("graph kept in memory"));
}

// Loading takes longer than the failure timeout, which is therefore the wait limit.
TEST(SimulationTest, BriefFaultsCauseNoRecoveryOfAJobWithASlowRestore) {
  for (const char* kind :
       {"pause of a worker", "isolated machine", "minority with the leader", "one-way cut"}) {
    SCOPED_TRACE(kind);
    std::vector<Scenario> scenarios = draw_outages(kind, 7s, 3);
    for (Scenario& scenario : scenarios) {
      JobScenario& job = scenario.jobs[0];
      job.config.checkpoint_interval = 1;
      job.config.steps = job.submitted_step_count = 10;
      scenario.step_time = 40s;
      scenario.fault_mix = FaultMix::kBrief;
      scenario.fault_count = 5;
      scenario.fault_duration -= static_cast<int64_t>(scenario.seed % 4) * 500ms;
    }
    expect_no_violation(scenarios);
  }
}

// A quarter of the pauses hit the spare.
TEST(SimulationTest, SpareReplacesASilentWorkerBeforeTheFailureTimeout) {
  const std::vector<Scenario> scenarios = draw_outages("pause of a worker", 7s, 3);
  EXPECT_GE(expect_no_violation(scenarios)["graph kept in memory"], scenarios.size() / 2);
}

TEST(SimulationTest, JobWithoutASpareShrinksBeforeTheFailureTimeoutAndGrowsBack) {
  const std::vector<Scenario> scenarios = draw_outages("pause of a worker", 9s, 4);
  EventCounts seed_counts = expect_no_violation(scenarios);
  EXPECT_EQ(seed_counts["job shrank"], scenarios.size());
  EXPECT_EQ(seed_counts["job grew"], scenarios.size());
}

// Three jobs that each need most of the workers, submitted in the order of rising priority.
std::vector<Scenario> draw_preemption_scenarios(uint64_t seed_count) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(seed_count);
  for (Scenario& scenario : scenarios) {
    JobScenario job = scenario.jobs[0];
    job.config.steps = job.submitted_step_count = 24;
    scenario.jobs.clear();
    for (const char* priority : {"low", "normal", "high"}) {
      job.priority = priority;
      scenario.jobs.push_back(job);
      job.submission_step = 5;
    }
    scenario.fault_mix = FaultMix::kAny;
    scenario.trigger_event = "preemption pending";
    scenario.max_fault_interval = 6 * scenario.step_time;
  }
  return scenarios;
}

TEST(SimulationTest, PreemptionsLoseNoStepThroughFailovers) {
  std::vector<Scenario> scenarios = draw_preemption_scenarios(24);
  for (Scenario& scenario : scenarios) {
    scenario.coordinator_count = 3;
    scenario.fault_kind = "SIGKILL of a coordinator";
    scenario.fault_count = static_cast<int>(scenario.seed % 4);
    for (JobScenario& job : scenario.jobs) {
      job.must_keep_every_step = true;
    }
  }
  EXPECT_GE(expect_no_violation(scenarios)["job preempted"], scenarios.size() / 2);
}

TEST(SimulationTest, PreemptionsAndUpdatesSurviveAnyFaults) {
  std::vector<Scenario> scenarios = draw_preemption_scenarios(40);
  for (Scenario& scenario : scenarios) {
    scenario.fault_count = 1 + static_cast<int>(scenario.seed % 7);
    scenario.time_slice = 1s;
    for (JobScenario& job : scenario.jobs) {
      job.update_count = scenario.seed % 2 == 0 ? 3 : 0;
    }
  }
  expect_events(scenarios, {"job preempted", "running job resized", "fault: SIGKILL of a worker",
                            "digest of the undisturbed run"});
}

// Most steps are unsaved when a stop begins.
std::vector<Scenario> draw_planned_stops(std::vector<Scenario> scenarios) {
  for (Scenario& scenario : scenarios) {
    scenario.fault_mix = FaultMix::kPlanned;
    scenario.fault_count = 1 + static_cast<int>(scenario.seed % 8);
    for (JobScenario& job : scenario.jobs) {
      job.config.checkpoint_interval = 20;
      job.update_count = scenario.seed % 3 == 0 ? 2 : 0;
    }
    scenario.jobs.back().priority = "high";
    scenario.jobs.back().submission_step = scenario.jobs.size() > 1 ? 5 : 0;
  }
  return scenarios;
}

TEST(SimulationTest, PlannedStopsCostNoStep) {
  expect_events(draw_planned_stops(draw_selected_scenarios(60)),
                {"fault: SIGTERM of a worker", "fault: SIGTERM of all workers", "fault: drained machine",
                 "cancelled job resumed", "job preempted", "running job resized"});
}

TEST(SimulationTest, LossOfEveryCopyOfTheMetadataIsReported) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(12);
  for (Scenario& scenario : scenarios) {
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = "loss of every copy of the metadata";
    scenario.fault_count = 3;
    scenario.delays_faults_until_saved = true;
  }
  expect_events(scenarios, {"loss of every copy reported", "empty cluster refused a request"});
}

// The job is extended after its first step, so the rollbacks follow a confirmed resumption.
TEST(SimulationTest, ResumptionsSurviveRollbacks) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(24);
  for (Scenario& scenario : scenarios) {
    scenario.jobs[0].submitted_step_count = 1;
    scenario.jobs[0].config.steps = 60;
    scenario.step_time = 3s;
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = "store rollback";
    scenario.fault_count = 3;
    scenario.delays_faults_until_saved = true;
    scenario.max_fault_interval = 10s;
  }
  EXPECT_GE(expect_no_violation(scenarios)["resumption survived a rollback"], scenarios.size() / 2);
}

TEST(SimulationTest, LostCachesAreRebuilt) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(8);
  for (Scenario& scenario : scenarios) {
    JobScenario& job = scenario.jobs[0];
    // Some drawn jobs cache no rows, and a new partition map would rebuild the caches in any case.
    job.config = {.model = "gcn",
                  .layers = 3,
                  .hidden = 8,
                  .staleness = 4,
                  .guard = false,
                  .rebalance = false,
                  .threads = 1,
                  .checkpoint_interval = 5};
    job.config.synchronous_steps = 0;
    job.config.steps = job.submitted_step_count = 60;
    scenario.step_time = 3s;
    scenario.may_lose_caches = true;
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = "loss of every cache";
    scenario.fault_count = 1;
    scenario.delays_faults_until_saved = true;
    scenario.max_fault_interval = 10s;
  }
  EXPECT_EQ(expect_no_violation(scenarios)["lost caches were rebuilt"], scenarios.size());
}

// Spares could run the job at once, so only the caches make it wait.
std::vector<Scenario> draw_cache_outages(const std::string& fault_kind, uint64_t seed_count) {
  std::vector<Scenario> scenarios = draw_selected_scenarios(seed_count);
  for (Scenario& scenario : scenarios) {
    scenario.machine_count = scenario.worker_count = 7;
    scenario.jobs.resize(1);
    JobScenario& job = scenario.jobs[0];
    job.worker_count = 3;
    job.config = {.model = "gcn",
                  .hidden = 8,
                  .steps = 40,
                  .staleness = 4,
                  .guard = false,
                  .rebalance = scenario.seed % 4 != 0,
                  .threads = 1,
                  .checkpoint_interval = 5};
    job.submitted_step_count = job.config.steps;
    scenario.step_time = 1s;
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = fault_kind;
    scenario.fault_count = 3;
    scenario.delays_faults_until_saved = true;
    scenario.max_fault_interval = 20s;
  }
  return scenarios;
}

TEST(SimulationTest, CachesAreRebuiltOnlyAfterTheWaitLimit) {
  expect_events(draw_cache_outages("outage of a cache's holders", 24),
                {"unreachable caches were rebuilt", "history continues across a recovery"});
}

TEST(SimulationTest, CachesOfHoldersThatCannotFinishTheirExitAreRebuilt) {
  expect_events(draw_cache_outages("blocked exit of a cache's holders", 12),
                {"unreachable caches were rebuilt"});
}

// Every worker is a member, and the only checkpoint is the final one, so each fault destroys its segments.
TEST(SimulationTest, LostCacheSegmentsAreRecreated) {
  std::vector<Scenario> scenarios = draw_outages("empty directory", 5s, 4);
  for (Scenario& scenario : scenarios) {
    JobScenario& job = scenario.jobs[0];
    job.config.checkpoint_interval = 1000;
    job.config.steps = job.submitted_step_count = 8;
    scenario.min_cache_segment_bytes = 1;
    scenario.may_lose_caches = false;
  }
  EXPECT_EQ(expect_no_violation(scenarios)["cache segment re-created"], scenarios.size());
}

TEST(SimulationTest, SavedStepSurvivesTheLossOfALaterCommit) {
  std::vector<Scenario> scenarios = draw_selected_scenarios(40);
  for (Scenario& scenario : scenarios) {
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = "loss of an unsaved commit";
    scenario.fault_count = 1 + static_cast<int>(scenario.seed % 4);
    // The leader has then noticed every crash, so it relies on no outdated inventory.
    scenario.fault_duration = scenario.failure_timeout * static_cast<int64_t>(2 + scenario.seed % 3);
  }
  expect_events(scenarios, {"unsaved commit lost its model", "unsaved commit lost its cache-0",
                            "unsaved commit lost its history", "unsaved commit lost its results-0"});
}

TEST(SimulationTest, SurvivorCheckpointsTolerateASecondFault) {
  const std::vector<std::string> kinds = {"SIGKILL of a worker",         "SIGKILL of a coordinator",
                                          "minority with the leader",    "SIGTERM of a worker",
                                          "power loss of all machines",  "full disk",
                                          "cancellation and resumption", "store rollback"};
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(4 * kinds.size());
  for (size_t index = 0; index < scenarios.size(); ++index) {
    Scenario& scenario = scenarios[index];
    JobScenario& job = scenario.jobs[0];
    job.worker_count = scenario.worker_count;
    job.config.rebalance = true;
    job.config.hidden = 8;
    // Without caches, every recovery has a survivor checkpoint.
    job.config.staleness = index < scenarios.size() / 2 ? 0 : 4;
    job.config.evaluation_interval = 1;
    // Most steps are unsaved, also at the shortest checkpoint period.
    job.config.checkpoint_interval = 20;
    job.config.steps = job.submitted_step_count = 80;
    scenario.step_time = 500ms;
    scenario.delays_faults_until_saved = true;
    scenario.fault_mix = FaultMix::kAny;
    scenario.fault_kind = "SIGKILL of a worker";
    scenario.survivor_fault_kind = kinds[index % kinds.size()];
    scenario.fault_count = 8;
    scenario.max_fault_interval = 8s;
  }
  std::vector<std::string> events = {"survivors' step on a new map", "survivors' step without caches",
                                     "digest of the undisturbed run"};
  for (const std::string& kind : kinds) {
    events.push_back(kind + " during a survivor checkpoint");
  }
  expect_events(scenarios, events);
}

TEST(SimulationTest, SurvivorsRepeatAStepWhoseEvaluationWasInterrupted) {
  std::vector<Scenario> scenarios = draw_outages("SIGKILL of a worker", 12s, 4);
  for (Scenario& scenario : scenarios) {
    JobScenario& job = scenario.jobs[0];
    job.config.staleness = scenario.seed % 3 == 0 ? 0 : 4;
    job.config.hidden = 8;
    job.config.evaluation_interval = 3;
    job.config.steps = job.submitted_step_count = 100;
    scenario.trigger_event = kEvaluationEvent;
    scenario.delays_faults_until_saved = false;
    scenario.fault_count = 5;
  }
  EventCounts seed_counts =
      expect_events(scenarios, {"survivors' step on a new map", "survivors' step without caches"});
  EXPECT_GE(seed_counts["survivor's evaluation interrupted"], scenarios.size() / 2);
}

TEST(SimulationTest, StepsOfTenFailureTimeoutsExcludeNoWorker) {
  std::vector<Scenario> scenarios = draw_scenarios_with_spare(2);
  for (Scenario& scenario : scenarios) {
    JobScenario& job = scenario.jobs[0];
    scenario.step_time = 10 * scenario.failure_timeout * job.worker_count;
    job.config.steps = job.submitted_step_count = 3;
  }
  expect_events(scenarios, {"digest of the undisturbed run"});
}

TEST(SimulationTest, ASeedReplaysExactly) {
  SeedRunner runner;
  const std::vector<Outcome> first = runner.run_scenarios(draw_scenarios(1, 20));
  const std::vector<Outcome> second = SeedRunner().run_scenarios(draw_scenarios(1, 20));
  for (size_t index = 0; index < first.size(); ++index) {
    EXPECT_EQ(first[index].trace_hash, second[index].trace_hash) << "seed " << index + 1;
    EXPECT_EQ(first[index].event_counts, second[index].event_counts) << "seed " << index + 1;
  }
  EXPECT_NE(first[0].trace_hash, first[1].trace_hash);
}

// Tries more seeds until one reaches the defect.
void expect_detection(Defect defect, const std::string& checker, uint64_t first_seed = 1) {
  constexpr uint64_t kBatchSize = 4;
  SeedRunner runner;
  for (uint64_t seed = first_seed; seed + 1 < first_seed + kDefaultSeedCount; seed += kBatchSize) {
    if (std::ranges::count(runner.run_scenarios(draw_scenarios(seed, seed + kBatchSize - 1, defect)), checker,
                           &Outcome::checker) > 0) {
      return;
    }
  }
  ADD_FAILURE() << "the " << checker << " checker missed the defect";
}

TEST(SimulationCheckerTest, CatchesRowsBeyondTheBound) { expect_detection(Defect::kLooseBound, "staleness"); }

TEST(SimulationCheckerTest, CatchesCorrectedRowsBeyondTheBound) {
  EXPECT_THAT(
      SeedRunner().run_scenarios(select_corrected_exchange(draw_scenarios(1, 8, Defect::kLooseBound))),
      testing::Contains(testing::Field(&Outcome::message, testing::HasSubstr("outside staleness"))));
}

TEST(SimulationCheckerTest, CatchesUnsyncedPieces) { expect_detection(Defect::kIgnoredSync, "durability"); }

TEST(SimulationCheckerTest, CatchesARepeatedUpdate) { expect_detection(Defect::kRepeatedUpdate, "updates"); }

TEST(SimulationCheckerTest, CatchesAFallingSavedStep) {
  expect_detection(Defect::kLostManifests, "progress");
}

TEST(SimulationCheckerTest, CatchesTheDeletionOfARetainedCheckpoint) {
  expect_detection(Defect::kShortRetention, "retention", kFirstStorageSeed);
}

TEST(SimulationCheckerTest, CatchesANeedlessCacheRebuild) {
  expect_detection(Defect::kDiscardedCaches, "caches");
}

TEST(SimulationCheckerTest, CatchesACrashAmongPlannedStops) {
  std::vector<Scenario> scenarios = draw_planned_stops(draw_scenarios(1, 8));
  for (Scenario& scenario : scenarios) {
    scenario.fault_kind = "power loss of all machines";
  }
  EXPECT_THAT(SeedRunner().run_scenarios(scenarios),
              testing::Contains(testing::Field(&Outcome::checker, "scheduling")));
}

TEST(SimulationCheckerTest, CatchesAStuckJob) { expect_detection(Defect::kStuckRecovery, "completion"); }

}  // namespace
}  // namespace halograph::simulation
