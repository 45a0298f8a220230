// Each step's update is applied exactly once, and a recovery never mixes steps.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "common/runtime.h"
#include "training/trainer.h"

namespace halograph::simulation {

// How a generation began, as its trainers saw it.
struct GenerationStart {
  JobConfig config;
  PartitionMap partition_map;
  bool has_restored_caches = false;
  bool has_survivor_state = false;
  // The generation that saved the restored state had already discarded its caches.
  bool was_saved_without_caches = false;
  // By an earlier generation. The survivors' step is later.
  Step committed_step = 0;
  // See CacheChecker::measure_longest_outage. Of the restored step, if the generation has no caches.
  Duration cache_outage{};
};

class UpdateChecker {
 public:
  explicit UpdateChecker(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // `first_record` is the generation's first step.
  void record_generation(const std::string& job_id, const proto::StepRecord& first_record,
                         GenerationStart start);

  // A generation has taken the survivors' state of `step`.
  void record_survivor_step(const std::string& job_id, Step step, const GenerationStart& start) {
    survivor_starts_[{job_id, step}].push_back(start);
  }

  void record_start(const std::string& job_id, Generation generation, const PartitionMap& map) {
    start_maps_[{job_id, generation}].push_back(map);
  }
  void record_pass(const std::string& job_id, Generation generation, PartitionId partition, Step step);

  // Trains the job again without faults, a network or checkpoints, and compares every step's record and the
  // final state. That run changes its block map or rebuilds its caches only where the surviving history
  // did. `is_digest_comparable` is the job's own claim that it never did. Runs outside the simulation.
  void check_final_state(const std::string& job_id, const Dataset& dataset, const proto::ModelState& state,
                         Step step_count, Generation result_generation, bool is_digest_comparable) const;

 private:
  // Each pass that was computed for a step of the surviving history has joined exactly one update.
  void check_passes(const std::string& job_id, const proto::ModelState& state) const;

  // The pass after `step` has another map or no caches, which needs a reason. `rebuild_step` is the step from
  // which the previous generation rebuilt its caches, or -1.
  void check_segment_start(const std::string& job_id, Step step, const PartitionMap& previous_map,
                           const GenerationStart& start, Step rebuild_step) const;

  Duration failure_timeout_;
  std::map<std::pair<std::string, Step>, std::vector<GenerationStart>> survivor_starts_;
  std::map<std::pair<std::string, Generation>, std::vector<PartitionMap>> start_maps_;
  // By job, generation and step.
  std::map<std::tuple<std::string, Generation, Step>, std::multiset<PartitionId>> computed_passes_;
  // By job, generation and digest. After a rollback of the store, a generation's number can recur.
  std::map<std::tuple<std::string, Generation, Bytes>, GenerationStart> starts_;
};

}  // namespace halograph::simulation
