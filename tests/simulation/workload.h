// The user: submits the scenario's jobs, polls every coordinator, and passes the responses to the checkers.
#pragma once

#include <deque>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "tests/simulation/durability_checker.h"
#include "tests/simulation/progress_checker.h"
#include "tests/simulation/retention_checker.h"
#include "tests/simulation/update_checker.h"

namespace halograph::simulation {

class Workload {
 public:
  Workload(const Scenario& scenario, DurabilityChecker& durability_checker,
           RetentionChecker& retention_checker);

  // One client runs inside each coordinator process, so it stops and pauses with it.
  [[noreturn]] void run_client(Process& process, Coordinator& coordinator);

  // The next leader that answers gets POST /v1/jobs/{id}/`action`. A cancelled job is resumed.
  void request_job_action(size_t job_index, const std::string& action) {
    jobs_.at(job_index).action = action;
  }
  void set_draining(const std::string& machine, bool is_draining) { drain_requests_[machine] = is_draining; }

  // The operator removes `machine` only if the leader names it, for its write quorum or in its rollback
  // guard, and the matching argument permits that.
  void handle_permanent_loss(const std::string& machine, int worker_count, bool may_writes_need_machine,
                             std::function<bool()> may_guard_await_machine) {
    may_writes_need_machine_ = may_writes_need_machine;
    destroyed_machine_ = machine;
    may_guard_await_machine_ = std::move(may_guard_await_machine);
    remaining_worker_count_ -= worker_count;
  }
  // No step can be saved without a second machine, so each job's current generation may then lose some.
  void handle_stop_of_last_machine();
  void handle_store_rollback();
  // No copy of the metadata is left, so a leader that refuses for that reason ends the seed.
  void handle_loss_of_metadata() { is_metadata_lost_ = true; }
  // Whether a leader has reported every job since the latest rollback.
  bool has_recovered_from_rollback() const;

  // False if the first job was last reported with other workers.
  bool may_be_member(const std::string& worker) const;
  bool is_any_job_stalled() const;
  // Whether the leader has refused the first job since the last call, for lack of a second machine.
  bool take_machine_refusal();
  bool has_submitted_job() const;
  bool have_all_jobs_started() const;
  bool have_all_jobs_saved() const;
  bool have_all_jobs_succeeded() const;
  // Whether, since `time`, every job was seen to have succeeded with all its pieces on two machines.
  bool is_complete_since(Instant time) const;
  // When a job's step last changed.
  Instant get_last_progress_time() const { return last_progress_time_; }
  // When the latest request for progress that a leader answered was sent.
  Instant get_last_reply_time() const { return last_reply_time_; }
  std::string describe_jobs() const;

  void check_results(const UpdateChecker& update_checker);

  void watch_exclusions() { watches_exclusions_ = true; }
  // Those with a worker that was reported as excluded since watch_exclusions.
  const std::set<std::string>& get_excluded_machines() const { return excluded_machines_; }

  void delete_jobs() { is_deleting_ = true; }
  // A file that the finished, or deleted, jobs do not need, or an empty string.
  std::string find_surplus_file();

 private:
  struct Job {
    JobScenario scenario;
    ProgressChecker progress_checker;
    std::string idempotency_key;
    std::string id;
    std::string action;
    // Those in which the job was when it was resumed.
    std::set<Generation> resumed_generations;
    int confirmed_resumption_count = 0;
    bool is_unseen_since_rollback = false;
    bool is_unseen_since_last_machine_stop = false;
    // The generation in the first progress after the latest stop of the last machine.
    Generation last_machine_stop_generation = 0;
    bool is_digest_comparable = false;
    Instant complete_time;
    // The latest responses.
    nlohmann::json progress;
    nlohmann::json checkpoint;
  };

  void submit_job(Coordinator& coordinator, Job& job);
  void poll_job(Process& process, Coordinator& coordinator, Job& job);
  static void check_confirmed_resumptions(Coordinator& coordinator, const Job& job);
  void send_job_action(Process& process, Coordinator& coordinator, Job& job, const nlohmann::json& progress);
  void check_scheduling(Job& job, const ReportedProgress& before, const nlohmann::json& progress) const;
  // Returns whether the coordinator reported one.
  bool poll_checkpoint(Coordinator& coordinator, Job& job);
  void send_drain_requests(Coordinator& coordinator);
  void remove_awaited_machine(Coordinator& coordinator);
  void record_refusal(const nlohmann::json& body);
  // In a scenario without random faults, an exclusion is a violation.
  void poll_exclusions(Coordinator& coordinator);

  const Scenario& scenario_;
  DurabilityChecker& durability_checker_;
  RetentionChecker& retention_checker_;
  int remaining_worker_count_;
  std::string destroyed_machine_;
  bool may_writes_need_machine_ = false;
  std::function<bool()> may_guard_await_machine_;
  std::deque<Job> jobs_;
  std::map<std::string, bool> drain_requests_;
  bool watches_exclusions_ = false;
  std::set<std::string> excluded_machines_;
  bool is_deleting_ = false;
  bool is_metadata_lost_ = false;
  Instant last_progress_time_;
  Instant last_reply_time_ = Instant::min();
  std::string last_refusal_;
  bool has_new_refusal_ = false;
};

}  // namespace halograph::simulation
