#include "net/peer_mesh.h"

#include <climits>
#include <future>
#include <thread>

#include "common/checksum.h"
#include "common/random.h"
#include "net/peer_link.h"
#include "tests/net/disconnecting_network.h"
#include "tests/net/network_fixture.h"
#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

class PeerMeshTest : public NetworkFixture {
 protected:
  std::unique_ptr<PeerMesh> make_mesh(PartitionId partition, Generation generation = 1) {
    if (!pools_[partition]) {
      pools_[partition].emplace(*networks_[partition]);
    }
    return make_peer_mesh(
        *pools_[partition], get_system_runtime(),
        {"job", generation, partition, {networks_[0]->get_address(), networks_[1]->get_address()}});
  }

  void wrap_networks(int disconnect_period = INT_MAX) {
    for (auto& network : networks_) {
      network = std::make_unique<DisconnectingNetwork>(std::move(network), disconnect_period);
    }
  }

  DisconnectingNetwork& get_wrapped_network(PartitionId partition) {
    return static_cast<DisconnectingNetwork&>(*networks_[partition]);
  }

  int count_opened_connections() {
    return get_wrapped_network(0).get_opened_connection_count() +
           get_wrapped_network(1).get_opened_connection_count();
  }

  std::array<std::unique_ptr<Network>, 2> networks_ = {make_network(), make_network()};
  std::array<std::optional<ConnectionPool>, 2> pools_;
};

TEST_F(PeerMeshTest, DeliversEachMessageOnceAndInOrderAcrossDisconnects) {
  wrap_networks(/*disconnect_period=*/37);
  const auto make_message = [](PartitionId sender, int index) {
    return std::to_string(index) + Bytes(hash_keys(sender, index) % (index % 20 == 0 ? 900'000 : 100), 'x');
  };
  const std::array meshes = {make_mesh(0), make_mesh(1)};
  const auto exchange_messages = [&](PartitionId partition) {
    for (int index = 0; index < 300; index += 2) {
      for (const int tag : {0, 1}) {
        meshes[partition]->send_message(1 - partition, Lane::kRows, tag, make_message(partition, index + tag),
                                        TrafficClass::kBoundary);
      }
      for (const int tag : {1, 0}) {
        EXPECT_TRUE(meshes[partition]->receive_message(1 - partition, Lane::kRows, tag) ==
                    make_message(1 - partition, index + tag));
      }
    }
  };
  const std::jthread peer(exchange_messages, 1);
  exchange_messages(0);
  EXPECT_GE(get_wrapped_network(0).get_disconnect_count(), 8);
}

TEST_F(PeerMeshTest, FencesAnotherGenerationAndReportsItsPeerAsUnreachable) {
  const auto old_mesh = make_mesh(0, 1);
  const auto new_mesh = make_mesh(1, 2);
  old_mesh->send_message(1, Lane::kReduction, 0, "old gradient", TrafficClass::kAllReduce);
  auto receive =
      std::async(std::launch::async, [&] { return new_mesh->receive_message(0, Lane::kReduction, 0); });
  while (new_mesh->get_unreachable_peers(1500ms).empty()) {
    ASSERT_EQ(receive.wait_for(50ms), std::future_status::timeout);
  }
  EXPECT_THAT(new_mesh->get_unreachable_peers(1s), testing::ElementsAre(0));
  EXPECT_GE(new_mesh->get_statistics().wait_time, 1500ms);
  new_mesh->abort_transport();
  EXPECT_THAT([&] { receive.get(); }, throws_error(ErrorCode::kAborted, "partition 0"));
}

TEST_F(PeerMeshTest, DeliversToAPeerThatStartsLater) {
  const auto sender = make_mesh(0);
  sender->send_message(1, Lane::kRows, 3, "rows", TrafficClass::kBoundary);
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(make_mesh(1)->receive_message(0, Lane::kRows, 3), "rows");
  EXPECT_EQ(sender->get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kBoundary)], 4 + 12 + 4);
}

TEST_F(PeerMeshTest, LaterGenerationsReuseTheConnectionAndReceiveNoEarlierMessage) {
  wrap_networks();
  constexpr Generation kGenerationCount = 20;
  std::array meshes = {make_mesh(0), make_mesh(1)};
  for (Generation generation = 1; generation <= kGenerationCount; ++generation) {
    const Bytes text = std::to_string(generation);
    for (const PartitionId sender : {0, 1}) {
      meshes[sender]->send_message(1 - sender, Lane::kRows, 0, text, TrafficClass::kBoundary);
    }
    for (const PartitionId receiver : {0, 1}) {
      EXPECT_EQ(meshes[receiver]->receive_message(1 - receiver, Lane::kRows, 0), text);
    }
    // The partition that restarts last goes on sending on the shared connection.
    const PartitionId first = generation % 2;
    meshes[first].reset();
    meshes[first] = make_mesh(first, generation + 1);
    const int message_count = get_wrapped_network(first).get_message_count();
    meshes[1 - first]->send_message(first, Lane::kRows, 0, "fenced", TrafficClass::kBoundary);
    if (generation % 3 == 0) {
      ASSERT_TRUE(wait_until([&] { return get_wrapped_network(first).get_message_count() > message_count; }));
    }
    meshes[1 - first].reset();
    meshes[1 - first] = make_mesh(1 - first, generation + 1);
  }
  // A slow machine may add a connection whenever an answer takes a second.
  EXPECT_LT(count_opened_connections(), kGenerationCount / 2);
}

TEST_F(PeerMeshTest, RunsAPostedReceiveWhileWaitingForAnotherQueue) {
  const std::array meshes = {make_mesh(0), make_mesh(1)};
  meshes[0]->post_receive({1, Lane::kRows, 5}, [&](const Bytes& message) {
    meshes[0]->send_message(1, Lane::kRows, 5, "forwarded " + message, TrafficClass::kBoundary);
  });
  const std::jthread peer([&] {
    meshes[1]->send_message(0, Lane::kRows, 5, "rows", TrafficClass::kBoundary);
    meshes[1]->send_message(0, Lane::kReduction, 0, meshes[1]->receive_message(0, Lane::kRows, 5),
                            TrafficClass::kAllReduce);
  });
  EXPECT_EQ(meshes[0]->receive_message(1, Lane::kReduction, 0), "forwarded rows");
}

class RecordingConnection final : public Connection {
 public:
  void send_message(SharedMessage message) override { frames.push_back(message.copy_bytes()); }
  void close_connection() override {}
  uint64_t get_sent_byte_count() const override { return 0; }

  std::vector<Bytes> frames;
};

class PeerLinkTest : public testing::Test {
 protected:
  PeerLinkTest() {
    for (const int end : {0, 1}) {
      links_[end].add_answered_connection(connections_[end], kStart);
    }
  }

  PeerLink::Delivery deliver_last_frame(int sender, Duration time) {
    return links_[1 - sender].receive_frame(connections_[1 - sender], connections_[sender]->frames.back(),
                                            kStart + time);
  }

  static constexpr Instant kStart{};
  std::array<PeerLink, 2> links_ = {PeerLink(true, kStart), PeerLink(false, kStart)};
  std::array<std::shared_ptr<RecordingConnection>, 2> connections_ = {
      std::make_shared<RecordingConnection>(), std::make_shared<RecordingConnection>()};
};

TEST_F(PeerLinkTest, RoundTripTimeExcludesThePeersComputation) {
  links_[0].send_message(0, "request", kStart);
  deliver_last_frame(0, 2ms);
  links_[1].send_message(0, "reply", kStart + 500ms);
  EXPECT_EQ(deliver_last_frame(1, 503ms).round_trip_time, 5ms);
}

TEST_F(PeerLinkTest, APeerThatAnswersProbesIsNotSilent) {
  links_[0].set_awaited(true, kStart);
  EXPECT_EQ(links_[0].get_connect_time(), kStart + 3s);
  links_[0].probe_if_silent(kStart + 2s);
  deliver_last_frame(0, 2s);
  deliver_last_frame(1, 2s);
  EXPECT_EQ(links_[0].get_silence(kStart + 2500ms), 500ms);
  EXPECT_EQ(links_[0].get_connect_time(), kStart + 5s);
}

TEST_F(PeerLinkTest, OnlyAnAwaitedLinkRepeatsAPendingConnectionAttempt) {
  PeerLink link(/*connects_first=*/true, kStart);
  EXPECT_EQ(link.get_connect_time(), kNoDeadline);
  link.send_message(0, "rows", kStart);
  EXPECT_EQ(link.get_connect_time(), kStart);
  link.add_unanswered_connection(connections_[0], kStart);
  EXPECT_EQ(link.get_connect_time(), kNoDeadline);
  link.set_awaited(true, kStart);
  EXPECT_EQ(link.get_connect_time(), kStart + 1s);
}

TEST_F(PeerLinkTest, ReleasesItsConnectionUnlessMuchIsUnacknowledged) {
  links_[0].send_message(0, "rows", kStart);
  EXPECT_EQ(links_[0].release_connection(), connections_[0]);
  links_[1].send_message(0, Bytes(2 << 20, 'x'), kStart);
  EXPECT_EQ(links_[1].release_connection(), nullptr);
}

TEST_F(PeerLinkTest, AcknowledgesEachMebibyteAndTheEndOfALargeMessage) {
  const Bytes message = generate_random_bytes((2 << 20) + 1);
  links_[0].send_message(7, message, kStart);
  PeerLink::Delivery delivery;
  for (const Bytes& frame : connections_[0]->frames) {
    delivery = links_[1].receive_frame(connections_[1], frame, kStart);
  }
  EXPECT_TRUE(delivery.tagged_message == std::pair(uint8_t{7}, message));
  EXPECT_EQ(connections_[1]->frames.size(), 3);

  deliver_last_frame(1, 0s);
  const auto next_connection = std::make_shared<RecordingConnection>();
  links_[0].add_answered_connection(next_connection, kStart);
  EXPECT_TRUE(next_connection->frames.empty());
}

TEST_F(PeerLinkTest, SurvivesEveryTruncationAndBitFlipOfAFrame) {
  links_[0].send_message(7, "rows", kStart);
  const Bytes frame = connections_[0]->frames.back();
  int refusal_count = 0;
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    Bytes flipped = frame;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << (bit % 8)));
    for (const Bytes& input : {flipped, frame.substr(0, bit / 8)}) {
      try {
        PeerLink(false, kStart).receive_frame(connections_[1], input, kStart);
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), ErrorCode::kCorruption);
        ++refusal_count;
      }
    }
  }
  EXPECT_GT(refusal_count, 150);
}

}  // namespace
}  // namespace halograph
