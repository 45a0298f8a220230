// Restricts a model's loss to each step's batch, and finds the graph that its training pass runs on.
#pragma once

#include "model/batch_sampler.h"
#include "model/pair_decoder.h"
#include "model/receptive_field.h"

namespace halograph {

struct BatchSelector {
  // A collective call. One of `loss` and `decoder` is null. The field's targets become the training rows of
  // the loss, or are the owned endpoints that the decoders of all partitions read.
  ReceptiveField select_batch(Step step, Loss* loss, PairDecoder* decoder, const Boundary& boundary);

  BatchSampler sampler;
  ReceptiveFieldFinder finder;
  // Multiplies each row's share of the mean training loss, so that the mean over an epoch is that loss.
  double loss_scale = 1;
};

}  // namespace halograph
