#include "model/forecast_metrics.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/arithmetic.h"
#include "common/error.h"

namespace halograph {
namespace {

constexpr std::string_view kStepInfix = "_at_";
constexpr std::string_view kChannelInfix = "_of_channel_";

// The step of the horizon that the metric describes, or 0.
int64_t parse_horizon_step(std::string_view key) {
  int64_t step = 0;
  if (const size_t offset = key.find(kStepInfix);
      offset != std::string_view::npos && key.find("hits") == std::string_view::npos) {
    std::from_chars(key.begin() + offset + kStepInfix.size(), key.end(), step);
  }
  return step;
}

// Calls visit_sum(double&) for each sum, in the order of flatten_forecast_sums.
template <typename Sums, typename Visitor>
void visit_sums(Sums& sums, const Visitor& visit_sum) {
  visit_sum(sums.loss);
  visit_sum(sums.target_count);
  for (auto* outputs : {&sums.model, &sums.last_value}) {
    for (auto& errors : *outputs) {
      for (auto* sum : {&errors.count, &errors.absolute_error, &errors.squared_error, &errors.nonzero_count,
                        &errors.relative_error}) {
        visit_sum(*sum);
      }
    }
  }
}

// Covers `count` outputs, `stride` apart.
void add_error_metrics(std::span<const ErrorSums> outputs, size_t count, size_t stride,
                       const std::string& prefix, const std::string& suffix, Metrics& metrics) {
  ErrorSums total;
  for (size_t index = 0; index < count; ++index) {
    total.add_sums(outputs[index * stride]);
  }
  if (total.count > 0) {
    metrics[prefix + "mae" + suffix] = total.absolute_error / total.count;
    metrics[prefix + "rmse" + suffix] = std::sqrt(total.squared_error / total.count);
  }
  if (total.nonzero_count > 0) {
    metrics[prefix + "mape" + suffix] = total.relative_error / total.nonzero_count;
  }
}

void add_detailed_metrics(const ModelSpec& spec, std::span<const ErrorSums> outputs,
                          const std::string& prefix, Metrics& metrics) {
  const size_t channel_count = spec.series->channel_count;
  const size_t horizon = spec.config.horizon;
  for (size_t step = 0; step < horizon; ++step) {
    add_error_metrics(outputs.subspan(step * channel_count), channel_count, 1, prefix,
                      fmt::format("{}{}", kStepInfix, step + 1), metrics);
  }
  for (size_t channel = 0; channel_count > 1 && channel < channel_count; ++channel) {
    add_error_metrics(outputs.subspan(channel), horizon, channel_count, prefix,
                      fmt::format("{}{}", kChannelInfix, channel), metrics);
  }
}

}  // namespace

void ErrorSums::add_error(double error, double target) {
  ++count;
  absolute_error += std::abs(error);
  squared_error += error * error;
  if (target != 0) {
    ++nonzero_count;
    relative_error += std::abs(error / target);
  }
}

void ErrorSums::add_sums(const ErrorSums& other) {
  count += other.count;
  absolute_error += other.absolute_error;
  squared_error += other.squared_error;
  nonzero_count += other.nonzero_count;
  relative_error += other.relative_error;
}

void ForecastSums::add_sums(const ForecastSums& other) {
  loss += other.loss;
  target_count += other.target_count;
  for (size_t output = 0; output < model.size(); ++output) {
    model[output].add_sums(other.model[output]);
    last_value[output].add_sums(other.last_value[output]);
  }
}

std::vector<double> flatten_forecast_sums(std::span<const ForecastSums> splits, bool is_detailed) {
  std::vector<double> sums = {is_detailed ? 1.0 : 0.0};
  for (const ForecastSums& split : splits) {
    visit_sums(split, [&](double sum) { sums.push_back(sum); });
  }
  return sums;
}

Metrics thin_detailed_metrics(Metrics metrics, int64_t max_step_count) {
  int64_t horizon = 0;
  for (const auto& [key, value] : metrics) {
    horizon = std::max(horizon, parse_horizon_step(key));
  }
  std::erase_if(metrics, [&](const auto& metric) {
    const int64_t step = parse_horizon_step(metric.first);
    return metric.first.find(kChannelInfix) != std::string::npos ||
           (step > 0 && (max_step_count == 0 || step % divide_rounding_up(horizon, max_step_count) != 0));
  });
  return metrics;
}

Metrics compute_forecast_metrics(const ModelSpec& spec, std::span<const double> sums) {
  size_t offset = 0;
  const auto read_sum = [&] {
    check_invariant(offset < sums.size(), "sums is a result of flatten_forecast_sums");
    return sums[offset++];
  };
  const bool is_detailed = read_sum() > 0;
  Metrics metrics;
  for (const auto& [split, split_prefix] : kSplitPrefixes) {
    ForecastSums totals(spec.output_count);
    visit_sums(totals, [&](double& sum) { sum = read_sum(); });
    if (totals.target_count > 0) {
      metrics[fmt::format("{}loss", split_prefix)] = totals.loss / totals.target_count;
    }
    for (const auto& [outputs, prefix] :
         {std::pair(&totals.model, std::string(split_prefix)),
          std::pair(&totals.last_value, fmt::format("{}{}", kLastValuePrefix, split_prefix))}) {
      add_error_metrics(*outputs, spec.output_count, 1, prefix, "", metrics);
      if (is_detailed && split == Split::kTest) {
        add_detailed_metrics(spec, *outputs, prefix, metrics);
      }
    }
  }
  return metrics;
}

}  // namespace halograph
