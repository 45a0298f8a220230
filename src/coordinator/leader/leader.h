// One term of one leader: the control loop that owns the cluster state.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "coordinator/interfaces/coordinator_environment.h"
#include "coordinator/leader/cluster_state.h"
#include "coordinator/leader/control_watchdog.h"
#include "coordinator/leader/planner_pool.h"
#include "coordinator/leader/worker_sessions.h"

namespace halograph {

struct LayoutResult;

// Thread-safe. Other threads reach the state by queueing calls for the control thread, which runs a batch of
// them, reconciles, commits all changes at once and only then lets the results out.
class Leader : public std::enable_shared_from_this<Leader> {
 public:
  using StateFunction = std::function<void(ClusterState&)>;
  using StatePredicate = std::function<bool(const ClusterState&)>;

  // The references must outlive run_term and every call of call_with_state, and `environment` also
  // `planners`. Since `first_seen_term`, this process has seen the store with a leader, without a gap in
  // which it could have restarted.
  Leader(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
         ControlWatchdog& watchdog, PlannerPool& planners, uint64_t term,
         std::optional<uint64_t> first_seen_term);

  uint64_t get_term() const { return term_; }

  // Runs the control loop on the calling thread until the term ends or stop_term is called. An exception ends
  // the term too.
  void run_term();
  void stop_term();
  // Ends the term, and lets another coordinator win the election.
  void hand_over_term(std::string reason);

  // list_awaited_metadata_holders as of the latest periodic check. It does not block.
  Holders get_awaited_holders();

  // For the network's thread. They do not block.
  void post_heartbeat(const std::shared_ptr<Connection>& connection, proto::Heartbeat heartbeat);
  void post_close(const std::shared_ptr<Connection>& connection);

  // Runs `function` on the control thread, at once or, with `is_ready`, as soon as that holds or `deadline`
  // passes. Returns when its changes are committed, and rethrows its exception. Throws kUnavailable if the
  // term ends first.
  void call_with_state(StateFunction function, StatePredicate is_ready = nullptr, Instant deadline = {});

 private:
  class ProbeHandler;

  struct Call {
    StateFunction function;
    StatePredicate is_ready;
    Instant deadline;
    std::exception_ptr error;
    bool is_committed = false;
  };

  using Event = std::function<void()>;

  void post_event(Event event);
  void load_state();
  void run_iteration();
  std::vector<std::shared_ptr<Call>> run_ready_calls();
  void commit_transactions(const std::vector<std::vector<MetadataWrite>>& transactions);
  void start_layout_plans();
  void start_segment_plan(const Job& job);
  // Throws kUnavailable, which ends the term, unless this coordinator has already given way for the job.
  void resign_for_unreadable_dataset(const Job& job, const std::string& error);
  void apply_layout_result(Job& job, const LayoutResult& result);

  const CoordinatorEnvironment& environment_;
  ControlWatchdog& watchdog_;
  PlannerPool& planners_;
  const uint64_t term_;
  const std::optional<uint64_t> first_seen_term_;

  // Owned by the control thread.
  ClusterState state_;
  std::unique_ptr<WorkerSessions> sessions_;
  std::vector<std::shared_ptr<Call>> waiting_calls_;
  Instant next_check_time_;

  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> event_condition_;
  std::unique_ptr<ConditionVariable> commit_condition_;
  std::vector<Event> events_;
  Holders awaited_holders_;
  bool is_ended_ = false;
  bool is_loop_ended_ = false;
};

}  // namespace halograph
