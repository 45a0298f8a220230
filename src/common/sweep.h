// A sweep is a group of jobs with one job per combination of some settings' values.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace halograph {

constexpr size_t kMaxSweepJobCount = 1000;
constexpr std::string_view kSweepIdPrefix = "sweep-";

// `lists` is an object of arrays. Returns one object per combination; the alphabetically last key varies
// fastest. Throws kInvalidArgument for no list, an empty one, a repeated value or too many combinations.
std::vector<nlohmann::json> list_combinations(const nlohmann::json& lists);

// As in "roads hidden=64 seed=1". `sweep_name` may be empty.
std::string format_combination_name(const std::string& sweep_name, const nlohmann::json& combination);

}  // namespace halograph
