#include "coordinator/bootstrap_marker.h"

#include <unistd.h>

#include "common/files.h"

namespace halograph {
namespace {

constexpr const char* kMarkerFileName = "bootstrap";
constexpr const char* kClaimFilePrefix = "bootstrap-claim.";
constexpr Duration kMaxStoreReadGap = std::chrono::seconds(30);

// Another cluster may have used the same directories before.
bool has_cluster_id(const std::filesystem::path& path, const ClusterConfig& cluster) {
  return std::filesystem::exists(path) && read_file(path) == cluster.cluster_id;
}

}  // namespace

void create_bootstrap_marker(const std::filesystem::path& credentials_directory) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(credentials_directory)) {
    if (path.filename().string().starts_with(kClaimFilePrefix)) {
      std::filesystem::remove(path);
    }
  }
  write_file_atomically(credentials_directory / kMarkerFileName, "");
}

bool has_bootstrap_marker(const std::filesystem::path& credentials_directory) {
  return ::access(credentials_directory.c_str(), W_OK | X_OK) == 0 &&
         std::filesystem::exists(credentials_directory / kMarkerFileName);
}

void remove_bootstrap_marker(const std::filesystem::path& credentials_directory) {
  if (has_bootstrap_marker(credentials_directory)) {
    std::filesystem::remove(credentials_directory / kMarkerFileName);
    sync_directory(credentials_directory);
  }
}

BootstrapClaim::BootstrapClaim(const ClusterConfig& cluster, const std::string& coordinator_name,
                               const std::filesystem::path& state_directory)
    : credentials_directory_(cluster.credentials_directory),
      state_path_(state_directory / kMarkerFileName),
      is_sole_coordinator_(cluster.coordinators.size() == 1) {
  const std::filesystem::path claim_path = credentials_directory_ / (kClaimFilePrefix + coordinator_name);
  const bool has_marker = has_bootstrap_marker(credentials_directory_);
  const bool is_first_start = !has_cluster_id(claim_path, cluster);
  if (has_marker && is_first_start) {
    // In this order, a crash between the writes leaves the marker valid.
    write_file_atomically(state_path_, cluster.cluster_id);
    write_file_atomically(claim_path, cluster.cluster_id);
  }
  // The other coordinators may have formed the cluster while this one was down.
  has_valid_marker_ = has_marker && (is_first_start || is_sole_coordinator_);
  is_claimed_ = has_cluster_id(claim_path, cluster);
  is_open_ = has_cluster_id(state_path_, cluster);
}

void BootstrapClaim::record_unformed_store(Instant now) {
  if (!is_sole_coordinator_ && now < expiry_time_.load()) {
    expiry_time_ = now + kMaxStoreReadGap;
  }
}

void BootstrapClaim::record_bootstrap() {
  if (is_open_.exchange(false)) {
    remove_bootstrap_marker(credentials_directory_);
    std::filesystem::remove(state_path_);
    sync_directory(state_path_.parent_path());
  }
}

}  // namespace halograph
