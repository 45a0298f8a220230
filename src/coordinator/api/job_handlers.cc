// Reading, cancelling and deleting jobs.
#include <nlohmann/json.hpp>

#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/state_persistence.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr double kMaxWaitSeconds = 20;

// Replies when the job ends, or after `wait_seconds`.
ApiResponse wait_for_progress(ApiCall& call, double wait_seconds) {
  json progress;
  call.access_state(
      [&](ClusterState& state) {
        Job& job = call.get_job(state);
        progress = report_job_progress(state, job);
        progress["partitions"] = format_partitions(state, job);
      },
      [&](const ClusterState& state) {
        return !state.unfinished_job_ids.contains(call.get_path_parameter(0));
      },
      call.get_environment().runtime.get_time() + convert_to_duration(wait_seconds));
  return make_json_response(progress);
}

struct CancellationRequest {
  bool saves_first = true;
  double wait_seconds = 0;
};

CancellationRequest parse_cancellation(const ApiCall& call) {
  const json saves_first = call.parse_json_body({"save"}).value("save", json(true));
  if (!saves_first.is_boolean()) {
    throw_error(ErrorCode::kInvalidArgument, "save is {}, expected true or false", saves_first.dump());
  }
  const double wait_seconds =
      call.get_query_number("wait_seconds", 0.0, kMaxWaitSeconds).value_or(kMaxWaitSeconds);
  return {saves_first.get<bool>(), wait_seconds};
}

std::vector<Job*> list_owned_sweep_jobs(ClusterState& state, const ApiCall& call) {
  std::vector<Job*> jobs;
  for (auto& [job_id, job] : state.jobs) {
    if (job.record.sweep_id() == call.get_path_parameter(0)) {
      call.require_ownership(job);
      jobs.push_back(&job);
    }
  }
  if (jobs.empty()) {
    require_initialized_store(state);
    throw_error(ErrorCode::kNotFound, "sweep '{}' does not exist; `halograph list` shows the sweeps",
                abbreviate_text(call.get_path_parameter(0), 100));
  }
  return jobs;
}

}  // namespace

ApiResponse handle_get_job(ApiCall& call) {
  json description;
  call.access_state([&](ClusterState& state) {
    Job& job = call.get_job(state);
    description = report_job_progress(state, job);
    description.update({{"dataset", job.record.dataset_location()},
                        {"dataset_info", json::parse(get_dataset_info(state, job))},
                        {"config", format_job_config(job.config)},
                        {"summary", format_job_summary(state, job)}});
  });
  return make_json_response(description);
}

ApiResponse handle_get_progress(ApiCall& call) {
  const double wait_seconds = call.get_query_number("wait_seconds", 0.0, kMaxWaitSeconds).value_or(0);
  return wait_for_progress(call, wait_seconds);
}

ApiResponse handle_get_profile(ApiCall& call) {
  json profile;
  call.access_state(
      [&](ClusterState& state) { profile = format_job_summary(state, call.get_job(state)).at("profile"); });
  return make_json_response(profile);
}

ApiResponse handle_get_logs(ApiCall& call) {
  const uint64_t from_index = call.get_query_number<int64_t>("from_index", 0, INT64_MAX).value_or(0);
  json events = json::array();
  call.access_state([&](ClusterState& state) {
    for (const proto::JobEvent& event : call.get_job(state).record.events()) {
      if (event.index() >= from_index) {
        events.push_back({{"index", event.index()}, {"time", event.time()}, {"message", event.message()}});
      }
    }
  });
  return make_json_response({{"events", std::move(events)}});
}

ApiResponse handle_cancel_job(ApiCall& call) {
  const CancellationRequest request = parse_cancellation(call);
  call.access_state([&](ClusterState& state) {
    if (call.is_request_applied()) {
      return;
    }
    Job& job = call.get_owned_job(state);
    if (is_job_unfinished(job)) {
      cancel_job(state, job, call.get_caller().name(), request.saves_first);
      call.mark_request_applied(state);
    } else if (job.record.state() != proto::JobRecord::CANCELLED) {
      throw_error(ErrorCode::kConflict, "job {} has already {}", job.record.job_id(),
                  get_job_state_name(job));
    }
  });
  call.wait_for_confirmation();
  return wait_for_progress(call, request.wait_seconds);
}

ApiResponse handle_cancel_sweep(ApiCall& call) {
  const CancellationRequest request = parse_cancellation(call);
  std::vector<std::string> job_ids;
  call.access_state([&](ClusterState& state) {
    // Each new attempt applies, because a failover may have stored only some of the cancellations.
    for (Job* job : list_owned_sweep_jobs(state, call)) {
      job_ids.push_back(job->record.job_id());
      if (is_job_unfinished(*job) && (call.is_new_attempt() || !call.is_request_applied())) {
        cancel_job(state, *job, call.get_caller().name(), request.saves_first);
      }
    }
    call.mark_request_applied(state);
  });
  call.wait_for_confirmation();
  const auto count_unfinished_jobs = [&](const ClusterState& state) {
    return std::ranges::count_if(
        job_ids, [&](const std::string& job_id) { return state.unfinished_job_ids.contains(job_id); });
  };
  json reply = {{"sweep_id", call.get_path_parameter(0)}, {"job_count", job_ids.size()}};
  call.access_state(
      [&](ClusterState& state) { reply["unfinished_job_count"] = count_unfinished_jobs(state); },
      [&](const ClusterState& state) { return count_unfinished_jobs(state) == 0; },
      call.get_environment().runtime.get_time() + convert_to_duration(request.wait_seconds));
  return make_json_response(reply);
}

ApiResponse handle_delete_job(ApiCall& call) {
  const std::string& job_id = call.get_path_parameter(0);
  call.access_state([&](ClusterState& state) {
    if (state.tombstones.contains(job_id)) {
      return;  // A repeated request.
    }
    if (const Job& job = call.get_owned_job(state); is_job_unfinished(job)) {
      throw_error(ErrorCode::kConflict, "job {} is {}; cancel it before deleting it", job_id,
                  get_job_state_name(job));
    }
    delete_job(state, job_id);
  });
  call.wait_for_confirmation();
  return make_json_response({{"job_id", job_id}, {"is_deleted", true}});
}

ApiResponse handle_request_checkpoint(ApiCall& call) {
  const std::optional<Step> min_step =
      get_json_integer(call.parse_json_body({"min_step"}), "min_step", 1, INT32_MAX);
  Step step = 0;
  call.access_state([&](ClusterState& state) {
    Job& job = call.get_owned_job(state);
    if (!job.record.is_generation_running()) {
      throw_error(ErrorCode::kConflict, "job {} is {}, so it takes no checkpoint", job.record.job_id(),
                  get_job_state_name(job));
    }
    step = std::max(job.record.requested_checkpoint_step(), get_committed_step(job));
    if (min_step && step >= *min_step) {
      return;
    }
    // A job that pauses at the requested step could never reach a later one.
    step = is_job_pausing(job) ? job.record.requested_checkpoint_step() : request_checkpoint(state, job);
    // The final checkpoint satisfies a request that arrives after the last step.
    step = std::min<Step>(step, job.config.steps);
  });
  return make_json_response({{"requested_step", step}});
}

}  // namespace halograph
