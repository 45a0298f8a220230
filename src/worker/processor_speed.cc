#include "worker/processor_speed.h"

#include <algorithm>

#include "common/profile_parameters.h"
#include "kernels/gemm.h"

namespace halograph {

Duration measure_reference_time() {
  constexpr int kRunCount = 5;
  // Their alignment is the same in every process.
  const LargeVector<float> input(size_t{kReferenceRowCount} * kReferenceWidth, 1);
  LargeVector<float> output(input.size(), 0);
  PackedWeights weights(ElementType::kFloat32, kReferenceWidth, kReferenceWidth);
  weights.assign_values(input.data(), kReferenceWidth, 1);
  Duration min_time = Duration::max();
  for (int run = 0; run < kRunCount; ++run) {
    const auto start_time = std::chrono::steady_clock::now();
    multiply_rows(view_matrix(input.data(), kReferenceRowCount, kReferenceWidth), weights,
                  view_matrix(output.data(), kReferenceRowCount, kReferenceWidth));
    min_time = std::min<Duration>(min_time, std::chrono::steady_clock::now() - start_time);
  }
  return min_time;
}

}  // namespace halograph
