// Runs a restored trainer to the end of the job, and decides when it takes checkpoints.
//
// At most one checkpoint is uncommitted. One that becomes due meanwhile waits briefly for that commit, and is
// otherwise deferred to the first step after it, so steps continue without a leader. See
// journal/checkpoint-schedule.md.
#pragma once

#include <functional>
#include <optional>

#include "checkpoint/checkpoint_writer.h"
#include "training/trainer.h"
#include "worker/checkpoint_period.h"
#include "worker/round_recorder.h"
#include "worker/run_state.h"

namespace halograph {

class BlockMover;

// The references must outlive the loop.
struct StepLoopContext {
  Runtime& runtime;
  RunState& run;
  Trainer& trainer;
  PeerMesh& mesh;
  CheckpointWriter& checkpoint_writer;
  int thread_count;
  // In steps. With 0, checkpoint_period applies.
  Step checkpoint_interval;
  Duration checkpoint_period;
  int64_t history_piece_record_count;
  uint64_t min_cache_segment_bytes;
  CheckpointTimer& checkpoint_timer;
  // Called after a change that the leader waits for.
  std::function<void()> notify_change;
  std::function<ThreadTimes()> get_thread_times;
  std::function<Duration()> measure_reference_time;
  RoundRecorder& rounds;
  std::function<void()> begin_step;
  BlockMover* mover;  // null if the blocks cannot move
};

class StepLoop {
 public:
  explicit StepLoop(StepLoopContext context);

  // Returns once the final checkpoint has been handed to the writer. Throws what the trainer throws.
  void run_to_completion();

 private:
  void run_step();
  void wait_while_paused();
  bool is_stop_step(Step step) const { return step > 0 && step == context_.run.get_assignment().stop_step(); }
  Duration get_checkpoint_period(const RunControls& controls) const;
  bool is_checkpoint_due(const RunControls& controls) const;
  bool is_checkpoint_pending(const RunControls& controls) const;
  // Waits until the pending checkpoint is saved: unless `is_required`, only once and for a bounded time.
  void wait_for_commit(bool is_required);
  void wait_for_storage(Instant deadline, const std::function<bool(const RunControls&)>& is_ready);
  // Returns the history piece that the checkpoint adds, if any. `kind` is not kFinal.
  std::vector<PiecePayload> begin_checkpoint(CheckpointKind kind);
  // Returns once the first step is saved, so that no generation continues from a step that can be lost.
  void save_survivor_checkpoint();
  void save_checkpoint(const RunControls& controls, Duration time_since_snapshot);
  void save_final_checkpoint();
  void report_step();
  void report_blocks(proto::RunReport& report, StepStatistics& statistics) const;
  void report_reference_time();
  PiecePayload make_model_payload(Bytes model_state) const;
  Snapshot take_snapshot();
  std::vector<PiecePayload> make_block_payloads(Snapshot snapshot) const;
  void report_checkpoint_cost(double cost_seconds);
  // Those that this worker runs at present.
  const std::vector<BlockId>& get_blocks() const;
  Step get_step() const { return context_.trainer.get_model_state().step(); }

  StepLoopContext context_;
  Step first_step_;
  std::optional<Step> snapshot_step_;  // the latest of this run
  bool has_waited_for_commit_ = false;
  Instant next_reference_time_ = Instant::min();
};

}  // namespace halograph
