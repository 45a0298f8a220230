#include "worker/run_state.h"

#include "common/profile_parameters.h"
#include "net/peer_link.h"

namespace halograph {

RunState::RunState(Runtime& runtime, proto::Assignment assignment)
    : assignment_(std::move(assignment)),
      condition_(runtime.make_condition_variable()),
      round_log_(get_max_retained_round_count(assignment_.members_size())) {
  report_.set_job_id(assignment_.job_id());
  report_.set_generation(assignment_.generation());
  report_.set_partition(assignment_.partition());
  report_.set_step(assignment_.restore_manifest().step());
}

void RunState::set_controls(const RunControls& controls) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(controls_, controls) != controls) {
    wake_training_thread();
  }
}

void RunState::abort_run() {
  const std::lock_guard lock(mutex_);
  is_aborted_ = true;
  if (mesh_ != nullptr) {
    mesh_->abort_transport();
  }
  wake_training_thread();
}

void RunState::throw_if_aborted_locked() const {
  if (is_aborted_) {
    throw_error(ErrorCode::kAborted, "generation {} of job {} has ended", assignment_.generation(),
                assignment_.job_id());
  }
}

void RunState::throw_if_aborted() const {
  const std::lock_guard lock(mutex_);
  throw_if_aborted_locked();
}

RunControls RunState::get_controls() const {
  const std::lock_guard lock(mutex_);
  throw_if_aborted_locked();
  return controls_;
}

bool RunState::wait_for_controls(Instant deadline, const std::function<bool(const RunControls&)>& is_ready) {
  std::unique_lock lock(mutex_);
  const bool result = wait_until(lock, deadline, [&] { return is_ready(controls_); });
  throw_if_aborted_locked();
  return result;
}

void RunState::wait_for_abort() {
  std::unique_lock lock(mutex_);
  wait_until(lock, kNoDeadline, [] { return false; });
}

void RunState::wake_training_thread() {
  wait_deadline_ = Instant::min();
  condition_->notify_all();
}

bool RunState::wait_until(std::unique_lock<std::mutex>& lock, Instant deadline,
                          const std::function<bool()>& is_ready) {
  return condition_->wait_until(lock, deadline, [&] {
    const bool is_done = is_aborted_ || is_ready();
    wait_deadline_ = is_done ? Instant::min() : deadline;
    return is_done;
  });
}

bool RunState::is_waiting(Instant now) const {
  const std::lock_guard lock(mutex_);
  return has_restore_activity_.exchange(false) || now < wait_deadline_ || is_reading_input_ ||
         (mesh_ != nullptr && mesh_->is_waiting_for_messages());
}

void RunState::set_mesh(PeerMesh* mesh) {
  const std::lock_guard lock(mutex_);
  mesh_ = mesh;
  if (mesh_ != nullptr && is_aborted_) {
    mesh_->abort_transport();
  }
}

void RunState::update_report(const std::function<void(proto::RunReport&, StepStatistics&)>& update_progress) {
  const std::lock_guard lock(mutex_);
  update_progress(report_, statistics_);
  if (report_.has_summary()) {
    history_.erase(history_.begin(), history_.upper_bound(controls_.saved_step));
    add_history_points(history_, report_, controls_.saved_step);
  }
}

void RunState::add_round(proto::Round round) {
  const std::lock_guard lock(mutex_);
  statistics_.add_round(round);
  round_log_.add_round(std::move(round));
}

proto::RoundBatch RunState::take_round_batch(bool repeats_rounds) {
  const std::lock_guard lock(mutex_);
  return round_log_.take_batch(repeats_rounds);
}

HistorySample RunState::get_history() const {
  const std::lock_guard lock(mutex_);
  return history_;
}

proto::RunReport::Phase RunState::get_phase() const {
  const std::lock_guard lock(mutex_);
  return report_.phase();
}

Step RunState::get_step() const {
  const std::lock_guard lock(mutex_);
  return report_.step();
}

proto::RunReport RunState::get_report(Duration unreachable_timeout) const {
  const std::lock_guard lock(mutex_);
  proto::RunReport report = report_;
  statistics_.fill_report(report);
  const TrafficCounts counts = mesh_ == nullptr ? TrafficCounts{} : mesh_->get_sent_byte_counts();
  report.mutable_statistics()->mutable_sent_byte_counts()->Add(counts.begin(), counts.end());
  report.set_is_mesh_pending(mesh_ == nullptr);
  if (mesh_ != nullptr) {
    const MeshStatistics statistics = mesh_->get_statistics();
    report.set_round_trip_seconds(convert_to_seconds(statistics.round_trip_time));
    report.set_opened_connection_count(statistics.opened_connection_count);
    report.set_blocked_seconds(convert_to_seconds(statistics.blocked_time));
    for (const PartitionId peer : mesh_->get_unreachable_peers(unreachable_timeout)) {
      report.add_unreachable_partitions(peer);
    }
    for (const PartitionId peer : mesh_->get_unreachable_peers(2 * kDefaultProbeInterval)) {
      report.add_silent_partitions(peer);
    }
  }
  return report;
}

}  // namespace halograph
