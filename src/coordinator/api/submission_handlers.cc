// Submitting and resuming jobs. The dataset is read by a task, between two visits to the state.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "checkpoint/piece_file.h"
#include "common/api_condition.h"
#include "common/checksum.h"
#include "common/cluster_config.h"
#include "coordinator/api/archive_admission.h"
#include "coordinator/api/continuation_facts.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/planning_task.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/layout_planner.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replay_segments.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/policy/replica_policy.h"
#include "dataset/byte_source.h"
#include "model/architecture.h"
#include "model/metrics.h"
#include "program/program.h"
#include "training/initial_architecture.h"
#include "training/trainer.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 1000;
constexpr size_t kMaxLocationBytes = 4096;
constexpr size_t kMaxIdempotencyKeyBytes = 256;
// The job's record holds both.
constexpr size_t kMaxConfigBytes = (size_t{64} << 10) + program::kMaxProgramBytes;
constexpr size_t kMaxDatasetInfoBytes = size_t{168} << 10;

struct Submission {
  std::string dataset_location;
  std::string expected_dataset_checksum;  // empty for any
  uint32_t worker_count = 0;
  std::string name;
  json settings;  // only those of the request
  JobConfig config;
  SchedulingSettings scheduling;
  std::string upload_id;
  json partition_maps;
  std::string request_checksum;

  // From the state.
  JobConfig predicted_config;
  proto::JobRecord upload;

  // From the dataset.
  std::string dataset_checksum;
  std::string dataset_info_json;
  SelectionMetric selection_metric;
  proto::Layout layout;
  bool has_custom_map = false;
  Step first_segment_step = 0;
  std::vector<proto::ReplaySegment> later_segments;
  std::vector<std::string> notes;

  std::string archive_marker_id;
};

Submission parse_submission(const ApiCall& call) {
  json body = call.parse_json_body({"dataset", "dataset_checksum", "workers", "name", "config",
                                    "initial_state_upload", "partition_maps", "priority", "time_limit"});
  const std::string request_checksum = compute_checksum(body.dump());
  const std::optional<std::string> dataset = get_json_string(body, "dataset", kMaxLocationBytes);
  const std::optional<int64_t> worker_count = get_json_integer(body, "workers", 1, kMaxWorkerCount);
  json config = body.value("config", json::object());
  const SchedulingSettings scheduling =
      extract_scheduling_settings(body, extract_scheduling_settings(config));
  if (!dataset || !worker_count) {
    throw_error(ErrorCode::kInvalidArgument, "a submission needs the keys dataset and workers");
  }
  if (call.get_request().idempotency_key.size() > kMaxIdempotencyKeyBytes ||
      config.dump().size() > kMaxConfigBytes) {
    throw_error(ErrorCode::kInvalidArgument, "Idempotency-Key may have {} bytes at most, and config {}",
                kMaxIdempotencyKeyBytes, kMaxConfigBytes);
  }
  return {.dataset_location = *dataset,
          .expected_dataset_checksum = get_json_string(body, "dataset_checksum", kMaxNameBytes).value_or(""),
          .worker_count = static_cast<uint32_t>(*worker_count),
          .name = get_json_string(body, "name", kMaxNameBytes).value_or(""),
          .settings = config,
          .config = parse_job_config(config),
          .scheduling = scheduling,
          .upload_id = get_json_string(body, "initial_state_upload", kMaxNameBytes).value_or(""),
          .partition_maps = body.value("partition_maps", json::array()),
          .request_checksum = request_checksum};
}

// The ID of the job that an earlier request with the caller's idempotency key made, or empty.
std::string find_repeated_submission(const ClusterState& state, const ApiCall& call,
                                     const Submission& submission) {
  const std::string& key = call.get_request().idempotency_key;
  const auto entry = std::ranges::find_if(state.jobs, [&](const auto& item) {
    const proto::JobRecord& record = item.second.record;
    return !key.empty() && record.idempotency_key() == key && record.owner() == call.get_caller().name();
  });
  if (entry == state.jobs.end()) {
    return "";
  }
  if (entry->second.record.request_checksum() != submission.request_checksum) {
    throw_error(ErrorCode::kConflict, "job {} was submitted with the same Idempotency-Key and another body",
                entry->first);
  }
  return entry->first;
}

// Resolves `directory` and returns the ID of its marker, or an empty one if the job has no archive.
std::string mark_archive(const CoordinatorEnvironment& environment, std::string& directory,
                         const std::vector<std::string>& roots, DatasetTasks::Controls& controls) {
  ++controls.read_block_count;  // Restarts the inactivity timeout.
  controls.has_read_timeout = false;
  return directory.empty() ? "" : admit_archive_directory(environment, directory, roots);
}

bool is_checkpoint_upload(const Submission& submission) {
  return submission.upload.upload_manifest().generation() > 0;
}

void apply_uploaded_architecture(const DatasetInfo& dataset, Submission& submission) {
  const std::string& architecture = submission.upload.upload_architecture_json();
  const auto [config, conflict] = match_architecture(
      architecture.empty() ? json::object() : json::parse(architecture), submission.settings, dataset);
  if (!conflict.empty()) {
    throw Error(ErrorCode::kConflict, conflict);
  }
  submission.config = config;
  submission.predicted_config =
      resolve_job_config(config, static_cast<int>(submission.predicted_config.threads));
}

void plan_submission(const Dataset& dataset, Submission& submission) {
  const DatasetInfo& info = dataset.get_info();
  if (submission.upload_id.empty()) {
    if (!submission.config.program.empty()) {
      throw_error(ErrorCode::kInvalidArgument,
                  "a captured model needs its initial weights; pass --model DIR, or initial_state_upload");
    }
    submission.config = add_default_layers(make_model_spec(submission.config, info));
    submission.predicted_config = add_default_layers(make_model_spec(submission.predicted_config, info));
  } else if (!is_checkpoint_upload(submission)) {
    apply_uploaded_architecture(info, submission);
  }
  submission.config = make_model_spec(submission.config, info).config;
  validate_job_for_dataset(submission.config, info);
  const proto::Manifest& manifest = submission.upload.upload_manifest();
  if (is_checkpoint_upload(submission)) {
    require_accepted(plan_continuation(submission.config, {.step = manifest.step()}));
  } else if (!submission.upload_id.empty()) {
    const uint64_t byte_count = get_weight_count(make_model_spec(submission.config, info)) * sizeof(float);
    if (submission.upload.upload_weight_bytes() != byte_count) {
      throw_error(ErrorCode::kInvalidArgument, "the uploaded weights have {} bytes, but the model needs {}",
                  submission.upload.upload_weight_bytes(), byte_count);
    }
  }
  if (submission.config.steps > 0) {
    submission.notes = describe_unused_settings(make_model_spec(submission.config, info));
  }
  submission.dataset_checksum = info.checksum;
  submission.selection_metric = get_selection_metric(make_model_spec(submission.config, info));
  json description = format_dataset_info(info);
  submission.dataset_info_json = description.dump(-1, ' ', false, json::error_handler_t::replace);
  if (submission.dataset_info_json.size() > kMaxDatasetInfoBytes) {
    throw_error(ErrorCode::kInvalidArgument,
                "with its label names, the dataset's description has more than {} bytes; number the labels",
                kMaxDatasetInfoBytes);
  }
  const PartitionMap default_map = compute_partition_map(dataset, submission.worker_count,
                                                         is_linear_in_neighbors(submission.predicted_config));
  if (const auto segments = plan_replay_segments(submission.partition_maps, dataset,
                                                 submission.predicted_config, manifest.step());
      !segments.empty()) {
    submission.layout = segments.front().layout();
    submission.first_segment_step = segments.front().first_step();
    submission.later_segments.assign(segments.begin() + 1, segments.end());
  } else {
    const bool keeps_map =
        manifest.partition_map().partition_count() == submission.worker_count &&
        std::cmp_equal(manifest.partition_map().shard_partitions_size() + 1, info.shard_offsets.size());
    submission.layout = make_layout(dataset, submission.predicted_config,
                                    keeps_map ? decode_partition_map(manifest.partition_map()) : default_map);
  }
  submission.has_custom_map =
      !std::ranges::equal(submission.layout.partition_map().shard_partitions(), default_map.shard_partitions);
}

Submission examine_locations(ApiCall& call, const Submission& request) {
  const std::string& upload_checksum = request.upload.upload_manifest().dataset_checksum();
  const std::string& checksum = upload_checksum.empty() ? request.expected_dataset_checksum : upload_checksum;
  return std::any_cast<Submission>(run_planning_task(
      call, request.dataset_location, checksum, request.config.archive_directory,
      [submission = request, checksum, &environment = call.get_environment(),
       roots = call.get_options().cluster.dataset_roots](DatasetTasks::Controls& controls) mutable {
        read_dataset(environment, submission.dataset_location,
                     {.expected_checksum = checksum, .roots = roots}, controls,
                     [&](const Dataset& dataset) { plan_submission(dataset, submission); });
        submission.archive_marker_id =
            mark_archive(environment, submission.config.archive_directory, roots, controls);
        return std::any(std::move(submission));
      }));
}

bool is_dataset_version_assumed(const Submission& submission) {
  return submission.expected_dataset_checksum.empty() && !is_checkpoint_upload(submission) &&
         !is_http_url(submission.dataset_location);
}

// Without a checksum from the client, nothing says which of two versions is meant: a majority may be outdated
// too.
void require_unambiguous_dataset(const ApiCall& call, const Submission& submission) {
  if (is_dataset_version_assumed(submission) &&
      call.get_environment().has_other_dataset_version(submission.dataset_location,
                                                       submission.dataset_checksum)) {
    throw_error(ErrorCode::kConflict,
                "the machines have different versions of dataset {}: it has checksum {} on {}, but not on "
                "another coordinator; update every copy, or select a version with dataset_checksum, which "
                "submit sends if it can read that path",
                submission.dataset_location, submission.dataset_checksum, call.get_options().name);
  }
}

bool is_upload_replicated(const ClusterState& state, const proto::JobRecord& upload) {
  return std::ranges::all_of(upload.upload_manifest().pieces(), [&](const proto::Piece& piece) {
    return spans_machines(state.replicas.get_piece_holders(upload.job_id(), piece), kSavedMachineCount);
  });
}

std::string accept_submission(ClusterState& state, const ApiCall& call, const Submission& submission,
                              Instant request_time) {
  require_initialized_store(state);
  require_priority_permission(call.get_caller(), submission.scheduling);
  require_memory_for_layout(state, submission.layout);
  require_write_quorum(state);
  const std::string& owner = call.get_caller().name();
  if (!is_upload_replicated(state, submission.upload)) {
    throw ApiConditionError(
        ErrorCode::kConflict, kUploadLostCondition,
        fmt::format("not every piece of upload {} is on two live machines; upload it again",
                    submission.upload_id));
  }
  Job& job = submission.upload_id.empty() ? create_job(state, owner, call.get_environment().runtime)
                                          : get_upload(state, submission.upload_id, owner);
  proto::JobRecord& record = job.record;
  record.set_name(submission.name);
  record.set_idempotency_key(call.get_request().idempotency_key);
  record.set_request_checksum(submission.request_checksum);
  record.set_submission_time(state.wall_time);
  record.set_archive_marker_id(submission.archive_marker_id);
  record.set_dataset_location(submission.dataset_location);
  record.set_dataset_checksum(submission.dataset_checksum);
  record.set_is_dataset_version_assumed(is_dataset_version_assumed(submission));
  record.set_dataset_info_json(submission.dataset_info_json);
  record.set_selection_metric(submission.selection_metric.key);
  record.set_is_higher_metric_better(submission.selection_metric.is_higher_better);
  record.set_requested_worker_count(submission.worker_count);
  *record.mutable_layout() = submission.layout;
  record.mutable_totals()->set_has_numerical_change(submission.has_custom_map);
  record.set_is_replay(!submission.partition_maps.empty());
  record.set_cache_rebuild_step(submission.first_segment_step);
  record.mutable_replay_segments()->Add(submission.later_segments.begin(), submission.later_segments.end());
  set_job_config(job, submission.config);
  record.set_accepts_fewer_workers(is_short_job(job));
  enqueue_job(state, job, request_time);
  apply_scheduling_settings(state, job, submission.scheduling);
  add_job_event(state, job, fmt::format("submitted by {} for {} workers", owner, submission.worker_count));
  for (const std::string& note : submission.notes) {
    add_job_event(state, job, note);
  }
  if (record.has_upload_manifest()) {
    proto::Manifest manifest = record.upload_manifest();
    manifest.set_dataset_checksum(submission.dataset_checksum);
    if (is_checkpoint_upload(submission)) {
      *record.mutable_upload_settings() = make_applied_settings(replace_automatic_numbers(
          parse_job_config(json::parse(manifest.config_json())), submission.config));
    }
    record.clear_upload_manifest();
    record.clear_upload_architecture_json();
    commit_uploaded_manifest(state, job, std::move(manifest));
  }
  return record.job_id();
}

void require_resumable(const Job& job, const JobConfig& config) {
  if (is_job_unfinished(job)) {
    throw_error(ErrorCode::kConflict, "job {} is {}; only a job that has ended can be resumed",
                job.record.job_id(), get_job_state_name(job));
  }
  require_accepted(plan_continuation(config, collect_continuation_facts(job)));
}

struct Resumption {
  proto::JobRecord record;
  JobConfig config;
  JobConfig predicted_config;
  uint32_t worker_count = 0;
  bool had_no_steps = false;
  bool sets_archive = false;
  // If `sets_archive`, the job's saved checkpoint, until it is found in that archive.
  std::optional<proto::Manifest> unarchived_manifest;
};

void require_unchanged_replay(const Job& job, const Resumption& resumption) {
  const uint32_t partition_count = job.record.layout().partition_map().partition_count();
  if (resumption.config.learning_rate != job.config.learning_rate ||
      (resumption.worker_count != partition_count &&
       resumption.worker_count != job.record.requested_worker_count())) {
    throw_error(
        ErrorCode::kConflict,
        "job {} is a replay, whose record determines its workers and learning rate; resume it without them",
        job.record.job_id());
  }
}

// Completes `resumption`, whose record gets the layout on which the job continues.
Resumption plan_resumption(ApiCall& call, const Resumption& resumption) {
  return std::any_cast<Resumption>(run_planning_task(
      call, resumption.record.dataset_location(), resumption.record.dataset_checksum(),
      resumption.sets_archive ? resumption.config.archive_directory : "",
      [request = resumption, &environment = call.get_environment(),
       roots = call.get_options().cluster.dataset_roots](DatasetTasks::Controls& controls) mutable {
        proto::JobRecord& record = request.record;
        proto::Layout& layout = *record.mutable_layout();
        // The job gets other workers, so a map that was balanced for slow ones is of no use. A job of no
        // steps has reserved no memory for training.
        const bool needs_layout =
            request.had_no_steps || layout.partition_map().partition_count() != request.worker_count ||
            std::ranges::any_of(layout.relative_speeds(), [](float speed) { return speed != 1; });
        const auto plan_layout = [&](const Dataset& dataset) {
          validate_job_for_dataset(request.config, dataset.get_info());
          if (needs_layout && !is_replay(record)) {
            layout = make_layout(
                dataset, request.predicted_config,
                compute_partition_map(dataset, request.worker_count, is_linear_in_neighbors(request.config)));
          }
        };
        std::string& location = *record.mutable_dataset_location();
        read_dataset(environment, location, {.expected_checksum = record.dataset_checksum(), .roots = roots},
                     controls, plan_layout);
        if (std::string& directory = request.config.archive_directory; request.sets_archive) {
          record.set_archive_marker_id(mark_archive(environment, directory, roots, controls));
          if (auto& manifest = request.unarchived_manifest;
              manifest && (directory.empty() || is_checkpoint_archived(directory, *manifest, roots))) {
            manifest.reset();
          }
        }
        return std::any(std::move(request));
      }));
}

void replace_archive(ClusterState& state, Job& job, const Resumption& resumption) {
  job.record.set_archive_marker_id(resumption.record.archive_marker_id());
  const auto& manifest = resumption.unarchived_manifest;
  // Initial weights are not reported as a saved step.
  set_archive_error(
      state, job,
      manifest && manifest->generation() > 0
          ? fmt::format("step {} was saved before the job was resumed with archive_directory {}",
                        manifest->step(), resumption.config.archive_directory)
          : "");
}

}  // namespace

ApiResponse handle_submit_job(ApiCall& call) {
  Runtime& runtime = call.get_environment().runtime;
  const Instant request_time = runtime.get_time();
  Submission submission = parse_submission(call);
  std::string job_id;
  call.access_state(
      [&](ClusterState& state) {
        job_id = find_repeated_submission(state, call, submission);
        if (job_id.empty() && !submission.upload_id.empty()) {
          submission.upload = get_upload(state, submission.upload_id, call.get_caller().name()).record;
        }
        if (const proto::Manifest& manifest = submission.upload.upload_manifest();
            is_checkpoint_upload(submission)) {
          submission.config = merge_checkpoint_config(submission.config,
                                                      parse_job_config(json::parse(manifest.config_json())));
        }
        submission.predicted_config =
            predict_resolved_config(state, submission.config, submission.worker_count);
      },
      std::not_fn(is_new_store_awaiting_workers), kNoDeadline);
  if (!job_id.empty()) {
    call.wait_for_confirmation();
    return make_json_response({{"job_id", job_id}});
  }
  submission = examine_locations(call, submission);
  require_unambiguous_dataset(call, submission);
  // The inventories that show an upload's last piece may still be on their way.
  call.access_state(
      [&](ClusterState& state) {
        job_id = find_repeated_submission(state, call, submission);
        job_id = job_id.empty() ? accept_submission(state, call, submission, request_time) : job_id;
      },
      [&](const ClusterState& state) { return is_upload_replicated(state, submission.upload); },
      runtime.get_time() + convert_to_duration(call.get_options().cluster.failure_timeout_seconds / 2));
  call.wait_for_confirmation();
  json reply = {{"job_id", job_id}};
  if (!submission.notes.empty()) {
    reply["notes"] = submission.notes;
  }
  return make_json_response(reply);
}

ApiResponse handle_resume_job(ApiCall& call) {
  const Instant request_time = call.get_environment().runtime.get_time();
  json body = call.parse_json_body(
      {"steps", "learning_rate", "workers", "dataset", "archive_directory", "priority", "time_limit"});
  SchedulingSettings scheduling = extract_scheduling_settings(body);
  const std::optional<std::string> archive_directory =
      get_json_string(body, "archive_directory", kMaxLocationBytes);
  const std::optional<std::string> dataset_location = get_json_string(body, "dataset", kMaxLocationBytes);
  const std::optional<int64_t> worker_count = get_json_integer(body, "workers", 1, kMaxWorkerCount);
  if (body.contains("learning_rate") && !body.at("learning_rate").is_number()) {
    throw_error(ErrorCode::kInvalidArgument, "learning_rate has type {}, expected a finite number",
                body.at("learning_rate").type_name());
  }
  Resumption resumption;
  JobConfig config;
  call.access_state([&](ClusterState& state) {
    if (call.is_request_applied()) {
      return;
    }
    const Job& job = call.get_owned_job(state);
    json settings = format_job_config(job.config);
    settings["steps"] = get_json_integer(body, "steps", 0, INT32_MAX).value_or(job.config.steps);
    settings["learning_rate"] = body.value("learning_rate", job.config.learning_rate);
    settings["archive_directory"] = archive_directory.value_or(job.config.archive_directory);
    config = parse_job_config(settings);
    require_resumable(job, config);
    resumption = {
        .record = job.record,
        .config = config,
        .worker_count = static_cast<uint32_t>(worker_count.value_or(job.record.requested_worker_count())),
        .had_no_steps = job.config.steps == 0,
        .sets_archive = archive_directory.has_value(),
        .unarchived_manifest = archive_directory ? job.manifest : std::nullopt};
    resumption.predicted_config = predict_resolved_config(state, config, resumption.worker_count);
    resumption.record.set_dataset_location(dataset_location.value_or(job.record.dataset_location()));
    if (is_replay(job.record)) {
      require_unchanged_replay(job, resumption);
    }
  });
  ApiResponse response = make_json_response({{"job_id", call.get_path_parameter(0)}});
  if (call.is_request_applied()) {
    call.wait_for_confirmation();
    return response;
  }
  resumption = plan_resumption(call, resumption);
  config = resumption.config;
  const proto::JobRecord& record = resumption.record;
  const proto::Layout& layout = record.layout();
  call.access_state([&](ClusterState& state) {
    if (call.is_request_applied()) {
      return;
    }
    Job& job = call.get_owned_job(state);
    require_resumable(job, config);
    scheduling.priority = scheduling.priority.value_or(get_job_priority(job));
    require_priority_permission(call.get_caller(), scheduling);
    require_memory_for_layout(state, layout);
    if (job.record.generation() != record.generation()) {
      throw_error(ErrorCode::kConflict, "another request resumed job {} meanwhile", record.job_id());
    }
    set_job_config(job, config);
    if (resumption.sets_archive) {
      replace_archive(state, job, resumption);
    }
    if (dataset_location) {
      job.record.set_dataset_location(record.dataset_location());
    }
    job.record.set_requested_worker_count(resumption.worker_count);
    job.record.set_accepts_fewer_workers(!worker_count && job.record.generation() > 0);
    *job.record.mutable_layout() = layout;
    enqueue_job(state, job, request_time);
    apply_scheduling_settings(state, job, scheduling);
    add_job_event(
        state, job,
        fmt::format("resumed by {} for {} steps on {} workers, with learning rate {} from step {}",
                    call.get_caller().name(), config.steps, layout.partition_map().partition_count(),
                    config.learning_rate, get_committed_step(job)));
    call.mark_request_applied(state);
  });
  call.wait_for_confirmation();
  return response;
}

}  // namespace halograph
