#include "common/host_resolver.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <map>
#include <mutex>
#include <thread>

#include "common/scope_exit.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// A use of a name starts a lookup if the last one ended this long ago.
constexpr Duration kRefreshInterval = 1s;
// Callers wait this long for a lookup before they use the previous addresses.
constexpr Duration kRefreshTimeout = 50ms;

struct HostEntry {
  std::vector<std::string> addresses;
  std::optional<Instant> lookup_start_time;  // of the running lookup
  Instant refresh_time = Instant::min();
};

struct HostTable {
  std::mutex mutex;
  std::map<std::string, HostEntry> entries;
};

std::vector<std::string> query_host_addresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &hints, &results) != 0) {
    return {};
  }
  const ScopeExit free_results([&] { ::freeaddrinfo(results); });
  std::vector<std::string> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (::getnameinfo(result->ai_addr, result->ai_addrlen, text.data(), text.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0) {
      addresses.emplace_back(text.data());
    }
  }
  return addresses;
}

void refresh_host_entry(const std::shared_ptr<HostTable>& table, const std::string& host) {
  std::vector<std::string> addresses = query_host_addresses(host);
  const std::lock_guard lock(table->mutex);
  HostEntry& entry = table->entries.at(host);
  if (!addresses.empty()) {
    entry.addresses = std::move(addresses);
  }
  entry.lookup_start_time.reset();
  entry.refresh_time = Instant::clock::now() + kRefreshInterval;
}

}  // namespace

std::optional<std::vector<std::string>> poll_host_addresses(const std::string& host) {
  if (is_numeric_host(host)) {
    return std::vector{host};
  }
  // getaddrinfo cannot be cancelled, so its thread may outlive the static objects.
  static const auto kTable = std::make_shared<HostTable>();
  const std::lock_guard lock(kTable->mutex);
  const Instant now = Instant::clock::now();
  HostEntry& entry = kTable->entries[host];
  if (!entry.lookup_start_time && now >= entry.refresh_time) {
    std::thread(refresh_host_entry, kTable, host).detach();
    entry.lookup_start_time = now;
  }
  if (entry.lookup_start_time &&
      (entry.addresses.empty() || now < *entry.lookup_start_time + kRefreshTimeout)) {
    return std::nullopt;
  }
  return entry.addresses;
}

std::vector<std::string> wait_for_host_addresses(const std::string& host) {
  while (true) {
    if (std::optional<std::vector<std::string>> addresses = poll_host_addresses(host)) {
      return std::move(*addresses);
    }
    get_system_runtime().sleep_for(kLookupPollInterval);
  }
}

bool is_numeric_host(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace halograph
