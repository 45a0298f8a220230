// Reported progress is consistent: above all, the saved step never falls, whichever coordinator answers.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "common/ids.h"
#include "common/job_config.h"
#include "training.pb.h"

namespace halograph::simulation {

// The highest values in the responses so far.
struct ReportedProgress {
  Step saved_step = -1;
  Generation generation = 0;
  Step step = 0;  // in that generation
  bool has_succeeded = false;
};

// For one job.
class ProgressChecker {
 public:
  explicit ProgressChecker(JobConfig config) : config_(std::move(config)) {}

  const ReportedProgress& get_reported() const { return reported_; }

  // `before` is get_reported() as of the start of the request. The other arguments are the responses of
  // /progress and /checkpoint.
  void check_progress(const ReportedProgress& before, const nlohmann::json& progress);
  void check_checkpoint(const ReportedProgress& before, const nlohmann::json& checkpoint);

  // Only the saved step is promised across a rollback of the store.
  void forget_unsaved_progress() { reported_ = {.saved_step = reported_.saved_step}; }

  // No work that was once reported as saved has been done again.
  void check_final_history(const proto::ModelState& state) const;

 private:
  void check_saved_step(const ReportedProgress& before, Step saved_step);

  JobConfig config_;
  ReportedProgress reported_;
  std::map<Step, Generation> saved_generations_;
};

}  // namespace halograph::simulation
