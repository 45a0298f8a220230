#include "training/history_sample.h"

#include <set>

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
    // Heartbeats sample the steps, so the evaluated one may be missing. It takes the nearest loss.
    *history.try_emplace(summary.metrics_step(), point).first->second.mutable_metrics() = summary.metrics();
  }
  thin_history(history);
}

void thin_history(HistorySample& history) {
  constexpr Step kMaxPointCount = 1000;
  if (std::ssize(history) <= kMaxPointCount) {
    return;
  }
  // Each interval of steps keeps one evaluation and one other step.
  const Step last_step = history.rbegin()->first;
  const Step interval = 4 * last_step / kMaxPointCount + 1;
  std::set<std::pair<Step, bool>> filled_intervals;
  std::erase_if(history, [&](const auto& item) {
    const bool is_first =
        filled_intervals.emplace(item.first / interval, item.second.metrics().empty()).second;
    return !is_first && item.first != last_step;
  });
}

}  // namespace halograph
