// Scales the estimated step time to this host and this graph, by timing the real trainer for about a second.
#pragma once

#include <functional>
#include <optional>

#include "cli/plan/sample_partition.h"
#include "training/resource_estimate.h"

namespace halograph {

// A step's time on one core is fixed_seconds + scale * estimate_core_seconds.
struct StepCalibration {
  double fixed_seconds = 0;
  double scale = 1;
};

// Returns a sample with at most that many nodes.
using SampleSource = std::function<SamplePartition(uint32_t node_count)>;

// `spec.config` is resolved, and `size` is the partition that the samples stand for. It keeps as many cores
// busy as the job would, up to 16, and counts processor time, so other programs disturb it little. Returns
// nothing if the model is too large for even the smallest sample.
std::optional<StepCalibration> calibrate_step_time(const ModelSpec& spec, const DatasetInfo& info,
                                                   const PartitionSize& size, const JobLayout& layout,
                                                   const SampleSource& make_sample);

}  // namespace halograph
