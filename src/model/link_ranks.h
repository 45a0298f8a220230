// The mean reciprocal rank and the hits at k of links, each ranked against all negative pairs of its split.
#pragma once

#include "model/metrics.h"
#include "model/score_intervals.h"

namespace halograph {

// A collective call. `keys` is that of visit_score_intervals, with one curve per split. As in the Open Graph
// Benchmark, a tied negative adds half a rank, and counts as higher for the hits. Ranks up to 100, and thus
// the hits, are exact. A larger rank is within 0.5%.
void add_link_metrics(std::span<const std::span<uint32_t>> keys, const SumOverPartitions& sum_over_partitions,
                      Metrics& metrics);

}  // namespace halograph
