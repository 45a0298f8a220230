#include "coordinator/http/port_probe.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace halograph {

bool is_port_reachable(const std::string& host, uint16_t port, Duration timeout) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto endpoints = tcp::resolver(context).resolve(host, std::to_string(port), error);
  if (error) {
    return false;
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
