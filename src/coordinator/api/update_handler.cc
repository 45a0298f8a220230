// Changing the priority, time limit or worker count of an unfinished job.
#include <nlohmann/json.hpp>

#include "coordinator/api/handlers.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/planning_task.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/layout_planner.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/worker_pool.h"
#include "training/job_map.h"

namespace halograph {
namespace {

struct JobUpdate {
  SchedulingSettings scheduling;
  std::optional<int64_t> worker_count;
};

bool adds_workers_or_time(const Job& job, const JobUpdate& update) {
  const double present_limit = job.record.scheduling().time_limit_seconds();
  const double new_limit = update.scheduling.time_limit_seconds.value_or(present_limit);
  return std::cmp_greater(update.worker_count.value_or(0), job.record.requested_worker_count()) ||
         (present_limit > 0 && (new_limit == 0 || new_limit > present_limit));
}

Job& get_updatable_job(ClusterState& state, const ApiCall& call, const JobUpdate& update) {
  Job& job = call.get_owned_job(state);
  if (!is_job_unfinished(job)) {
    throw_error(ErrorCode::kConflict,
                "job {} has the state {}, expected an unfinished job; use resume instead",
                job.record.job_id(), get_job_state_name(job));
  }
  require_priority_permission(call.get_caller(), update.scheduling);
  if (!update.scheduling.priority && adds_workers_or_time(job, update)) {
    require_priority_permission(call.get_caller(), {.priority = get_job_priority(job)});
  }
  if (!update.worker_count) {
    return job;
  }
  if (is_replay(job.record)) {
    throw_error(ErrorCode::kConflict, "job {} is a replay, whose record determines its workers",
                job.record.job_id());
  }
  if (const size_t usable_count = ClusterCapacity(state).get_worker_count();
      std::cmp_greater(*update.worker_count, usable_count)) {
    throw_error(ErrorCode::kConflict, "workers is {}, but the cluster has {} usable ones",
                *update.worker_count, usable_count);
  }
  return job;
}

// `config` has no automatic setting.
proto::Layout plan_updated_layout(ApiCall& call, const proto::JobRecord& record, const JobConfig& config,
                                  uint32_t worker_count) {
  return std::any_cast<proto::Layout>(run_planning_task(
      call, record.dataset_location(), record.dataset_checksum(), /*archive_directory=*/"",
      [location = std::string(record.dataset_location()), checksum = record.dataset_checksum(), config,
       previous_map = record.layout().partition_map(), worker_count, &environment = call.get_environment(),
       roots = call.get_options().cluster.dataset_roots](DatasetTasks::Controls& controls) mutable {
        proto::Layout layout;
        read_dataset(environment, location, {.expected_checksum = checksum, .roots = roots}, controls,
                     [&](const Dataset& dataset) {
                       layout = make_layout(dataset, config,
                                            compute_job_map(dataset, config, worker_count, previous_map));
                     });
        return std::any(std::move(layout));
      }));
}

}  // namespace

ApiResponse handle_update_job(ApiCall& call) {
  nlohmann::json body = call.parse_json_body({"priority", "time_limit", "workers"});
  const JobUpdate update{extract_scheduling_settings(body),
                         get_json_integer(body, "workers", 1, kMaxWorkerCount)};
  nlohmann::json changes = format_scheduling_settings(update.scheduling);
  if (update.worker_count) {
    changes["workers"] = *update.worker_count;
  }
  if (changes.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "an update needs priority, time_limit or workers");
  }
  proto::JobRecord record;
  JobConfig config;
  call.access_state([&](ClusterState& state) {
    if (update.worker_count && !call.is_request_applied()) {
      const Job& job = get_updatable_job(state, call, update);
      record = job.record;
      config = predict_resolved_config(state, job.config, *update.worker_count);
    }
  });
  std::optional<proto::Layout> layout;
  if (update.worker_count && !call.is_request_applied()) {
    layout = plan_updated_layout(call, record, config, *update.worker_count);
  }
  call.access_state([&](ClusterState& state) {
    if (call.is_request_applied()) {
      return;
    }
    Job& job = get_updatable_job(state, call, update);
    if (layout) {
      require_memory_for_layout(state, *layout);
    }
    add_job_event(state, job, fmt::format("updated by {}: {}", call.get_caller().name(), changes.dump()));
    apply_scheduling_settings(state, job, update.scheduling);
    if (layout) {
      request_resize(state, job, *layout);
    }
    call.mark_request_applied(state);
  });
  call.wait_for_confirmation();
  return make_json_response({{"job_id", call.get_path_parameter(0)}});
}

}  // namespace halograph
