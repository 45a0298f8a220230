#include "cli/cluster/ports.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <optional>

#include "common/directory_lock.h"
#include "common/runtime.h"

namespace halograph {
namespace {

constexpr uint32_t kLowestPort = 10000;
constexpr uint32_t kPortLimit = 65536;
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(1);

bool is_port_free(uint16_t port) {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) {
    throw_system_error("create", "a socket");
  }
  const int enabled = 1;
  ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const bool is_free = ::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  ::close(descriptor);
  return is_free;
}

std::optional<uint16_t> find_port_in_use(const CoordinatorConfig& coordinator) {
  for (const uint16_t port : {coordinator.http_port, coordinator.control_port, coordinator.etcd_client_port,
                              coordinator.etcd_peer_port, coordinator.etcd_supervisor_port}) {
    if (!is_port_free(port)) {
      return port;
    }
  }
  return std::nullopt;
}

// The first ports of all blocks that avoid the ephemeral range, or of all blocks if none does.
std::vector<uint16_t> list_candidate_blocks() {
  uint32_t first_ephemeral_port = 0;
  uint32_t last_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >> last_ephemeral_port;
  std::vector<uint16_t> all_blocks;
  std::vector<uint16_t> preferred_blocks;
  for (uint32_t port = kLowestPort; port + kPortsPerCoordinator <= kPortLimit; port += kPortsPerCoordinator) {
    all_blocks.push_back(port);
    if (port + kPortsPerCoordinator <= first_ephemeral_port || port > last_ephemeral_port) {
      preferred_blocks.push_back(port);
    }
  }
  return preferred_blocks.empty() ? all_blocks : preferred_blocks;
}

}  // namespace

// A reservation is a symbolic link from the first port to its owner, so it lapses with the owner.
uint16_t reserve_ports(const std::filesystem::path& owner_directory) {
  const std::filesystem::path registry =
      std::filesystem::temp_directory_path() / fmt::format("halograph-ports-{}", ::geteuid());
  std::filesystem::create_directories(registry);
  const File lock(registry, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  while (!try_lock_file(lock, LOCK_EX)) {
    get_system_runtime().sleep_for(kLockRetryInterval);
  }
  const std::vector<uint16_t> blocks = list_candidate_blocks();
  const size_t first_index = get_system_runtime().generate_random_number() % blocks.size();
  for (size_t offset = 0; offset < blocks.size(); ++offset) {
    CoordinatorConfig candidate;
    assign_ports(candidate, blocks[(first_index + offset) % blocks.size()]);
    const std::filesystem::path link = registry / std::to_string(candidate.http_port);
    std::error_code ignored_error;
    if (!std::filesystem::exists(link, ignored_error) && !find_port_in_use(candidate)) {
      std::filesystem::remove(link);
      std::filesystem::create_directory_symlink(owner_directory, link);
      return candidate.http_port;
    }
  }
  throw_error(ErrorCode::kResourceExhausted,
              "no loopback port is free; delete the directories of unused clusters, which {} lists",
              registry.native());
}

bool are_ports_free(const CoordinatorConfig& coordinator) { return !find_port_in_use(coordinator); }

void check_ports_are_free(const CoordinatorConfig& coordinator) {
  if (const std::optional<uint16_t> port = find_port_in_use(coordinator)) {
    throw_error(ErrorCode::kConflict, "port {} of {} is in use; stop the program that listens on it", *port,
                coordinator.name);
  }
}

}  // namespace halograph
