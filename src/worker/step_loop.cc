#include "worker/step_loop.h"

#include <nlohmann/json.hpp>

#include "checkpoint/cache_segments.h"
#include "dataset/partition/partition_map_json.h"

#include "common/json_parser.h"
#include "model/forecast_metrics.h"
#include "training/block_group.h"
#include "training/block_mover.h"
#include "training/model_state.h"
#include "training/step_summary.h"

namespace halograph {
namespace {

constexpr std::chrono::milliseconds kCommitTimeout{500};
// A periodic checkpoint's replica travels at a rate that takes a few percent of the processor's time, but
// within this share of the interval and this time. See journal/checkpoint-replication.md.
constexpr double kTransferBytesPerThreadSecond = 4 << 20;
constexpr double kMaxTransferShare = 1.0 / 3;
constexpr double kMaxPacedSeconds = 10;

void update_summary(proto::StepSummary& summary, const proto::StepRecord& record) {
  summary.set_loss(record.loss());
  summary.set_is_fresh(record.is_fresh());
  summary.set_cache_error_before_correction(record.cache_error_before_correction());
  summary.set_cache_error_after_correction(record.cache_error_after_correction());
  summary.clear_correction();
  if (record.has_correction()) {
    *summary.mutable_correction() = record.correction();
  }
  if (!record.metrics().empty()) {
    *summary.mutable_metrics() = record.metrics();
    summary.set_metrics_step(record.step());
    summary.set_metrics_step_loss(record.loss());
  }
}

void update_summary(proto::StepSummary& summary, const proto::ModelState& state) {
  summarize_model_state(state, summary);
  for (const proto::StepRecord& record : state.history()) {
    update_summary(summary, record);
  }
}

// The dashboard shows the errors of a forecasting job's result by step of the horizon.
void add_horizon_metrics(proto::StepSummary& summary, const proto::ModelState& state) {
  constexpr int64_t kMaxHorizonStepCount = 24;
  const Metrics results(state.final_metrics().begin(), state.final_metrics().end());
  const Metrics averages = thin_detailed_metrics(results, 0);
  for (const auto& [key, value] : thin_detailed_metrics(results, kMaxHorizonStepCount)) {
    if (!averages.contains(key)) {
      (*summary.mutable_metrics())[key] = value;
    }
  }
}

// A restored state may be a user's upload, and the leader stores its summary with the job.
proto::StepSummary summarize_restored_state(const Trainer& trainer) {
  constexpr size_t kMaxSummaryBytes = size_t{16} << 10;
  proto::StepSummary summary;
  summarize_model_state(trainer.get_model_state(), summary);
  if (const auto& sealed = trainer.get_model_state().sealed_history(); sealed.step_count() > 0) {
    update_summary(summary, sealed.latest_results());
  }
  trainer.visit_history([&](const proto::StepRecord& record) { update_summary(summary, record); });
  if (summary.ByteSizeLong() > kMaxSummaryBytes) {
    throw_error(ErrorCode::kInvalidArgument, "the checkpoint's metrics have {} bytes, expected at most {}",
                summary.ByteSizeLong(), kMaxSummaryBytes);
  }
  return summary;
}

const proto::StepRecord& get_last_record(const proto::ModelState& state) {
  check_invariant(!state.history().empty(), "a step appends to the history");
  return *state.history().rbegin();
}

size_t count_block_bytes(const Snapshot& snapshot) {
  size_t byte_count = 0;
  for (const std::vector<Bytes>* buffers : {&snapshot.cache_states, &snapshot.node_embeddings}) {
    for (const Bytes& buffer : *buffers) {
      byte_count += buffer.size();
    }
  }
  return byte_count;
}

std::vector<PiecePayload> make_payload_list(PiecePayload payload) {
  std::vector<PiecePayload> payloads;
  payloads.push_back(std::move(payload));
  return payloads;
}

// The value of RunReport.next_replay_maps_json. It is an empty list unless `maps_json`, a user's upload, has
// a valid map for `step`. The leader fails the job if it needs one.
std::string format_next_replay_maps(ByteView maps_json, Step step) {
  constexpr size_t kMaxReportedMapBytes = size_t{1} << 20;
  try {
    const std::string text =
        select_replay_maps(parse_json(maps_json, "replay_maps_json"), step, /*max_count=*/1).dump();
    return text.size() <= kMaxReportedMapBytes ? text : "[]";
  } catch (const std::exception&) {
    return "[]";
  }
}

// Whether a new generation would start from a checkpoint of `step`.
bool is_move_checkpoint(const RunControls& controls, Step step) {
  return controls.has_leader && controls.pause_at_checkpoint && step >= controls.requested_checkpoint_step;
}

}  // namespace

StepLoop::StepLoop(StepLoopContext context) : context_(std::move(context)), first_step_(get_step()) {}

const std::vector<BlockId>& StepLoop::get_blocks() const {
  return context_.trainer.get_blocks().get_block_ids();
}

void StepLoop::run_to_completion() {
  const proto::StepSummary summary = summarize_restored_state(context_.trainer);
  context_.run.update_report([&](proto::RunReport& report, StepStatistics& statistics) {
    report.set_step(first_step_);
    report_blocks(report, statistics);
    if (report.partition() == 0) {
      *report.mutable_summary() = summary;
    }
  });
  if (first_step_ > context_.run.get_assignment().restore_manifest().step()) {
    save_survivor_checkpoint();
  }
  context_.checkpoint_timer.reset_baseline();
  context_.run.update_report([](proto::RunReport& report, StepStatistics& /*statistics*/) {
    report.set_phase(proto::RunReport::TRAINING);
    report.set_is_step_in_progress(true);
  });
  context_.notify_change();
  if (first_step_ > 0 && first_step_ == context_.run.get_assignment().replay_end_step()) {
    context_.trainer.end_replay();
  }
  while (!context_.trainer.is_finished()) {
    wait_while_paused();
    report_reference_time();
    run_step();
  }
  if (is_stop_step(get_step())) {
    wait_while_paused();
  }
  report_reference_time();  // for the limit of a job without steps
  save_final_checkpoint();
}

void StepLoop::wait_while_paused() {
  const Step step = get_step();
  if (snapshot_step_ != step && !is_stop_step(step)) {
    return;
  }
  const auto report_step_in_progress = [&](bool is_in_progress) {
    context_.run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
      report.set_is_step_in_progress(is_in_progress);
    });
  };
  report_step_in_progress(false);
  if (is_stop_step(step)) {
    if (const Bytes& maps = context_.trainer.get_model_state().replay_maps_json();
        context_.mesh.get_partition() == 0) {
      const std::string next_maps = format_next_replay_maps(maps, step);
      context_.run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
        report.set_next_replay_maps_json(next_maps);
      });
      context_.notify_change();
    }
    context_.checkpoint_writer.expedite_checkpoint();
    context_.run.wait_for_controls(kNoDeadline, [](const RunControls& /*controls*/) { return false; });
  }
  wait_for_storage(kNoDeadline, [&](const RunControls& controls) {
    const bool is_paused = controls.is_shutting_down || is_move_checkpoint(controls, step);
    if (is_paused) {
      context_.checkpoint_writer.expedite_checkpoint();
    }
    return !is_paused;
  });
  report_step_in_progress(true);
}

void StepLoop::run_step() {
  Runtime& runtime = context_.runtime;
  const Instant start_time = runtime.get_time();
  const proto::ModelState& state = context_.trainer.get_model_state();
  if (const RunControls start_controls = context_.run.get_controls(); is_checkpoint_due(start_controls)) {
    // A shutdown needs a further checkpoint after the pending one, which the rows of further steps would
    // delay.
    wait_for_commit(/*is_required=*/start_controls.is_shutting_down);
  }
  context_.begin_step();
  BlockMover* const mover = context_.mover;
  if (mover != nullptr) {
    mover->move_blocks();
  }
  const RunControls controls = context_.run.get_controls();
  const StepRequests local_requests{
      .checkpoint = is_checkpoint_due(controls),
      .checkpoint_pending = is_checkpoint_pending(controls),
      .partition_values = mover != nullptr ? mover->get_step_values() : std::vector<float>()};
  const MeshStatistics mesh_before = context_.mesh.get_statistics();
  const ThreadTimes thread_times = context_.get_thread_times();
  const Duration idle_time = context_.rounds.get_idle_time();

  const Instant step_start_time = runtime.get_time();
  const StepRequests requests = context_.trainer.run_step(local_requests);
  const MeshStatistics mesh_after = context_.mesh.get_statistics();
  StepMeasurement measurement{
      .step = state.step(),
      .is_fresh = get_last_record(state).is_fresh(),
      .step_time = runtime.get_time() - step_start_time,
      .wait_time = mesh_after.wait_time - mesh_before.wait_time,
      .thread_times = context_.get_thread_times() - thread_times,
      .round_trip_time = mesh_after.round_trip_time,
      .boundary_byte_count = mesh_after.boundary_byte_count - mesh_before.boundary_byte_count};
  measurement.busy_time =
      std::max(measurement.step_time - (context_.rounds.get_idle_time() - idle_time), Duration{});
  if (!get_last_record(state).metrics().empty()) {
    measurement.kind = StepMeasurement::Kind::kEvaluation;
  }

  if (mover != nullptr) {
    mover->end_step(requests.partition_values, convert_to_seconds(measurement.busy_time));
  }

  // The report shows the step before a receipt can, so a saved step is never ahead of it.
  report_step();
  CheckpointTimer& timer = context_.checkpoint_timer;
  const bool takes_snapshot = requests.checkpoint && !requests.checkpoint_pending &&
                              (!context_.trainer.is_finished() || is_stop_step(get_step()));
  if (takes_snapshot) {
    save_checkpoint(controls, timer.get_elapsed_time() + measurement.step_time);
    context_.rounds.end_round(proto::Round::CHECKPOINTS);
  }
  measurement.snapshot_time = runtime.get_time() - start_time - measurement.step_time;
  timer.add_step(measurement, /*is_saving=*/takes_snapshot || requests.checkpoint_pending);
  if (takes_snapshot) {
    timer.restart_period();
  }
  context_.run.update_report(
      [&](proto::RunReport& /*report*/, StepStatistics& statistics) { statistics.add_step(measurement); });
}

// Any partition's request starts a checkpoint, so the lowest of several noisy measurements would decide.
Duration StepLoop::get_checkpoint_period(const RunControls& controls) const {
  const CheckpointPeriodInputs inputs{
      context_.checkpoint_interval == 0 ? std::optional(context_.checkpoint_period) : std::nullopt,
      controls.checkpoint_cost_seconds, controls.faults_per_second};
  return context_.mesh.get_partition() == 0
             ? compute_checkpoint_period(inputs, context_.checkpoint_timer.get_measured_cost_seconds())
             : compute_max_checkpoint_period(inputs);
}

bool StepLoop::is_checkpoint_due(const RunControls& controls) const {
  const Step next_step = get_step() + 1;
  const Step covered_step = snapshot_step_.value_or(first_step_);
  const Step interval = context_.checkpoint_interval;
  const bool is_periodic_due =
      (interval > 0 && next_step / interval > covered_step / interval) ||
      context_.checkpoint_timer.get_elapsed_time() >= get_checkpoint_period(controls);
  const Step requested_step = controls.requested_checkpoint_step;
  const bool is_requested = controls.saved_step < requested_step &&
                            snapshot_step_.value_or(0) < requested_step && next_step >= requested_step;
  return is_periodic_due || is_requested || is_stop_step(next_step) || controls.is_shutting_down;
}

bool StepLoop::is_checkpoint_pending(const RunControls& controls) const {
  // When a whole allocation ends, no leader may be left to commit. The archive still needs the latest step.
  const bool is_abandoned = controls.is_shutting_down && !controls.has_leader;
  // A move would otherwise wait for two checkpoints, perhaps over a slow link.
  const bool is_replaced =
      is_move_checkpoint(controls, get_step() + 1) && snapshot_step_ < controls.requested_checkpoint_step;
  return snapshot_step_ && *snapshot_step_ > controls.saved_step && !is_abandoned && !is_replaced &&
         !is_stop_step(get_step() + 1);
}

void StepLoop::wait_for_commit(bool is_required) {
  if (!is_checkpoint_pending(context_.run.get_controls()) ||
      (std::exchange(has_waited_for_commit_, true) && !is_required)) {
    return;
  }
  context_.checkpoint_writer.expedite_checkpoint();
  wait_for_storage(
      is_required ? kNoDeadline : context_.runtime.get_time() + kCommitTimeout,
      [&](const RunControls& controls) { return !controls.has_leader || !is_checkpoint_pending(controls); });
}

void StepLoop::wait_for_storage(Instant deadline, const std::function<bool(const RunControls&)>& is_ready) {
  context_.rounds.measure_storage_wait([&] { context_.run.wait_for_controls(deadline, is_ready); });
}

PiecePayload StepLoop::make_model_payload(Bytes model_state) const {
  return {std::string(kModelPieceName), std::move(model_state), context_.mesh.get_partition() == 0};
}

Snapshot StepLoop::take_snapshot() {
  std::vector<Bytes> spare_buffers(get_blocks().size());
  std::ranges::generate(spare_buffers, [&] { return context_.checkpoint_writer.take_spare_buffer(); });
  return context_.trainer.take_snapshot(std::move(spare_buffers));
}

std::vector<PiecePayload> StepLoop::make_block_payloads(Snapshot snapshot) const {
  std::vector<Bytes>& cache_states = snapshot.cache_states;
  const size_t block_count = context_.trainer.get_blocks().get_block_partitions().size();
  // Several blocks' pieces travel like the segments of one cache.
  const bool is_striped =
      choose_segment_count(count_block_bytes(snapshot), context_.mesh.get_partition_count(),
                           context_.min_cache_segment_bytes) > 1;
  std::vector<PiecePayload> payloads;
  for (size_t index = 0; index < get_blocks().size(); ++index) {
    const size_t segment_count =
        choose_segment_count(cache_states.at(index).size(), block_count, context_.min_cache_segment_bytes);
    payloads.push_back({.name = get_cache_piece_name(get_blocks()[index]),
                        .payload = std::move(cache_states[index]),
                        .segment_count = segment_count,
                        .is_striped = is_striped});
  }
  for (size_t index = 0; index < snapshot.node_embeddings.size(); ++index) {
    payloads.push_back({.name = get_embeddings_piece_name(get_blocks().at(index)),
                        .payload = std::move(snapshot.node_embeddings[index]),
                        .is_striped = is_striped});
  }
  return payloads;
}

std::vector<PiecePayload> StepLoop::begin_checkpoint(CheckpointKind kind) {
  // It comes first, so that a checkpoint that it replaces is freed before the copy.
  context_.checkpoint_writer.begin_checkpoint(get_step(), kind);
  snapshot_step_ = get_step();
  has_waited_for_commit_ = false;
  context_.run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
    if (report.partition() == 0) {
      update_summary(*report.mutable_summary(), context_.trainer.get_model_state());
      *report.mutable_snapshot_summary() = report.summary();
      report.set_snapshot_step(get_step());
    }
  });
  std::optional<HistorySegment> segment = context_.trainer.seal_history(context_.history_piece_record_count);
  if (!segment || context_.mesh.get_partition() != 0) {
    return {};
  }
  return make_payload_list({get_history_piece_name(segment->first_step), std::move(segment->records)});
}

void StepLoop::save_survivor_checkpoint() {
  std::vector<PiecePayload> payloads = begin_checkpoint(CheckpointKind::kModelOnly);
  payloads.push_back(make_model_payload(context_.trainer.serialize_model_state()));
  context_.checkpoint_writer.expedite_checkpoint();
  context_.checkpoint_writer.add_pieces(std::move(payloads), /*is_last=*/true);
  wait_for_storage(kNoDeadline,
                   [&](const RunControls& controls) { return controls.saved_step >= first_step_; });
  context_.rounds.end_round(proto::Round::CHECKPOINTS);
}

void StepLoop::save_checkpoint(const RunControls& controls, Duration time_since_snapshot) {
  CheckpointWriter& writer = context_.checkpoint_writer;
  const Instant start_time = context_.runtime.get_time();
  std::vector<PiecePayload> payloads = begin_checkpoint(CheckpointKind::kWithCaches);
  Snapshot snapshot = take_snapshot();
  const size_t block_byte_count = count_block_bytes(snapshot);
  report_checkpoint_cost(estimate_checkpoint_cost_seconds(context_.runtime.get_time() - start_time,
                                                          snapshot.model_state.size() + block_byte_count,
                                                          context_.thread_count));
  const double interval_seconds = convert_to_seconds(time_since_snapshot);
  if (controls.requested_checkpoint_step <= controls.saved_step && interval_seconds > 0) {
    writer.limit_transfer_rate(
        std::max(kTransferBytesPerThreadSecond * context_.thread_count,
                 static_cast<double>(block_byte_count) /
                     std::min(kMaxTransferShare * interval_seconds, kMaxPacedSeconds)));
  }
  payloads.push_back(make_model_payload(std::move(snapshot.model_state)));
  std::ranges::move(make_block_payloads(std::move(snapshot)), std::back_inserter(payloads));
  writer.add_pieces(std::move(payloads), /*is_last=*/true);
  if (controls.pause_at_checkpoint) {
    writer.expedite_checkpoint();
  }
}

// The report has the lowest measurement, since a snapshot may wait for a paused peer.
void StepLoop::report_checkpoint_cost(double cost_seconds) {
  context_.run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
    if (report.checkpoint_cost_seconds() == 0 || cost_seconds < report.checkpoint_cost_seconds()) {
      report.set_checkpoint_cost_seconds(cost_seconds);
    }
  });
}

// The caches travel while the results are computed. See journal/checkpoint-schedule.md.
void StepLoop::save_final_checkpoint() {
  const PartitionId partition = context_.mesh.get_partition();
  CheckpointWriter& writer = context_.checkpoint_writer;
  wait_for_commit(/*is_required=*/false);  // The other members may already have abandoned that checkpoint.
  writer.begin_checkpoint(get_step(), CheckpointKind::kFinal);
  writer.expedite_checkpoint();
  writer.add_pieces(make_block_payloads(take_snapshot()), /*is_last=*/false);
  context_.rounds.end_round(proto::Round::CHECKPOINTS);

  std::vector<PiecePayload> payloads;
  for (Bytes& results : context_.trainer.compute_results()) {
    payloads.push_back({get_results_piece_name(get_blocks().at(payloads.size())), std::move(results)});
  }
  payloads.push_back(make_model_payload(context_.trainer.serialize_model_state()));
  context_.rounds.end_round(proto::Round::RESULTS);
  context_.run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
    report.set_phase(proto::RunReport::FINISHED);
    if (const auto& state = context_.trainer.get_model_state(); partition == 0 && !state.history().empty()) {
      update_summary(*report.mutable_summary(), get_last_record(state));
      summarize_model_state(state, *report.mutable_summary());
      add_horizon_metrics(*report.mutable_summary(), state);
    }
  });
  writer.add_pieces(std::move(payloads), /*is_last=*/true);
  context_.notify_change();
}

void StepLoop::report_reference_time() {
  constexpr std::chrono::milliseconds kMinInterval{250};
  if (const Instant now = context_.runtime.get_time(); now >= next_reference_time_) {
    next_reference_time_ = now + kMinInterval;
    const auto seconds = static_cast<float>(convert_to_seconds(context_.measure_reference_time()));
    context_.run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
      report.set_reference_seconds(seconds);
    });
  }
}

void StepLoop::report_blocks(proto::RunReport& report, StepStatistics& statistics) const {
  if (context_.mover != nullptr) {
    report.set_moves_blocks(true);
    report.set_block_count(get_blocks().size());
    report.set_work_share(static_cast<float>(context_.mover->get_work_share()));
    const BlockMover::Counts counts = context_.mover->take_counts();
    statistics.add_blocks(counts.moved_block_count, counts.loaded_block_count);
  }
}

// One update, because a heartbeat attributes the summary to the report's step.
void StepLoop::report_step() {
  context_.run.update_report([&](proto::RunReport& report, StepStatistics& statistics) {
    report.set_step(get_step());
    report_blocks(report, statistics);
    report.set_max_staleness(context_.trainer.get_max_staleness());
    if (report.partition() == 0) {
      update_summary(*report.mutable_summary(), context_.trainer.get_model_state());
    }
  });
}

}  // namespace halograph
