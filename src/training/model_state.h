// Conversions between a proto::ModelState and the arrays that an update changes.
#pragma once

#include <vector>

#include "model/model_spec.h"
#include "model/optimizer.h"
#include "training.pb.h"

namespace halograph {

struct Parameters {
  std::vector<float> weights;
  OptimizerState optimizer;
};

// Throws kCorruption unless `bytes` is a proto::ModelState. Empty `bytes` give step 0 of `spec`.
proto::ModelState parse_model_state(const ModelSpec& spec, ByteView bytes);

// Throws kCorruption unless the arrays of `state` have the size that `spec` requires.
Parameters load_parameters(const ModelSpec& spec, const proto::ModelState& state);

void store_parameters(const Parameters& parameters, proto::ModelState& state);

}  // namespace halograph
