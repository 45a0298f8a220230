#include "coordinator/leader/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/build_info.h"
#include "common/error.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/layout_planner.h"
#include "coordinator/leader/reconciler.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/state_persistence.h"

namespace halograph {

class Leader::ProbeHandler : public ConnectionHandler {
 public:
  ProbeHandler(std::weak_ptr<Leader> leader, std::string worker)
      : leader_(std::move(leader)), worker_(std::move(worker)) {}

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes /*message*/) override {
    connection->close_connection();
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason reason) override {
    if (const std::shared_ptr<Leader> leader = leader_.lock()) {
      leader->post_event([self = leader.get(), worker = worker_, connection, reason] {
        self->sessions_->handle_probe_close(worker, connection, reason);
      });
    }
  }

 private:
  std::weak_ptr<Leader> leader_;
  std::string worker_;
};

Leader::Leader(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
               ControlWatchdog& watchdog, PlannerPool& planners, uint64_t term,
               std::optional<uint64_t> first_seen_term)
    : environment_(environment),
      watchdog_(watchdog),
      planners_(planners),
      term_(term),
      first_seen_term_(first_seen_term),
      state_{.config = options.cluster,
             .user_signing_key = options.administrator_token_hash,
             .previous_signing_keys = options.previous_token_hashes},
      event_condition_(environment.runtime.make_condition_variable()),
      commit_condition_(environment.runtime.make_condition_variable()) {}

void Leader::run_term() {
  std::string reason;
  try {
    load_state();
    while (true) {
      run_iteration();
    }
  } catch (const std::exception& error) {
    reason = error.what();
  }
  {
    const std::lock_guard lock(mutex_);
    is_ended_ = is_loop_ended_ = true;
    commit_condition_->notify_all();
  }
  // Resigning fences any write whose outcome is unknown.
  try {
    environment_.store.resign_leadership(term_);
  } catch (const Error& error) {
    spdlog::warn("term {} ends when its lease expires: {}", term_, error.what());
  }
  sessions_.reset();
  // This comes last, because the log may block.
  spdlog::warn("term {} ends: {}", term_, reason);
}

void Leader::stop_term() {
  const std::lock_guard lock(mutex_);
  is_ended_ = true;
  event_condition_->notify_all();
}

void Leader::hand_over_term(std::string reason) {
  post_event([this, reason = std::move(reason)] {
    environment_.store.suspend_campaigns(Timeouts::kHandover);
    throw Error(ErrorCode::kUnavailable, reason);
  });
}

Holders Leader::get_awaited_holders() {
  const std::lock_guard lock(mutex_);
  return awaited_holders_;
}

void Leader::post_heartbeat(const std::shared_ptr<Connection>& connection, proto::Heartbeat heartbeat) {
  post_event([this, connection, heartbeat = std::move(heartbeat)]() mutable {
    sessions_->handle_heartbeat(connection, std::move(heartbeat));
  });
}

void Leader::post_close(const std::shared_ptr<Connection>& connection) {
  post_event([this, connection] { sessions_->handle_close(connection); });
}

void Leader::call_with_state(StateFunction function, StatePredicate is_ready, Instant deadline) {
  const auto call = std::make_shared<Call>(Call{std::move(function), std::move(is_ready), deadline});
  post_event([this, call] { waiting_calls_.push_back(call); });
  std::unique_lock lock(mutex_);
  // The function may use the caller's stack, so this waits until the control thread cannot run it any more.
  commit_condition_->wait_until(lock, kNoDeadline, [&] { return call->is_committed || is_loop_ended_; });
  if (!call->is_committed) {
    throw_error(ErrorCode::kUnavailable, "this coordinator lost its leadership; retry the request");
  }
  if (call->error) {
    std::rethrow_exception(call->error);
  }
}

void Leader::post_event(Event event) {
  const std::lock_guard lock(mutex_);
  if (!is_ended_) {
    events_.push_back(std::move(event));
    event_condition_->notify_all();
  }
}

void Leader::load_state() {
  state_.rollback_guard.own_holder_list = environment_.get_holder_list();
  state_.rollback_guard.may_bootstrap = environment_.may_bootstrap();
  watchdog_.run_bounded_operation([&] {
    const std::map<std::string, Bytes> contents = environment_.store.read_prefix("");
    state_.now = environment_.runtime.get_time();
    state_.wall_time = environment_.get_wall_time();
    load_cluster_state(contents, state_);
  });
  // A mark from before the first term that this process watched may itself come from an old copy of the
  // store.
  state_.rollback_guard.is_store_continuous =
      first_seen_term_ && state_.record.verified_term() >= *first_seen_term_;
  state_.rollback_guard.store_term = term_;
  state_.rollback_guard.start_time = state_.now;
  const bool is_first_term = state_.record.leader_term() == 0;
  change_record(state_).set_leader_term(std::max(state_.record.leader_term() + 1, term_));
  if (is_first_term) {
    change_record(state_).set_store_epoch(state_.record.leader_term());
  }
  next_check_time_ = state_.now;
  sessions_ = std::make_unique<WorkerSessions>(state_, [this](const proto::WorkerInfo& worker) {
    return environment_.network.open_connection(
        worker.address(), Service::kProbe, std::make_shared<ProbeHandler>(weak_from_this(), worker.name()));
  });
  spdlog::info("leading term {} with {} jobs and {} workers", state_.record.leader_term(), state_.jobs.size(),
               state_.workers.size());
}

void Leader::run_iteration() {
  std::vector<Event> events;
  {
    std::unique_lock lock(mutex_);
    event_condition_->wait_until(lock, next_check_time_, [&] { return !events_.empty() || is_ended_; });
    if (is_ended_) {
      throw_error(ErrorCode::kAborted, "the coordinator is stopping");
    }
    events.swap(events_);
  }
  const std::optional<Leadership> leadership = environment_.store.get_leadership();
  if (!leadership || !leadership->is_self || leadership->term != term_) {
    throw_error(ErrorCode::kUnavailable, "the lease is lost");
  }
  state_.now = environment_.runtime.get_time();
  state_.wall_time = environment_.get_wall_time();
  watchdog_.record_progress();
  for (const Event& event : events) {
    event();
    watchdog_.record_progress();
  }
  if (state_.rollback_guard.later_copy.header) {
    commit_transactions(make_adoption_writes(state_, std::move(state_.rollback_guard.later_copy)));
    throw_error(ErrorCode::kAborted, "the metadata store was rolled back; replaced it with a worker's copy");
  }
  const bool is_check_due = state_.now >= next_check_time_;
  if (is_check_due) {
    sessions_->check_failures(environment_.network.measure_input_delay());
    run_periodic_checks(state_);
  }
  reconcile_cluster(state_);
  const std::vector<std::shared_ptr<Call>> calls = run_ready_calls();
  commit_transactions(take_pending_writes(state_));
  sessions_->send_metadata_directives();
  sessions_->send_changed_directives();
  if (is_check_due) {
    sessions_->send_periodic_directives();
    Holders holders = list_awaited_metadata_holders(state_);
    const std::lock_guard lock(mutex_);
    awaited_holders_ = std::move(holders);
  }
  start_layout_plans();
  // With a long queue the checks outlast their interval, and every round trip to a worker would wait for
  // them.
  if (is_check_due) {
    next_check_time_ = environment_.runtime.get_time() + get_timeouts(state_).check_interval;
  }
  if (!calls.empty()) {
    const std::lock_guard lock(mutex_);
    for (const std::shared_ptr<Call>& call : calls) {
      call->is_committed = true;
    }
    commit_condition_->notify_all();
  }
}

std::vector<std::shared_ptr<Leader::Call>> Leader::run_ready_calls() {
  std::vector<std::shared_ptr<Call>> calls;
  std::erase_if(waiting_calls_, [&](const std::shared_ptr<Call>& call) {
    if (call->is_ready && state_.now < call->deadline && !call->is_ready(state_)) {
      return false;
    }
    try {
      call->function(state_);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kInternal) {
        throw;
      }
      call->error = std::current_exception();
    }
    // The next call sees this one's consequences, such as the start of a submitted job.
    reconcile_cluster(state_);
    if (is_batch_full(state_)) {
      commit_transactions(take_pending_writes(state_));
    }
    watchdog_.record_progress();
    calls.push_back(call);
    return true;
  });
  return calls;
}

void Leader::commit_transactions(const std::vector<std::vector<MetadataWrite>>& transactions) {
  for (const std::vector<MetadataWrite>& transaction : transactions) {
    if (!watchdog_.run_bounded_operation(
            [&] { return environment_.store.commit_writes(term_, transaction); })) {
      throw_error(ErrorCode::kUnavailable, "a commit was refused because another coordinator leads");
    }
  }
}

void Leader::start_layout_plans() {
  const std::vector<std::string> job_ids = std::exchange(state_.pending.layout_request_job_ids, {});
  for (const std::string& job_id : std::set(job_ids.begin(), job_ids.end())) {
    const auto entry = state_.jobs.find(job_id);
    if (entry != state_.jobs.end() && !get_deferred_maps(entry->second).empty()) {
      start_segment_plan(entry->second);
      continue;
    }
    if (entry == state_.jobs.end()) {
      continue;
    }
    const Job& job = entry->second;
    if (!job.generation.move && job.record.layout().version() == get_version()) {
      continue;
    }
    // Without a move, the plan only estimates the present layout again.
    const Move move = job.generation.move.value_or(Move());
    planners_.submit_plan(
        job_id, [weak_leader = weak_from_this(), &environment = environment_, record = job.record,
                 config = job.config, move, roots = state_.config.dataset_roots] {
          const LayoutResult result = plan_move_layout(environment, record, config, move.targets, roots);
          const std::shared_ptr<Leader> leader = weak_leader.lock();
          if (!leader) {
            return;
          }
          leader->post_event([self = leader.get(), job_id = record.job_id(),
                              sequence_number = move.sequence_number, result] {
            const auto job = self->state_.jobs.find(job_id);
            if (job != self->state_.jobs.end() && job->second.generation.move &&
                job->second.generation.move->sequence_number == sequence_number) {
              self->apply_layout_result(job->second, result);
            } else if (job != self->state_.jobs.end() && sequence_number == 0) {
              update_memory_reservation(self->state_, job->second, result.layout);
            }
          });
        });
  }
}

void Leader::start_segment_plan(const Job& job) {
  planners_.submit_plan(
      job.record.job_id(),
      [weak_leader = weak_from_this(), &environment = environment_, record = job.record, config = job.config,
       maps = get_deferred_maps(job), roots = state_.config.dataset_roots] {
        const SegmentPlan plan = plan_deferred_segment(environment, record, config, maps, roots);
        if (const std::shared_ptr<Leader> leader = weak_leader.lock()) {
          leader->post_event([self = leader.get(), job_id = record.job_id(), maps, plan] {
            const auto entry = self->state_.jobs.find(job_id);
            if (entry == self->state_.jobs.end() || get_deferred_maps(entry->second) != maps) {
              return;
            }
            if (!plan.error.empty() && !plan.is_error_permanent) {
              self->resign_for_unreadable_dataset(entry->second, plan.error);
            }
            apply_segment_plan(self->state_, entry->second, plan);
          });
        }
      });
}

void Leader::resign_for_unreadable_dataset(const Job& job, const std::string& error) {
  // Each coordinator gives way once, so the leadership settles if none can read the dataset.
  if (state_.config.coordinators.size() > 1 &&
      planners_.record_read_failure(job.record.job_id(), job.record.generation())) {
    environment_.store.suspend_campaigns(Timeouts::kHandover);
    throw_error(ErrorCode::kUnavailable, "another coordinator may be able to read the dataset of job {}: {}",
                job.record.job_id(), error);
  }
}

void Leader::apply_layout_result(Job& job, const LayoutResult& result) {
  if (result.is_dataset_unreadable) {
    resign_for_unreadable_dataset(job, result.error);
  }
  apply_move_layout(state_, job, result.layout, result.error);
}

}  // namespace halograph
