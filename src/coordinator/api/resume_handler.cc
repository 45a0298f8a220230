// Resuming a job that has ended. The dataset is read by a task, between two visits to the state.
#include <algorithm>
#include <nlohmann/json.hpp>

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
#include "coordinator/leader/scheduling_state.h"
#include "training/job_map.h"

namespace halograph {
namespace {

using nlohmann::json;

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
  JobConfig previous_config;
  uint32_t worker_count = 0;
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
            request.previous_config.steps == 0 ||
            layout.partition_map().partition_count() != request.worker_count ||
            std::ranges::any_of(layout.relative_speeds(), [](float speed) { return speed != 1; });
        const auto plan_layout = [&](const Dataset& dataset) {
          validate_job_for_dataset(request.config, dataset.get_info());
          if (needs_layout && !is_replay(record)) {
            layout = make_layout(
                dataset, request.predicted_config,
                compute_job_map(dataset, request.config, request.worker_count, layout.partition_map()));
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
  change_record(state, job).set_archive_marker_id(resumption.record.archive_marker_id());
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
        .previous_config = job.config,
        .worker_count = static_cast<uint32_t>(worker_count.value_or(job.record.requested_worker_count())),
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
    require_unfinished_job_capacity(state, job.record.owner(), 1);
    if (job.record.generation() != record.generation()) {
      throw_error(ErrorCode::kConflict, "another request resumed job {} meanwhile", record.job_id());
    }
    if (config.steps > job.config.steps) {
      clear_completed_replay(state, job);
    }
    if (config.threads != job.config.threads) {
      change_record(state, job).clear_has_automatic_threads();
    }
    set_job_config(state, job, config);
    if (resumption.sets_archive) {
      replace_archive(state, job, resumption);
    }
    if (dataset_location) {
      change_record(state, job).set_dataset_location(record.dataset_location());
    }
    change_record(state, job).set_requested_worker_count(resumption.worker_count);
    change_record(state, job).set_accepts_fewer_workers(!worker_count && job.record.generation() > 0);
    *change_record(state, job).mutable_layout() = layout;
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
