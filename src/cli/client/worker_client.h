// Requests to the signed URLs of workers. The caller turns to the coordinators if one fails, as behind a
// firewall or a tunnel.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "common/http_client.h"

namespace halograph {

// Thread-safe.
class WorkerClient {
 public:
  explicit WorkerClient(const std::filesystem::path& ca_file);

  // Returns the body of the reply, or nothing after any failure.
  std::optional<Bytes> send_request(const std::string& method, const std::string& url, HttpByteRange range,
                                    Bytes body = {});

  // Makes every later request to the worker of `url` fail at once.
  void exclude_worker(const std::string& url);

 private:
  bool is_worker_usable(const std::string& origin);

  HttpClient http_client_;
  std::mutex mutex_;
  std::map<std::string, bool> is_usable_by_origin_;
};

}  // namespace halograph
