// Lowers the learning rate while the training loss spikes.
//
// Full-batch Adam sharpens the loss until its own steps become unstable, and the loss then explodes within a
// few steps. That happens in synchronous training too, but stale rows and changes of the exchange mode move
// the spike to other steps, so a job could end inside one that its synchronous twin has left behind
// (journal/loss-spikes.md).
#pragma once

#include "model/model_spec.h"
#include "training.pb.h"

namespace halograph {

// Follows the pass of every step, and returns the factor in (0, 1] for the learning rate of its update. The
// factor is exactly 1 until the loss has risen, and always with --guard off or --staleness 0.
double update_learning_rate_factor(const ModelSpec& spec, double loss, proto::SpikeDamperState& state);

}  // namespace halograph
