#include "exchange/curvature_probe.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "kernels/rows.h"

namespace halograph {
namespace {

constexpr uint32_t kMaxSampleRows = 256;

}  // namespace

CurvatureProbe::CurvatureProbe(const SlotRows& sent_embeddings, const SlotRows& received_gradients)
    : sent_embeddings_(sent_embeddings), received_gradients_(received_gradients) {
  for (Matrix* matrix : {&old_embeddings_[0].rows, &old_embeddings_[1].rows, &new_embeddings_,
                         &old_gradients_, &new_gradients_}) {
    *matrix = Matrix(ElementType::kFloat32, kMaxSampleRows, sent_embeddings.get_view().column_count);
  }
}

SlotSample CurvatureProbe::sample_slots(Step step) const {
  return sample_scheduled_slots(sent_embeddings_.get_groups(), step, kMaxSampleRows);
}

MatrixView CurvatureProbe::copy_sample(const SlotRows& rows, Step step, const Matrix& buffer) const {
  const MatrixView sample = rows.view_sample(sample_slots(step));
  const MatrixView copy = buffer.get_rows({0, sample.row_count});
  copy_rows(sample, copy);
  return copy;
}

void CurvatureProbe::record_old_embeddings(Step step) {
  std::swap(old_embeddings_[0], old_embeddings_[1]);
  old_embeddings_[0].step = step;
  copy_sample(sent_embeddings_, step, old_embeddings_[0].rows);
}

void CurvatureProbe::record_old_gradients(Step step) {
  copy_sample(received_gradients_, step, old_gradients_);
}

double CurvatureProbe::measure_curvature(Step step) {
  const OldEmbeddings& old = old_embeddings_[old_embeddings_[0].step == step ? 0 : 1];
  const SlotSample sample = sample_slots(step);
  const MatrixView embeddings = copy_sample(sent_embeddings_, step, new_embeddings_);
  const float* new_embeddings = embeddings.get_row(0);
  const float* old_embeddings = old.rows.get_view().get_row(0);
  const float* new_gradients = copy_sample(received_gradients_, step, new_gradients_).get_row(0);
  const float* old_gradients = old_gradients_.get_view().get_row(0);
  std::array<float, kColumnAlignment> sums = {};
  for (size_t row = 0; row < sample.slot_count; ++row) {
    for (size_t column = 0; column < embeddings.column_count; column += sums.size()) {
      for (size_t lane = 0; lane < sums.size(); ++lane) {
        // The gradients are those of the ReLU's output.
        const size_t index = row * embeddings.column_count + column + lane;
        const auto rectify = [](float value) { return (value + std::abs(value)) / 2; };
        sums[lane] += (rectify(new_embeddings[index]) - rectify(old_embeddings[index])) *
                      (new_gradients[index] - old_gradients[index]);
      }
    }
  }
  const SlotGroups& groups = sent_embeddings_.get_groups();
  const double slots_per_measured_row =
      groups.get_phase_slots({sample.phase, sample.phase + 1}).get_row_count() /
      std::max(1.0, 1.0 * sample.slot_count);
  return std::accumulate(sums.begin(), sums.end(), 0.0) * slots_per_measured_row * groups.phase_count;
}

}  // namespace halograph
