#include "net/handshake_queue.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "net/address.h"
#include "net/connection_inbox.h"
#include "tests/net/network_fixture.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

TEST(HandshakeQueueTest, AdmitsTheOldestHandshakeFirstAndRunsOtherHandlersInBetween) {
  constexpr int kHandshakeCount = 1000;
  asio::io_context context(1);
  std::vector<int> start_seconds;
  size_t step_count_before_other_handler = 0;
  const auto run_step = [&](int start_second) -> asio::awaitable<void> {
    co_await asio::use_service<HandshakeQueue>(context).wait_for_admission(Instant(start_second * 1s));
    if (start_seconds.empty()) {
      asio::post(context, [&] { step_count_before_other_handler = start_seconds.size(); });
    }
    start_seconds.push_back(start_second);
  };
  for (int start_second = kHandshakeCount; start_second > 0; --start_second) {
    asio::co_spawn(context, run_step(start_second), asio::detached);
  }
  context.run();
  EXPECT_EQ(start_seconds.size(), kHandshakeCount);
  EXPECT_TRUE(std::ranges::is_sorted(start_seconds));
  EXPECT_LT(step_count_before_other_handler, kHandshakeCount / 2);
}

// Blocks the network's thread in handle_close until `release` is set.
struct BlockingHandler final : ConnectionHandler {
  void handle_message(const std::shared_ptr<Connection>& /*connection*/, Bytes /*message*/) override {}
  void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason reason) override {
    close_reason.set_value(reason);
    release.get_future().wait();
  }

  std::promise<CloseReason> close_reason;
  std::promise<void> release;
};

using OverloadTest = NetworkFixture;

TEST_F(OverloadTest, AProbeSendsNoHandshakeAndTellsWhetherAProcessListens) {
  const std::unique_ptr<Network> network = make_network();
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const auto send_probe = [&, address = fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port())] {
    const auto handler = std::make_shared<BlockingHandler>();
    handler->release.set_value();
    network->open_connection(address, Service::kProbe, handler);
    return handler->close_reason.get_future().get();
  };
  EXPECT_EQ(send_probe(), CloseReason::kBroken);
  char byte = 0;
  boost::system::error_code error;
  EXPECT_EQ(acceptor.accept().read_some(asio::buffer(&byte, 1), error), 0);
  acceptor.close();
  EXPECT_EQ(send_probe(), CloseReason::kRefused);
}

TEST_F(OverloadTest, AControlConnectionDoesNotWaitForOtherConnections) {
  const std::string closed_address = make_network()->get_address();
  const std::unique_ptr<Network> network = make_network();
  const auto mesh_handler = std::make_shared<BlockingHandler>();
  network->open_connection(closed_address, Service::kMesh, mesh_handler);
  mesh_handler->close_reason.get_future().wait();
  const auto control_handler = std::make_shared<BlockingHandler>();
  control_handler->release.set_value();
  network->open_connection(closed_address, Service::kControl, control_handler);
  EXPECT_EQ(control_handler->close_reason.get_future().wait_for(30s), std::future_status::ready);
  mesh_handler->release.set_value();
}

TEST_F(OverloadTest, AHandshakeOutlastsItsTimeoutIfOthersComplete) {
  asio::io_context context;
  const std::unique_ptr<Network> busy_network = make_network();
  const std::unique_ptr<Network> idle_network = make_network();
  const auto connect_socket = [&](const Network& network) {
    asio::ip::tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), parse_address(network.get_address()).port});
    return socket;
  };
  asio::ip::tcp::socket waiting_socket = connect_socket(*busy_network);
  const auto inbox = std::make_shared<ConnectionInbox>([] {});
  const auto is_closed = [](asio::ip::tcp::socket& socket) {
    char byte = 0;
    return ::recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT) == 0;
  };
  // The idle network's timeout starts later, and so ends after that of waiting_socket.
  get_system_runtime().sleep_for(1s);
  for (asio::ip::tcp::socket socket = connect_socket(*idle_network); !is_closed(socket);) {
    busy_network->open_connection(busy_network->get_address(), Service::kMesh, inbox);
    get_system_runtime().sleep_for(500ms);
  }
  EXPECT_FALSE(is_closed(waiting_socket));
}

TEST_F(OverloadTest, TheInputDelayCoversTheTimeForWhichAThreadIsBlocked) {
  const std::unique_ptr<Network> network = make_network();
  const auto handler = std::make_shared<BlockingHandler>();
  network->open_connection(network->get_address(), Service::kProbe, handler);
  handler->close_reason.get_future().wait();
  const Instant block_time = get_system_runtime().get_time();
  const auto has_processed_later_input = [&] {
    const Instant now = get_system_runtime().get_time();
    return now - network->measure_input_delay() > block_time;
  };
  for (int check = 0; check < 10; ++check) {
    get_system_runtime().sleep_for(2ms);
    EXPECT_FALSE(has_processed_later_input());
  }
  handler->release.set_value();
  EXPECT_TRUE(wait_until(has_processed_later_input));
}

}  // namespace
}  // namespace halograph
