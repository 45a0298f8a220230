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

  // Counts the relayed downloads of a piece that failed its checksum, so that the next asks another holder.
  void record_damaged_download(const std::string& piece_checksum);
  int get_damaged_download_count(const std::string& piece_checksum);

 private:
  bool is_worker_usable(const std::string& origin);

  HttpClient http_client_;
  std::mutex mutex_;
  std::map<std::string, bool> is_usable_by_origin_;
  std::map<std::string, int> damaged_download_counts_;
};

}  // namespace halograph
