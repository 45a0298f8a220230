// What the control thread and the training thread share about one run: one generation of one partition.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "common/runtime.h"
#include "common/scope_exit.h"
#include "control.pb.h"
#include "net/peer_mesh.h"
#include "training/history_sample.h"
#include "worker/round_log.h"
#include "worker/step_statistics.h"

namespace halograph {

// What the step loop needs of the latest directive and of the process.
struct RunControls {
  Step saved_step = -1;
  Step requested_checkpoint_step = 0;
  bool pause_at_checkpoint = false;
  bool has_leader = false;
  bool is_shutting_down = false;
  double checkpoint_cost_seconds = 0;
  double faults_per_second = 0;

  bool operator==(const RunControls&) const = default;
};

// Thread-safe.
class RunState {
 public:
  RunState(Runtime& runtime, proto::Assignment assignment);

  const proto::Assignment& get_assignment() const { return assignment_; }

  void set_controls(const RunControls& controls);

  // Makes the mesh and the next three methods throw kAborted.
  void abort_run();
  void throw_if_aborted() const;
  RunControls get_controls() const;
  // Returns the final value of `is_ready`.
  bool wait_for_controls(Instant deadline, const std::function<bool(const RunControls&)>& is_ready);

  void wait_for_abort();

  // Returns `read_input()`, which must have a timeout of its own.
  template <typename ReadInput>
  auto wait_for_input(const ReadInput& read_input) {
    is_reading_input_ = true;
    const ScopeExit end_wait([&] { is_reading_input_ = false; });
    return read_input();
  }

  // Shows that another thread is still restoring the checkpoint, for which the training thread may be
  // waiting.
  void record_restore_activity() const { has_restore_activity_ = true; }

  // Whether the training thread is in one of those waits or in one of the mesh, and has no reason to wake up,
  // or a restore has been active since the previous call.
  bool is_waiting(Instant now) const;

  // The mesh must stay alive until it is replaced with null.
  void set_mesh(PeerMesh* mesh);

  // `update_progress` runs under the lock.
  void update_report(const std::function<void(proto::RunReport&, StepStatistics&)>& update_progress);

  void add_round(proto::Round round);
  // As in RoundLog.
  proto::RoundBatch take_round_batch(bool repeats_rounds);

  proto::RunReport::Phase get_phase() const;
  Step get_step() const;

  // Includes the statistics and the mesh's view, but nothing about checkpoints.
  proto::RunReport get_report(Duration unreachable_timeout) const;
  // The unsaved steps of partition 0; empty on the others.
  HistorySample get_history() const;

 private:
  void throw_if_aborted_locked() const;
  void wake_training_thread();
  // Also ends when the run is aborted.
  bool wait_until(std::unique_lock<std::mutex>& lock, Instant deadline,
                  const std::function<bool()>& is_ready);

  const proto::Assignment assignment_;
  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  RunControls controls_;
  bool is_aborted_ = false;
  Instant wait_deadline_ = Instant::min();
  std::atomic<bool> is_reading_input_ = false;
  mutable std::atomic<bool> has_restore_activity_ = false;
  PeerMesh* mesh_ = nullptr;
  proto::RunReport report_;
  StepStatistics statistics_;
  RoundLog round_log_;
  HistorySample history_;
};

}  // namespace halograph
