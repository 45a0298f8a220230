// Reduces the round trips on a worker's links to one figure for the worker itself.
#pragma once

#include <span>

#include "common/ids.h"
#include "common/runtime.h"

namespace halograph {

struct RoundTripSample {
  PartitionId peer = 0;
  Duration time{};
};

// The lower median over the peers of each peer's median, or 0 without samples. One slow peer among two or
// more does not raise it, however many of the samples it has.
Duration compute_typical_round_trip(std::span<const RoundTripSample> samples);

}  // namespace halograph
