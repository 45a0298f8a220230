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

TEST_F(LinkProgressTest, ProbesFollowAShortInterval) {
  PeerLink link(/*connects_first=*/true, now_, /*probe_interval=*/125ms);
  link.add_answered_connection(connection_, now_);
  link.set_awaited(true, now_);
  link.probe_if_silent(now_ + 125ms);
  EXPECT_EQ(connection_->messages.size(), 1);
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

TEST_F(MeshWaitTest, AReplayThatWaitsOnTheQuorumLaneHasNoWork) {
  const std::future<Bytes> message = start_receive(Lane::kQuorum);
  EXPECT_TRUE(wait_until([&] { return mesh_->is_waiting_for_messages(); }));
  // With a quorum thread, the same waiter says nothing about the training thread.
  mesh_->start_quorum_thread([](Transport&, Runtime&) {});
  EXPECT_FALSE(mesh_->is_waiting_for_messages());
  mesh_->abort_transport();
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
