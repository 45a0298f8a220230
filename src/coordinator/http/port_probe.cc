#include "coordinator/http/port_probe.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "common/host_resolver.h"

namespace halograph {
namespace {

boost::system::error_code probe_port(const std::string& host, uint16_t port, Duration timeout) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  std::vector<tcp::endpoint> endpoints;
  for (const std::string& address : wait_for_host_addresses(host)) {
    endpoints.emplace_back(boost::asio::ip::make_address(address), port);
  }
  tcp::socket socket(context);
  boost::system::error_code error = boost::asio::error::timed_out;
  boost::asio::async_connect(
      socket, endpoints,
      [&](const boost::system::error_code& result, const tcp::endpoint&) { error = result; });
  context.run_for(timeout);
  // This thread may have been descheduled past the timeout.
  context.poll();
  return error;
}

}  // namespace

bool is_port_reachable(const std::string& host, uint16_t port, Duration timeout) {
  return !probe_port(host, port, timeout);
}

bool is_port_refused(const std::string& host, uint16_t port, Duration timeout) {
  return probe_port(host, port, timeout) == boost::asio::error::connection_refused;
}

}  // namespace halograph
