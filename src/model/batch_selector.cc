#include "model/batch_selector.h"

#include "common/error.h"

namespace halograph {

ReceptiveField BatchSelector::select_batch(Step step, Loss* loss, PairDecoder* decoder,
                                           const Boundary& boundary) {
  check_invariant(boundary.batch_exchange != nullptr && boundary.stale == nullptr,
                  "a pass of a batch has a batch_exchange and no cached rows");
  std::vector<uint32_t> rows = sampler.select_rows(step);
  if (decoder != nullptr) {
    rows = decoder->select_training_pairs(std::move(rows), loss_scale, step, *boundary.batch_exchange);
  } else {
    loss->select_training_rows(rows, loss_scale);
  }
  return finder.find_field(rows, *boundary.batch_exchange);
}

}  // namespace halograph
