// Measures the curvature of the loss that stale gradients hide from the optimizer.
//
// When a boundary slot is refreshed, its owner knows how far the embedding h and the returned gradient g have
// moved over the same steps. The sum of dh . dg over all slots estimates dw' H dw for the weights' movement
// dw within one staleness window, where H is the part of the Hessian that passes through cut edges. It has
// the unit of the loss. Delayed feedback makes the optimizer oscillate where it is large.
#pragma once

#include <array>

#include "exchange/slot_rows.h"
#include "kernels/matrix.h"

namespace halograph {

// For each stale pass: record_old_embeddings before the pass, and the other two methods around the
// application of the gradient frames of its step, which may be as late as the next pass.
class CurvatureProbe {
 public:
  // Both arguments have boundary slots and must outlive the probe.
  CurvatureProbe(const SlotRows& sent_embeddings, const SlotRows& received_gradients);

  void record_old_embeddings(Step step);
  void record_old_gradients(Step step);

  // This partition's share of the sum, extrapolated from a sample of the scheduled phase to all phases.
  double measure_curvature(Step step);

 private:
  struct OldEmbeddings {
    Step step = -1;
    Matrix rows;
  };

  SlotSample sample_slots(Step step) const;
  // Copies the sampled slots of `rows` to the start of `buffer`.
  MatrixView copy_sample(const SlotRows& rows, Step step, const Matrix& buffer) const;

  const SlotRows& sent_embeddings_;
  const SlotRows& received_gradients_;
  std::array<OldEmbeddings, 2> old_embeddings_;  // of the last two passes, the later one first
  Matrix new_embeddings_;
  Matrix old_gradients_;
  Matrix new_gradients_;
};

}  // namespace halograph
