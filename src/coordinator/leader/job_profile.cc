#include "coordinator/leader/job_profile.h"

#include <algorithm>
#include <numeric>

#include "common/profile_parameters.h"

#include "coordinator/leader/member_capacity.h"

namespace halograph {
namespace {

using proto::Round;

// The fp32 multiply-adds per second of all cores that the job's threads can use, or 0 before the first step.
double compute_peak_rate(const ClusterState& state, const Job& job) {
  constexpr double kReferenceMultiplyAddCount =
      double{kReferenceRowCount} * kReferenceWidth * kReferenceWidth;
  std::map<CoreSet, int64_t> used_core_counts;
  double rate = 0;
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const std::optional<proto::RunReport>& report = job.generation.partitions[partition].report;
    const auto worker = state.workers.find(get_member_name(job, partition));
    if (!report || report->reference_seconds() <= 0 || worker == state.workers.end()) {
      return 0;
    }
    int64_t& used_core_count = used_core_counts[get_core_set(worker->second)];
    const int64_t core_count = std::clamp<int64_t>(worker->second.info.core_count() - used_core_count, 0,
                                                   get_member_thread_count(job, partition));
    used_core_count += core_count;
    rate += static_cast<double>(core_count) * kReferenceMultiplyAddCount / report->reference_seconds();
  }
  return rate;
}

// A vector holds twice as many 16-bit values as fp32 ones. The mixed format has four times as many in the
// backward pass, which is two thirds of the work.
double get_relative_rate(const JobConfig& config) {
  if (config.precision == "mixed") {
    return 3;
  }
  return config.precision == "int16" ? 2 : 1;
}

RoundContext make_round_context(const ClusterState& state, const Job& job) {
  const proto::Layout& layout = job.record.layout();
  const float mean_work = std::reduce(layout.expected_seconds().begin(), layout.expected_seconds().end()) /
                          static_cast<float>(job.record.members_size());
  RoundContext context;
  for (int index = 0; index < job.record.members_size(); ++index) {
    const proto::Member& member = job.record.members(index).member();
    const std::optional<proto::RunReport>& report = job.generation.partitions.at(index).report;
    const float planned_work = index < layout.expected_seconds_size() ? layout.expected_seconds(index) : 1;
    context.workers.push_back(
        {member.worker(), member.machine(),
         report && report->moves_blocks() ? mean_work * report->work_share() : planned_work});
  }
  const double peak_rate = compute_peak_rate(state, job);
  const auto set_work = [&](Round::Phase phase, double multiply_add_count, double rate) {
    context.multiply_add_counts[phase] = multiply_add_count;
    context.arithmetic_seconds[phase] = rate > 0 ? multiply_add_count / rate : 0;
  };
  for (const Round::Phase phase : {Round::EXACT_PASSES, Round::CACHED_PASSES}) {
    set_work(phase, layout.multiply_adds_per_step(), peak_rate * get_relative_rate(job.config));
  }
  for (const Round::Phase phase : {Round::EVALUATIONS, Round::RESULTS}) {
    set_work(phase, layout.multiply_adds_per_evaluation(), peak_rate);
  }
  return context;
}

}  // namespace

void record_rounds(const ClusterState& state, Job& job, PartitionId partition,
                   const proto::RoundBatch& batch) {
  RoundAggregator& aggregator = job.generation.round_aggregator;
  if (!batch.rounds().empty() && aggregator.add_batch(partition, job.generation.partitions.size(), batch)) {
    aggregator.add_complete_rounds(job.record.generation(), make_round_context(state, job),
                                   *change_record_in_memory(job).mutable_totals()->mutable_profile());
  }
}

}  // namespace halograph
