#include <gmock/gmock.h>

#include "coordinator/leader/leader.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_sessions.h"
#include "coordinator/reachability_monitor.h"
#include "tests/coordinator/leader_fixture.h"
#include "tests/support/fake_network.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// A new leader, which none of the workers has joined.
class SlowLeaderTest : public LeaderTest {
 protected:
  SlowLeaderTest() {
    start_workers({"a", "b", "c", "d", "e", "f"});
    start_term();
    sessions_ = std::make_unique<WorkerSessions>(state_, [this](const proto::WorkerInfo& worker) {
      ++probe_counts_[worker.name()];
      return open_probes_[worker.name()] = std::make_shared<FakeConnection>();
    });
  }

  void join_worker(const std::string& name) {
    connections_[name] = std::make_shared<FakeConnection>();
    sessions_->handle_heartbeat(connections_[name], heartbeats_.at(name));
  }

  // The workers that have joined send heartbeats, and every process listens.
  void run_checks(Duration duration, Duration input_delay = {}) {
    for (const Instant end_time = state_.now + duration; state_.now < end_time;) {
      state_.now += 100ms;
      for (const auto& [name, connection] : connections_) {
        sessions_->handle_heartbeat(connection, heartbeats_.at(name));
      }
      for (const auto& [name, probe] : std::exchange(open_probes_, {})) {
        sessions_->handle_probe_close(name, probe, CloseReason::kBroken);
      }
      sessions_->check_failures(input_delay);
    }
  }

  std::string list_lost_workers() const {
    std::string names;
    for (const auto& [name, worker] : state_.workers) {
      names += worker.was_lost_in_term ? name : "";
    }
    return names;
  }

  std::map<std::string, std::shared_ptr<Connection>> connections_;
  std::map<std::string, std::shared_ptr<Connection>> open_probes_;
  std::map<std::string, int> probe_counts_;
  std::unique_ptr<WorkerSessions> sessions_;
};

TEST_F(SlowLeaderTest, LosesNoWorkerWhileOthersAreStillJoining) {
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    join_worker(name);
    run_checks(4s);
  }
  EXPECT_EQ(list_lost_workers(), "");
  run_checks(1s);
  EXPECT_EQ(list_lost_workers(), "f");
}

TEST_F(SlowLeaderTest, AWorkerThatKeepsReconnectingDelaysNoEviction) {
  for (int second = 0; second < 10; ++second) {
    join_worker("a");
    run_checks(1s);
  }
  EXPECT_EQ(list_lost_workers(), "bcdef");
}

TEST_F(SlowLeaderTest, UnreadInputIsNoSilence) {
  join_worker("a");
  join_worker("b");
  connections_.erase("b");
  run_checks(17s, /*input_delay=*/8s);
  EXPECT_EQ(list_lost_workers(), "");
  run_checks(1s, /*input_delay=*/8s);
  EXPECT_EQ(list_lost_workers(), "b");
}

TEST_F(SlowLeaderTest, WaitsABoundedTimeForWorkersThatItIsTooSlowToAccept) {
  join_worker("a");
  run_checks(120s, /*input_delay=*/2s);
  EXPECT_EQ(list_lost_workers(), "");
  run_checks(7s, /*input_delay=*/2s);
  EXPECT_EQ(list_lost_workers(), "bcdef");
}

TEST_F(SlowLeaderTest, ProbesOfAListeningWorkerBackOff) {
  run_checks(9s);
  EXPECT_THAT(probe_counts_.at("a"), testing::AllOf(testing::Ge(5), testing::Le(10)));
}

// Worker "f" is silent. In every second, the first `lossy_count` others need a retransmission.
class LossyLeaderTest : public SlowLeaderTest {
 protected:
  LossyLeaderTest() {
    for (const auto& [name, heartbeat] : heartbeats_) {
      join_worker(name);
    }
    silent_connection_ = std::static_pointer_cast<FakeConnection>(connections_.extract("f").mapped());
    silent_connection_->is_responsive = false;
  }

  FakeConnection& get_connection(const std::string& name) {
    return static_cast<FakeConnection&>(*connections_.at(name));
  }

  void run_with_losses(int second_count, int lossy_count) {
    for (int half_second = 0; half_second < 2 * second_count; ++half_second) {
      for (int index = 0; index < lossy_count; ++index) {
        get_connection(std::string(1, "abcde"[index])).has_timed_out = half_second % 2 == 0;
      }
      run_checks(500ms);
    }
  }

  std::shared_ptr<FakeConnection> silent_connection_;
};

TEST_F(LossyLeaderTest, AwaitsASilentWorkerUntilTheLossesHaveEnded) {
  run_with_losses(40, /*lossy_count=*/3);
  run_checks(9s);
  EXPECT_EQ(list_lost_workers(), "");
  run_checks(1s);
  EXPECT_EQ(list_lost_workers(), "f");
}

TEST_F(LossyLeaderTest, LastingLossesDelayAnEvictionByABoundedTime) {
  run_with_losses(121, /*lossy_count=*/3);
  EXPECT_EQ(list_lost_workers(), "f");
}

TEST_F(LossyLeaderTest, ProgressNamesTheDelayedEviction) {
  for (const auto& [name, heartbeat] : heartbeats_) {
    send_heartbeat(name);
  }
  submit_job(6);
  for (const auto& [name, connection] : connections_) {
    edit_run(name);
  }
  run_with_losses(20, /*lossy_count=*/3);
  const nlohmann::json progress = get_progress();
  EXPECT_THAT(progress["reason"].get<std::string>(),
              testing::HasSubstr("worker f, for longer than usual because"));
  ASSERT_EQ(progress["max_wait_seconds"], 100);
  run_with_losses(99, /*lossy_count=*/3);
  EXPECT_EQ(list_lost_workers(), "");
  run_with_losses(1, /*lossy_count=*/3);
  EXPECT_EQ(list_lost_workers(), "f");
}

TEST_F(LossyLeaderTest, TheLossesOfAFewWorkersDelayNoEviction) {
  run_with_losses(11, /*lossy_count=*/2);
  EXPECT_EQ(list_lost_workers(), "f");
}

TEST_F(LossyLeaderTest, LossesDoNotExplainTheSilenceOfAWorkerWhoseHostResponds) {
  silent_connection_->is_responsive = true;
  run_with_losses(11, /*lossy_count=*/5);
  EXPECT_EQ(list_lost_workers(), "f");
}

TEST_F(LossyLeaderTest, ExcludesAWorkerThatReceivesNothingOnlyAfterTheLosses) {
  get_connection("e").has_timed_out = true;
  run_with_losses(40, /*lossy_count=*/3);
  EXPECT_EQ(get_exclusion_reason(state_.workers.at("e")), "");
  run_checks(10s);
  EXPECT_THAT(get_exclusion_reason(state_.workers.at("e")), testing::HasSubstr("MTU"));
}

// Returns how many of the directives on `connection` have the field.
int count_directives(const Connection& connection, bool (proto::Directive::*has_field)() const) {
  int count = 0;
  for (const Bytes& message : dynamic_cast<const FakeConnection&>(connection).messages) {
    proto::Directive directive;
    count += directive.ParseFromString(message) && (directive.*has_field)() ? 1 : 0;
  }
  return count;
}

TEST_F(SlowLeaderTest, AConnectionCarriesEachAssignmentAndMetadataUpdateOnce) {
  for (const auto& [name, heartbeat] : heartbeats_) {
    send_heartbeat(name);
    join_worker(name);
  }
  submit_job(6);
  advance_seconds(1);
  blocked_holders_ = {"a"};
  mark_job_changed(state_, get_job());
  commit_changes();
  for (int connection_index = 0; connection_index < 2; ++connection_index) {
    join_worker("a");
    for (int change = 0; change < 3; ++change) {
      ++get_job().checkpoint_cost_seconds;
      mark_members_outdated(state_, get_job());
      sessions_->send_metadata_directives();
      sessions_->send_changed_directives();
    }
    EXPECT_EQ(count_directives(*connections_.at("a"), &proto::Directive::has_assignment), 1);
    EXPECT_EQ(count_directives(*connections_.at("a"), &proto::Directive::has_metadata_update), 1);
  }
}

TEST_F(SlowLeaderTest, LargeAssignmentsAreSentInSeveralIterations) {
  state_.config.dataset_roots = {std::string(3 << 20, 'x')};
  for (const auto& [name, heartbeat] : heartbeats_) {
    send_heartbeat(name);
    join_worker(name);
  }
  submit_job(6);
  for (const int expected_count : {2, 4, 6}) {
    sessions_->send_changed_directives();
    sessions_->send_periodic_directives();
    int count = 0;
    for (const auto& [name, connection] : connections_) {
      count += count_directives(*connection, &proto::Directive::has_assignment);
    }
    EXPECT_EQ(count, expected_count);
  }
}

TEST_F(SlowLeaderTest, TheEndOfATermClosesNoConnection) {
  join_worker("a");
  sessions_->send_changed_directives();
  sessions_.reset();
  const auto& connection = dynamic_cast<const FakeConnection&>(*connections_.at("a"));
  EXPECT_FALSE(connection.is_closed);
  proto::Directive directive;
  ASSERT_TRUE(directive.ParseFromString(connection.messages.back()));
  EXPECT_EQ(directive.leader_term(), 0);
}

proto::FollowerStatus make_status(int first_worker_index, int worker_count) {
  ContactRecord contacts(get_system_runtime(), /*failure_timeout=*/1h);
  for (int index = first_worker_index; index < first_worker_index + worker_count; ++index) {
    proto::WorkerInfo worker;
    worker.set_name(std::to_string(index));
    worker.set_machine(worker.name());
    contacts.record_heartbeat(worker, std::make_shared<FakeConnection>());
  }
  return contacts.get_status();
}

TEST(ReachabilityTest, OnlyWorkersThatMissTheLeaderCountForAFollower) {
  EXPECT_FALSE(is_more_reachable(make_status(0, 1000), /*leader=*/make_status(0, 999)));
  EXPECT_TRUE(is_more_reachable(make_status(0, 1000), /*leader=*/make_status(0, 499)));
  EXPECT_TRUE(is_more_reachable(make_status(2, 3), /*leader=*/make_status(0, 2)));
}

TEST(ReachabilityTest, OneAwaitedHolderThatMissesTheLeaderCountsForAFollower) {
  const proto::FollowerStatus leader = make_status(0, 10);
  EXPECT_TRUE(is_more_reachable(make_status(9, 2), leader, {{"10", "10"}}));
  EXPECT_FALSE(is_more_reachable(make_status(9, 2), leader, {{"9", "9"}, {"11", "11"}}));
}

struct LeadingStore final : MetadataStore {
  std::optional<Leadership> get_leadership() override {
    handle_poll();
    return Leadership{.term = 1, .leader_name = "leader", .is_self = true};
  }
  void resign_leadership(uint64_t /*term*/) override { has_resigned = true; }
  void suspend_campaigns(Duration /*duration*/) override {}
  bool confirm_leadership(uint64_t /*term*/) override { return true; }
  std::map<std::string, Bytes> read_prefix(const std::string& /*prefix*/) override { return {}; }
  bool commit_writes(uint64_t /*term*/, const std::vector<MetadataWrite>& /*writes*/) override {
    ++commit_count;
    return true;
  }

  std::function<void()> handle_poll;
  std::atomic<bool> has_resigned = false;
  std::atomic<int> commit_count = 0;
};

// The monitor of a leader with one follower, which ten workers reach.
class MonitorTest : public testing::Test {
 protected:
  MonitorTest() {
    cluster_.failure_timeout_seconds = 0.2;
    cluster_.coordinators.emplace_back().name = "follower";
    network_.get_input_delay = [this] { return input_delay_.load(); };
    store_.handle_poll = [this] {
      proto::FollowerStatus status = make_status(0, 10);
      status.set_min_continuous_term(min_continuous_term_);
      if (check_count_++ > 0) {
        network_.last_handler->handle_message(network_.connections.back(), status.SerializeAsString());
      }
    };
    monitor_.emplace(cluster_, environment_, contacts_, [] { return Holders(); });
  }

  // These checks span two failure timeouts.
  bool wait_for_checks() {
    return wait_until([this] { return check_count_ > 40; });
  }

  ClusterConfig cluster_;
  std::atomic<Duration> input_delay_{1s};
  std::atomic<uint64_t> min_continuous_term_ = 1;
  std::atomic<int> check_count_ = 0;
  FakeNetwork network_;
  LeadingStore store_;
  const CoordinatorEnvironment environment_{get_system_runtime(), network_, store_};
  ContactRecord contacts_{get_system_runtime(), /*failure_timeout=*/1h};
  std::optional<ReachabilityMonitor> monitor_;
};

TEST_F(MonitorTest, ALeaderWithUnreadInputDoesNotJudgeItsControlPort) {
  ASSERT_TRUE(wait_for_checks());
  EXPECT_FALSE(store_.has_resigned);
  input_delay_ = Duration{};
  EXPECT_TRUE(wait_until([&] { return store_.has_resigned.load(); }));
}

TEST_F(MonitorTest, IdleLeaderCommitsOnlyForAFollowerThatHasSeenNoCommit) {
  ASSERT_TRUE(wait_for_checks());
  EXPECT_EQ(store_.commit_count, 0);
  min_continuous_term_ = 2;
  EXPECT_TRUE(wait_until([&] { return store_.commit_count > 0; }));
}

struct ManualClockRuntime final : Runtime {
  Instant get_time() override { return time; }
  void sleep_for(Duration duration) override { time += duration; }
  std::unique_ptr<Thread> start_thread(const std::string& name, std::function<void()> body) override {
    return get_system_runtime().start_thread(name, std::move(body));
  }
  std::unique_ptr<ConditionVariable> make_condition_variable() override {
    return get_system_runtime().make_condition_variable();
  }
  uint64_t generate_random_number() override { return 1; }

  Instant time = get_system_runtime().get_time();
};

TEST(ReachabilityTest, WorkerCountsWhileItsInventoryArrives) {
  ManualClockRuntime runtime;
  ContactRecord contacts(runtime, /*failure_timeout=*/10s);
  const auto connection = std::make_shared<FakeConnection>();
  contacts.record_heartbeat({}, connection);
  runtime.sleep_for(6s);
  ++connection->received_byte_count;
  EXPECT_EQ(contacts.get_status().worker_count(), 1);
  runtime.sleep_for(6s);
  EXPECT_EQ(contacts.get_status().worker_count(), 0);
}

// A holder gets one part of its copy per iteration.
TEST(LeaderLoopTest, ChecksThatOutlastTheirIntervalAreNotPartOfEveryIteration) {
  ManualClockRuntime runtime;
  int check_count = 0;
  FakeNetwork network;
  network.get_input_delay = [&] {
    ++check_count;
    runtime.sleep_for(1s);
    return Duration{};
  };
  LeadingStore store;
  const CoordinatorEnvironment environment{.runtime = runtime,
                                           .network = network,
                                           .store = store,
                                           .get_wall_time = [] { return 0.0; },
                                           .get_holder_list = [] { return proto::HolderList(); }};
  ControlWatchdog watchdog(get_system_runtime(), store);
  PlannerPool planners(get_system_runtime());
  const auto leader =
      std::make_shared<Leader>(CoordinatorOptions{}, environment, watchdog, planners, 1, std::nullopt);
  int iteration_count = 0;
  store.handle_poll = [&] {
    ++iteration_count < 20 ? leader->post_close(std::make_shared<FakeConnection>()) : leader->stop_term();
  };

  leader->run_term();

  EXPECT_EQ(iteration_count, 20);
  EXPECT_EQ(check_count, 1);
}

}  // namespace
}  // namespace halograph
