#include "coordinator/api/job_admission.h"

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/byte_count.h"
#include "common/dataset_roots.h"
#include "common/error.h"
#include "common/http_client.h"
#include "coordinator/api/routes.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/leader/worker_pool.h"
#include "dataset/byte_source.h"
#include "model/optimizer.h"
#include "training/job_settings.h"
#include "training/state_size.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// They bound the leader's memory and the size of the store.
constexpr size_t kMaxJobCount = 20'000;
constexpr size_t kMaxUnfinishedJobsPerUser = 1000;

// The settings that do not affect the steps already taken or the meaning of the saved state.
constexpr auto kChangeableSettings = std::to_array<std::string_view>(
    {"steps", "learning_rate", "checkpoint_interval", "keep_checkpoints", "archive_directory", "trace_rows",
     "rebalance", "output_scores", "output_embeddings", "threads", "early_stopping_evaluations",
     "target_metric", "recompute_activations", "blocks"});

// A server may resolve dot segments after decoding, so a URL must have none in either form.
void validate_url(std::string_view key, const std::string& url) {
  const std::string decoded = decode_url_component(url);
  const auto is_dot_segment = [](std::string_view segment) {
    return segment.starts_with("..") || segment == ".";
  };
  if (decoded.find_first_of("\\?#") != std::string::npos ||
      std::ranges::any_of(split_path(decoded), is_dot_segment)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is '{}', expected a URL without dot segments, '\\', '?' or '#'", key, url);
  }
}

std::string resolve_allowed_url(std::string_view key, const std::string& url,
                                std::span<const std::string> roots) {
  validate_url(key, url);
  if (std::ranges::none_of(
          roots, [&](const std::string& root) { return is_http_url(root) && is_below_root(url, root); })) {
    throw_error(ErrorCode::kPermissionDenied, "{} '{}' is not below the cluster's dataset_roots [{}]", key,
                url, fmt::join(roots, ", "));
  }
  return url;
}

std::string resolve_allowed_path(std::string_view key, const std::filesystem::path& path,
                                 std::span<const std::string> roots) {
  if (!path.is_absolute() || path.native().find('\0') != std::string::npos) {
    throw_error(ErrorCode::kInvalidArgument, "{} is '{}', expected an absolute path or an HTTP(S) URL", key,
                path.native());
  }
  // The first pass resolves no link after an absent component, but removes that component if ".." follows.
  std::error_code error;
  std::filesystem::path real_path = std::filesystem::weakly_canonical(path, error);
  real_path = error ? real_path : std::filesystem::weakly_canonical(real_path, error);
  if (error) {
    throw_error(ErrorCode::kInvalidArgument, "cannot resolve '{}': {}", path.native(), error.message());
  }
  return require_path_below_roots(path, real_path, roots);
}

void require_storable_model(const ModelSpec& spec) {
  const uint64_t byte_count = bound_state_array_bytes(spec);
  if (byte_count > kMaxStateArrayBytes) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model has {} weights, so its checkpoint would need {}, expected at most {}; use fewer "
                "features or a smaller hidden width",
                get_weight_count(spec), format_byte_count(byte_count),
                format_byte_count(kMaxStateArrayBytes));
  }
}

}  // namespace

std::string resolve_allowed_location(std::string_view key, const std::string& location,
                                     std::span<const std::string> roots) {
  std::string resolved = is_http_url(location) ? resolve_allowed_url(key, location, roots)
                                               : resolve_allowed_path(key, location, roots);
  resolved.erase(resolved.find_last_not_of('/') + 1);
  try {
    static_cast<void>(nlohmann::json(resolved).dump());
  } catch (const nlohmann::json::type_error&) {
    throw_error(ErrorCode::kInvalidArgument, "{} '{}' resolves to a path that is not UTF-8", key, location);
  }
  return resolved.empty() ? "/" : resolved;
}

void validate_job_for_dataset(const JobConfig& config, const DatasetInfo& dataset) {
  const ModelSpec spec = make_model_spec(config, dataset);
  validate_model_spec(spec);
  require_storable_model(spec);
  if (config.steps > 0 && dataset.train_count == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "the dataset has no training nodes; prepare it with labels, or use `halograph predict`");
  }
  // Each channel with a reading in the training period has a scaling.
  if (config.steps > 0 && dataset.series && dataset.standardization.targets.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "all readings of the training period are missing; prepare the dataset with another "
                "--time-split or --missing-reading");
  }
  if (config.early_stopping_evaluations > 0 && dataset.validation_count == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "early_stopping_evaluations is {}, but the dataset has no validation nodes",
                config.early_stopping_evaluations);
  }
  if (config.target_metric > 0 && dataset.validation_count == 0) {
    throw_error(ErrorCode::kInvalidArgument, "target_metric is {}, but the dataset has no validation nodes",
                config.target_metric);
  }
  if (config.model == "gcn" && config.edge_weights && dataset.has_negative_edge_weights) {
    throw_error(ErrorCode::kInvalidArgument,
                "the dataset has negative edge weights, which gcn cannot normalize; set --edge-weights off");
  }
}

JobConfig merge_checkpoint_config(const JobConfig& requested, const JobConfig& saved) {
  const nlohmann::json saved_values = format_job_config(saved);
  const nlohmann::json new_values =
      merge_job_settings(saved_values, format_job_config(requested), /*is_continuation=*/true);
  std::vector<std::string> differences;
  for (const auto& [key, value] : new_values.items()) {
    if (value != saved_values.at(key) && std::ranges::count(kChangeableSettings, key) == 0) {
      differences.push_back(key == "program" ? "the captured model is another one"
                                             : fmt::format("{} is {:.200}, not {:.200}", key,
                                                           saved_values.at(key).dump(), value.dump()));
    }
  }
  if (!differences.empty()) {
    throw_error(ErrorCode::kConflict,
                "in the checkpoint {}; keep these settings, or start a new job with --initial-weights",
                fmt::join(differences, "; "));
  }
  return parse_job_config(new_values);
}

JobConfig predict_resolved_config(const ClusterState& state, const JobConfig& config, size_t worker_count) {
  std::vector<int> core_shares;
  for (const auto& [name, core_share] : compute_core_shares(state)) {
    core_shares.push_back(static_cast<int>(core_share));
  }
  std::ranges::sort(core_shares, std::greater());
  core_shares.resize(std::max<size_t>(worker_count, 1), 1);
  return resolve_job_config(config, core_shares.back());
}

void require_memory_for_layout(const ClusterState& state, const proto::Layout& layout) {
  const ClusterCapacity capacity(state);
  const size_t partition_count = layout.partition_map().partition_count();
  const size_t fitting_count = capacity.count_fitting_workers(get_min_memory_demand(layout));
  // A cluster that lacks workers may gain them, so the job then waits unless no present host fits even one.
  const bool is_refused = capacity.get_worker_count() >= partition_count
                              ? fitting_count < partition_count
                              : capacity.get_worker_count() > 0 && fitting_count == 0;
  if (is_refused) {
    throw_error(
        ErrorCode::kResourceExhausted,
        "the job needs {} of memory on each of {} workers, but only {} of the cluster's {} workers can "
        "have that at once, and the largest host or cgroup has {}; use more machines or a smaller model",
        format_byte_count(layout.worker_memory_bytes()), partition_count, fitting_count,
        capacity.get_worker_count(), format_byte_count(capacity.get_largest_memory_limit()));
  }
}

bool may_use_high_priority(const proto::UserRecord& user) {
  return user.is_administrator() || user.may_use_high_priority();
}

void require_priority_permission(const proto::UserRecord& user, const SchedulingSettings& settings) {
  if (settings.priority == Priority::kHigh && !may_use_high_priority(user)) {
    throw_error(
        ErrorCode::kPermissionDenied,
        "user {0} may not use priority high; set priority to normal or low, or ask an administrator to "
        "run `halograph user update {0} --allow-high-priority on`",
        user.name());
  }
}

void apply_scheduling_settings(ClusterState& state, Job& job, const SchedulingSettings& settings) {
  if (settings.priority) {
    set_job_priority(state, job, *settings.priority);
  }
  if (settings.time_limit_seconds) {
    change_record(state, job).mutable_scheduling()->set_time_limit_seconds(*settings.time_limit_seconds);
  }
  state.pending.is_schedule_outdated = true;
  mark_job_changed(state, job);
}

void require_unfinished_job_capacity(const ClusterState& state, const std::string& owner,
                                     size_t added_count) {
  const size_t unfinished_count = std::ranges::count_if(state.jobs, [&](const auto& item) {
    return item.second.record.owner() == owner && is_job_unfinished(item.second);
  });
  if (added_count > 0 && unfinished_count + added_count > kMaxUnfinishedJobsPerUser) {
    throw_error(ErrorCode::kResourceExhausted,
                "user {} has {} unfinished jobs (limit {}); cancel some to add {}", owner, unfinished_count,
                kMaxUnfinishedJobsPerUser, added_count);
  }
}

void require_job_capacity(const ClusterState& state, const std::string& owner, size_t added_count) {
  require_unfinished_job_capacity(state, owner, added_count);
  if (added_count > 0 && state.jobs.size() + added_count > kMaxJobCount) {
    throw_error(ErrorCode::kResourceExhausted, "the cluster has {} jobs (limit {}); delete some to add {}",
                state.jobs.size(), kMaxJobCount, added_count);
  }
}

void evict_unused_upload(ClusterState& state, const std::string& owner) {
  std::vector<const Job*> uploads;
  for (const auto& [job_id, job] : state.jobs) {
    if (job.record.state() == proto::JobRecord::UPLOADING && job.record.owner() == owner) {
      uploads.push_back(&job);
    }
  }
  if (uploads.size() >= kMaxUnfinishedJobsPerUser) {
    delete_job(state, std::string(std::ranges::min(uploads, {}, &Job::queue_time)->record.job_id()));
  }
}

Job& create_job(ClusterState& state, const std::string& owner, Runtime& runtime) {
  std::string job_id;
  do {
    // The prefix keeps tools from reading the ID as a number.
    job_id = fmt::format("job-{:012x}", runtime.generate_random_number() >> 16);
  } while (state.jobs.contains(job_id) || state.tombstones.contains(job_id));
  Job& job = state.jobs[job_id];
  change_record_in_memory(job).set_job_id(job_id);
  change_record(state, job).set_owner(owner);
  return job;
}

Job& get_upload(ClusterState& state, const std::string& upload_id, const std::string& owner) {
  const auto entry = state.jobs.find(upload_id);
  if (entry == state.jobs.end() || entry->second.record.state() != proto::JobRecord::UPLOADING ||
      entry->second.record.owner() != owner) {
    throw_error(ErrorCode::kNotFound, "upload '{}' does not exist, has expired or was used by a job",
                upload_id);
  }
  return entry->second;
}

}  // namespace halograph
