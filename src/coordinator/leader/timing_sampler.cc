#include "coordinator/leader/timing_sampler.h"

#include <algorithm>

#include "coordinator/leader/member_capacity.h"
#include "coordinator/leader/single_link.h"

namespace halograph {
namespace {

constexpr int64_t kMaxThreadsPerCore = 2;

struct CoreSetUsage {
  size_t index = 0;
  size_t worker_count = 0;
  int64_t thread_count = 0;  // the training threads of all jobs
};

std::map<CoreSet, CoreSetUsage> compute_core_usage(const ClusterState& state) {
  std::map<CoreSet, CoreSetUsage> usages;
  for (const auto& [name, worker] : state.workers) {
    if (worker.partition) {
      CoreSetUsage& usage =
          usages.try_emplace(get_core_set(worker), CoreSetUsage{usages.size()}).first->second;
      ++usage.worker_count;
      usage.thread_count += get_member_thread_count(state.jobs.at(worker.job_id), *worker.partition);
    }
  }
  return usages;
}

// The split is stored with the features, so the leader does not read it.
float get_training_density(const PartitionStatus& status) {
  return status.report && status.report->has_training_density() ? status.report->training_density() : 1;
}

double compute_expected_seconds(const proto::Layout& layout, int partition, float training_density) {
  const float training_seconds =
      partition < layout.training_seconds_size() ? layout.training_seconds(partition) : 0;
  return layout.expected_seconds(partition) + training_seconds * (training_density - 1);
}

// The timings without their measurements.
std::vector<PartitionTiming> describe_partitions(const ClusterState& state, const Job& job) {
  std::map<CoreSet, CoreSetUsage> usages = compute_core_usage(state);
  const proto::Layout& layout = job.record.layout();
  const std::vector<PartitionStatus>& partitions = job.generation.partitions;
  const float min_density =
      get_training_density(*std::ranges::min_element(partitions, {}, get_training_density));
  std::vector<PartitionTiming> timings;
  for (int index = 0; index < job.record.members_size(); ++index) {
    const Worker& worker = state.workers.at(get_member_name(job, index));
    const CoreSetUsage& usage = usages[get_core_set(worker)];
    const double expected_seconds =
        compute_expected_seconds(layout, index, get_training_density(partitions[index]));
    const double min_seconds = compute_expected_seconds(layout, index, min_density);
    const auto source = job.slowdown_sources.find(worker.info.name());
    const std::optional<proto::RunReport>& report = partitions[index].report;
    const uint32_t block_count = report && report->moves_blocks() ? report->block_count() : 0;
    const auto planned_block_count =
        static_cast<double>(std::ranges::count(layout.partition_map().block_partitions(), index));
    timings.push_back(
        {.expected_seconds =
             expected_seconds * (block_count > 0 ? block_count / std::max(planned_block_count, 1.0) : 1),
         .max_overestimate = min_seconds > 0 ? std::max(expected_seconds / min_seconds, 1.0) : 1,
         .planned_speed = layout.relative_speeds(index),
         .slowdown_source = source == job.slowdown_sources.end() ? SlowdownSource::kUnknown : source->second,
         .core_set_index = usage.worker_count > 1 ? std::optional(usage.index) : std::nullopt,
         .is_oversubscribed = usage.thread_count > worker.info.core_count(),
         .movable_block_count = block_count});
  }
  return timings;
}

// Several short steps fit between two heartbeats, so a report that lacks `step` supplies a later one.
void fill_measurements(const proto::RunReport& report, Step step, PartitionTiming& timing) {
  const auto& steps = report.recent_steps();
  const proto::StepTiming& measured = *std::ranges::find_if(
      steps.begin(), steps.end() - 1, [&](const auto& item) { return item.step() >= step; });
  timing.busy_seconds = measured.busy_seconds();
  timing.wait_seconds = measured.wait_seconds();
  timing.cpu_seconds = measured.cpu_seconds();
  timing.run_queue_seconds = measured.run_queue_seconds();
  timing.round_trip_seconds = measured.round_trip_seconds();
  timing.reference_seconds = report.reference_seconds();
}

// Returns null unless every partition has reported a step.
const proto::RunReport* find_oldest_report(const Job& job) {
  const proto::RunReport* oldest = nullptr;
  for (const PartitionStatus& status : job.generation.partitions) {
    if (!status.report || status.report->recent_steps().empty()) {
      return nullptr;
    }
    if (oldest == nullptr ||
        status.report->recent_steps().rbegin()->step() < oldest->recent_steps().rbegin()->step()) {
      oldest = &*status.report;
    }
  }
  return oldest;
}

}  // namespace

void sample_step_timings(const ClusterState& state, Job& job) {
  GenerationStatus& generation = job.generation;
  const proto::RunReport* oldest_report = find_oldest_report(job);
  if (oldest_report == nullptr || oldest_report->recent_steps().rbegin()->step() <= generation.sampled_step) {
    return;
  }
  std::vector<PartitionTiming> timings = describe_partitions(state, job);
  for (const proto::StepTiming& recent : oldest_report->recent_steps()) {
    if (recent.step() <= generation.sampled_step) {
      continue;
    }
    generation.sampled_step = recent.step();
    // Fresh exchange sends several times as many rows, so the earlier steps are no reference for it.
    if (std::exchange(generation.is_sampled_step_fresh, recent.is_fresh()) != recent.is_fresh()) {
      generation.straggler_detector = {};
    }
    for (size_t index = 0; index < timings.size(); ++index) {
      if (const std::optional<proto::RunReport>& report = generation.partitions[index].report) {
        fill_measurements(*report, recent.step(), timings[index]);
      }
    }
    attribute_single_link(state, job, timings);
    generation.straggler_detector.add_step(recent.step(), state.now, timings);
  }
}

bool are_step_timings_attributable(const ClusterState& state, const Job& job) {
  if (job.config.threads <= 1) {
    return true;
  }
  std::map<CoreSet, CoreSetUsage> usages = compute_core_usage(state);
  return std::ranges::all_of(job.record.members(), [&](const proto::JobMember& member) {
    const Worker& worker = state.workers.at(member.member().worker());
    return usages[get_core_set(worker)].thread_count <= kMaxThreadsPerCore * worker.info.core_count();
  });
}

}  // namespace halograph
