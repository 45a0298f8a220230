// JobConfig::class_weights. For multiclass they are the `weight` of torch's cross_entropy, and for multilabel
// the `pos_weight` of binary_cross_entropy_with_logits.
#pragma once

#include <span>
#include <vector>

#include "model/model_spec.h"

namespace halograph {

// Throws kInvalidArgument.
void validate_class_weights(const ModelSpec& spec);

// One weight per output. The arguments count the training nodes of the whole graph for each output: those
// that have the class, and those that are labeled.
std::vector<float> compute_class_weights(const ModelSpec& spec, std::span<const double> positive_counts,
                                         std::span<const double> labeled_counts);

}  // namespace halograph
