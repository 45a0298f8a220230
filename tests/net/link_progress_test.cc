#include <future>

#include "net/peer_link.h"
#include "net/peer_mesh.h"
#include "tests/net/network_fixture.h"
#include "tests/support/fake_network.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

class LinkProgressTest : public testing::Test {
 protected:
  LinkProgressTest() {
    link_.add_answered_connection(connection_, now_);
    link_.set_awaited(true, now_);
  }

  void receive_bytes_for_a_second(uint64_t byte_count) {
    connection_->received_byte_count += byte_count;
    link_.record_partial_frames(now_ += 1s);
  }

  void replace_connection() {
    connection_ = std::make_shared<FakeConnection>();
    link_.add_unanswered_connection(connection_, now_);
    link_.add_answered_connection(connection_, now_);
  }

  Instant now_{};
  PeerLink link_{/*connects_first=*/true, now_};
  std::shared_ptr<FakeConnection> connection_ = std::make_shared<FakeConnection>();
};

TEST_F(LinkProgressTest, ASlowChunkIsNoSilenceAtEitherEnd) {
  const auto sender_connection = std::make_shared<FakeConnection>();
  PeerLink sender(/*connects_first=*/false, now_);
  sender.add_answered_connection(sender_connection, now_);
  sender.set_awaited(true, now_);
  for (int second = 0; second < 100; ++second) {
    receive_bytes_for_a_second(1000);
    for (const Bytes& frame : std::exchange(connection_->messages, {})) {
      sender.receive_frame(sender_connection, frame, now_);
    }
    for (const PeerLink* link : {&link_, &sender}) {
      ASSERT_EQ(link->get_silence(now_), 0s);
      ASSERT_EQ(link->get_connect_time(), now_ + 3s);
    }
  }
}

// As on a path that drops large packets.
TEST_F(LinkProgressTest, ConnectionsThatRepeatTheSameBytesAreNoProgress) {
  receive_bytes_for_a_second(1000);
  for (int second = 0; second < 20; ++second) {
    replace_connection();
    receive_bytes_for_a_second(1000);
  }
  EXPECT_EQ(link_.get_silence(now_), 20s);
  EXPECT_EQ(link_.get_opening_count(), 1);
  EXPECT_EQ(link_.get_connect_time(), now_ + 3s);
  receive_bytes_for_a_second(1);
  EXPECT_EQ(link_.get_silence(now_), 0s);
  EXPECT_EQ(link_.get_opening_count(), 2);
}

TEST_F(LinkProgressTest, AReplacedConnectionStopsSendingItsCopies) {
  link_.send_message(0, "rows", now_);
  const std::shared_ptr<FakeConnection> old_connection = connection_;
  replace_connection();
  EXPECT_TRUE(old_connection->is_closed);
  EXPECT_FALSE(connection_->is_closed);
  EXPECT_EQ(connection_->messages, old_connection->messages);
}

TEST_F(LinkProgressTest, AnAttemptThatWaitsForABusyPeerIsRepeatedLater) {
  PeerLink link(/*connects_first=*/true, now_);
  link.add_unanswered_connection(connection_, now_);
  link.set_awaited(true, now_);
  EXPECT_EQ(link.get_connect_time(), now_ + 5s);
  connection_->is_responsive = false;
  EXPECT_EQ(link.get_connect_time(), now_ + 1s);
}

TEST_F(LinkProgressTest, AnAttemptThatWaitsForABusyPeerIsRepeatedOnlyOnce) {
  PeerLink link(/*connects_first=*/true, now_);
  link.add_unanswered_connection(std::make_shared<FakeConnection>(), now_);
  link.add_unanswered_connection(connection_, now_);
  link.set_awaited(true, now_);
  EXPECT_EQ(link.get_connect_time(), kNoDeadline);
}

// Runs no thread by itself. A wait advances the time to its deadline, and throws beyond `end_time`.
struct SingleThreadRuntime final : Runtime {
  struct Condition final : ConditionVariable {
    explicit Condition(SingleThreadRuntime& runtime) : runtime(runtime) {}
    void notify_all() override {}
    bool wait_for_notification(std::unique_lock<std::mutex>& /*lock*/, Instant deadline) override {
      runtime.sleep_for(deadline == kNoDeadline ? 1ms : deadline - runtime.now);
      return false;
    }

    SingleThreadRuntime& runtime;
  };

  Instant get_time() override { return now; }
  void sleep_for(Duration duration) override {
    now += duration;
    if (now > end_time) {
      throw Error(ErrorCode::kAborted, "end_time has passed");
    }
  }
  std::unique_ptr<Thread> start_thread(const std::string& /*name*/, std::function<void()> body) override {
    run_thread = std::move(body);
    return nullptr;
  }
  std::unique_ptr<ConditionVariable> make_condition_variable() override {
    return std::make_unique<Condition>(*this);
  }
  uint64_t generate_random_number() override { return 0; }

  Instant now{};
  Instant end_time{};
  std::function<void()> run_thread;
};

TEST(MeshProbeTest, AShortFailureTimeoutShortensTheProbeInterval) {
  SingleThreadRuntime runtime;
  FakeNetwork network;
  ConnectionPool pool(network);
  const auto mesh =
      make_peer_mesh(pool, runtime, {"job", 1, 1, {"127.0.0.1:2", "127.0.0.1:1"}, /*failure_timeout=*/500ms});
  mesh->post_receive({.peer = 0}, [](const Bytes& /*message*/) {});
  const std::shared_ptr<FakeConnection> connection = network.connections.at(0);
  network.last_handler->handle_message(connection,
                                       encode_mesh_header({"job", 1, /*sender=*/0, /*receiver=*/1}));
  connection->messages.clear();
  // The link stays awaited.
  EXPECT_THROW(mesh->wait_for_receives({.peer = 0}, [] { return false; }), Error);
  runtime.end_time += 250ms;
  EXPECT_THROW(runtime.run_thread(), Error);
  EXPECT_EQ(connection->messages.size(), 1);
}

// Partition 0 connects first to partition 2, and waits for the attempt of partition 1.
class BusyMeshTest : public testing::Test {
 protected:
  void request_link(PartitionId peer) {
    mesh_->post_receive({.peer = peer}, [](const Bytes& /*message*/) {});
  }

  void answer_first_attempt() {
    network_.last_handler->handle_message(network_.connections.at(0),
                                          encode_mesh_header({"job", 1, /*sender=*/2, /*receiver=*/0}));
  }

  void run_maintenance(Duration duration) {
    runtime_.end_time += duration;
    EXPECT_THROW(runtime_.run_thread(), Error);
  }

  SingleThreadRuntime runtime_;
  FakeNetwork network_;
  ConnectionPool pool_{network_};
  std::unique_ptr<PeerMesh> mesh_ = make_peer_mesh(
      pool_, runtime_, {"job", 1, 0, {"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, /*failure_timeout=*/10s});
};

TEST_F(BusyMeshTest, DoesNotDuplicateThePeersAttemptWhileHandshakesAreSlow) {
  request_link(2);
  run_maintenance(2s);
  answer_first_attempt();
  request_link(1);
  run_maintenance(4s);
  EXPECT_EQ(network_.connections.size(), 1);
  run_maintenance(2s);
  EXPECT_EQ(network_.connections.size(), 2);
}

TEST_F(BusyMeshTest, ReplacesTheConnectionToARespondingHostOnlyShortlyBeforeTheTimeout) {
  request_link(2);
  answer_first_attempt();
  EXPECT_THROW(mesh_->wait_for_receives({.peer = 2}, [] { return false; }), Error);
  run_maintenance(7s);
  EXPECT_EQ(network_.connections.size(), 1);
  run_maintenance(1s);
  EXPECT_EQ(network_.connections.size(), 2);
}

class StalledLinkTest : public BusyMeshTest {
 protected:
  StalledLinkTest() {
    mesh_->send_message(2, Lane::kRows, 0, "rows", TrafficClass::kBoundary);
    answer_first_attempt();
    get_first_connection().has_timed_out = true;
    get_first_connection().is_responsive = false;
  }

  FakeConnection& get_first_connection() const { return *network_.connections.at(0); }
};

TEST_F(StalledLinkTest, ResendsOnANewConnectionWithoutBeingAwaited) {
  run_maintenance(2500ms);
  EXPECT_EQ(network_.connections.size(), 1);
  run_maintenance(1s);
  ASSERT_EQ(network_.connections.size(), 2);
  network_.last_handler->handle_message(network_.connections[1],
                                        encode_mesh_header({"job", 1, /*sender=*/2, /*receiver=*/0}));
  EXPECT_EQ(network_.connections[1]->messages, get_first_connection().messages);
  run_maintenance(20s);
  EXPECT_EQ(network_.connections.size(), 2);
}

TEST_F(StalledLinkTest, ReplacesItsPendingAttemptEverySecond) {
  run_maintenance(3s);
  for (size_t attempt_count = 1; attempt_count < 20; ++attempt_count) {
    ASSERT_EQ(network_.connections.size(), 1 + attempt_count);
    const std::shared_ptr<FakeConnection> attempt = network_.connections.back();
    attempt->phase = ConnectionPhase::kConnecting;
    attempt->is_responsive = false;
    run_maintenance(1s);
    EXPECT_TRUE(attempt->is_closed);
  }
  EXPECT_FALSE(get_first_connection().is_closed);
}

TEST_F(StalledLinkTest, KeepsALossyConnectionWhoseHostResponds) {
  get_first_connection().is_responsive = true;
  run_maintenance(20s);
  EXPECT_EQ(network_.connections.size(), 1);
}

class MeshWaitTest : public NetworkFixture {
 protected:
  std::future<Bytes> start_receive(Lane lane) {
    return std::async(std::launch::async, [this, lane] { return mesh_->receive_message(0, lane, 0); });
  }

  std::unique_ptr<Network> network_ = make_network();
  ConnectionPool pool_{*network_};
  std::unique_ptr<PeerMesh> mesh_ =
      make_peer_mesh(pool_, get_system_runtime(), {"job", 1, 0, {network_->get_address()}});
};

TEST_F(MeshWaitTest, ReportsAWaitingReceiverUntilItIsAborted) {
  std::future<Bytes> message = start_receive(Lane::kRows);
  EXPECT_TRUE(wait_until([&] { return mesh_->is_waiting_for_messages(); }));
  mesh_->abort_transport();
  EXPECT_FALSE(mesh_->is_waiting_for_messages());
  EXPECT_THROW(message.get(), Error);
}

TEST_F(MeshWaitTest, CountsTheBlockedTimeUntilAMessageArrives) {
  std::future<Bytes> message = start_receive(Lane::kRows);
  EXPECT_TRUE(wait_until([&] { return mesh_->get_statistics().blocked_time > 300ms; }));
  mesh_->send_message(0, Lane::kRows, 0, "rows", TrafficClass::kBoundary);
  EXPECT_EQ(message.get(), "rows");
  EXPECT_TRUE(wait_until([&] { return mesh_->get_statistics().blocked_time == 0s; }));
}

}  // namespace
}  // namespace halograph
