#include "net/address.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <charconv>

#include "common/error.h"

namespace halograph {

HostPort parse_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  HostPort result{.host = std::string(host)};
  const std::string_view port = address.substr(separator + 1);
  const auto [port_end, error] = std::from_chars(port.begin(), port.end(), result.port);
  if (separator == std::string_view::npos || host.empty() || error != std::errc() || port_end != port.end()) {
    throw_error(ErrorCode::kInvalidArgument, "address is '{}', expected HOST:PORT with a port below 65536",
                address);
  }
  return result;
}

std::string format_address(const HostPort& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return fmt::format(fmt::runtime(is_ipv6 ? "[{}]:{}" : "{}:{}"), address.host, address.port);
}

bool is_loopback_host(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

std::string find_local_address(const std::string& remote_host) {
  using boost::asio::ip::udp;
  try {
    boost::asio::io_context context;
    udp::socket socket(context);
    // Connecting a datagram socket only selects a route. The port is arbitrary.
    socket.connect(*udp::resolver(context).resolve(remote_host, "9").begin());
    return socket.local_endpoint().address().to_string();
  } catch (const boost::system::system_error& error) {
    throw_error(ErrorCode::kUnavailable, "no route to host '{}': {}", remote_host, error.code().message());
  }
}

}  // namespace halograph
