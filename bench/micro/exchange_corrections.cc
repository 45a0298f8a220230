// Times the corrected exchange's coding, from staged rows to frames and back, without a network.
#include <benchmark/benchmark.h>

#include <ctime>

#include "common/random.h"
#include "exchange/corrected_coding.h"

namespace halograph {
namespace {

constexpr size_t kValueCount = 23'000 * 32;  // as in a round of the main job
constexpr Step kKeyframeInterval = 8;

// Roughly normal, with unit variance.
float draw_value(uint64_t key) {
  const uint64_t bits = mix_bits(key);
  return 2 * (convert_to_unit_interval(bits) + convert_to_unit_interval(bits << 20) +
              convert_to_unit_interval(bits << 40) - 1.5F);
}

double read_thread_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e9 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec);
}

// Arguments: the width, the rows per frame or 0 for one frame, whether the rows are gradients, and their
// noise per step in percent.
void time_round(benchmark::State& state) {
  const uint32_t width = state.range(0);
  const uint32_t stride = pad_column_count(width);
  const uint32_t frame_row_count = state.range(1) == 0 ? kValueCount / stride : state.range(1);
  const uint32_t frame_count = kValueCount / stride / frame_row_count;
  std::vector<uint32_t> offsets(frame_count + 1);
  for (size_t index = 0; index < offsets.size(); ++index) {
    offsets[index] = index * frame_row_count;
  }
  std::vector<std::vector<float>> step_rows(kKeyframeInterval,
                                            std::vector<float>(size_t{offsets.back()} * stride));
  for (Step step = 0; step < kKeyframeInterval; ++step) {
    for (size_t index = 0; index < step_rows[step].size(); ++index) {
      step_rows[step][index] =
          draw_value(index) + 0.01F * static_cast<float>(state.range(3)) * draw_value(hash_keys(step, index));
    }
  }
  ThreadPool pool(1);
  const std::vector<uint32_t> neighbors(frame_count, 0);  // Each frame returns to its sender.
  CorrectedCoding coding(0, neighbors, pool);
  double encoding_time = 0;
  double decoding_time = 0;
  double bit_count = 0;
  for (Step step = 0; state.KeepRunning(); ++step) {
    coding.start_pass(step, {.tolerance = 0.03, .keyframe_interval = kKeyframeInterval}, nullptr);
    const MatrixView rows = coding.start_round({0, state.range(2) != 0, width, offsets, offsets});
    std::ranges::copy(step_rows[step % kKeyframeInterval], rows.get_row(0));
    const double start_time = read_thread_nanoseconds();
    std::vector<Bytes> frames = coding.encode_frames();
    const double encoded_time = read_thread_nanoseconds();
    coding.decode_frames(std::move(frames));
    encoding_time += encoded_time - start_time;
    decoding_time += read_thread_nanoseconds() - encoded_time;
    bit_count += coding.get_embedding_sums().bit_count + coding.get_gradient_sums().bit_count;
  }
  const double row_count = static_cast<double>(state.iterations()) * offsets.back();
  state.counters["encode_ns_per_row"] = encoding_time / row_count;
  state.counters["decode_ns_per_row"] = decoding_time / row_count;
  state.counters["bits_per_value"] = bit_count / (row_count * width);
}

BENCHMARK(time_round)
    ->ArgsProduct({{1, 7, 16, 32, 47, 64, 256, 512}, {0}, {0}, {20}})
    ->ArgsProduct({{32}, {6, 100, 1500}, {0}, {20}})
    ->ArgsProduct({{32, 256}, {0}, {1}, {2, 20}})
    ->ArgNames({"width", "frame_rows", "gradients", "noise"})
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace halograph

BENCHMARK_MAIN();
