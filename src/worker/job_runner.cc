#include "worker/job_runner.h"

#include "dataset/input_description.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "checkpoint/cache_segments.h"
#include "checkpoint/manifest.h"
#include "common/exchange_scheme.h"
#include "common/scope_exit.h"
#include "dataset/partition/block_map.h"
#include "exchange/corrected_coding.h"
#include "model/automatic_modes.h"
#include "training/block_group.h"
#include "training/block_mover.h"
#include "training/model_state.h"
#include "worker/snapshot_fetcher.h"
#include "worker/step_loop.h"

namespace halograph {
namespace {

bool has_error_code(const std::exception& exception, ErrorCode code) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  return error != nullptr && error->get_code() == code;
}

bool is_permanent_error(const std::exception& error) {
  return has_error_code(error, ErrorCode::kNumerical) || has_error_code(error, ErrorCode::kInvalidArgument) ||
         has_error_code(error, ErrorCode::kConflict);
}

// A step's record has a partition map only after a new map or a rebuild. Otherwise a saved step without
// caches is followed by a fresh step, and a return to it is exact.
bool has_rebuilt_caches_after(const SurvivorState& survivor, Step saved_step) {
  proto::ModelState state;
  return state.ParseFromString(survivor.model_state) &&
         std::ranges::any_of(state.history(), [&](const proto::StepRecord& record) {
           return record.step() == saved_step + 1 && record.partition_count() > 0;
         });
}

proto::Round::Phase get_round_phase(TrainerPhase phase) {
  constexpr std::array kPhases = {proto::Round::EXACT_PASSES, proto::Round::CACHED_PASSES,
                                  proto::Round::ALL_REDUCES, proto::Round::EVALUATIONS};
  return kPhases.at(static_cast<size_t>(phase));
}

int get_thread_count(const proto::Assignment& assignment, const JobConfig& config) {
  return static_cast<int>(assignment.thread_count() > 0 ? assignment.thread_count()
                                                        : std::max<int64_t>(config.threads, 1));
}

MeshMembership get_membership(const proto::Assignment& assignment, Duration failure_timeout) {
  MeshMembership membership{assignment.job_id(), assignment.generation(), assignment.partition()};
  membership.failure_timeout = failure_timeout;
  for (const proto::Member& member : assignment.members()) {
    membership.addresses.push_back(member.address());
  }
  return membership;
}

}  // namespace

JobRunner::JobRunner(const WorkerOptions& options, const WorkerEnvironment& environment,
                     FileSystem& worker_file_system, ArchiveFileSystems& archive_file_systems,
                     ReplicaStore& store, CheckpointWriter& checkpoint_writer, ShardLoader& shard_loader,
                     const StopDetector& stop_detector, std::function<void()> notify_change)
    : options_(options),
      environment_(environment),
      archive_file_systems_(archive_file_systems),
      store_(store),
      checkpoint_writer_(checkpoint_writer),
      shard_loader_(shard_loader),
      stop_detector_(stop_detector),
      notify_change_(std::move(notify_change)),
      hang_detector_(options.failure_timeout),
      trace_writer_(worker_file_system, options.directory),
      connection_pool_(environment.network),
      loop_(environment.runtime, "training") {
  loop_.start_loop([this] { return run_latest_assignment(); });
}

JobRunner::~JobRunner() { replace_run({}, nullptr); }

void JobRunner::replace_run(std::string job_id, std::shared_ptr<RunState> run) {
  const std::lock_guard lock(mutex_);
  if (latest_run_) {
    latest_run_->abort_run();
  }
  latest_job_id_ = std::move(job_id);
  latest_run_ = std::move(run);
  is_latest_run_started_ = false;
  loop_.wake_loop();
}

void JobRunner::fill_heartbeat(proto::Heartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  const Instant now = environment_.runtime.get_time();
  const bool is_waiting =
      current_run_ ? current_run_->is_waiting(now) : is_latest_run_started_ && !is_thread_busy_;
  hang_detector_.add_sample(now, is_waiting, environment_.get_compute_progress());
  hang_detector_.add_checkpoint_sample(now, checkpoint_writer_.get_activity_deadline());
  heartbeat.set_hang_reason(hang_detector_.get_hang_reason());
  heartbeat.set_loaded_job_id(job_id_);
}

Instant JobRunner::run_latest_assignment() {
  std::unique_lock lock(mutex_);
  const std::string job_id = latest_job_id_;
  const std::shared_ptr<RunState> run = std::exchange(is_latest_run_started_, true) ? nullptr : latest_run_;
  current_run_ = run;
  is_thread_busy_ = true;
  lock.unlock();
  const ScopeExit end_iteration([&] {
    lock.lock();
    current_run_.reset();
    is_thread_busy_ = false;
  });
  if (job_id != job_id_) {
    graph_.reset();
    last_update_.reset();
    environment_.release_memory();
    checkpoint_timer_ = {};
    const std::lock_guard job_lock(mutex_);
    job_id_ = job_id;
  }
  if (run) {
    execute_run(*run);
  }
  return kNoDeadline;
}

void JobRunner::execute_run(RunState& run) {
  const proto::Assignment& assignment = run.get_assignment();
  spdlog::info("job {}: starting generation {} as partition {} of {} at step {}", assignment.job_id(),
               assignment.generation(), assignment.partition(), assignment.members_size(),
               assignment.restore_manifest().step());
  std::unique_ptr<PeerMesh> mesh;
  const ScopeExit end_run([&] {
    rounds_.reset();
    run.set_mesh(nullptr);
    checkpoint_writer_.end_generation();
    trace_writer_.close_trace();
  });
  try {
    accept_assignment(assignment);
    mesh = environment_.make_peer_mesh(connection_pool_, environment_.runtime,
                                       get_membership(assignment, options_.failure_timeout));
    run.set_mesh(mesh.get());
    train_partition(run, *mesh);
  } catch (const std::exception& error) {
    report_failure(run, error);
  }
  // A peer may still need a retransmission, so the mesh lives until the leader ends the generation.
  run.wait_for_abort();
  spdlog::info("job {}: generation {} ended at step {}", assignment.job_id(), assignment.generation(),
               run.get_step());
}

void JobRunner::accept_assignment(const proto::Assignment& assignment) {
  const std::string& job_id = assignment.job_id();
  if (std::cmp_not_equal(assignment.members_size(), get_partition_map(assignment).partition_count)) {
    throw_error(ErrorCode::kInvalidArgument, "the assignment has {} members, expected partition_count={}",
                assignment.members_size(), assignment.partition_map().partition_count());
  }
  if (const Generation highest = store_.get_highest_generation(job_id); assignment.generation() <= highest) {
    throw_error(ErrorCode::kUnavailable, "refusing generation {}: this worker has already seen generation {}",
                assignment.generation(), highest);
  }
  const Step restore_step = assignment.has_restore_manifest() ? assignment.restore_manifest().step() : -1;
  if (const Step saved_step = store_.get_highest_manifest_step(job_id); restore_step < saved_step) {
    throw_error(ErrorCode::kUnavailable,
                "refusing to restore step {}: this worker knows that step {} was saved", restore_step,
                saved_step);
  }
  store_.raise_generation(job_id, assignment.generation());
  try {
    store_.flush_metadata(job_id);
  } catch (const Error& error) {
    // The store retries. A disk that refuses this file refuses the generation's pieces too.
    spdlog::warn("job {}: record generation {}: {}", job_id, assignment.generation(), error.what());
  }
}

void JobRunner::train_partition(RunState& run, PeerMesh& mesh) {
  const proto::Assignment& assignment = run.get_assignment();
  const JobConfig config =
      resolve_stored_modes(parse_job_config(nlohmann::json::parse(assignment.config_json())));
  if (config.trace_rows) {
    trace_writer_.open_trace(assignment);
  }
  start_rounds(run, mesh, config);
  shard_loader_.get_series_loader().set_run(&run);
  const ScopeExit end_reads([&] { shard_loader_.get_series_loader().set_run(nullptr); });
  restore_trainer(run, mesh, config);
  environment_.release_freed_pages();  // Steps would not reuse most of what the set-up has freed.
  const std::unique_ptr<BlockMover> mover = make_mover(run, mesh);
  checkpoint_writer_.start_generation(make_destination(assignment, config));
  rounds_->end_round(proto::Round::RESTORE);
  StepLoop({environment_.runtime, run, *graph_->trainer, mesh, checkpoint_writer_,
            graph_->pool->get_thread_count(), config.checkpoint_interval, options_.checkpoint_period,
            options_.history_piece_record_count, options_.min_cache_segment_bytes, checkpoint_timer_,
            notify_change_, environment_.get_thread_times, environment_.measure_reference_time, *rounds_,
            [this] { keep_keyframe(); }, mover.get()})
      .run_to_completion();
}

void JobRunner::restore_trainer(RunState& run, PeerMesh& mesh, const JobConfig& config) {
  const proto::Assignment& assignment = run.get_assignment();
  SnapshotFetcher fetcher(environment_, store_, run, options_.failure_timeout);
  keep_last_update(assignment);
  prepare_graph(run, mesh, config);
  Snapshot snapshot = rounds_->measure_storage_wait([&] { return fetcher.wait_for_snapshot(); });
  if (assignment.has_restored_settings()) {
    add_missing_applied_settings(assignment.restored_settings(), snapshot.model_state);
  }
  if (assignment.has_diverged_states()) {
    last_update_.reset();
  }
  const SurvivorState* offer = select_survivor_offer(assignment, config, snapshot.model_state);
  const std::optional<Bytes> survivor_state =
      assignment.generation() == 1 ? std::nullopt : agree_on_survivor_state(mesh, offer);
  if (offer != nullptr && !survivor_state) {
    spdlog::warn(
        "job {}: the survivors' model states differ, so step {} is restored; check the workers' memory",
        assignment.job_id(), snapshot.step);
    last_update_.reset();
  }
  if (survivor_state) {
    // An assignment would keep the capacity.
    std::exchange(snapshot, {});
  }
  Trainer& trainer = *graph_->trainer;
  const bool has_restored_caches = trainer.start_generation(
      mesh, assignment.generation(), survivor_state ? *survivor_state : snapshot.model_state,
      snapshot.cache_states, snapshot.node_embeddings);
  const Step step = trainer.get_model_state().step();
  if (survivor_state) {
    spdlog::info("job {}: continuing from the survivors' step {}", assignment.job_id(), step);
  } else if (step != snapshot.step) {
    throw_error(ErrorCode::kConflict, "the restored model has step={}, expected the manifest's step={}", step,
                snapshot.step);
  }
  run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
    report.set_training_density(
        graph_->store->compute_training_density(trainer.get_blocks().get_block_ids()));
    report.set_rebuilt_caches(step > 0 && !has_restored_caches);
  });
}

std::unique_ptr<BlockMover> JobRunner::make_mover(RunState& run, PeerMesh& mesh) {
  const proto::Assignment& assignment = run.get_assignment();
  const auto read_blocks = [this, &assignment](const std::vector<BlockId>& blocks,
                                               const std::atomic<bool>& is_cancelled) {
    const auto throw_if_cancelled = [&] {
      if (is_cancelled) {
        throw_error(ErrorCode::kAborted, "generation {} has ended", assignment.generation());
      }
    };
    LoadedShards shards =
        shard_loader_.load_shards(assignment, blocks, /*thread_count=*/1, throw_if_cancelled);
    // Only now, because the threads that read a series must not inherit the low priority.
    environment_.make_background_thread();
    return std::move(shards.block_shards);
  };
  return BlockMover::make_mover({graph_->config,
                                 mesh,
                                 *graph_->trainer,
                                 *graph_->store,
                                 {assignment.max_block_counts().begin(), assignment.max_block_counts().end()},
                                 options_.random_move_seed,
                                 {environment_.runtime, read_blocks}});
}

// The steps up to the next keyframe read caches, which a lost worker takes with it.
void JobRunner::keep_keyframe() {
  Trainer& trainer = *graph_->trainer;
  if (trainer.can_move_blocks() &&
      reads_corrected_caches(graph_->config, trainer.get_model_state().step() + 1)) {
    if (std::optional<SurvivorState> state = trainer.get_survivor_state()) {
      last_update_ = {graph_->config, graph_->partition_map, std::move(*state)};
    }
  }
}

void JobRunner::keep_last_update(const proto::Assignment& assignment) {
  if (!graph_ || !graph_->trainer) {
    return;
  }
  // Another block map needs new caches anyway, so it may continue from any step.
  const bool has_usable_keyframe =
      select_exchange_scheme(graph_->config) == ExchangeScheme::kCorrected && last_update_ &&
      !last_update_->state.has_caches &&
      get_block_map(graph_->partition_map) == get_block_map(get_partition_map(assignment));
  if (std::optional<SurvivorState> state = graph_->trainer->get_survivor_state();
      state && !(state->has_caches && has_usable_keyframe)) {
    last_update_ = {graph_->config, graph_->partition_map, std::move(*state)};
  }
}

const SurvivorState* JobRunner::select_survivor_offer(const proto::Assignment& assignment,
                                                      const JobConfig& config,
                                                      ByteView restored_state) const {
  if (!last_update_ || last_update_->config != config) {
    return nullptr;
  }
  // Only the saved step has every block's caches, without which the job would not stay bit-identical.
  const proto::Manifest& manifest = assignment.restore_manifest();
  const PartitionMap map = get_partition_map(assignment);
  const auto lacks_cache = [&](BlockId block) { return find_cache_pieces(manifest, block).empty(); };
  const bool rebuilds_caches =
      manifest.step() > 0 &&
      (!assignment.restores_same_partition_map() ||
       std::ranges::any_of(get_partition_blocks(map, assignment.partition()), lacks_cache)) &&
      has_rebuilt_caches_after(last_update_->state, manifest.step());
  const bool needs_saved_caches = last_update_->state.has_caches && !rebuilds_caches &&
                                  get_block_map(last_update_->partition_map) == get_block_map(map);
  return !needs_saved_caches && is_descendant_state(last_update_->state, restored_state)
             ? &last_update_->state
             : nullptr;
}

void JobRunner::discard_other_graph(const proto::Assignment& assignment, const JobConfig& config) {
  const PartitionMap map = get_partition_map(assignment);
  if (graph_ && assignment.generation() > 1 && graph_->config == config &&
      graph_->pool->get_thread_count() == get_thread_count(assignment, config) &&
      graph_->recomputes_activations == assignment.recomputes_activations() &&
      graph_->dataset_checksum == assignment.dataset_checksum() &&
      get_block_map(graph_->partition_map) == get_block_map(map)) {
    graph_->trainer.reset();
    graph_->partition_map = map;
    return;
  }
  graph_.reset();
  graph_ = {assignment.dataset_checksum(),
            config,
            map,
            assignment.recomputes_activations(),
            std::make_unique<ThreadPool>(get_thread_count(assignment, config)),
            std::make_unique<BlockStore>()};
}

void JobRunner::prepare_graph(RunState& run, PeerMesh& mesh, const JobConfig& config) {
  const proto::Assignment& assignment = run.get_assignment();
  discard_other_graph(assignment, config);
  LoadedGraph& graph = *graph_;
  const std::vector<BlockId> blocks = get_partition_blocks(graph.partition_map, assignment.partition());
  graph.store->remove_surplus_blocks(
      blocks, std::cmp_less(assignment.partition(), assignment.max_block_counts_size())
                  ? assignment.max_block_counts(static_cast<int>(assignment.partition()))
                  : 0);
  if (assignment.generation() > 1) {
    graph.store->agree_on_missing_blocks(mesh, get_block_partitions(graph.partition_map));
  }
  const std::vector<BlockId> missing_blocks = graph.store->list_missing_blocks(blocks);
  std::vector<ShardData> shards = load_shards(run, missing_blocks);

  TrainerOptions options{.config = config,
                         .partition_map = graph.partition_map,
                         .recomputes_activations = graph.recomputes_activations,
                         .block_store = graph.store.get()};
  if (config.trace_rows) {
    options.write_trace_line = [this](std::string_view line) { trace_writer_.write_line(line); };
  }
  options.end_phase = [this](TrainerPhase phase) { rounds_->end_round(get_round_phase(phase)); };
  graph.trainer = environment_.make_trainer(options, graph.dataset, std::move(shards), mesh, *graph.pool);
  if (missing_blocks.empty()) {
    rounds_->skip_round(proto::Round::SETUP);
  } else {
    rounds_->end_round(proto::Round::SETUP);
  }
}

std::vector<ShardData> JobRunner::load_shards(RunState& run, const std::vector<BlockId>& blocks) {
  if (blocks.empty()) {
    rounds_->skip_round(proto::Round::LOADING);
    return {};
  }
  shard_loader_.discard_prefetch();
  LoadedShards shards = run.wait_for_input([&] {
    return rounds_->measure_storage_wait([&] {
      return shard_loader_.load_shards(run.get_assignment(), blocks, graph_->pool->get_thread_count(),
                                       [&] { run.throw_if_aborted(); });
    });
  });
  rounds_->end_round(proto::Round::LOADING);
  run.throw_if_aborted();
  run.update_report([&](proto::RunReport& /*report*/, StepStatistics& statistics) {
    statistics.add_blocks(/*moved_count=*/0, /*loaded_count=*/blocks.size());
  });
  graph_->dataset = std::move(shards.dataset);
  return std::move(shards.block_shards);
}

CheckpointDestination JobRunner::make_destination(const proto::Assignment& assignment,
                                                  const JobConfig& config) const {
  CheckpointDestination destination{assignment.job_id(), assignment.generation()};
  destination.local_member.set_worker(options_.info.name());
  destination.local_member.set_machine(options_.info.machine());
  destination.history_pieces = list_history_pieces(assignment.restore_manifest().pieces());
  if (!config.archive_directory.empty()) {
    proto::Manifest manifest;
    manifest.set_job_id(assignment.job_id());
    manifest.set_generation(assignment.generation());
    *manifest.mutable_partition_map() = assignment.partition_map();
    manifest.set_replay_maps_json(assignment.replay_maps_json());
    manifest.set_input_description(format_input_description(graph_->dataset));
    manifest.set_config_json(assignment.config_json());
    manifest.set_dataset_checksum(assignment.dataset_checksum());
    destination.archive_file_system = archive_file_systems_.get_file_system(
        config.archive_directory, {assignment.dataset_roots().begin(), assignment.dataset_roots().end()});
    destination.archive.emplace(*destination.archive_file_system, config.archive_directory,
                                std::move(manifest), assignment.partition(), config.keep_checkpoints,
                                assignment.archive_marker_id());
  }
  return destination;
}

void JobRunner::report_failure(RunState& run, const std::exception& error) {
  if (has_error_code(error, ErrorCode::kAborted)) {
    return;
  }
  graph_.reset();
  const bool is_out_of_memory = dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  const std::string message =
      is_out_of_memory ? "out of memory; use more workers or a smaller model" : error.what();
  spdlog::error("job {}: generation {} failed: {}", run.get_assignment().job_id(),
                run.get_assignment().generation(), message);
  run.update_report([&](proto::RunReport& report, StepStatistics& /*statistics*/) {
    report.set_phase(proto::RunReport::FAILED);
    report.set_error(message);
    report.set_is_error_permanent(is_permanent_error(error));
    report.set_is_input_unavailable(has_error_code(error, ErrorCode::kUnavailable));
    report.set_is_cache_undelivered(dynamic_cast<const UndeliveredCacheError*>(&error) != nullptr);
    report.set_is_dataset_damaged(dynamic_cast<const DamagedDatasetError*>(&error) != nullptr);
  });
  notify_change_();
}

void JobRunner::start_rounds(RunState& run, const PeerMesh& mesh, const JobConfig& config) {
  const auto read_counters = [this, &mesh] {
    const Instant now = environment_.runtime.get_time();
    const TrafficCounts byte_counts = mesh.get_sent_byte_counts();
    return RoundCounters{now, environment_.get_thread_times(), mesh.get_statistics().wait_time,
                         stop_detector_.get_stopped_time(now),
                         std::reduce(byte_counts.begin(), byte_counts.end())};
  };
  const auto store_round = [&run](proto::Round round) {
    constexpr std::array kLoggedPhases = {"load", "setup", "restore"};
    if (const auto& seconds = round.activity_seconds();
        round.phase() < std::ssize(kLoggedPhases) && !seconds.empty()) {
      spdlog::info("job {}: {} took {:.3f} s", run.get_assignment().job_id(), kLoggedPhases[round.phase()],
                   std::reduce(seconds.begin(), seconds.end()));
    }
    run.add_round(std::move(round));
  };
  rounds_.emplace(environment_.runtime, get_thread_count(run.get_assignment(), config), read_counters,
                  store_round);
}

}  // namespace halograph
