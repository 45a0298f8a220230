// The settings of a job that starts from given weights.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "common/job_config.h"
#include "dataset/dataset.h"

namespace halograph {

// The user's `settings`, with those of `architecture` where they are absent or "auto".
nlohmann::json merge_architecture(const nlohmann::json& architecture, nlohmann::json settings);

struct ArchitectureMatch {
  JobConfig config;
  // Names each setting with which `config` computes another function than the weights' model. May be empty.
  std::string conflict;
};

// Completes the user's `settings` from `architecture`, the known part of the weights' describe_architecture.
// A setting keeps its usual default where that gives the same model. Throws kInvalidArgument if both lack a
// setting that changes the function but not the number of weights.
ArchitectureMatch match_architecture(const nlohmann::json& architecture, const nlohmann::json& settings,
                                     const DatasetInfo& dataset);

}  // namespace halograph
