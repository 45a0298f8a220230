#include "net/peer_mesh.h"

#include <future>
#include <thread>

#include "common/random.h"
#include "net/peer_link.h"
#include "tests/net/network_fixture.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Closes the connection instead of delivering every `period`-th message.
class DisconnectingHandler final : public ConnectionHandler {
 public:
  DisconnectingHandler(std::shared_ptr<ConnectionHandler> handler, std::atomic<int>& message_count,
                       int period)
      : handler_(std::move(handler)), message_count_(message_count), period_(period) {}

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    if (++message_count_ % period_ == 0) {
      connection->close_connection();
    } else {
      handler_->handle_message(connection, std::move(message));
    }
  }
  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason reason) override {
    handler_->handle_close(connection, reason);
  }

 private:
  std::shared_ptr<ConnectionHandler> handler_;
  std::atomic<int>& message_count_;
  int period_;
};

class DisconnectingNetwork final : public Network {
 public:
  static constexpr int kPeriod = 37;

  explicit DisconnectingNetwork(std::unique_ptr<Network> network) : network_(std::move(network)) {}

  int get_disconnect_count() const { return message_count_ / kPeriod; }
  std::string get_address() const override { return network_->get_address(); }
  void set_service_handler(Service service, std::shared_ptr<ConnectionHandler> handler) override {
    network_->set_service_handler(service, handler ? wrap_handler(handler) : nullptr);
  }
  std::shared_ptr<Connection> open_connection(const std::string& address, Service service,
                                              std::shared_ptr<ConnectionHandler> handler) override {
    return network_->open_connection(address, service, wrap_handler(handler));
  }

 private:
  std::shared_ptr<ConnectionHandler> wrap_handler(const std::shared_ptr<ConnectionHandler>& handler) {
    return std::make_shared<DisconnectingHandler>(handler, message_count_, kPeriod);
  }

  std::atomic<int> message_count_ = 0;
  std::unique_ptr<Network> network_;
};

class PeerMeshTest : public NetworkFixture {
 protected:
  std::unique_ptr<PeerMesh> make_mesh(PartitionId partition, Generation generation = 1) {
    return make_peer_mesh(
        *networks_[partition], get_system_runtime(),
        {"job", generation, partition, {networks_[0]->get_address(), networks_[1]->get_address()}});
  }

  std::array<std::unique_ptr<Network>, 2> networks_ = {make_network(), make_network()};
};

TEST_F(PeerMeshTest, DeliversEachMessageOnceAndInOrderAcrossDisconnects) {
  for (auto& network : networks_) {
    network = std::make_unique<DisconnectingNetwork>(std::move(network));
  }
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
  EXPECT_GE(static_cast<DisconnectingNetwork&>(*networks_[0]).get_disconnect_count(), 8);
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

class RecordingConnection final : public Connection {
 public:
  void send_message(std::shared_ptr<const Bytes> message) override { frames.push_back(*message); }
  void close_connection() override {}
  uint64_t get_sent_byte_count() const override { return 0; }

  std::vector<Bytes> frames;
};

class PeerLinkTest : public testing::Test {
 protected:
  PeerLinkTest() {
    for (const int end : {0, 1}) {
      links_[end].add_accepted_connection(connections_[end], kStart);
      connections_[end]->frames.clear();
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
