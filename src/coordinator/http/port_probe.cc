#include "coordinator/http/port_probe.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "common/host_resolver.h"

namespace halograph {

bool is_port_reachable(const std::string& host, uint16_t port, Duration timeout) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  std::vector<tcp::endpoint> endpoints;
  for (const std::string& address : wait_for_host_addresses(host)) {
    endpoints.emplace_back(boost::asio::ip::make_address(address), port);
  }
  tcp::socket socket(context);
  bool is_connected = false;
  boost::asio::async_connect(
      socket, endpoints,
      [&](const boost::system::error_code& result, const tcp::endpoint&) { is_connected = !result; });
  context.run_for(timeout);
  // This thread may have been descheduled past the timeout.
  context.poll();
  return is_connected;
}

}  // namespace halograph
