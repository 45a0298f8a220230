#include "coordinator/coordinator.h"

#include "common/error.h"
#include "coordinator/api/router.h"
#include "coordinator/leader/leader.h"
#include "coordinator/leader/worker_registry.h"

namespace halograph {
namespace {

constexpr Duration kLeadershipPollInterval = std::chrono::milliseconds(20);

// Passes heartbeats to the present leader. A follower ignores them: a worker without a leader repeats its
// heartbeat to every coordinator.
class ControlHandler : public ConnectionHandler {
 public:
  std::shared_ptr<Leader> get_leader() {
    const std::lock_guard lock(mutex_);
    return leader_;
  }

  void set_leader(std::shared_ptr<Leader> leader) {
    const std::lock_guard lock(mutex_);
    leader_.swap(leader);
  }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    const std::shared_ptr<Leader> leader = get_leader();
    if (!leader) {
      return;
    }
    proto::Heartbeat heartbeat;
    if (!heartbeat.ParseFromString(message)) {
      throw_error(ErrorCode::kCorruption, "a control message of {} bytes is not a heartbeat", message.size());
    }
    validate_worker_info(heartbeat.worker());
    leader->post_heartbeat(connection, std::move(heartbeat));
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    if (const std::shared_ptr<Leader> leader = get_leader()) {
      leader->post_close(connection);
    }
  }

 private:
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
    control_thread_ = environment_.runtime.start_thread("control", [this] { run_terms(); });
  }

  ~ElectedCoordinator() override {
    environment_.network.set_service_handler(Service::kControl, nullptr);
    ElectedCoordinator::stop_leading();
  }

  void stop_leading() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
      stop_condition_->notify_all();
    }
    if (const std::shared_ptr<Leader> leader = control_handler_->get_leader()) {
      leader->stop_term();
    }
  }

  ApiResponse handle_request(const ApiRequest& request) override {
    return route_request(options_, environment_, control_handler_->get_leader(), request);
  }

 private:
  void run_terms() {
    uint64_t last_term = 0;
    // When this process last saw a leader, which shows that the store has been running.
    std::optional<Instant> leader_seen_time;
    while (!wait_for_stop(kLeadershipPollInterval)) {
      const std::optional<Leadership> leadership = environment_.store.get_leadership();
      const Instant now = environment_.runtime.get_time();
      if (leadership && !leadership->is_self) {
        leader_seen_time = now;
      } else if (leadership && leadership->term != last_term) {
        last_term = leadership->term;
        const bool is_continuous = leader_seen_time && convert_to_seconds(now - *leader_seen_time) <
                                                           options_.cluster.failure_timeout_seconds;
        run_term(last_term, is_continuous ? StoreTrust::kContinuous : StoreTrust::kUnknown);
        leader_seen_time = environment_.runtime.get_time();
      }
    }
  }

  void run_term(uint64_t term, StoreTrust trust) {
    const auto leader = std::make_shared<Leader>(options_.cluster, environment_, term, trust);
    control_handler_->set_leader(leader);
    if (wait_for_stop(Duration::zero())) {
      leader->stop_term();
    }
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
  const std::shared_ptr<ControlHandler> control_handler_ = std::make_shared<ControlHandler>();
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
