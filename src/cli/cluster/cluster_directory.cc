#include "cli/cluster/cluster_directory.h"

#include "common/checksum.h"
#include "common/files.h"
#include "dataset/byte_source.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {
namespace {

constexpr const char* kCredentialsDirectoryName = "credentials";

}  // namespace

ClusterConfig create_cluster_directory(const std::filesystem::path& directory,
                                       std::vector<CoordinatorConfig> coordinators) {
  for (const char* name : {kClusterFileName, kTokenFileName, kCredentialsDirectoryName}) {
    check_path_is_unused(directory / name);
  }
  ClusterConfig config;
  config.cluster_id = encode_hex(generate_random_bytes(8));
  config.token_file = kTokenFileName;
  config.credentials_directory = kCredentialsDirectoryName;
  config.coordinators = std::move(coordinators);
  update_coordinator_urls(config);

  std::vector<std::string> host_names;
  host_names.reserve(config.coordinators.size());
  for (const CoordinatorConfig& coordinator : config.coordinators) {
    host_names.push_back(coordinator.host);
  }
  create_credentials(directory / kCredentialsDirectoryName, host_names);
  const std::string token = encode_hex(generate_random_bytes(32));
  write_file_atomically(directory / kCredentialsDirectoryName / "admin-token", token, kSecretFileMode);
  write_file_atomically(directory / kTokenFileName, token, kSecretFileMode);
  return config;
}

void update_coordinator_urls(ClusterConfig& config) {
  config.coordinator_urls.clear();
  for (const CoordinatorConfig& coordinator : config.coordinators) {
    const bool uses_tls = !is_loopback_host(coordinator.host);
    config.coordinator_urls.push_back(fmt::format("{}://{}", uses_tls ? "https" : "http",
                                                  format_address({coordinator.host, coordinator.http_port})));
    if (uses_tls) {
      config.ca_file = get_credential_paths(config.credentials_directory).authority_certificate;
    }
  }
}

void check_path_is_unused(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) {
    throw_error(ErrorCode::kConflict, "{} exists already; choose another directory", path.native());
  }
}

std::string resolve_location(const std::string& location) {
  if (is_http_url(location)) {
    return location;
  }
  return std::filesystem::weakly_canonical(std::filesystem::absolute(location));
}

}  // namespace halograph
