// The job settings that decide which function a model's weights compute.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "model/model_spec.h"

namespace halograph {

// Those settings as a JSON object that parse_job_config accepts. It is their only definition. No value is
// automatic, and an option that no layer uses is off, so the result describes the model on any dataset.
nlohmann::json describe_architecture(const ModelSpec& spec);

// Whether `name` is a key of describe_architecture.
bool is_architecture_setting(std::string_view name);

// Those of them that describe the windows of a forecasting job.
bool is_window_setting(std::string_view name);

// Reads an object with some or all of those keys. Throws kInvalidArgument for anything else.
nlohmann::json parse_architecture(std::string_view text);

// One phrase, which names the setting, for each reason why `job` would compute another function from the
// weights of `trained`.
std::vector<std::string> list_architecture_conflicts(const ModelSpec& trained, const ModelSpec& job);

using TensorShapes = std::map<std::string, std::vector<int64_t>>;

// The part of describe_architecture that the keys and shapes of a state_dict determine. It is empty if they
// are those of no layer type.
nlohmann::json infer_architecture(const TensorShapes& shapes);

}  // namespace halograph
