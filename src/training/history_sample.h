// A bounded sample of a job's steps, for charts. The leader keeps one, and partition 0 keeps the steps that a
// new leader would miss.
#pragma once

#include <map>

#include "common/ids.h"
#include "control.pb.h"

namespace halograph {

using HistorySample = std::map<Step, proto::HistoryPoint>;

// Adds the step of partition 0's `report` and its latest evaluation, if they are after `known_step`.
void add_history_points(HistorySample& history, const proto::RunReport& report, Step known_step);

// Keeps an even sample of the steps and of the evaluations, with the loss spikes, if there are more than
// 1,000 points.
void thin_history(HistorySample& history);

}  // namespace halograph
