// Times the part of the drift predictor's fit that all phases share.
#include <benchmark/benchmark.h>

#include "common/random.h"
#include "exchange/drift_predictor.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

void time_set_sample(benchmark::State& state) {
  const uint32_t width = state.range(0);
  const uint32_t row_count = get_predictor_sample_count(width);
  std::vector<float> values(size_t{row_count} * width);
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = convert_to_unit_interval(hash_keys(index));
  }
  const Matrix rows(ElementType::kBfloat16, row_count, width);
  copy_rows(view_matrix(values.data(), row_count, width), rows.get_view());
  ThreadPool pool(static_cast<int>(state.range(1)));
  DriftRegression regression(1, row_count, width, pool);
  while (state.KeepRunning()) {
    regression.set_sample(0, rows.get_view());
  }
}

BENCHMARK(time_set_sample)
    ->ArgsProduct({{32, 256, 1024}, {1, 8, 32}})
    ->ArgNames({"width", "threads"})
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace halograph

BENCHMARK_MAIN();
