#include "common/sweep.h"

#include <nlohmann/json.hpp>
#include <set>

#include "common/error.h"
#include "common/text.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuotedBytes = 64;

}  // namespace

std::vector<json> list_combinations(const json& lists) {
  if (!lists.is_object() || lists.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "the sweep has no setting with a list of values");
  }
  std::vector<json> combinations(1, json::object());
  for (const auto& [key, values] : lists.items()) {
    if (!values.is_array() || values.empty() ||
        std::set<json>(values.begin(), values.end()).size() < values.size()) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the sweep's {} is {}, expected a list of one or more distinct values",
                  abbreviate_text(key, kMaxQuotedBytes), abbreviate_text(values.dump(), kMaxQuotedBytes));
    }
    if (combinations.size() * values.size() > kMaxSweepJobCount) {
      throw_error(ErrorCode::kInvalidArgument, "the sweep has more than {} combinations", kMaxSweepJobCount);
    }
    for (json& combination : std::exchange(combinations, {})) {
      for (const json& value : values) {
        combination[key] = value;
        combinations.push_back(combination);
      }
    }
  }
  return combinations;
}

std::string format_combination_name(const std::string& sweep_name, const json& combination) {
  std::string name = sweep_name;
  for (const auto& [key, value] : combination.items()) {
    name += fmt::format(
        "{}{}={}", name.empty() ? "" : " ", key,
        abbreviate_text(value.is_string() ? value.get<std::string>() : value.dump(), kMaxQuotedBytes));
  }
  return name;
}

}  // namespace halograph
