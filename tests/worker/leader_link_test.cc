#include "worker/leader_link.h"

#include "tests/support/fake_network.h"
#include "tests/worker/worker_fixture.h"

namespace halograph {
namespace {

const ClusterConfig kTwoCoordinators = {
    .coordinators = {{.host = "leader", .control_port = 1}, {.host = "follower", .control_port = 1}}};

using namespace std::chrono_literals;

// Time passes only in sleep_for.
class ManualRuntime final : public Runtime {
 public:
  Instant get_time() override { return now_; }
  void sleep_for(Duration duration) override { now_ += duration; }
  std::unique_ptr<Thread> start_thread(const std::string& /*name*/, std::function<void()> /*body*/) override {
    return nullptr;
  }
  std::unique_ptr<ConditionVariable> make_condition_variable() override { return nullptr; }
  uint64_t generate_random_number() override { return 0; }

 private:
  Instant now_{1h};
};

class LeaderLinkTest : public testing::Test {
 protected:
  void run_seconds(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      link_.receive_directives();
      link_.send_heartbeat({}, [&](proto::Heartbeat& heartbeat) { heartbeat = inventory_; });
      runtime_.sleep_for(1s);
    }
  }

  ManualRuntime runtime_;
  FakeNetwork network_;
  proto::Heartbeat inventory_;
  LeaderLink link_{network_,
                   runtime_,
                   {.coordinators = {{.host = "coordinator", .control_port = 1}}},
                   /*failure_timeout=*/10s,
                   [] {}};
};

TEST_F(LeaderLinkTest, AddsNoLoadToACoordinatorThatIsSlowToAuthenticate) {
  run_seconds(1);
  FakeConnection& connection = *network_.connections.at(0);
  connection.phase = ConnectionPhase::kAuthenticating;
  run_seconds(60);
  EXPECT_EQ(network_.connections.size(), 1);
  EXPECT_EQ(connection.messages.size(), 1);
}

TEST_F(LeaderLinkTest, ReplacesASilentConnectionOnlyIfItsHostStopsAcknowledging) {
  run_seconds(60);
  ASSERT_EQ(network_.connections.size(), 1);
  network_.connections[0]->is_responsive = false;
  run_seconds(1);
  EXPECT_TRUE(network_.connections[0]->is_closed);
  EXPECT_EQ(network_.connections.size(), 2);
}

TEST_F(LeaderLinkTest, ASilentLeaderIsRecentForOneFailureTimeout) {
  run_seconds(1);
  EXPECT_FALSE(link_.has_recent_leader());
  proto::Directive directive;
  directive.set_leader_term(1);
  network_.last_handler->handle_message(network_.connections.at(0), directive.SerializeAsString());
  run_seconds(9);
  EXPECT_FALSE(link_.has_leader());
  EXPECT_TRUE(link_.has_recent_leader());
  run_seconds(1);
  EXPECT_FALSE(link_.has_recent_leader());
}

TEST_F(LeaderLinkTest, SendsAnInventoryAboveTheMessageLimitInFragments) {
  inventory_.add_stored_jobs()->add_pieces()->set_name(std::string(kMaxMessageBytes, 'x'));
  run_seconds(1);
  const std::shared_ptr<FakeConnection> connection = network_.connections.at(0);
  connection->messages.clear();
  proto::Directive request;
  request.set_request_inventory(true);
  network_.last_handler->handle_message(connection, request.SerializeAsString());
  run_seconds(1);
  Bytes fragments;
  for (const Bytes& message : connection->messages) {
    ASSERT_LE(message.size(), kMaxMessageBytes);
    proto::Heartbeat heartbeat;
    ASSERT_TRUE(heartbeat.ParseFromString(message));
    EXPECT_EQ(heartbeat.is_last_fragment(), &message == &connection->messages.back());
    fragments += heartbeat.fragment();
  }
  EXPECT_TRUE(fragments == inventory_.SerializeAsString());
}

TEST_F(LeaderLinkTest, AFailoverUsesAConnectionThatWasIdleUntilThen) {
  LeaderLink link(network_, runtime_, kTwoCoordinators, /*failure_timeout=*/10s, [] {});
  const auto receive_directive = [&](size_t coordinator_index, uint64_t term) {
    proto::Directive directive;
    directive.set_leader_term(term);
    network_.last_handler->handle_message(network_.connections.at(coordinator_index),
                                          directive.SerializeAsString());
    EXPECT_EQ(link.receive_directives().size(), 1);
    link.send_heartbeat({}, [](proto::Heartbeat& /*heartbeat*/) {});
    runtime_.sleep_for(1s);
  };
  link.receive_directives();
  for (int second = 0; second < 60; ++second) {
    receive_directive(0, /*term=*/1);
  }
  receive_directive(1, /*term=*/2);
  EXPECT_EQ(network_.connections.size(), 2);
  EXPECT_EQ(network_.connections[1]->messages.size(), 2);
}

// Follows the first of two coordinators.
class FailoverLinkTest : public testing::Test {
 protected:
  FailoverLinkTest() {
    link_.receive_directives();
    proto::Directive request;
    request.set_request_inventory(true);
    network_.last_handler->handle_message(network_.connections.at(0), request.SerializeAsString());
    receive_directive(0, /*term=*/1);
    run_link(500ms);
  }

  void receive_directive(size_t coordinator_index, uint64_t term) {
    proto::Directive directive;
    directive.set_leader_term(term);
    network_.last_handler->handle_message(network_.connections.at(coordinator_index),
                                          directive.SerializeAsString());
  }

  void run_link(Duration duration, const proto::Heartbeat& heartbeat = {}) {
    for (; duration > 0s; duration -= 500ms) {
      link_.receive_directives();
      link_.send_heartbeat(heartbeat, [](proto::Heartbeat& message) { message.set_has_inventory(true); });
      runtime_.sleep_for(500ms);
    }
  }

  ManualRuntime runtime_;
  FakeNetwork network_;
  LeaderLink link_{network_, runtime_, kTwoCoordinators, /*failure_timeout=*/10s, [] {}};
};

TEST_F(FailoverLinkTest, ASilentLeaderGetsFewHeartbeatsButEveryChangeOfTheInventory) {
  run_link(3s);
  std::vector<Bytes>& messages = network_.connections[0]->messages;
  messages.clear();
  run_link(10s);
  EXPECT_EQ(messages.size(), 5);
  messages.clear();
  proto::Heartbeat change;
  change.add_removed_job_ids("job");
  run_link(10s, change);
  EXPECT_EQ(messages.size(), 20);
}

TEST_F(FailoverLinkTest, AFormerLeaderKeepsItsConnectionAndNextGetsTheWholeInventory) {
  FakeConnection& connection = *network_.connections[0];
  for (int second = 0; second < 10; ++second) {
    connection.messages.clear();
    receive_directive(1, /*term=*/2);
    run_link(1s);
  }
  ASSERT_FALSE(connection.is_closed);
  EXPECT_TRUE(connection.messages.empty());
  receive_directive(0, /*term=*/3);
  run_link(500ms);
  proto::Heartbeat heartbeat;
  ASSERT_TRUE(heartbeat.ParseFromString(connection.messages.at(0)));
  EXPECT_TRUE(heartbeat.has_inventory());
}

TEST_F(FailoverLinkTest, ReplacesAnIdleConnectionThatAFirewallHasDropped) {
  network_.connections[1]->is_responsive = false;
  network_.last_handler->handle_close(network_.connections[0], CloseReason::kBroken);
  run_link(1500ms);
  EXPECT_TRUE(network_.connections[1]->is_closed);
}

using ErrorReportTest = WorkerFixture;

TEST_F(ErrorReportTest, AnErrorThatIsLongAndNotUtf8ReachesTheLeader) {
  run_open_hook_ = [] { throw Error(ErrorCode::kCorruption, "last read: \xe1" + std::string(6000, 'x')); };
  start_workers();
  start_generation();
  ASSERT_TRUE(wait_for_reports(
      [](const proto::RunReport& report) { return report.phase() == proto::RunReport::FAILED; }));
  const std::string error = get_heartbeat(0).run().error();
  ASSERT_LT(error.size(), 5000);
  EXPECT_THAT(error, testing::HasSubstr("last read: \ufffdx"));
}

}  // namespace
}  // namespace halograph
