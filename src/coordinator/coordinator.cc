#include "coordinator/coordinator.h"

#include "common/background_loop.h"
#include "common/coordinator_registry.h"
#include "common/error.h"
#include "coordinator/api/router.h"
#include "coordinator/leader/leader.h"
#include "coordinator/leader/worker_registry.h"
#include "coordinator/reachability_monitor.h"
#include "coordinator/record_migration.h"
#include "coordinator/worker_connections.h"

namespace halograph {
namespace {

constexpr Duration kLeadershipPollInterval = std::chrono::milliseconds(20);
constexpr Duration kPermanentSuspension = std::chrono::years(1);

// Passes heartbeats to the present leader. A follower only counts their senders: a worker without a leader
// repeats its heartbeat to every coordinator.
class ControlHandler : public ConnectionHandler {
 public:
  ControlHandler(Runtime& runtime, const ClusterConfig& cluster)
      : registry_(cluster.registry),
        contacts_(runtime, convert_to_duration(cluster.failure_timeout_seconds)) {}

  ContactRecord& get_contacts() { return contacts_; }

  std::shared_ptr<Leader> get_leader() {
    const std::lock_guard lock(mutex_);
    return leader_;
  }

  void set_leader(const std::shared_ptr<Leader>& leader) {
    std::shared_ptr<Leader> previous_leader = leader;
    {
      const std::lock_guard lock(mutex_);
      leader_.swap(previous_leader);
    }
    if (leader) {
      // The leader answers a heartbeat without an inventory with a request for one.
      for (const std::shared_ptr<Connection>& connection : connections_.list_connections()) {
        leader->post_heartbeat(connection, {});
      }
    }
  }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    std::optional<proto::Heartbeat> complete_heartbeat = connections_.receive_message(connection, message);
    if (!complete_heartbeat) {
      return;
    }
    proto::Heartbeat& heartbeat = *complete_heartbeat;
    if (heartbeat.is_leader_query()) {
      connection->send_message(contacts_.get_status().SerializeAsString());
      return;
    }
    validate_worker_info(heartbeat.worker());
    contacts_.record_heartbeat(heartbeat.worker(), connection);
    // A follower answers too, because the worker may not know the leader's address.
    if (const uint64_t version = heartbeat.coordinator_table_version();
        registry_ && version > 0 && version < registry_->get_version()) {
      proto::Directive directive;
      directive.set_coordinator_table(format_coordinator_table(registry_->get_table()));
      connection->send_message(directive.SerializeAsString());
    }
    if (const std::shared_ptr<Leader> leader = get_leader()) {
      leader->post_heartbeat(connection, std::move(heartbeat));
    }
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    connections_.remove_connection(*connection);
    if (const std::shared_ptr<Leader> leader = get_leader()) {
      leader->post_close(connection);
    }
  }

 private:
  const std::shared_ptr<CoordinatorRegistry> registry_;
  ContactRecord contacts_;
  WorkerConnections connections_;
  std::mutex mutex_;
  std::shared_ptr<Leader> leader_;
};

class ElectedCoordinator : public Coordinator {
 public:
  ElectedCoordinator(CoordinatorOptions options, CoordinatorEnvironment environment)
      : options_(std::move(options)),
        environment_(std::move(environment)),
        stop_condition_(environment_.runtime.make_condition_variable()) {
    environment_.network.set_service_handler(Service::kControl, control_handler_);
    if (options_.cluster.coordinators.size() > 1) {
      watchdog_.start_watching(kWatchdogTimeout);
    }
    control_thread_ = environment_.runtime.start_thread("control", [this] { run_terms(); });
  }

  ~ElectedCoordinator() override {
    environment_.network.set_service_handler(Service::kControl, nullptr);
    stop_control_thread();
  }

  void stop_leading() override {
    environment_.store.suspend_campaigns(kPermanentSuspension);
    stop_control_thread();
  }

  ApiResponse handle_request(const ApiRequest& request) override {
    // The control thread of an ended term may be blocked, and would never answer.
    const std::optional<Leadership> leadership = environment_.store.get_leadership();
    return route_request(options_, environment_, dataset_tasks_,
                         leadership && leadership->is_self ? control_handler_->get_leader() : nullptr,
                         request);
  }

 private:
  void stop_control_thread() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
      stop_condition_->notify_all();
    }
    if (const std::shared_ptr<Leader> leader = control_handler_->get_leader()) {
      leader->stop_term();
    }
  }

  void run_terms() {
    uint64_t last_term = 0;
    // When this process last saw a leader, and the first term since which it has seen one without a long gap.
    Instant leader_seen_time;
    std::optional<uint64_t> first_seen_term;
    while (!wait_for_stop(kLeadershipPollInterval)) {
      watchdog_.record_progress();
      const std::optional<Leadership> leadership = environment_.store.get_leadership();
      if (convert_to_seconds(environment_.runtime.get_time() - leader_seen_time) >=
          options_.cluster.failure_timeout_seconds) {
        first_seen_term.reset();
      }
      if (!leadership) {
        continue;
      }
      if (leadership->is_self && leadership->term != last_term) {
        last_term = leadership->term;
        run_term(last_term, first_seen_term
                                ? std::optional(std::max(*first_seen_term, leadership->min_continuous_term))
                                : std::nullopt);
      }
      leader_seen_time = environment_.runtime.get_time();
      first_seen_term = first_seen_term.value_or(leadership->term);
    }
  }

  void run_term(uint64_t term, std::optional<uint64_t> first_seen_term) {
    const auto leader =
        std::make_shared<Leader>(options_, environment_, watchdog_, planners_, term, first_seen_term);
    control_handler_->set_leader(leader);
    if (wait_for_stop(Duration::zero())) {
      leader->stop_term();
    }
    BackgroundLoop migration_loop(environment_.runtime, "migration");
    migration_loop.start_loop([&] { return migrate_job_records(environment_, *leader); });
    leader->run_term();
    control_handler_->set_leader(nullptr);
  }

  bool wait_for_stop(Duration timeout) {
    const Instant deadline = environment_.runtime.get_time() + timeout;
    std::unique_lock lock(mutex_);
    return stop_condition_->wait_until(lock, deadline, [&] { return is_stopping_; });
  }

  const CoordinatorOptions options_;
  const CoordinatorEnvironment environment_;
  const std::shared_ptr<ControlHandler> control_handler_ =
      std::make_shared<ControlHandler>(environment_.runtime, options_.cluster);
  ReachabilityMonitor reachability_monitor_{
      options_.cluster, environment_, control_handler_->get_contacts(), [this] {
        const std::shared_ptr<Leader> leader = control_handler_->get_leader();
        return leader ? leader->get_awaited_holders() : Holders();
      }};
  PlannerPool planners_{environment_.runtime};
  DatasetTasks dataset_tasks_{environment_.runtime};
  ControlWatchdog watchdog_{environment_.runtime, environment_.store};
  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> stop_condition_;
  bool is_stopping_ = false;
  std::unique_ptr<Thread> control_thread_;
};

}  // namespace

std::unique_ptr<Coordinator> start_coordinator(CoordinatorOptions options,
                                               CoordinatorEnvironment environment) {
  return std::make_unique<ElectedCoordinator>(std::move(options), std::move(environment));
}

}  // namespace halograph
