#include "net/address.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <charconv>

#include "common/error.h"
#include "common/host_resolver.h"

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

void require_same_scope(const std::string& host, const std::string& other_host) {
  if (is_loopback_host(host) != is_loopback_host(other_host)) {
    throw_error(ErrorCode::kInvalidArgument,
                "of the coordinators {} and {}, one is a loopback address, which the other cannot reach",
                host, other_host);
  }
}

void require_unicast_host(const std::string& host) {
  const std::vector<std::string> addresses = wait_for_host_addresses(host);
  if (addresses.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "host '{}' does not resolve; correct it, or add the name to DNS or /etc/hosts", host);
  }
  for (const std::string& text : addresses) {
    const auto address = boost::asio::ip::make_address(text);
    if (address.is_unspecified() || address.is_multicast() ||
        address == boost::asio::ip::address_v4::broadcast()) {
      throw_error(ErrorCode::kInvalidArgument, "host '{}' has the address {}, expected that of one machine",
                  host, text);
    }
  }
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

bool is_local_address(const std::string& host) {
  using boost::asio::ip::udp;
  try {
    boost::asio::io_context context;
    const udp::socket socket(context, {boost::asio::ip::make_address(host), 0});
    return true;
  } catch (const boost::system::system_error& error) {
    return error.code() != boost::system::errc::address_not_available;
  }
}

std::string get_listen_host(const std::string& host) {
  if (is_numeric_host(host)) {
    return host;
  }
  if (is_loopback_host(host)) {
    return "127.0.0.1";
  }
  // By default a socket at "::" accepts IPv4 too.
  boost::asio::ip::v6_only ipv6_only(true);
  try {
    boost::asio::io_context context;
    boost::asio::ip::udp::socket(context, {boost::asio::ip::udp::v6(), 0}).get_option(ipv6_only);
  } catch (const boost::system::system_error&) {
    return "0.0.0.0";
  }
  return ipv6_only ? "0.0.0.0" : "::";
}

}  // namespace halograph
