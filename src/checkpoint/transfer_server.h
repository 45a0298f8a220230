// A worker's HTTP port, at which clients download and upload pieces without the leader in between. The leader
// authorizes each transfer with a signed URL. It names one immutable file, and expires after an hour.
#pragma once

#include <chrono>
#include <span>
#include <string>
#include <vector>

#include "control.pb.h"
#include "net/address.h"
#include "net/http_server.h"
#include "net/network.h"

namespace halograph {

// The most bytes of a piece that one HTTP request reads or writes.
constexpr int64_t kMaxPieceChunkBytes = int64_t{8} << 20;

struct TransferGrant {
  std::string method;  // GET or PUT
  std::string job_id;
  proto::Piece piece;
  // If not empty, a PUT without a body makes the worker read the bytes from the piece's file there.
  std::string source_directory;
  std::chrono::sys_seconds expiry_time =
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + std::chrono::hours(1);
};

// One URL for each of `workers` that has a transfer_url. A request appends "?offset=N&length=N".
std::vector<std::string> sign_transfer_urls(ByteView secret, const TransferGrant& grant,
                                            std::span<const proto::WorkerInfo> workers);

// Passes each request to the ReplicaServer of `network`, which must outlive the result. Uses TLS unless
// `listen_address` is on loopback.
std::unique_ptr<HttpServer> start_transfer_server(Network& network,
                                                  const std::filesystem::path& credentials_directory,
                                                  const HostPort& listen_address);

}  // namespace halograph
