#include "cli/plan/step_calibration.h"

#include <algorithm>
#include <numeric>

#include "common/median.h"
#include "net/memory_transport.h"
#include "training/trainer.h"
#include "worker/operating_system.h"

namespace halograph {
namespace {

constexpr uint32_t kMaxCopyCount = 16;
constexpr uint32_t kMinSampleNodeCount = 256;
// The node count halves until one copy is within both of these.
constexpr double kSampleStepSeconds = 0.08;
constexpr uint64_t kSampleBytes = uint64_t{160} << 20;
// The limits of a step, and of all copies together.
constexpr double kMaxStepSeconds = 1;
constexpr uint64_t kMaxTotalBytes = uint64_t{2560} << 20;
// A sample this many times smaller shows which part of the time does not grow with the partition.
constexpr uint32_t kSmallSampleDivisor = 4;
// The first step is fresh, and the second still touches new pages.
constexpr Step kWarmUpStepCount = 2;
constexpr Step kTimedStepCount = 5;

// Medians over the steps, of the mean and of the maximum over the copies.
struct StepTimes {
  double mean_seconds = 0;
  double max_seconds = 0;
};

// Nothing but updates runs, and the weights hardly change, so that no sample can diverge.
JobConfig make_sample_config(JobConfig config) {
  config.steps = kWarmUpStepCount + kTimedStepCount;
  config.evaluation_interval = config.steps;
  config.learning_rate = 1e-9;
  config.class_weights.clear();
  config.synchronous_steps = 0;
  config.threads = 1;
  return config;
}

StepTimes time_sample(const JobConfig& config, DatasetInfo info, const SamplePartition& sample,
                      uint32_t copy_count) {
  TrainerOptions options{make_sample_config(config), {copy_count, std::vector<PartitionId>(copy_count)}};
  std::iota(options.partition_map.shard_partitions.begin(), options.partition_map.shard_partitions.end(), 0);
  info.node_count = uint64_t{copy_count} * sample.get_node_count();
  info.shard_offsets.clear();
  for (uint32_t shard = 0; shard <= copy_count; ++shard) {
    info.shard_offsets.push_back(shard * sample.get_node_count());
  }
  std::vector seconds(options.config.steps, std::vector<double>(copy_count));
  run_partitions_in_memory(copy_count, [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    ThreadPool pool(1);
    const std::unique_ptr<Trainer> trainer =
        make_trainer(options, info, {make_partition_copy(sample, partition, copy_count)}, transport, pool);
    trainer->start_generation(transport, 1, {}, {});
    for (std::vector<double>& step_seconds : seconds) {
      const ThreadTimes start_times = read_thread_times();
      trainer->run_step({});
      step_seconds[partition] = convert_to_seconds((read_thread_times() - start_times).cpu_time);
    }
  });
  std::vector<double> means;
  std::vector<double> maxima;
  for (const std::vector<double>& step_seconds : std::span(seconds).subspan(kWarmUpStepCount)) {
    means.push_back(std::reduce(step_seconds.begin(), step_seconds.end()) / copy_count);
    maxima.push_back(std::ranges::max(step_seconds));
  }
  return {compute_median(std::move(means)), compute_median(std::move(maxima))};
}

}  // namespace

std::optional<StepCalibration> calibrate_step_time(const ModelSpec& spec, const DatasetInfo& info,
                                                   const PartitionSize& size, const JobLayout& layout,
                                                   const SampleSource& make_sample) {
  // The copies of a sample would not keep their nodes' types.
  if (info.schema.is_typed()) {
    return std::nullopt;
  }
  const uint32_t worker_count = layout.partition_count;
  const auto is_within = [&](const PartitionSize& sample_size, double seconds, uint64_t byte_count) {
    const ResourceEstimate estimate = estimate_resources(spec, sample_size, layout);
    return estimate.core_seconds_per_step <= seconds && estimate.memory_bytes <= byte_count;
  };
  uint64_t node_count = size.node_count;
  while (node_count > kMinSampleNodeCount &&
         !is_within(scale_partition_size(size, node_count), kSampleStepSeconds, kSampleBytes)) {
    node_count /= 2;
  }
  if (!is_within(scale_partition_size(size, node_count), kMaxStepSeconds, kMaxTotalBytes / 2)) {
    return std::nullopt;
  }
  const SamplePartition sample = make_sample(node_count);
  const ResourceEstimate estimate = estimate_resources(spec, sample.get_size(), layout);
  const uint32_t copy_count =
      std::max<uint64_t>(std::min<uint64_t>({kMaxCopyCount, static_cast<uint64_t>(get_core_count()),
                                             uint64_t{worker_count} * spec.config.threads,
                                             kMaxTotalBytes / estimate.memory_bytes}),
                         std::min(worker_count, 2U));
  const StepTimes times = time_sample(spec.config, info, sample, copy_count);

  double fixed_seconds = 0;
  if (node_count < size.node_count) {
    const SamplePartition small_sample = make_sample(node_count / kSmallSampleDivisor);
    const double share = estimate_resources(spec, small_sample.get_size(), layout).core_seconds_per_step /
                         estimate.core_seconds_per_step;
    const double small_seconds = time_sample(spec.config, info, small_sample, copy_count).mean_seconds;
    // The bounds hold where noise, or a hub in the small sample, would give an absurd line.
    fixed_seconds = std::clamp((small_seconds - share * times.mean_seconds) / std::max(1 - share, 0.5), 0.0,
                               0.75 * times.mean_seconds);
  }
  // Each step waits for the slowest worker, whereas the threads of one worker share their work.
  const double slowdown = spec.config.threads == 1 ? times.max_seconds / times.mean_seconds : 1;
  return StepCalibration{slowdown * fixed_seconds,
                         slowdown * (times.mean_seconds - fixed_seconds) / estimate.core_seconds_per_step};
}

}  // namespace halograph
