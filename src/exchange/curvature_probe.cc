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
  for (Matrix* matrix :
       {&old_embeddings_[0], &old_embeddings_[1], &new_embeddings_, &old_gradients_, &new_gradients_}) {
    *matrix = Matrix(ElementType::kFloat32, kMaxSampleRows, sent_embeddings.get_view().column_count);
  }
}

MatrixView CurvatureProbe::copy_sample(const SlotRows& rows, const PassPlan& plan, const Matrix& buffer) {
  const MatrixView sample = rows.view_sample(plan.phases, kMaxSampleRows, plan.step);
  const MatrixView copy = buffer.get_rows({0, sample.row_count});
  copy_rows(sample, copy);
  return copy;
}

void CurvatureProbe::record_old_embeddings(const PassPlan& plan) {
  copy_sample(sent_embeddings_, plan, old_embeddings_[plan.step % 2]);
}

void CurvatureProbe::record_old_gradients(const PassPlan& plan) {
  copy_sample(received_gradients_, plan, old_gradients_);
}

double CurvatureProbe::measure_curvature(const PassPlan& plan) {
  const MatrixView sample = copy_sample(sent_embeddings_, plan, new_embeddings_);
  const float* new_embeddings = sample.get_row(0);
  const float* old_embeddings = old_embeddings_[plan.step % 2].get_view().get_row(0);
  const float* new_gradients = copy_sample(received_gradients_, plan, new_gradients_).get_row(0);
  const float* old_gradients = old_gradients_.get_view().get_row(0);
  std::array<float, kColumnAlignment> sums = {};
  for (size_t block = 0; block < size_t{sample.row_count} * sample.column_count; block += sums.size()) {
    for (size_t lane = 0; lane < sums.size(); ++lane) {
      // The gradients are those of the ReLU's output.
      const size_t index = block + lane;
      const auto rectify = [](float value) { return (value + std::abs(value)) / 2; };
      sums[lane] += (rectify(new_embeddings[index]) - rectify(old_embeddings[index])) *
                    (new_gradients[index] - old_gradients[index]);
    }
  }
  const SlotGroups& groups = sent_embeddings_.get_groups();
  const double slots_per_sampled_row =
      groups.get_phase_slots(plan.phases).get_row_count() / std::max(1.0, 1.0 * sample.row_count);
  return std::accumulate(sums.begin(), sums.end(), 0.0) * slots_per_sampled_row * groups.phase_count;
}

}  // namespace halograph
