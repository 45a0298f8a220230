#include "tests/simulation/workload.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

using nlohmann::json;

struct Response {
  int status;
  json body;
};

Response send_request(Coordinator& coordinator, ApiRequest request) {
  request.token = kAdministratorToken;
  const ApiResponse response = coordinator.handle_request(request);
  if (response.status == 400 || response.status == 500) {
    report_violation("progress", "{} {} gave status {}: {}", request.method, request.path, response.status,
                     response.body);
  }
  return {response.status, json::parse(response.body, nullptr, /*allow_exceptions=*/false)};
}

std::string get_job_path(const std::string& job_id, std::string_view suffix) {
  return fmt::format("/v1/jobs/{}{}", job_id, suffix);
}

}  // namespace

Workload::Workload(const Scenario& scenario, DurabilityChecker& durability_checker,
                   RetentionChecker& retention_checker)
    : scenario_(scenario),
      durability_checker_(durability_checker),
      retention_checker_(retention_checker),
      remaining_worker_count_(scenario.worker_count) {
  for (const JobScenario& job : scenario.jobs) {
    jobs_.push_back({job, ProgressChecker(job.config), fmt::format("key-{}", jobs_.size())});
  }
}

void Workload::run_client(Process& process, Coordinator& coordinator) {
  for (Random& random = process.get_scheduler().get_random();;
       process.sleep_for(random.draw_duration(10ms, 1s))) {
    for (Job& job : jobs_) {
      if (is_deleting_) {
        send_request(coordinator, {"DELETE", get_job_path(job.id, "")});
      } else if (job.id.empty()) {
        submit_job(coordinator, job);
      } else {
        if (job.is_unseen_since_rollback) {
          submit_job(coordinator, job);  // The idempotency key must still give this job.
        }
        poll_job(process, coordinator, job);
      }
    }
    send_drain_requests(coordinator);
    remove_awaited_machine(coordinator);
    if (scenario_.fault_count == 0 || watches_exclusions_) {
      poll_exclusions(coordinator);
    }
  }
}

void Workload::submit_job(Coordinator& coordinator, Job& job) {
  if (const ReportedProgress& first = jobs_.front().progress_checker.get_reported();
      job.id.empty() && first.step < job.scenario.submission_step) {
    return;
  }
  JobConfig config = job.scenario.config;
  config.steps = job.scenario.submitted_step_count;
  config.keep_checkpoints = scenario_.defect == Defect::kShortRetention ? 1 : config.keep_checkpoints;
  const json body = {{"dataset", kDatasetLocation},
                     {"workers", job.scenario.worker_count},
                     {"priority", job.scenario.priority},
                     {"config", format_job_config(config)}};
  const Response response = send_request(
      coordinator,
      {.method = "POST", .path = "/v1/jobs", .idempotency_key = job.idempotency_key, .body = body.dump()});
  if (response.status / 100 != 2) {
    record_refusal(response.body);
    return;
  }
  if (!job.id.empty() && response.body.at("job_id") != job.id) {
    report_violation("progress", "one submission made the jobs {} and {}", job.id, response.body.dump());
  }
  job.id = response.body.at("job_id");
}

void Workload::poll_job(Process& process, Coordinator& coordinator, Job& job) {
  const Instant start_time = process.get_time();
  const ReportedProgress before = job.progress_checker.get_reported();
  const auto [status, progress] = send_request(coordinator, {"GET", get_job_path(job.id, "/progress")});
  if (status == 404 && !is_deleting_) {
    report_violation("progress", "job {} vanished after saved_step={}", job.id, before.saved_step);
  }
  if (status != 200) {
    record_refusal(progress);
    return;
  }
  job.progress_checker.check_progress(before, progress);
  check_scheduling(job, before, progress);
  const std::string state = progress.at("state");
  if (job.progress.is_null() || progress.at("state") != job.progress.at("state")) {
    record_event("state " + state);
  }
  if (job.progress.is_null() || progress.at("step") != job.progress.at("step")) {
    last_progress_time_ = start_time;
    spdlog::debug("progress: {}", progress.dump());
  }
  job.progress = progress;
  last_reply_time_ = start_time;
  if (std::exchange(job.is_unseen_since_rollback, false)) {
    if (before.saved_step >= 0) {
      record_event("saved step survived a rollback");
    }
    check_confirmed_resumptions(coordinator, job);
  }
  const bool has_checkpoint = poll_checkpoint(coordinator, job);
  send_job_action(process, coordinator, job, progress);
  if (progress.at("total_steps") == job.scenario.config.steps && state == "succeeded" && has_checkpoint &&
      durability_checker_.is_repaired(job.id, job.checkpoint)) {
    if (const Response details = send_request(coordinator, {"GET", get_job_path(job.id, "")});
        details.status == 200) {
      job.is_digest_comparable = details.body.at("summary").at("digest_comparable");
      job.complete_time = start_time;
    }
  }
}

void Workload::check_scheduling(Job& job, const ReportedProgress& before, const json& progress) const {
  const bool is_queued = progress.at("state") == "queued";
  if (progress.at("pending_stop") == "preemption") {
    record_event("preemption pending");
  }
  if (is_queued && progress.at("preemption_count") > 0) {
    record_event("job preempted");
  }
  if (progress.at("reason").get<std::string>().starts_with("moving: an update")) {
    record_event("running job resized");
  }
  const bool has_lost_step = progress.at("step") < before.step;
  if (std::exchange(job.is_unseen_since_last_machine_stop, false)) {
    job.last_machine_stop_generation = progress.at("generation");
  }
  const bool may_lose_step = before.generation <= job.last_machine_stop_generation;
  if (has_lost_step && may_lose_step) {
    record_event("step lost with the last machine");
  }
  if ((scenario_.fault_mix == FaultMix::kPlanned && has_lost_step && !may_lose_step) ||
      (job.scenario.must_keep_every_step && (has_lost_step || progress.at("recovery_count") > 0))) {
    report_violation("scheduling", "expected no lost step after step {}: {}", before.step, progress.dump());
  }
  // A checkpoint follows its request within a few steps.
  const Duration max_wait = 5 * scenario_.step_time + 5s;
  if (scenario_.fault_count == 0 && is_queued && progress.at("priority") == "high" &&
      progress.at("elapsed_seconds") > convert_to_seconds(max_wait)) {
    report_violation("scheduling", "the urgent job is still queued: {}", progress.dump());
  }
}

// Each of them follows a cancellation or a success, so those have survived too.
void Workload::check_confirmed_resumptions(Coordinator& coordinator, const Job& job) {
  const int expected_count = job.confirmed_resumption_count;
  const auto [status, log] = send_request(coordinator, {"GET", get_job_path(job.id, "/logs")});
  // A full log drops its first events.
  if (status != 200 || expected_count == 0 || log.at("events").at(0).at("index") != 0) {
    return;
  }
  const auto is_resumption = [](const json& event) {
    return event.at("message").get<std::string>().starts_with("resumed by");
  };
  if (std::ranges::count_if(log.at("events"), is_resumption) < expected_count) {
    report_violation("progress", "expected {} confirmed resumptions: {}", expected_count, log.dump());
  }
  record_event("resumption survived a rollback");
}

void Workload::send_job_action(Process& process, Coordinator& coordinator, Job& job, const json& progress) {
  const auto post_action = [&](const std::string& action, const json& body) {
    const Response response = send_request(
        coordinator, {.method = "POST", .path = get_job_path(job.id, "/" + action), .body = body.dump()});
    job.confirmed_resumption_count += action == "resume" && response.status == 200 ? 1 : 0;
  };
  const bool is_extended =
      progress.at("state") == "succeeded" && progress.at("total_steps") < job.scenario.config.steps;
  if (is_extended || progress.at("state") == "cancelled") {
    record_event(is_extended ? "finished job extended" : "cancelled job resumed");
    Random& random = process.get_scheduler().get_random();
    const int max_worker_count = std::min(job.scenario.worker_count, remaining_worker_count_);
    job.resumed_generations.insert(progress.at("generation").get<Generation>());
    post_action("resume", {{"steps", job.scenario.config.steps},
                           {"workers", random.draw_chance(0.3) ? random.draw_integer(1, max_worker_count)
                                                               : max_worker_count}});
  } else if (job.resumed_generations.contains(progress.at("generation")) &&
             progress.at("workers") > remaining_worker_count_) {
    // Like a submission, a resumption waits for the workers that it asked for, so the user must ask for
    // fewer.
    post_action("cancel", json::object());
  } else if (!job.action.empty()) {
    post_action(std::exchange(job.action, ""), json::object());
  } else if (Random& random = process.get_scheduler().get_random();
             job.scenario.update_count > 0 && random.draw_chance(0.02)) {
    --job.scenario.update_count;
    job.resumed_generations.insert(progress.at("generation").get<Generation>());
    post_action(
        "update",
        {{"priority", random.draw_element<std::string>({"low", "normal", "high"})},
         {"workers", random.draw_integer(1, std::min(job.scenario.worker_count, remaining_worker_count_))}});
  }
}

bool Workload::poll_checkpoint(Coordinator& coordinator, Job& job) {
  const ReportedProgress before = job.progress_checker.get_reported();
  const auto [status, checkpoint] = send_request(coordinator, {"GET", get_job_path(job.id, "/checkpoint")});
  if (status == 404 && before.saved_step >= 0 && !is_deleting_) {
    report_violation("progress", "job {} has no checkpoint after saved_step={}", job.id, before.saved_step);
  }
  if (status != 200 || is_deleting_) {
    return false;
  }
  job.progress_checker.check_checkpoint(before, checkpoint);
  durability_checker_.check_saved_checkpoint(job.id, checkpoint);
  retention_checker_.record_saved_checkpoint(job.id, checkpoint, job.scenario.config.keep_checkpoints);
  job.checkpoint = checkpoint;
  return true;
}

void Workload::send_drain_requests(Coordinator& coordinator) {
  for (const auto& [machine, is_draining] : std::map(drain_requests_)) {
    const std::vector<StoredPiece> pieces = retention_checker_.list_retained_pieces();
    const auto [status, body] = send_request(
        coordinator, {is_draining ? "POST" : "DELETE", fmt::format("/v1/machines/{}/drain", machine)});
    if (status == 200 && body.at("is_drained")) {
      retention_checker_.check_drained_machine(machine, pieces);
    }
  }
}

void Workload::remove_awaited_machine(Coordinator& coordinator) {
  if (destroyed_machine_.empty()) {
    return;
  }
  const std::string text = fmt::format("waits for machines [{}]", destroyed_machine_);
  if ((may_writes_need_machine_ && describe_jobs().find(text + ", 1 of which") != std::string::npos) ||
      (may_guard_await_machine_() &&
       send_request(coordinator, {"GET", "/v1/health"}).body.dump().find(text) != std::string::npos)) {
    record_event("destroyed machine removed");
    send_request(coordinator, {"DELETE", "/v1/machines/" + destroyed_machine_});
  }
}

void Workload::record_refusal(const json& body) {
  if (std::string text = body.dump(); text.find("not the leader") == std::string::npos) {
    const bool requires_bootstrap = text.find("halograph bootstrap") != std::string::npos;
    if (requires_bootstrap) {
      record_event("empty cluster refused a request");
    }
    const bool reports_loss = text.find("no running worker has a copy") != std::string::npos;
    if (is_metadata_lost_ && reports_loss) {
      record_event("loss of every copy reported");
    }
    if (is_metadata_lost_ && (requires_bootstrap || reports_loss)) {
      exit_with_outcome();
    }
    last_refusal_ = std::move(text);
    has_new_refusal_ = true;
  }
}

void Workload::poll_exclusions(Coordinator& coordinator) {
  const auto [status, body] = send_request(coordinator, {"GET", "/v1/workers"});
  for (const json& worker : status == 200 ? body.at("workers") : json::array()) {
    if (worker.at("exclusion_reason") == "") {
      continue;
    }
    excluded_machines_.insert(worker.at("machine").get<std::string>());
    if (scenario_.fault_count == 0 &&
        worker.at("name") != fmt::format("worker-{}", scenario_.partly_connected_worker)) {
      report_violation("availability", "a healthy worker is excluded: {}", worker.dump());
    }
  }
}

void Workload::handle_stop_of_last_machine() {
  for (Job& job : jobs_) {
    job.is_unseen_since_last_machine_stop = true;
  }
}

void Workload::handle_store_rollback() {
  retention_checker_.handle_store_rollback();
  for (Job& job : jobs_) {
    job.progress_checker.forget_unsaved_progress();
    job.is_unseen_since_rollback = true;
  }
}

bool Workload::has_recovered_from_rollback() const {
  return std::ranges::none_of(jobs_, &Job::is_unseen_since_rollback);
}

bool Workload::take_machine_refusal() {
  return std::exchange(has_new_refusal_, false) && jobs_.front().id.empty() &&
         (last_refusal_.find("workers on two machines") != std::string::npos ||
          last_refusal_.find("machines, expected at least 2") != std::string::npos);
}

bool Workload::has_submitted_job() const {
  return std::ranges::any_of(jobs_, [](const Job& job) { return !job.id.empty(); });
}

bool Workload::have_all_jobs_started() const {
  return std::ranges::all_of(
      jobs_, [](const Job& job) { return job.progress_checker.get_reported().generation > 0; });
}

bool Workload::have_all_jobs_saved() const {
  return std::ranges::all_of(
      jobs_, [](const Job& job) { return job.progress_checker.get_reported().saved_step >= 0; });
}

bool Workload::have_all_jobs_succeeded() const {
  return std::ranges::all_of(
      jobs_, [](const Job& job) { return job.progress_checker.get_reported().has_succeeded; });
}

bool Workload::may_be_member(const std::string& worker) const {
  const json& progress = jobs_.front().progress;
  return progress.is_null() || progress.at("partitions").empty() ||
         std::ranges::any_of(progress.at("partitions"),
                             [&](const json& partition) { return partition.at("worker") == worker; });
}

bool Workload::is_any_job_stalled() const {
  return std::ranges::any_of(jobs_, [](const Job& job) {
    return job.progress.contains("state") && job.progress["state"] == "stalled";
  });
}

std::string Workload::find_surplus_file() {
  for (const Job& job : jobs_) {
    const size_t checkpoint_count = is_deleting_ ? 0 : job.scenario.config.keep_checkpoints;
    if (std::string file = durability_checker_.find_surplus_file(job.id, job.checkpoint, checkpoint_count);
        !file.empty()) {
      return file;
    }
  }
  return "";
}

bool Workload::is_complete_since(Instant time) const {
  return std::ranges::all_of(jobs_, [&](const Job& job) { return job.complete_time >= time; });
}

std::string Workload::describe_jobs() const {
  std::string text;
  for (const Job& job : jobs_) {
    json progress = job.progress.is_null() ? json::object() : job.progress;
    progress.erase("partitions");
    text += progress.dump() +
            (job.progress_checker.get_reported().has_succeeded ? job.checkpoint.dump() : "") + "; ";
  }
  return text + "the last refusal was " + last_refusal_;
}

void Workload::check_results(const UpdateChecker& update_checker) {
  const std::unique_ptr<Dataset> dataset = open_dataset(scenario_.dataset_directory);
  for (const Job& job : jobs_) {
    const proto::ModelState state = durability_checker_.read_model_state(job.id, job.checkpoint);
    update_checker.check_final_state(job.id, *dataset, state, job.scenario.config.steps,
                                     job.checkpoint.at("generation"), job.is_digest_comparable);
    job.progress_checker.check_final_history(state);
  }
}

}  // namespace halograph::simulation
