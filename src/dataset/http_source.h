// The files of a dataset on an HTTP or HTTPS server.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "common/runtime.h"
#include "dataset/byte_source.h"

namespace halograph {

struct HttpSourceOptions {
  // Empty disables the cache.
  std::filesystem::path cache_directory;
  uint64_t max_cache_bytes = uint64_t{32} << 30;
  // A request fails once it has received nothing for this long.
  std::chrono::seconds idle_timeout = std::chrono::seconds(60);
  // A request is retried for this long after its first failure.
  Duration retry_timeout = std::chrono::seconds(20);
  // A Retry-After that ends within this time of the first failure is awaited, and restarts retry_timeout.
  Duration retry_after_limit = std::chrono::seconds(90);
  Duration request_timeout = DatasetOptions().request_timeout;
  // A download that has received nothing for this long restarts on a new connection. The next attempt waits
  // twice as long, and the later ones for idle_timeout.
  std::chrono::seconds restart_timeout = std::chrono::seconds(4);
};

// Reads the files below `base_url` with range requests. Connection failures, timeouts and the statuses 408,
// 429 and 5xx are retried with backoff, then reported as kUnavailable. A server that ignores Range is
// kInvalidArgument. The environment variable SSL_CERT_FILE replaces the system's certificate authorities.
std::unique_ptr<ByteSource> open_http_source(const std::string& base_url, const HttpSourceOptions& options);

}  // namespace halograph
