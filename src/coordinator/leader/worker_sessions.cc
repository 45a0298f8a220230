#include "coordinator/leader/worker_sessions.h"

#include <spdlog/spdlog.h>

#include "common/backoff.h"
#include "common/checksum.h"
#include "common/error.h"
#include "coordinator/leader/directive_builder.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/wait_limit.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/leader/worker_registry.h"

namespace halograph {
namespace {

constexpr size_t kMaxReplacedIncarnationCount = 16;
// The assignments of a wide job take seconds in all, during which heartbeats and requests must be handled.
constexpr size_t kMaxDirectiveBatchBytes = size_t{4} << 20;

void close_and_reset(std::shared_ptr<Connection>& connection) {
  if (connection) {
    std::exchange(connection, nullptr)->close_connection();
  }
}

}  // namespace

WorkerSessions::WorkerSessions(ClusterState& state, OpenProbe open_probe)
    : state_(state),
      open_probe_(std::move(open_probe)),
      failure_detector_(get_timeouts(state).failure, get_timeouts(state).min_wait, state.now) {
  for (const auto& [name, worker] : state.workers) {
    if (worker.status == WorkerStatus::kUnconfirmed) {
      failure_detector_.add_worker(name, state.now);
    }
    // A probe shows when the process of a lost worker has ended.
    if (worker.status == WorkerStatus::kUnconfirmed || worker.retained_memory_bytes > 0) {
      sessions_.emplace(name, Session());
    }
  }
}

WorkerSessions::~WorkerSessions() {
  // Term 0 makes a worker search for the leader. Its connection stays open for this coordinator's next term.
  proto::Directive resignation;
  resignation.set_keep_previous(true);
  for (auto& [name, session] : sessions_) {
    if (session.retransmission_start_time != kNoDeadline) {
      close_and_reset(session.connection);  // It would block the next term's directives too.
    } else if (session.connection && session.directive_hash != 0) {
      session.connection->send_message(resignation.SerializeAsString());
    }
    close_and_reset(session.probe);
  }
}

void WorkerSessions::handle_heartbeat(const std::shared_ptr<Connection>& connection,
                                      proto::Heartbeat heartbeat) {
  const auto entry = connection_workers_.find(connection.get());
  if (entry == connection_workers_.end() && !heartbeat.has_inventory()) {
    if (inventory_request_times_.emplace(connection, state_.now).second) {
      proto::Directive request;
      request.set_request_inventory(true);
      connection->send_message(request.SerializeAsString());
    }
    return;
  }
  const bool is_accepted = entry == connection_workers_.end() ? accept_connection(connection, heartbeat)
                                                              : entry->second == heartbeat.worker().name();
  if (!is_accepted) {
    connection->close_connection();
    return;
  }
  const std::string name = heartbeat.worker().name();
  Session& session = sessions_.at(name);
  failure_detector_.record_heartbeat(name, state_.now);
  close_and_reset(session.probe);
  session.probe_count = 0;
  session.was_host_unresponsive = false;
  apply_heartbeat(state_, std::move(heartbeat));
  if (Worker* worker = find_worker(state_, name)) {
    check_directive_delivery(*worker, session);
  }
}

// A link that drops large packets still carries heartbeats. The evidence is that of the kernel, so neither a
// slow link nor a busy process counts.
void WorkerSessions::check_directive_delivery(Worker& worker, Session& session) {
  Instant& start_time = session.retransmission_start_time;
  start_time = session.connection->is_retransmitting() ? std::min(start_time, state_.now) : kNoDeadline;
  if (has_lasted(state_, start_time, get_timeouts(state_).delivery) &&
      (has_lasted(state_, start_time, get_timeouts(state_).link_opening) || !is_own_link_lossy())) {
    exclude_worker(state_, worker,
                   fmt::format("worker {} does not receive the leader's packets; check the MTU of its link",
                               worker.info.name()));
  }
}

// It takes a system call per worker, so it begins only when the messages of one are overdue.
void WorkerSessions::observe_retransmissions() {
  const Duration timeout = get_timeouts(state_).report;
  const bool is_needed = std::ranges::any_of(sessions_, [&](const auto& item) {
    const Worker* worker = find_worker(state_, item.first);
    return worker != nullptr && worker->status != WorkerStatus::kLost &&
           (has_lasted(state_, worker->heartbeat_time, timeout) ||
            has_lasted(state_, item.second.retransmission_start_time, timeout));
  });
  for (auto& [name, session] : sessions_) {
    const bool is_observed = is_needed && session.connection;
    const bool is_retransmitting = is_observed && session.connection->is_retransmitting();
    if (std::exchange(session.was_retransmitting, is_retransmitting) && is_observed && !is_retransmitting) {
      session.retransmission_end_time = state_.now;
    }
  }
}

// Whether many workers have lately received a packet only after its retransmission, as when downloads fill
// the link of this machine. A failed worker or a broken link never gives this evidence.
bool WorkerSessions::is_own_link_lossy() const {
  constexpr size_t kMinWorkerCount = 3;
  constexpr size_t kWorkersPerLoss = 8;
  const Instant earliest_time = state_.now - get_timeouts(state_).failure;
  const size_t worker_count = std::ranges::count_if(
      sessions_, [&](const auto& item) { return item.second.retransmission_end_time > earliest_time; });
  return worker_count >= std::max(kMinWorkerCount, sessions_.size() / kWorkersPerLoss);
}

// A worker sends no further heartbeat while the acknowledgments of its last ones are lost.
bool WorkerSessions::can_loss_explain_silence(const std::string& name) const {
  const Timeouts timeouts = get_timeouts(state_);
  const auto session = sessions_.find(name);
  return session != sessions_.end() && state_.workers.contains(name) &&
         !has_lasted(state_, state_.workers.at(name).heartbeat_time, timeouts.link_opening) &&
         (!session->second.connection || !session->second.connection->is_host_responsive(timeouts.report)) &&
         is_own_link_lossy();
}

bool WorkerSessions::accept_connection(const std::shared_ptr<Connection>& connection,
                                       const proto::Heartbeat& heartbeat) {
  const proto::WorkerInfo& info = heartbeat.worker();
  Session& session = sessions_[info.name()];
  if (const Worker* worker = find_worker(state_, info.name());
      worker != nullptr && worker->info.incarnation() != info.incarnation()) {
    if (worker->status == WorkerStatus::kLive && session.replaced_incarnations.contains(info.incarnation())) {
      spdlog::warn(
          "refused the process at {}: the one at {} has replaced it as worker {}; give each worker its "
          "own --name",
          info.address(), worker->info.address(), info.name());
      return false;
    }
    if (session.replaced_incarnations.size() >= kMaxReplacedIncarnationCount) {
      session.replaced_incarnations.clear();
    }
    session.replaced_incarnations.insert(worker->info.incarnation());
  }
  detach_connection(session);
  failure_detector_.record_join(info.name(), state_.now);
  session.connection = connection;
  connection_workers_[connection.get()] = info.name();
  state_.pending.outdated_workers.insert(info.name());
  return true;
}

void WorkerSessions::detach_connection(Session& session) {
  connection_workers_.erase(session.connection.get());
  close_and_reset(session.connection);
  close_and_reset(session.probe);
  session.directive_hash = 0;
  session.sent_run.reset();
  session.answered_metadata_status.clear();
  session.retransmission_start_time = kNoDeadline;
  session.probe_count = 0;
}

void WorkerSessions::handle_close(const std::shared_ptr<Connection>& connection) {
  const auto entry = connection_workers_.find(connection.get());
  if (entry == connection_workers_.end()) {
    return;
  }
  const std::string name = entry->second;
  Session& session = sessions_.at(name);
  detach_connection(session);
  probe_worker(state_.workers.at(name), session);
}

void WorkerSessions::probe_worker(const Worker& worker, Session& session) {
  const Timeouts timeouts = get_timeouts(state_);
  session.probe = open_probe_(worker.info);
  session.next_probe_time =
      state_.now + compute_backoff(timeouts.check_interval, timeouts.report, session.probe_count++);
}

void WorkerSessions::handle_probe_close(const std::string& worker, const std::shared_ptr<Connection>& probe,
                                        CloseReason reason) {
  const auto session = sessions_.find(worker);
  if (session == sessions_.end() || session->second.probe != probe) {
    return;
  }
  session->second.probe.reset();
  if (reason == CloseReason::kRefused && state_.workers.contains(worker)) {
    Worker& ended_worker = state_.workers.at(worker);
    if (ended_worker.status != WorkerStatus::kLost) {
      evict_worker(worker, "its address refuses connections");
    }
    ended_worker.retained_memory_bytes = 0;
    state_.pending.changed_workers.insert(worker);
    mark_membership_changed(state_);
  } else if (session->second.connection && probe->get_phase() != ConnectionPhase::kConnecting) {
    failure_detector_.extend_join_deadline(worker, state_.now);
  }
}

// TCP's backoff prolongs the silence after a cut to up to twice the cut's duration. A new connection shows
// before Timeouts::min_wait whether the link has healed. The host of a paused process stays responsive.
void WorkerSessions::probe_after_cut(const Worker& worker, Session& session) {
  const Duration timeout = get_timeouts(state_).report;
  if (session.probe_count > 0 || !has_lasted(state_, worker.heartbeat_time, timeout / 2)) {
    return;
  }
  session.was_host_unresponsive |= !session.connection->is_host_responsive(timeout / 2);
  if (session.was_host_unresponsive && has_lasted(state_, worker.heartbeat_time, timeout)) {
    probe_worker(worker, session);
  }
}

void WorkerSessions::check_failures(Duration input_delay) {
  // A join takes over ten rounds of the network's event loop.
  if (input_delay > get_timeouts(state_).keep_alive) {
    for (const auto& [name, session] : sessions_) {
      if (!session.connection) {
        failure_detector_.extend_join_deadline(name, state_.now);
      }
    }
  }
  observe_retransmissions();
  const FailureDetector::Verdict verdict = failure_detector_.check_timeouts(state_.now, input_delay);
  if (verdict.is_leader_isolated && state_.config.coordinators.size() > 1) {
    throw_error(ErrorCode::kUnavailable, "no heartbeat has arrived for the failure timeout");
  }
  // Those workers are excluded by now, so the next leader avoids them if the fault is theirs after all.
  size_t connected_count = 0;
  size_t blocked_count = 0;
  for (const auto& [name, session] : sessions_) {
    connected_count += session.connection ? 1 : 0;
    blocked_count +=
        has_lasted(state_, session.retransmission_start_time, get_timeouts(state_).grace_period) ? 1 : 0;
  }
  if (2 * blocked_count > connected_count && state_.config.coordinators.size() > 1) {
    throw_error(ErrorCode::kUnavailable,
                "{} of {} workers do not receive this coordinator's packets; check its MTU", blocked_count,
                connected_count);
  }
  for (const std::string& name : verdict.silent_workers) {
    if (!can_loss_explain_silence(name)) {
      evict_worker(name, fmt::format("it was silent for {} s", state_.config.failure_timeout_seconds));
    }
  }
  for (const std::string& name : list_replaceable_members(state_, verdict.unusual_silences)) {
    evict_worker(name, fmt::format("it was silent for {:.1f} s, also towards its peers",
                                   convert_to_seconds(verdict.unusual_silences.at(name))));
  }
  std::erase_if(inventory_request_times_,
                [&](const auto& item) { return state_.now - item.second > get_timeouts(state_).failure; });
  std::erase_if(sessions_, [&](const auto& item) { return !state_.workers.contains(item.first); });
  const bool is_lossy = is_own_link_lossy();
  for (auto& [name, session] : sessions_) {
    Worker& worker = state_.workers.at(name);
    worker.loss_deadline = failure_detector_.get_deadline(name);
    if (is_lossy && worker.partition &&
        has_lasted(state_, worker.heartbeat_time, get_timeouts(state_).report) &&
        can_loss_explain_silence(name)) {
      worker.loss_deadline =
          std::max(worker.loss_deadline, worker.heartbeat_time + get_timeouts(state_).link_opening);
    }
    if (session.connection) {
      probe_after_cut(worker, session);
      continue;
    }
    // Most workers reach a new leader by themselves within moments.
    const bool is_overdue = worker.status == WorkerStatus::kLive ||
                            state_.now - worker.status_time > get_timeouts(state_).common_event;
    if (!session.probe && (worker.status != WorkerStatus::kLost || worker.retained_memory_bytes > 0) &&
        is_overdue && state_.now - input_delay >= session.next_probe_time) {
      probe_worker(worker, session);
    }
  }
}

void WorkerSessions::evict_worker(const std::string& name, const std::string& cause) {
  failure_detector_.remove_worker(name);
  if (Worker* worker = find_worker(state_, name)) {
    detach_connection(sessions_.at(name));
    if (worker->partition) {
      // It may have fallen silent before it had freed an earlier job.
      worker->retained_memory_bytes =
          std::max(worker->retained_memory_bytes, compute_worker_reservation(state_, *worker));
    }
    mark_worker_lost(state_, *worker, cause);
  }
}

void WorkerSessions::send_changed_directives() {
  std::set<std::string>& names = state_.pending.outdated_workers;
  for (size_t byte_count = 0; !names.empty() && byte_count < kMaxDirectiveBatchBytes;) {
    const auto next = names.upper_bound(directive_cursor_);
    directive_cursor_ = std::move(names.extract(next == names.end() ? names.begin() : next).value());
    const auto session = sessions_.find(directive_cursor_);
    if (session != sessions_.end() && session->second.connection) {
      byte_count +=
          send_directive(state_.workers.at(session->first), session->second, /*needs_keep_alive=*/false);
    }
  }
}

void WorkerSessions::send_metadata_directives() {
  if (!state_.rollback_guard.is_active) {
    const Holders recipients = list_metadata_recipients(state_);
    for (const auto& [name, worker] : state_.workers) {
      // A worker that was replaced for a stall is a candidate again once it stores an update.
      if (worker.metadata && (worker.metadata_wait_time != kNoDeadline || recipients.contains(name))) {
        send_metadata_directive(worker);
      }
    }
  } else if (const Worker* worker = find_later_copy_holder(state_)) {
    // The guard has discarded a part that this worker sent while another was preferred.
    if (std::exchange(copy_sender_, worker->info.name()) != worker->info.name()) {
      sessions_.at(copy_sender_).answered_metadata_status.clear();
    }
    send_metadata_directive(*worker);
  } else {
    copy_sender_.clear();
  }
}

// One update at a time is in flight, so the changes made meanwhile share the next sync. It is repeated after
// a timeout, because a failed allocation in the worker can discard a directive or its answer.
void WorkerSessions::send_metadata_directive(const Worker& worker) {
  Session& session = sessions_.at(worker.info.name());
  const proto::MetadataStatus& status = *worker.metadata;
  const MetadataCopy& copy = state_.rollback_guard.later_copy;
  const uint64_t part_index = copy.worker == worker.info.name() ? copy.part_count : 0;
  Bytes answered_status =
      fmt::format("{} {} {} {} {}", state_.record.leader_term(), state_.rollback_guard.is_active, part_index,
                  status.failure_count(), status.position().SerializeAsString());
  if (!session.connection ||
      (session.answered_metadata_status == answered_status &&
       (session.retransmission_start_time != kNoDeadline ||
        !has_lasted(state_, session.metadata_directive_time, 3 * get_timeouts(state_).metadata_part)))) {
    return;
  }
  proto::Directive directive = build_keep_alive_directive(state_);
  if (state_.rollback_guard.is_active) {
    directive.mutable_metadata_part_request()->set_index(part_index);
  } else if (std::optional<proto::MetadataUpdate> update = make_metadata_update(state_, status)) {
    *directive.mutable_metadata_update() = std::move(*update);
  } else {
    return;
  }
  session.answered_metadata_status = std::move(answered_status);
  session.metadata_directive_time = state_.now;
  session.connection->send_message(directive.SerializeAsString());
}

void WorkerSessions::send_periodic_directives() {
  for (auto& [name, session] : sessions_) {
    Worker* worker = session.connection ? find_worker(state_, name) : nullptr;
    if (worker != nullptr && has_lasted(state_, session.directive_time, get_timeouts(state_).keep_alive)) {
      send_directive(*worker, session, /*needs_keep_alive=*/true);
    }
  }
}

proto::Directive WorkerSessions::take_next_directive(const Worker& worker, Session& session) {
  // A marked directive waits for its batch.
  if (state_.pending.outdated_workers.contains(worker.info.name())) {
    return build_keep_alive_directive(state_);
  }
  // The worker's state once it has read the earlier directives.
  Worker expected_worker = worker;
  expected_worker.current_run = session.sent_run.value_or(worker.current_run);
  proto::Directive directive = build_directive(state_, expected_worker);
  if (directive.has_assignment()) {
    session.sent_run.emplace(directive.job_id(), directive.generation());
  }
  return directive;
}

size_t WorkerSessions::send_directive(Worker& worker, Session& session, bool needs_keep_alive) {
  const proto::Directive directive = take_next_directive(worker, session);
  if (!directive.keep_previous()) {
    worker.cleanup_job_ids.clear();
    for (const proto::Retention& retention : directive.retentions()) {
      worker.cleanup_job_ids.insert(retention.job_id());
    }
  }
  Bytes message = directive.SerializeAsString();
  const size_t byte_count = message.size();
  const uint64_t hash = compute_hash(message);
  if (std::exchange(session.directive_hash, hash) == hash) {
    if (!needs_keep_alive) {
      return byte_count;
    }
    message = build_keep_alive_directive(state_).SerializeAsString();
  }
  session.directive_time = state_.now;
  session.connection->send_message(std::move(message));
  return byte_count;
}

}  // namespace halograph
