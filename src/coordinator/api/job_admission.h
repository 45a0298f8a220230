// The checks that a job passes before it is queued.
#pragma once

#include <span>
#include <string>

#include "common/scheduling_settings.h"
#include "coordinator/leader/cluster_state.h"
#include "dataset/dataset.h"

namespace halograph {

constexpr size_t kMaxLocationBytes = 4096;

// Returns `location` with symbolic links and dot segments resolved. Throws kPermissionDenied, naming `key`,
// unless the result is one of `roots` or below one. It reads the file system.
std::string resolve_allowed_location(std::string_view key, const std::string& location,
                                     std::span<const std::string> roots);

// Throws kInvalidArgument if the model cannot train on the dataset.
void validate_job_for_dataset(const JobConfig& config, const DatasetInfo& dataset);

// Returns `requested` with its automatic settings taken from `saved`, the settings of a checkpoint. Throws
// kConflict, naming them, if settings differ that a job cannot change while it continues.
JobConfig merge_checkpoint_config(const JobConfig& requested, const JobConfig& saved);

// `config` with its automatic settings resolved before it has workers, for estimates. It has the most
// threads that any `worker_count` of the known workers would give it, or 1 if there are fewer.
JobConfig predict_resolved_config(const ClusterState& state, const JobConfig& config, size_t worker_count);

// Throws kResourceExhausted, with the figures, if the cluster's memory could never hold `layout`.
void require_memory_for_layout(const ClusterState& state, const proto::Layout& layout);

bool may_use_high_priority(const proto::UserRecord& user);

// Throws kPermissionDenied if `settings` has a priority that `user` may not use.
void require_priority_permission(const proto::UserRecord& user, const SchedulingSettings& settings);

void apply_scheduling_settings(ClusterState& state, Job& job, const SchedulingSettings& settings);

// Throws kResourceExhausted if `owner` would have too many unfinished jobs with `added_count` more.
void require_unfinished_job_capacity(const ClusterState& state, const std::string& owner, size_t added_count);

// Deletes the least recently used upload of `owner`, if `owner` has as many as a sweep can use. So the
// uploads of refused or interrupted submissions never block a later one.
void evict_unused_upload(ClusterState& state, const std::string& owner);

// Throws kResourceExhausted if the cluster or `owner` would have too many jobs with `added_count` more.
void require_job_capacity(const ClusterState& state, const std::string& owner, size_t added_count);

// Adds a job without a state. Call require_job_capacity first, which visits every job.
Job& create_job(ClusterState& state, const std::string& owner, Runtime& runtime);

// The upload of `owner` with that ID. Throws kNotFound.
Job& get_upload(ClusterState& state, const std::string& upload_id, const std::string& owner);

}  // namespace halograph
