// Each step's update is applied exactly once, and a recovery never mixes steps.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "training/trainer.h"

namespace halograph::simulation {

constexpr const char* kCacheRebuildEvent = "lost caches were rebuilt";
constexpr const char* kFixedMapRebuildEvent = "lost caches were rebuilt with rebalance off";

// How a generation began, as its trainers saw it.
struct GenerationStart {
  JobConfig config;
  PartitionMap partition_map;
  bool has_restored_caches = false;
  bool has_survivor_state = false;
  // The generation that saved the restored state had already discarded its caches.
  bool was_saved_without_caches = false;
};

class UpdateChecker {
 public:
  // `first_record` is the generation's first step.
  void record_generation(const std::string& job_id, const proto::StepRecord& first_record,
                         GenerationStart start);

  // A generation on `map` has taken the survivors' state of `step`.
  void record_survivor_step(const std::string& job_id, Step step, const PartitionMap& map) {
    survivor_maps_[{job_id, step}].push_back(map);
  }

  void record_start(const std::string& job_id, Generation generation, const PartitionMap& map) {
    start_maps_[{job_id, generation}].push_back(map);
  }
  void record_pass(const std::string& job_id, Generation generation, PartitionId partition, Step step);

  // Trains the job again without faults, a network or checkpoints, and compares every step's record and the
  // final state. That run changes its partition map or rebuilds its caches only where the surviving history
  // did. `is_digest_comparable` is the job's own claim that it never did. Runs outside the simulation.
  void check_final_state(const std::string& job_id, const Dataset& dataset, const proto::ModelState& state,
                         Step step_count, Generation result_generation, bool is_digest_comparable) const;

 private:
  // Each pass that was computed for a step of the surviving history has joined exactly one update.
  void check_passes(const std::string& job_id, const proto::ModelState& state) const;

  // Records why the pass after `step` has another map or no caches.
  void check_segment_start(const std::string& job_id, Step step, const PartitionMap& previous_map,
                           const GenerationStart& start, bool follows_rebuild) const;

  // Whether survivors may have saved `step` without its caches, for another map than `map`.
  bool has_survivor_step_on_other_map(const std::string& job_id, Step step, const PartitionMap& map) const;

  std::map<std::pair<std::string, Step>, std::vector<PartitionMap>> survivor_maps_;
  std::map<std::pair<std::string, Generation>, std::vector<PartitionMap>> start_maps_;
  // By job, generation and step.
  std::map<std::tuple<std::string, Generation, Step>, std::multiset<PartitionId>> computed_passes_;
  // By job, generation and digest. After a rollback of the store, a generation's number can recur.
  std::map<std::tuple<std::string, Generation, Bytes>, GenerationStart> starts_;
};

}  // namespace halograph::simulation
