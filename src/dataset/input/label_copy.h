// Finds features that give the labels away.
#pragma once

#include <vector>

#include "dataset/input/feature_input.h"
#include "dataset/input/label_input.h"

namespace halograph {

// The feature columns that, on the labeled rows of the sample, are not constant and either have one value per
// class or are a linear function of a target.
std::vector<uint32_t> find_label_copies(const FeatureInput& features, const LabelInput& labels);

}  // namespace halograph
