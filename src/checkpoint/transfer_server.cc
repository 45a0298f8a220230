#include "checkpoint/transfer_server.h"

#include <fcntl.h>

#include <charconv>

#include "checkpoint/piece_file.h"
#include "checkpoint/replica_client.h"
#include "common/checksum.h"
#include "common/files.h"
#include "common/hmac.h"
#include "net/credentials.h"

namespace halograph {
namespace {

// With one chunk each, they bound the memory that clients take from a worker.
constexpr size_t kMaxConnectionCount = 32;

std::string format_path(ByteView secret, const TransferGrant& grant) {
  const std::string path =
      fmt::format("/{}/{}/{}/{}/{}", grant.job_id, get_piece_file_name(grant.piece), grant.piece.byte_count(),
                  grant.expiry_time.time_since_epoch().count(), encode_url_component(grant.source_directory));
  return "/" + encode_hex(compute_hmac(secret, "transfer " + grant.method + path)) + path;
}

std::optional<uint64_t> parse_count(std::string_view text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  return error == std::errc() && end == text.end() ? std::optional(count) : std::nullopt;
}

// Returns nothing unless the request's path is a result of format_path that has not expired.
std::optional<TransferGrant> verify_grant(ByteView secret, const HttpServerRequest& request) {
  std::vector<std::string> segments = request.path_segments;
  segments.resize(6);
  const std::optional<proto::Piece> piece = parse_piece_file_name(segments[2]);
  const std::chrono::sys_seconds expiry_time{std::chrono::seconds(parse_count(segments[4]).value_or(0))};
  if (!piece || expiry_time < std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now())) {
    return std::nullopt;
  }
  TransferGrant grant{request.method, segments[1], *piece, segments[5], expiry_time};
  grant.piece.set_byte_count(parse_count(segments[3]).value_or(0));
  const std::string path = request.target.substr(0, request.target.find('?'));
  return is_equal_secret(path, format_path(secret, grant)) ? std::optional(grant) : std::nullopt;
}

Bytes read_source_range(const TransferGrant& grant, uint64_t offset, uint64_t byte_count) {
  // A user's symbolic link must not lead to the worker's own files, and opening a FIFO must not block.
  const File file(std::filesystem::path(grant.source_directory) / get_piece_file_name(grant.piece),
                  O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  Bytes bytes(byte_count, '\0');
  file.read_at(offset, bytes);
  return bytes;
}

HttpResponse transfer_range(Network& network, const TransferGrant& grant, HttpServerRequest& request) {
  const std::optional<uint64_t> offset = parse_count(request.query["offset"]);
  const std::optional<uint64_t> byte_count = parse_count(request.query["length"]);
  if (!offset || !byte_count || *byte_count > kMaxPieceChunkBytes) {
    return make_error_response(
        400, fmt::format("expected an offset and a length of at most {}", kMaxPieceChunkBytes));
  }
  ReplicaClient client(network, get_system_runtime());
  const PieceTransfer transfer{
      .address = network.get_address(), .job_id = grant.job_id, .piece = grant.piece, .is_user_upload = true};
  if (grant.method == "GET") {
    return {.body = client.read_range(transfer, *offset, *byte_count)};
  }
  if (request.body.empty() && !grant.source_directory.empty()) {
    request.body = read_source_range(grant, *offset, *byte_count);
  }
  const ByteView bytes = request.body;
  if (bytes.size() != *byte_count) {
    return make_error_response(
        400, fmt::format("the body has {} bytes, expected length={}", bytes.size(), *byte_count));
  }
  client.write_range(transfer, *offset, {&bytes, 1});
  return {};
}

}  // namespace

std::vector<std::string> sign_transfer_urls(ByteView secret, const TransferGrant& grant,
                                            std::span<const proto::WorkerInfo> workers) {
  std::vector<std::string> urls;
  for (const proto::WorkerInfo& worker : workers) {
    if (!worker.transfer_url().empty()) {
      urls.push_back(worker.transfer_url() + format_path(secret, grant));
    }
  }
  return urls;
}

std::unique_ptr<HttpServer> start_transfer_server(Network& network,
                                                  const std::filesystem::path& credentials_directory,
                                                  const HostPort& listen_address) {
  const CredentialPaths credentials = get_credential_paths(credentials_directory);
  const Bytes secret = read_file(credentials.secret);
  HttpServerOptions options{
      .host = listen_address.host, .port = listen_address.port, .max_connection_count = kMaxConnectionCount};
  options.get_body_limit = [secret](const HttpServerRequest& request) {
    return verify_grant(secret, request) ? kMaxPieceChunkBytes : 0;
  };
  if (!is_loopback_host(options.host)) {
    options.certificate_file = credentials.node_certificate;
    options.key_file = credentials.node_key;
  }
  return start_http_server(std::move(options), [&network, secret](HttpServerRequest request) {
    const std::optional<TransferGrant> grant = verify_grant(secret, request);
    try {
      return grant ? transfer_range(network, *grant, request)
                   : make_error_response(
                         403, "the leader did not sign this URL for this method, or it has expired");
    } catch (const Error& error) {
      return make_error_response(error.get_code() == ErrorCode::kNotFound ? 404 : 503, error.what());
    }
  });
}

}  // namespace halograph
