#include "coordinator/leader/job.h"
#include "training/job_map.h"

#include <algorithm>

namespace halograph {

bool is_job_unfinished(const Job& job) {
  return job.record.state() == proto::JobRecord::QUEUED || job.record.state() == proto::JobRecord::ACTIVE;
}

Step get_committed_step(const Job& job) { return job.manifest ? job.manifest->step() : 0; }

bool is_manifest_saved(const Job& job) {
  const auto& saved = job.record.saved_checkpoints();
  return job.manifest && !saved.empty() && saved.rbegin()->step() == job.manifest->step() &&
         saved.rbegin()->generation() == job.manifest->generation();
}

bool has_unsaved_commit(const Job& job) { return job.manifest && !is_manifest_saved(job); }

const proto::Manifest* get_saved_manifest(const Job& job) {
  const std::optional<proto::Manifest>& manifest =
      is_manifest_saved(job) ? job.manifest : job.previous_manifest;
  return manifest && manifest->generation() > 0 ? &*manifest : nullptr;
}

Step get_saved_step(const Job& job) {
  const proto::Manifest* manifest = get_saved_manifest(job);
  return manifest != nullptr ? manifest->step() : -1;
}

bool has_final_manifest(const Job& job) {
  return job.manifest && job.manifest->is_final() &&
         job.manifest->generation() >= job.record.first_generation();
}

bool is_awaiting_success(const Job& job) {
  return is_job_unfinished(job) && has_final_manifest(job) && !job.record.has_cancellation();
}

std::optional<Step> compute_job_step(const Job& job) {
  const Step minimum_step = std::max(job.record.minimum_step(), get_committed_step(job));
  if (!job.record.is_generation_running()) {
    return minimum_step;
  }
  std::optional<Step> lowest_step;
  for (const PartitionStatus& partition : job.generation.partitions) {
    if (partition.report || !job.generation.is_inherited) {
      const Step step = std::max(minimum_step, partition.report ? partition.report->step() : 0);
      lowest_step = std::min(lowest_step.value_or(step), step);
    }
  }
  return lowest_step;
}

Step compute_leading_step(const Job& job) {
  Step step = get_committed_step(job);
  for (const PartitionStatus& partition : job.generation.partitions) {
    step = std::max(step, partition.report ? partition.report->step() : 0);
  }
  return step;
}

bool is_generation_training(const Job& job) {
  return job.record.is_generation_running() &&
         std::ranges::all_of(job.generation.partitions, [&](const PartitionStatus& partition) {
           if (!partition.report) {
             return job.generation.is_inherited;
           }
           const auto phase = partition.report->phase();
           return phase == proto::RunReport::TRAINING || phase == proto::RunReport::FINISHED;
         });
}

bool has_unsaved_survivor_step(const Job& job) {
  return job.record.is_generation_running() &&
         std::ranges::any_of(job.generation.partitions, [&](const PartitionStatus& partition) {
           return partition.report && partition.report->phase() == proto::RunReport::LOADING &&
                  partition.report->begun_checkpoint_step() > std::max<Step>(get_saved_step(job), 0);
         });
}

bool is_survivor_step_expected(const Job& job) {
  return job.record.is_generation_running() && !job.generation.has_trained && !is_generation_training(job) &&
         job.record.survivor_step() > std::max<Step>(get_saved_step(job), 0);
}

const std::string& get_member_name(const Job& job, PartitionId partition) {
  return job.record.members(static_cast<int>(partition)).member().worker();
}

bool is_same_partition_map(const proto::PartitionMap& left, const proto::PartitionMap& right) {
  return decode_partition_map(left) == decode_partition_map(right);
}

}  // namespace halograph
