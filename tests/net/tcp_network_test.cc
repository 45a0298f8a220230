#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>
#include <set>
#include <thread>

#include "net/address.h"
#include "net/mailbox.h"
#include "tests/net/network_fixture.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

class EchoHandler final : public ConnectionHandler {
 public:
  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    ++message_count;
    connection->send_message(std::move(message));
  }
  void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason /*reason*/) override {}

  std::atomic<int> message_count = 0;
};

class RecordingHandler final : public ConnectionHandler {
 public:
  void handle_message(const std::shared_ptr<Connection>& /*connection*/, Bytes message) override {
    messages.push_message({}, std::move(message));
  }
  void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason reason) override {
    close_reason.set_value(reason);
  }

  Bytes pop_message() {
    std::optional<Bytes> message;
    messages.post_receive({}, [&](Bytes received) { message = std::move(received); });
    messages.run_handlers({}, [&] { return message.has_value(); }, /*may_block=*/true);
    return message.value_or("");
  }

  Mailbox messages{get_system_runtime()};
  std::promise<CloseReason> close_reason;
};

class TcpNetworkTest : public NetworkFixture {
 protected:
  TcpNetworkTest() { server_->set_service_handler(Service::kReplica, echo_); }

  std::shared_ptr<EchoHandler> echo_ = std::make_shared<EchoHandler>();
  std::shared_ptr<RecordingHandler> recorder_ = std::make_shared<RecordingHandler>();
  std::unique_ptr<Network> server_ = make_network();
  std::unique_ptr<Network> client_ = make_network();
};

TEST_F(TcpNetworkTest, DeliversMessagesOfEverySizeInOrder) {
  const auto connection = client_->open_connection(server_->get_address(), Service::kReplica, recorder_);
  std::vector<Bytes> messages = {"", Bytes(kMaxMessageBytes, 'm')};
  for (size_t size = 16'370; size < 16'390; ++size) {
    messages.emplace_back(size, static_cast<char>(size));
    messages.emplace_back(size % 3, 's');
  }
  for (const Bytes& message : messages) {
    connection->send_message(message);
  }
  for (const Bytes& message : messages) {
    EXPECT_TRUE(recorder_->pop_message() == message);
  }
  EXPECT_GT(connection->get_sent_byte_count(), kMaxMessageBytes);
}

TEST_F(TcpNetworkTest, DividesConnectionsAmongThreadsAndRunsOneHandlerAtATime) {
  struct ObservingHandler final : ConnectionHandler {
    void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
      EXPECT_FALSE(is_running.exchange(true));
      thread_ids.insert(std::this_thread::get_id());
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      is_running = false;
      connection->send_message(std::move(message));
    }
    void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason /*reason*/) override {}

    std::atomic<bool> is_running = false;
    std::set<std::thread::id> thread_ids;
  };
  constexpr int kConnectionCount = 12;
  const auto observer = std::make_shared<ObservingHandler>();
  server_->set_service_handler(Service::kReplica, observer);
  std::vector<std::shared_ptr<RecordingHandler>> recorders(kConnectionCount);
  for (auto& recorder : recorders) {
    recorder = std::make_shared<RecordingHandler>();
    client_->open_connection(server_->get_address(), Service::kReplica, recorder)->send_message("request");
  }
  for (const auto& recorder : recorders) {
    EXPECT_EQ(recorder->pop_message(), "request");
  }
  EXPECT_EQ(observer->thread_ids.size(), 3);
}

TEST_F(TcpNetworkTest, UsesLossBasedCongestionControlOnEverySocket) {
  const auto connection = client_->open_connection(server_->get_address(), Service::kReplica, recorder_);
  connection->send_message("request");
  recorder_->pop_message();
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    std::array<char, 32> name = {};
    socklen_t length = name.size() - 1;
    if (descriptor > STDERR_FILENO &&
        ::getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &length) == 0) {
      names.emplace_back(name.data());
    }
  }
  // Two listeners and both ends of the connection.
  EXPECT_THAT(names, testing::AllOf(testing::SizeIs(4), testing::Each(testing::AnyOf("cubic", "reno"))));
}

TEST_F(TcpNetworkTest, ReportsAStoppedProcessAsRefused) {
  const std::string address = server_->get_address();
  server_.reset();
  client_->open_connection(address, Service::kReplica, recorder_);
  EXPECT_EQ(recorder_->close_reason.get_future().get(), CloseReason::kRefused);
}

TEST_F(TcpNetworkTest, RejectsTheCredentialsOfAnotherCluster) {
  const TemporaryDirectory other_credentials;
  create_credentials(other_credentials.get_path());
  const auto stranger = make_tcp_network({other_credentials.get_path()});
  stranger->open_connection(server_->get_address(), Service::kReplica, recorder_)->send_message("request");
  EXPECT_EQ(recorder_->close_reason.get_future().get(), CloseReason::kRejected);
  EXPECT_EQ(echo_->message_count, 0);
}

TEST_F(TcpNetworkTest, ClosesConnectionsWithAWrongProtocolOrProof) {
  const Bytes framed_message("\x01\0\0\0x", 5);
  for (const Bytes& request :
       {Bytes("GET / HTTP/1.1\r\n\r\n"), "halograph/1\n\x01" + Bytes(48, 'p') + framed_message}) {
    const int descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(parse_address(server_->get_address()).port),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    ASSERT_EQ(::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
    ASSERT_EQ(::write(descriptor, request.data(), request.size()), request.size());
    std::array<char, 64> reply;
    while (::read(descriptor, reply.data(), reply.size()) > 0) {
    }
    ::close(descriptor);
  }
  EXPECT_EQ(echo_->message_count, 0);
}

TEST_F(TcpNetworkTest, KeepsAConnectionUsableAfterItsNetworkIsDestroyed) {
  const auto connection = client_->open_connection(server_->get_address(), Service::kReplica, recorder_);
  client_.reset();
  EXPECT_EQ(recorder_->close_reason.get_future().get(), CloseReason::kBroken);
  connection->send_message("discarded");
  EXPECT_EQ(echo_->message_count, 0);
}

TEST_F(TcpNetworkTest, NamesAnAddressThatIsInUse) {
  const TcpNetworkOptions options{credentials_.get_path(), server_->get_address()};
  EXPECT_THAT([&] { make_tcp_network(options); }, throws_error(ErrorCode::kIo, server_->get_address()));
}

TEST_F(TcpNetworkTest, NeverOverwritesCredentials) {
  EXPECT_THAT([&] { create_credentials(credentials_.get_path()); },
              throws_error(ErrorCode::kConflict, "already"));
}

TEST(AddressTest, ParsesNamesAndBothAddressFamilies) {
  for (const std::string address : {"host-1:80", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(parse_address(address)), address);
  }
  for (const std::string address : {"host", "80", ":80", "host:", "host:65536", "host:8x"}) {
    EXPECT_THAT([&] { parse_address(address); }, throws_error(ErrorCode::kInvalidArgument, address));
  }
  EXPECT_TRUE(is_loopback_host("127.3.2.1"));
  EXPECT_FALSE(is_loopback_host("0.0.0.0"));
  EXPECT_EQ(find_local_address("127.0.0.1"), "127.0.0.1");
}

}  // namespace
}  // namespace halograph
