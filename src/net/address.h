// Network addresses in the form "host:port".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace halograph {

struct HostPort {
  std::string host;  // A name, or an IPv4 or IPv6 address without brackets.
  uint16_t port = 0;
};

// Throws kInvalidArgument.
HostPort parse_address(std::string_view address);

std::string format_address(const HostPort& address);

// True for "localhost", 127.0.0.0/8 and ::1.
bool is_loopback_host(const std::string& host);

// Throws kInvalidArgument if only one of two coordinators' hosts is a loopback host.
void require_same_scope(const std::string& host, const std::string& other_host);

// Throws kInvalidArgument unless `host` resolves, and only to addresses that can belong to one machine. It
// blocks during the lookup.
void require_unicast_host(const std::string& host);

// The IP address of the local interface through which `remote_host` is routed. Sends no packet.
std::string find_local_address(const std::string& remote_host);

// Whether an interface of this machine has the IP address `host`.
bool is_local_address(const std::string& host);

// The IP address at which a server must listen to be reached as `host`. For a name other than "localhost", it
// is that of every interface, because a machine's own name often resolves to 127.0.1.1 on that machine.
std::string get_listen_host(const std::string& host);

}  // namespace halograph
