// The cluster, the jobs and the mix of faults that a seed selects.
#pragma once

#include <filesystem>
#include <vector>

#include "common/job_config.h"
#include "tests/simulation/scheduler.h"

namespace halograph::simulation {

// A bug that the simulation plants around the real code, to show that a checker can fail.
enum class Defect : uint8_t {
  kNone,
  kLooseBound,       // The trainer uses a larger staleness bound than the job's.
  kIgnoredSync,      // Disks ignore file syncs.
  kRepeatedUpdate,   // A recovery restores weights that already have the next update.
  kLostManifests,    // The workers' manifests vanish when the store is rolled back.
  kShortRetention,   // A job keeps one checkpoint, whatever its user asked for.
  kStuckRecovery,    // A recovery never ends.
  kDiscardedCaches,  // A recovery ignores intact caches.
};

// What jobs call the dataset. Its real path differs between runs, and would change the manifests.
constexpr const char* kDatasetLocation = "/simulated-datasets/graph";

// The members of a new generation begin to save the step of the previous one's survivors.
constexpr const char* kSurvivorCheckpointEvent = "survivor checkpoint";
// Occurs only as a Scenario::trigger_event.
constexpr const char* kEvaluationEvent = "message of an evaluation";
// A worker has begun to build blocks during training, and it runs other blocks than in its previous step.
constexpr const char* kBlockBuildEvent = "block built during training";
constexpr const char* kBlockMoveEvent = "block moved during training";
// From an event to the fault that waited for it.
constexpr Duration kMaxTriggerDelay = 20ms;

enum class FaultMix : uint8_t {
  // Any faults, overlapping, for any time.
  kAny,
  // Pauses, cuts and disk errors, one at a time and shorter than the failure timeout, or than the
  // shortest wait if they silence a worker that a spare could replace. They cause no recovery.
  kBrief,
  // Faults of coordinators and of the store only. They cause no recovery and delay no step.
  kControlPlane,
  // One fault that does not end. The job finishes on spares or on fewer workers. If it cannot, it says why.
  kLasting,
  // Only stops that are announced, which may overlap. They cost no step.
  kPlanned,
};

enum class Straggler : uint8_t { kNone, kCompute, kNetwork };

// From this seed on, one worker is slow for long enough to be moved, and the first fault hits that move.
constexpr uint64_t kFirstStragglerSeed = 1'000'000;
// From this seed on, jobs have a stale schedule, and one worker is slow throughout.
constexpr uint64_t kFirstSlowWorkerSeed = 2'000'000;
// From this seed on, links between workers are slow to open, and nothing else is faulty.
constexpr uint64_t kFirstSlowLinkSeed = 3'000'000;
// From this seed on, one machine also lacks several of its links for good.
constexpr uint64_t kFirstMissingLinkSeed = 4'000'000;
// From this seed on, jobs retain several checkpoints, reads fail and the workers' reports are delayed.
constexpr uint64_t kFirstStorageSeed = 26'000'000;
// From this seed on, a coordinator's machine may also lose its whole disk: the store and its workers' files.
constexpr uint64_t kFirstSharedDiskSeed = 27'000'000;
// From this seed on, three coordinators lose their stores together, and the workers of one machine their
// files.
constexpr uint64_t kFirstReplicatedRollbackSeed = 28'000'000;
// From this seed on, the cluster has more machines than holders of its metadata.
constexpr uint64_t kFirstLargeClusterSeed = 29'000'000;
// From this seed on, so many holders also fail together that only the standbys can confirm a change.
constexpr uint64_t kFirstStandbySeed = 30'000'000;

struct JobScenario {
  JobConfig config;
  int worker_count = 0;
  // If below config.steps, the job is submitted with this many and resumed once it has succeeded.
  int64_t submitted_step_count = 0;
  std::string priority = "normal";
  // The job is submitted once the first job has reached this step.
  int64_t submission_step = 0;
  // No fault of the scenario may cost it a step, however often it is preempted.
  bool must_keep_every_step = false;
  // How often its user changes its priority and its worker count.
  int update_count = 0;
};

struct Scenario {
  uint64_t seed = 0;
  Defect defect = Defect::kNone;
  std::filesystem::path dataset_directory;

  int coordinator_count = 0;
  int machine_count = 0;
  int worker_count = 0;
  std::vector<JobScenario> jobs;

  Duration failure_timeout{};
  Duration time_slice = 30min;
  // Unless it is empty, the only event that a fault may wait for.
  std::string trigger_event;
  // Of one worker for the whole graph.
  Duration step_time{};
  // Of worker 0, from the start.
  int initial_slowdown = 1;
  Duration max_network_latency{};
  Duration max_store_latency{};
  Duration max_sync_time{};
  double preemption_probability = 0;
  int history_piece_record_count = 0;
  uint64_t min_cache_segment_bytes = UINT64_MAX;
  uint32_t random_move_seed = 0;  // as in WorkerOptions

  FaultMix fault_mix = FaultMix::kAny;
  // Unless it is empty, the name of the only kind of fault.
  std::string fault_kind;
  // Unless it is empty, the kind of an additional fault during the first two survivor checkpoints.
  std::string survivor_fault_kind;
  int fault_count = 0;
  Duration fault_duration{};  // drawn if it is 0
  bool delays_faults_until_saved = false;
  Duration max_fault_interval{};
  // Whether faults may destroy the last replica of a cache piece.
  bool may_lose_caches = false;
  // Whether the leader receives the reports of each worker in bursts, until the jobs have succeeded.
  bool delays_reports = false;
  Straggler straggler = Straggler::kNone;
  // Unless it is 0, links between workers open on demand.
  Duration link_open_time{};
  // The index of a worker that never reaches half of the others, or -1.
  int partly_connected_worker = -1;
};

Scenario draw_scenario(uint64_t seed);

std::string describe_scenario(const Scenario& scenario);

}  // namespace halograph::simulation
