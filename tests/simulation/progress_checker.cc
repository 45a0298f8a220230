#include "tests/simulation/progress_checker.h"

#include <nlohmann/json.hpp>

#include "tests/simulation/outcome.h"

namespace halograph::simulation {

using nlohmann::json;

void ProgressChecker::check_saved_step(const ReportedProgress& before, Step saved_step) {
  if (saved_step < before.saved_step) {
    report_violation("progress", "saved_step fell from {} to {}", before.saved_step, saved_step);
  }
  reported_.saved_step = std::max(reported_.saved_step, saved_step);
}

void ProgressChecker::check_progress(const ReportedProgress& before, const json& progress) {
  const auto require = [&](bool condition, std::string_view description) {
    if (!condition) {
      report_violation("progress", "expected {} after generation={}, step={} and saved_step={}: {}",
                       description, before.generation, before.step, before.saved_step, progress.dump());
    }
  };
  check_saved_step(before, progress.at("saved_step").is_null() ? -1 : progress.at("saved_step").get<Step>());
  const std::string state = progress.at("state");
  const std::pair<Generation, Step> position(progress.at("generation"), progress.at("step"));
  require(position >= std::pair(before.generation, before.step),
          "a step that falls only in a higher generation");
  require(position.second >= before.saved_step, "a step of at least the saved one");
  require(state != "failed", "no failure");
  require(state != "stalled" || progress.at("reason") != "", "a reason");
  require(state != "succeeded" || progress.at("saved_step") == progress.at("total_steps"),
          "a saved last step");
  const bool has_succeeded = state == "succeeded" && progress.at("total_steps") == config_.steps;
  require(has_succeeded || !before.has_succeeded, "a success that lasts");
  for (const json& partition : progress.at("partitions")) {
    if (partition.at("max_staleness") > config_.staleness) {
      report_violation("staleness", "a partition exceeds staleness={}: {}", config_.staleness,
                       progress.dump());
    }
  }
  std::tie(reported_.generation, reported_.step) = std::max(position, {reported_.generation, reported_.step});
  reported_.has_succeeded |= has_succeeded;
}

void ProgressChecker::check_checkpoint(const ReportedProgress& before, const json& checkpoint) {
  check_saved_step(before, checkpoint.at("step"));
  saved_generations_.emplace(checkpoint.at("step"), checkpoint.at("generation"));
}

void ProgressChecker::check_final_history(const proto::ModelState& state) const {
  for (const auto& [step, generation] : saved_generations_) {
    if (step > 0 && state.history(static_cast<int>(step) - 1).generation() > generation) {
      report_violation("progress", "step {} was saved in generation {} and computed again in generation {}",
                       step, generation, state.history(static_cast<int>(step) - 1).generation());
    }
  }
}

}  // namespace halograph::simulation
