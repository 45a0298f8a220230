// What the whitened optimizer derives from the reduced statistics.
#pragma once

#include <algorithm>
#include <span>

#include "common/parallel.h"
#include "model/whitening_layout.h"

namespace halograph {

inline double divide_by_train_count(double node_count, const ModelSpec& spec) {
  return node_count / static_cast<double>(std::max<uint64_t>(spec.train_count, 1));
}

// Rewrites the parts of `preconditioner` for which `statistics` have at least one sample.
void refresh_preconditioner(const ModelSpec& spec, const WhiteningLayout& layout,
                            std::span<const float> statistics, std::span<float> preconditioner,
                            ThreadPool& pool);

void scale_map(const AffineMap& map, double weight_factor, double bias_factor, std::span<float> weights);

// Updates have a fixed size in terms of a map's outputs, so they cannot undo outputs that start far too
// large. This shrinks the maps that have such outputs, and gives a regression its targets' units. The
// arguments are those of step 0. Returns whether `weights` changed.
bool calibrate_initial_weights(const ModelSpec& spec, const WhiteningLayout& layout,
                               std::span<const float> statistics, std::span<const float> preconditioner,
                               std::span<float> weights);

}  // namespace halograph
