#include "cli/client/worker_client.h"

#include <algorithm>

#include "cli/interruption.h"
#include "net/credentials.h"

namespace halograph {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
// If this many workers are all unreachable, the others are not probed.
constexpr size_t kMaxFailedProbeCount = 2;

std::string get_origin(const std::string& url) {
  return url.substr(0, url.find('/', std::string_view("https://").size()));
}

}  // namespace

WorkerClient::WorkerClient(const std::filesystem::path& ca_file)
    : http_client_({.ca_file = ca_file, .server_name = kWorkerCertificateName}) {}

std::optional<Bytes> WorkerClient::send_request(const std::string& method, const std::string& url,
                                                HttpByteRange range, Bytes body) {
  throw_if_interrupted();
  try {
    if (!is_worker_usable(get_origin(url))) {
      return std::nullopt;
    }
    HttpResponse response = http_client_.send_request(
        {.method = method,
         .url = fmt::format("{}?offset={}&length={}", url, range.offset, range.byte_count),
         .body = std::move(body),
         .is_cancelled = is_interrupted});
    return response.status == 200 ? std::optional(std::move(response.body)) : std::nullopt;
  } catch (const Error&) {
    exclude_worker(url);
    return std::nullopt;
  }
}

void WorkerClient::exclude_worker(const std::string& url) {
  const std::lock_guard lock(mutex_);
  is_usable_by_origin_[get_origin(url)] = false;
}

void WorkerClient::record_damaged_download(const std::string& piece_checksum) {
  const std::lock_guard lock(mutex_);
  ++damaged_download_counts_[piece_checksum];
}

int WorkerClient::get_damaged_download_count(const std::string& piece_checksum) {
  const std::lock_guard lock(mutex_);
  return damaged_download_counts_[piece_checksum];
}

// The first request is a short one, so that a paused worker or a firewall costs little. It throws if it
// fails.
bool WorkerClient::is_worker_usable(const std::string& origin) {
  std::unique_lock lock(mutex_);
  if (const auto entry = is_usable_by_origin_.find(origin); entry != is_usable_by_origin_.end()) {
    return entry->second;
  }
  if (is_usable_by_origin_.size() >= kMaxFailedProbeCount &&
      std::ranges::none_of(is_usable_by_origin_, [](const auto& entry) { return entry.second; })) {
    return false;
  }
  lock.unlock();
  http_client_.send_request({.url = origin, .timeout = kProbeTimeout});
  lock.lock();
  return is_usable_by_origin_.try_emplace(origin, true).first->second;
}

}  // namespace halograph
