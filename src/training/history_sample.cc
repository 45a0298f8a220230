#include "training/history_sample.h"

namespace halograph {

void add_history_points(HistorySample& history, const proto::RunReport& report, Step known_step) {
  if (report.step() <= std::max<Step>(known_step, 0)) {
    return;
  }
  const proto::StepSummary& summary = report.summary();
  proto::HistoryPoint& point = history[report.step()];
  point.set_loss(summary.loss());
  point.set_max_staleness(report.max_staleness());
  point.set_is_fresh(summary.is_fresh());
  if (!summary.metrics().empty() && summary.metrics_step() > known_step) {
    // Heartbeats sample the steps, so the evaluated one may be missing.
    proto::HistoryPoint& evaluated_point = history.try_emplace(summary.metrics_step(), point).first->second;
    evaluated_point.set_loss(summary.metrics_step_loss());
    *evaluated_point.mutable_metrics() = summary.metrics();
  }
  thin_history(history);
}

void thin_history(HistorySample& history) {
  constexpr Step kMaxPointCount = 1000;
  if (std::ssize(history) <= kMaxPointCount) {
    return;
  }
  // Each interval of steps keeps one evaluation and one other step: those with the highest loss.
  const Step first_step = history.begin()->first;
  const Step last_step = history.rbegin()->first;
  const Step interval = 4 * last_step / kMaxPointCount + 1;
  const auto get_group = [&](const auto& item) {
    return std::pair(item.first / interval, item.second.metrics().empty());
  };
  std::map<std::pair<Step, bool>, Step> kept_steps;
  for (const auto& item : history) {
    Step& kept_step = kept_steps.try_emplace(get_group(item), item.first).first->second;
    if (item.second.loss() > history.at(kept_step).loss()) {
      kept_step = item.first;
    }
  }
  std::erase_if(history, [&](const auto& item) {
    return item.first != kept_steps.at(get_group(item)) && item.first != first_step &&
           item.first != last_step;
  });
}

}  // namespace halograph
