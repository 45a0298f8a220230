// The Network of a real process.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "net/network.h"

namespace halograph {

struct TcpNetworkOptions {
  std::filesystem::path credentials_directory;
  // Port 0 selects a free port.
  std::string listen_address = "127.0.0.1:0";
  // The host in get_address(). Empty means the host of listen_address.
  std::string advertised_host;
  // The connections are divided among this many threads. Handlers still run one at a time. Outgoing
  // connections of Service::kControl have a further thread, whose handlers run beside the others, so that a
  // backlog of rows and handshakes delays no heartbeat.
  int thread_count = 1;
};

// Loopback connections prove knowledge of the cluster secret; all others use mutual TLS 1.3.
// Throws kIo, naming the address, if it cannot listen there.
std::unique_ptr<Network> make_tcp_network(const TcpNetworkOptions& options);

}  // namespace halograph
