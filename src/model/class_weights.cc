#include "model/class_weights.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace halograph {
namespace {

constexpr std::string_view kBalanced = "balanced";
constexpr double kMaxWeight = 1e9;

std::vector<float> parse_weight_list(const ModelSpec& spec) {
  const std::string& text = spec.config.class_weights;
  const auto list = nlohmann::json::parse("[" + text + "]", nullptr, /*allow_exceptions=*/false);
  const auto is_weight = [](const nlohmann::json& value) {
    return value.is_number() && value >= 0 && value <= kMaxWeight;
  };
  if (!list.is_array() || list.size() != spec.output_count || !std::ranges::all_of(list, is_weight) ||
      std::ranges::none_of(list, [](const nlohmann::json& value) { return value > 0; })) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "class_weights is '{:.200}', expected 'balanced', or {} numbers such as 0.5 from 0 to {}, separated "
        "by commas and not all 0",
        text, spec.output_count, kMaxWeight);
  }
  return list.get<std::vector<float>>();
}

}  // namespace

void validate_class_weights(const ModelSpec& spec) {
  const std::string& text = spec.config.class_weights;
  if (!text.empty() && spec.task == Task::kRegression) {
    throw_error(ErrorCode::kInvalidArgument, "class_weights is '{:.200}', but regression has no classes",
                text);
  }
  if (!text.empty() && text != kBalanced) {
    parse_weight_list(spec);
  }
}

std::vector<float> compute_class_weights(const ModelSpec& spec, std::span<const double> positive_counts,
                                         std::span<const double> labeled_counts) {
  const std::string& text = spec.config.class_weights;
  if (!text.empty() && text != kBalanced) {
    return parse_weight_list(spec);
  }
  std::vector<float> weights(spec.output_count, 1);
  for (size_t output = 0; text == kBalanced && output < weights.size(); ++output) {
    const double positive_count = positive_counts[output];
    const double target_count = spec.task == Task::kMulticlass ? labeled_counts[output] / spec.output_count
                                                               : labeled_counts[output] - positive_count;
    if (positive_count > 0 && target_count > 0) {
      weights[output] = static_cast<float>(target_count / positive_count);
    }
  }
  return weights;
}

}  // namespace halograph
