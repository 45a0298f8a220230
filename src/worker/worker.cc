#include "worker/worker.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "checkpoint/replica_server.h"
#include "checkpoint/store_maintainer.h"
#include "common/text.h"
#include "worker/dataset_prober.h"
#include "worker/job_runner.h"
#include "worker/leader_link.h"
#include "worker/link_prober.h"
#include "worker/metadata_holder.h"
#include "worker/storage_monitor.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinHeartbeatInterval = 100ms;
constexpr Duration kMaxHeartbeatInterval = 500ms;
// A large job's workers report less often, so that the leader receives about this many heartbeats a second.
constexpr int kHeartbeatsPerSecondPerJob = 2500;
// Peers need this worker's last frames for their snapshots, and an exit would discard those not yet sent.
constexpr Duration kArchiveExitDelay = 1s;
// How long a shutdown waits for a leader without an answer, and twice as long as it delays the commit for the
// archive. Slurm sends SIGKILL 30 s after SIGTERM by default.
constexpr Duration kShutdownStallTimeout = 25s;

WorkerOptions complete_options(WorkerOptions options, const WorkerEnvironment& environment) {
  options.info.set_address(environment.network.get_address());
  options.info.set_incarnation(environment.runtime.generate_random_number());
  return options;
}

// All workers use the dataset and the archive at once, so those may answer more slowly than a local disk.
Duration get_shared_storage_timeout(const WorkerOptions& options) { return 3 * options.failure_timeout; }

bool has_archive_directory(const proto::Assignment& assignment) {
  const auto config = nlohmann::json::parse(assignment.config_json(), nullptr, /*allow_exceptions=*/false);
  return config.is_object() && !config.value("archive_directory", "").empty();
}

}  // namespace

// The control thread. It applies directives and sends heartbeats, and never waits for the disk or a peer.
class Worker::Implementation {
 public:
  Implementation(WorkerOptions options, WorkerEnvironment environment)
      : environment_(std::move(environment)),
        options_(complete_options(std::move(options), environment_)),
        runtime_(environment_.runtime),
        shutdown_condition_(runtime_.make_condition_variable()),
        loop_(runtime_, "control"),
        storage_(environment_.file_system, runtime_, options_.directory, options_.failure_timeout,
                 make_notifier()),
        archive_file_systems_(environment_.file_system, runtime_, get_shared_storage_timeout(options_)),
        store_(storage_.get_file_system(), options_.directory, make_notifier()),
        metadata_holder_(runtime_, storage_.get_file_system(), options_.directory / kMetadataDirectoryName,
                         make_notifier()),
        server_(environment_.network, runtime_, store_),
        maintainer_(environment_.network, runtime_, store_, options_.failure_timeout),
        checkpoint_writer_(environment_.network, runtime_, store_, options_.failure_timeout, make_notifier()),
        shard_loader_(environment_, options_.directory / kDatasetCacheName,
                      get_shared_storage_timeout(options_), make_notifier()),
        runner_(options_, environment_, storage_.get_file_system(), archive_file_systems_, store_,
                checkpoint_writer_, shard_loader_, stop_detector_, make_notifier()),
        link_(environment_.network, runtime_, options_.cluster, options_.failure_timeout,
              [this] { loop_.wake_loop(); }),
        dataset_prober_(environment_, get_shared_storage_timeout(options_), make_notifier()),
        link_prober_(environment_.network, runtime_, options_.failure_timeout / 2) {
    storage_.enable_timeouts();
    loop_.start_loop([this] {
      stop_detector_.end_sleep(runtime_.get_time());
      const Instant deadline = run_control_iteration();
      stop_detector_.begin_sleep(runtime_.get_time(), deadline);
      return deadline;
    });
  }

  ~Implementation() { loop_.stop_loop(); }

  void request_shutdown() {
    const std::lock_guard lock(shutdown_mutex_);
    if (!shutdown_deadline_) {
      shutdown_deadline_ = runtime_.get_time() + options_.shutdown_timeout;
      make_notifier()();
    }
  }

  bool wait_for_shutdown(Instant deadline) {
    std::unique_lock lock(shutdown_mutex_);
    return shutdown_condition_->wait_until(lock, deadline, [&] { return is_shutdown_complete_; });
  }

 private:
  // The returned function causes a heartbeat at once.
  std::function<void()> make_notifier() {
    return [this] {
      has_unreported_change_ = true;
      loop_.wake_loop();
    };
  }

  Instant run_control_iteration() {
    // Both sides send each change once, and an exception such as a failed allocation may have discarded one.
    if (std::exchange(is_handling_messages_, true)) {
      link_.disconnect_coordinators();
    }
    for (proto::Directive& directive : link_.receive_directives()) {
      apply_directive(std::move(directive));
    }
    is_handling_messages_ = false;
    std::unique_lock lock(shutdown_mutex_);
    const std::optional<Instant> shutdown_deadline = shutdown_deadline_;
    lock.unlock();
    if (run_) {
      run_->set_controls({directive_.saved_step(), directive_.requested_checkpoint_step(),
                          directive_.pause_at_checkpoint(), link_.has_leader(), shutdown_deadline.has_value(),
                          directive_.checkpoint_cost_seconds(), directive_.faults_per_second()});
    }
    update_probes();
    update_core_set();
    update_archive_wait(shutdown_deadline || directive_.is_member_shutting_down());

    const Instant now = runtime_.get_time();
    if (has_unreported_change_.exchange(false) || link_.needs_heartbeat() ||
        now >= last_heartbeat_time_ + get_heartbeat_interval()) {
      last_heartbeat_time_ = now;
      is_handling_messages_ = true;
      send_heartbeat(shutdown_deadline.has_value());
      is_handling_messages_ = false;
    }
    if (shutdown_deadline && is_ready_to_exit(*shutdown_deadline)) {
      if (!std::exchange(has_logged_exit_, true)) {
        log_unsaved_steps(*shutdown_deadline);
      }
      lock.lock();
      is_shutdown_complete_ = true;
      shutdown_condition_->notify_all();
    }
    return std::min(last_heartbeat_time_ + get_heartbeat_interval(), link_.get_connect_time());
  }

  void apply_directive(proto::Directive directive) {
    leader_term_ = directive.leader_term();
    metadata_holder_.apply_directive(directive);
    if (directive.keep_previous()) {
      return;
    }
    // A run refuses to restore a step below a manifest that this directive may revoke.
    maintainer_.apply_directive(directive);
    const bool is_same_run =
        directive.job_id() == directive_.job_id() && directive.generation() == directive_.generation();
    const bool has_assignment = !directive.job_id().empty() &&
                                directive.assignment().job_id() == directive.job_id() &&
                                directive.assignment().generation() == directive.generation();
    if (!is_same_run || (has_assignment && !run_)) {
      earlier_run_step_ = directive.job_id() == directive_.job_id() ? get_reached_step() : 0;
      run_ = has_assignment ? std::make_shared<RunState>(runtime_, directive.assignment()) : nullptr;
      runner_.replace_run(directive.job_id(), run_);
      has_unreported_change_ = true;
    }
    directive_ = std::move(directive);
    if (run_) {
      checkpoint_writer_.set_saved_step(directive_.job_id(), directive_.saved_step());
      checkpoint_writer_.set_replica_target(directive_.replica_target(), {directive_.stripe_targets().begin(),
                                                                          directive_.stripe_targets().end()});
    }
    for (const proto::Retention& retention : directive_.retentions()) {
      checkpoint_writer_.prune_archive(retention);
    }
    storage_.apply_directive(directive_);
    if (directive_.has_upcoming_assignment()) {
      shard_loader_.prefetch_shards(directive_.upcoming_assignment());
    } else {
      shard_loader_.discard_prefetch();
    }
  }

  void update_probes() {
    const proto::ProbeOrder& order = directive_.probe_order();
    const bool is_urgent = order.is_urgent() || probe_errors_.ByteSizeLong() > 0;
    const Duration interval = is_urgent ? options_.failure_timeout / 5 : 6 * options_.failure_timeout;
    probe_errors_.Clear();
    dataset_prober_.update_probes(order, interval, probe_errors_);
    link_prober_.update_probe(order, interval, probe_errors_);
  }

  // The leader discounts the wait for a shared core, so it would miss a CPU quota that is set after the
  // start.
  void update_core_set() {
    if (const Instant now = runtime_.get_time(); now >= next_core_set_time_) {
      next_core_set_time_ = now + options_.failure_timeout / 5;
      environment_.describe_cores(info_);
    }
  }

  // The other half of the timeout is left for the commit.
  void update_archive_wait(bool is_limited) {
    if (std::exchange(is_archive_wait_limited_, is_limited) != is_limited) {
      const Duration timeout = std::min(options_.shutdown_timeout, kShutdownStallTimeout);
      checkpoint_writer_.limit_archive_wait(is_limited ? runtime_.get_time() + timeout / 2 : kNoDeadline);
    }
  }

  Duration get_heartbeat_interval() const {
    // A silent leader may be overloaded, and a new one asks for a heartbeat itself.
    const Duration interval =
        run_ && link_.has_leader()
            ? std::clamp(Duration{1s} * run_->get_assignment().members_size() / kHeartbeatsPerSecondPerJob,
                         kMinHeartbeatInterval, kMaxHeartbeatInterval)
            : kMaxHeartbeatInterval;
    return std::min(interval, options_.failure_timeout / 10);
  }

  void send_heartbeat(bool is_shutting_down) {
    proto::Heartbeat heartbeat;
    *heartbeat.mutable_worker() = info_;
    *heartbeat.mutable_probe_errors() = probe_errors_;
    dataset_prober_.fill_heartbeat(directive_.probe_order(), heartbeat);
    heartbeat.set_is_shutting_down(is_shutting_down);
    shard_loader_.fill_heartbeat(heartbeat);
    runner_.fill_heartbeat(heartbeat);
    if (run_) {
      *heartbeat.mutable_run() = make_run_report();
    }
    storage_.fill_heartbeat(heartbeat);
    maintainer_.fill_heartbeat(heartbeat);
    store_.take_inventory_changes(heartbeat);
    metadata_holder_.take_changes(heartbeat);
    link_.send_heartbeat(std::move(heartbeat), [&](proto::Heartbeat& message) {
      message.set_has_inventory(true);
      *message.mutable_metadata_status() = metadata_holder_.get_status();
      if (run_) {
        *message.mutable_run()->mutable_round_batch() = run_->take_round_batch(/*repeats_rounds=*/true);
      }
      message.clear_stored_jobs();
      message.clear_removed_job_ids();
      for (proto::StoredJob& job : store_.get_inventory()) {
        *message.add_stored_jobs() = std::move(job);
      }
    });
  }

  proto::RunReport make_run_report() {
    // The receipt is read first, so that the rest of the report is no older than it.
    const CheckpointStatus status =
        checkpoint_writer_.get_status(directive_.job_id(), directive_.generation());
    proto::RunReport report = run_->get_report(options_.failure_timeout);
    if (status.receipt) {
      *report.mutable_receipt() = *status.receipt;
    }
    report.set_begun_checkpoint_step(status.begun_step);
    *report.mutable_cache_transfer() = status.cache_transfer;
    if (link_.has_leader() &&
        std::exchange(history_term_, directive_.leader_term()) != directive_.leader_term()) {
      const HistorySample history = run_->get_history();
      report.mutable_history()->insert(history.begin(), history.end());
    }
    // Without a leader, the link omits most heartbeats.
    if (link_.has_leader()) {
      *report.mutable_round_batch() = run_->take_round_batch(/*repeats_rounds=*/false);
    }
    report.set_error(abbreviate_text(report.error(), kMaxErrorBytes));
    report.set_checkpoint_error(abbreviate_text(status.error, kMaxErrorBytes));
    report.set_failed_replica_target(status.failed_replica_target);
    report.set_archive_error(abbreviate_text(status.archive_error, kMaxErrorBytes));
    report.set_archive_lacks_only_history(status.archive_lacks_only_history);
    if (status.archived_step >= 0) {
      report.mutable_archived_checkpoint()->set_step(status.archived_step);
      report.mutable_archived_checkpoint()->set_generation(directive_.generation());
    }
    proto::RunStatistics& statistics = *report.mutable_statistics();
    statistics.mutable_sent_byte_counts()->at(static_cast<int>(TrafficClass::kCheckpoint)) +=
        status.transferred_byte_count;
    statistics.set_peak_memory_bytes(environment_.get_peak_memory_bytes());
    return report;
  }

  // Until a run trains, the steps of the job's earlier runs may still become a survivor checkpoint.
  Step get_reached_step() const {
    const Step step = run_ ? run_->get_step() : 0;
    const bool is_training = run_ && run_->get_phase() == proto::RunReport::TRAINING;
    return is_training ? step : std::max(step, earlier_run_step_);
  }

  void log_unsaved_steps(Instant shutdown_deadline) const {
    const Step saved_step = std::max<Step>(directive_.saved_step(), 0);
    const Step reached_step = get_reached_step();
    if (reached_step <= saved_step) {
      return;
    }
    spdlog::warn("job {}: exiting although steps {} to {} are not saved, because {}", directive_.job_id(),
                 saved_step + 1, reached_step,
                 runtime_.get_time() >= shutdown_deadline
                     ? fmt::format("--shutdown-timeout {:g} has expired; raise it if the links are slow",
                                   convert_to_seconds(options_.shutdown_timeout))
                     : "the cluster cannot save them now");
  }

  bool is_ready_to_exit(Instant shutdown_deadline) {
    if (runtime_.get_time() >= shutdown_deadline) {
      return true;
    }
    has_had_leader_in_shutdown_ |= link_.has_recent_leader();
    // A leader that has not verified its store sends no full directive, and commits nothing.
    if ((link_.has_leader() && directive_.leader_term() == leader_term_) ||
        leader_wait_deadline_ == kNoDeadline) {
      leader_wait_deadline_ =
          runtime_.get_time() + std::max(kShutdownStallTimeout, 2 * options_.failure_timeout);
    }
    // The archive may be the only copy that outlives an allocation.
    if (checkpoint_writer_.is_archiving()) {
      return false;
    }
    if (directive_.may_exit()) {
      return true;
    }
    if (!run_ || run_->get_phase() == proto::RunReport::FAILED) {
      // An idle worker may be receiving a replica, whose traffic can delay the leader's directives.
      return !has_had_leader_in_shutdown_ || link_.are_all_coordinators_down() ||
             runtime_.get_time() >= leader_wait_deadline_;
    }
    if (!link_.are_all_coordinators_down() && runtime_.get_time() < leader_wait_deadline_) {
      return false;
    }
    // Nothing can be committed any more, but the archive needs no leader.
    if (!has_archive_directory(run_->get_assignment())) {
      return true;
    }
    const CheckpointStatus status =
        checkpoint_writer_.get_status(directive_.job_id(), directive_.generation());
    if (status.attempted_step == run_->get_step()) {
      archive_exit_time_ = std::min(archive_exit_time_, runtime_.get_time() + kArchiveExitDelay);
    }
    return runtime_.get_time() >= std::min(archive_exit_time_, leader_wait_deadline_);
  }

  const WorkerEnvironment environment_;
  const WorkerOptions options_;
  Runtime& runtime_;
  std::atomic<bool> has_unreported_change_ = false;

  std::mutex shutdown_mutex_;
  std::unique_ptr<ConditionVariable> shutdown_condition_;
  std::optional<Instant> shutdown_deadline_;
  bool is_shutdown_complete_ = false;

  // Declared before the components, whose threads wake it until they are destroyed.
  BackgroundLoop loop_;
  StorageMonitor storage_;
  ArchiveFileSystems archive_file_systems_;
  ReplicaStore store_;
  MetadataHolder metadata_holder_;
  ReplicaServer server_;
  StoreMaintainer maintainer_;
  CheckpointWriter checkpoint_writer_;
  ShardLoader shard_loader_;
  StopDetector stop_detector_;
  JobRunner runner_;

  // Only the control thread uses these.
  LeaderLink link_;
  bool is_handling_messages_ = false;
  DatasetProber dataset_prober_;
  LinkProber link_prober_;
  proto::ProbeErrors probe_errors_;
  Step earlier_run_step_ = 0;
  proto::WorkerInfo info_ = options_.info;
  Instant next_core_set_time_{};
  proto::Directive directive_;  // the latest full one
  uint64_t leader_term_ = 0;    // of the latest directive of any kind
  std::shared_ptr<RunState> run_;
  Instant last_heartbeat_time_{};
  uint64_t history_term_ = 0;  // of the latest leader that was sent the history
  Instant archive_exit_time_ = kNoDeadline;
  bool has_had_leader_in_shutdown_ = false;
  Instant leader_wait_deadline_ = kNoDeadline;
  bool is_archive_wait_limited_ = false;
  bool has_logged_exit_ = false;
};

Worker::Worker(WorkerOptions options, WorkerEnvironment environment)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(environment))) {}

Worker::~Worker() = default;

void Worker::request_shutdown() { implementation_->request_shutdown(); }

bool Worker::wait_for_shutdown(Instant deadline) { return implementation_->wait_for_shutdown(deadline); }

}  // namespace halograph
