#include "net/secure_stream.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>

#include "common/checksum.h"
#include "tests/net/network_fixture.h"

namespace halograph {
namespace {

using asio::ip::tcp;

// Two connected sockets. A SecureStream would skip TLS on loopback.
class TlsStreamTest : public NetworkFixture {
 protected:
  TlsStreamTest() {
    tcp::acceptor acceptor(context_, {asio::ip::address_v4::loopback(), 0});
    client_socket_.connect(acceptor.local_endpoint());
    acceptor.accept(server_socket_);
  }

  template <typename T>
  std::future<T> start_task(asio::awaitable<T> task) {
    return asio::co_spawn(context_, std::move(task), asio::use_future);
  }

  void run_tasks() {
    context_.restart();
    context_.run();
  }

  void perform_handshakes() {
    auto client_result = start_task(client_.perform_handshake(asio::ssl::stream_base::client));
    auto server_result = start_task(server_.perform_handshake(asio::ssl::stream_base::server));
    run_tasks();
    client_result.get();
    server_result.get();
  }

  static boost::system::error_code get_error(auto result) {
    try {
      result.get();
      return {};
    } catch (const boost::system::system_error& error) {
      return error.code();
    }
  }

  asio::io_context context_;
  tcp::socket client_socket_{context_};
  tcp::socket server_socket_{context_};
  StreamCredentials own_credentials_{credentials_.get_path()};
  TlsStream client_{client_socket_, own_credentials_.get_tls_context()};
  TlsStream server_{server_socket_, own_credentials_.get_tls_context()};
};

TEST_F(TlsStreamTest, CarriesEverySizeInBothDirectionsAtOnce) {
  perform_handshakes();
  for (const size_t size : {1, 16'384, 16'385, 81'920, 82'944, 9'000'001}) {
    const Bytes sent = generate_random_bytes(size);
    Bytes received_by_server(size, '\0');
    Bytes received_by_client(size, '\0');
    const uint64_t initial_byte_count = client_.get_sent_byte_count();
    start_task(client_.write_bytes(sent));
    start_task(server_.write_bytes(sent));
    start_task(server_.read_bytes(received_by_server, size));
    start_task(client_.read_bytes(received_by_client, size));
    run_tasks();
    EXPECT_TRUE(received_by_server == sent && received_by_client == sent) << "size=" << size;
    EXPECT_EQ(client_.get_sent_byte_count() - initial_byte_count, size + (size + 16'383) / 16'384 * 22);
  }
}

TEST_F(TlsStreamTest, BothEndsLearnOfACertificateFromAnotherCluster) {
  const TemporaryDirectory directory;
  create_credentials(directory.get_path());
  StreamCredentials other_credentials(directory.get_path());
  TlsStream stranger(client_socket_, other_credentials.get_tls_context());
  auto client_result = start_task(stranger.perform_handshake(asio::ssl::stream_base::client));
  auto server_result = start_task(server_.perform_handshake(asio::ssl::stream_base::server));
  run_tasks();
  EXPECT_TRUE(get_error(std::move(client_result)).category() == asio::error::get_ssl_category());
  EXPECT_TRUE(get_error(std::move(server_result)).category() == asio::error::get_ssl_category());
}

TEST_F(TlsStreamTest, AnInvalidRecordFailsOnlyItsOwnStream) {
  perform_handshakes();
  client_socket_.send(asio::buffer(Bytes("\x17\x03\x03\x00\x20", 5) + Bytes(32, 'x')));
  std::array<char, 1> buffer;
  auto server_result = start_task(server_.read_bytes(buffer, 1));
  run_tasks();
  EXPECT_TRUE(get_error(std::move(server_result)).category() == asio::error::get_ssl_category());

  server_socket_.close();
  auto client_result = start_task(client_.read_bytes(buffer, 1));
  run_tasks();
  EXPECT_EQ(get_error(std::move(client_result)), asio::error::eof);
}

}  // namespace
}  // namespace halograph
