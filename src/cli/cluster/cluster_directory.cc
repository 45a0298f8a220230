#include "cli/cluster/cluster_directory.h"

#include <iterator>
#include <sstream>

#include "cli/json_files.h"
#include "common/checksum.h"
#include "common/files.h"
#include "coordinator/bootstrap_marker.h"
#include "coordinator/http/coordinator_client.h"
#include "dataset/byte_source.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {
namespace {

constexpr const char* kCredentialsDirectoryName = "credentials";
constexpr const char* kTokenHashFileName = "admin-token.sha256";
constexpr const char* kPreviousHashesFileName = "previous-admin-tokens.sha256";
// Shows that the credentials are those of a cluster that has never run, so they may be replaced.
constexpr const char* kIncompleteMarkerName = ".incomplete-cluster";
// Release 0.1.0 kept the token itself in the credentials.
constexpr const char* kPlainTokenFileName = "admin-token";
// With the tolerance for wrong clocks, this is below the 825 days that Apple's systems accept.
constexpr std::chrono::days kCertificateValidity{730};

CredentialOptions make_credential_options(const std::filesystem::path& directory,
                                          const ClusterConfig& config) {
  CredentialOptions options;
  for (const CoordinatorConfig& coordinator : config.coordinators) {
    options.host_names.push_back(coordinator.host);
    // No client trusts the authority of a loopback cluster, which may be started again after years.
    if (!is_loopback_host(coordinator.host)) {
      options.validity = kCertificateValidity;
      options.worker_directory = directory / kWorkerDirectoryName;
    }
  }
  return options;
}

std::string read_line(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  return text.substr(0, text.find_last_not_of(" \r\n") + 1);
}

// The holders' copies of the metadata stay signed with the replaced hash until a leader updates them.
void record_replaced_token(const std::filesystem::path& credentials_directory) {
  if (std::filesystem::exists(credentials_directory / kTokenHashFileName) ||
      std::filesystem::exists(credentials_directory / kPlainTokenFileName)) {
    std::vector<std::string> hashes = read_previous_token_hashes(credentials_directory);
    hashes.push_back(read_administrator_token_hash(credentials_directory));
    write_file_atomically(credentials_directory / kPreviousHashesFileName,
                          fmt::format("{}\n", fmt::join(hashes, "\n")));
  }
}

}  // namespace

ClusterConfig create_cluster_directory(const std::filesystem::path& directory,
                                       std::vector<CoordinatorConfig> coordinators) {
  check_path_is_unused(directory / kClusterFileName);
  if (!std::filesystem::exists(directory / kIncompleteMarkerName)) {
    for (const char* name : {kTokenFileName, kCredentialsDirectoryName, kWorkerDirectoryName}) {
      check_path_is_unused(directory / name);
    }
    std::filesystem::create_directories(directory);
    write_file_atomically(directory / kIncompleteMarkerName, "");
  }
  ClusterConfig config;
  config.cluster_id = encode_hex(generate_random_bytes(8));
  config.token_file = kTokenFileName;
  config.credentials_directory = kCredentialsDirectoryName;
  config.coordinators = std::move(coordinators);
  update_coordinator_urls(config);
  rotate_credentials(directory, config, {.has_token = true, .has_certificates = true, .has_secret = true});
  create_bootstrap_marker(directory / kCredentialsDirectoryName);
  return config;
}

void save_cluster_file(const std::filesystem::path& directory, const nlohmann::json& contents) {
  write_json_file(directory / kClusterFileName, contents);
  std::filesystem::remove(directory / kIncompleteMarkerName);
}

void rotate_credentials(const std::filesystem::path& directory, const ClusterConfig& config,
                        CredentialParts parts) {
  const std::filesystem::path credentials_directory = directory / kCredentialsDirectoryName;
  const CredentialOptions options = make_credential_options(directory, config);
  if (parts.has_certificates) {
    replace_certificates(credentials_directory, options);
  }
  if (parts.has_secret) {
    replace_secret(credentials_directory);
  }
  if (std::filesystem::exists(options.worker_directory)) {
    write_file_atomically(get_credential_paths(options.worker_directory).secret,
                          read_file(get_credential_paths(credentials_directory).secret), kSecretFileMode);
  }
  if (parts.has_token) {
    record_replaced_token(credentials_directory);
    const std::string token = encode_hex(generate_random_bytes(32));
    write_file_atomically(directory / kTokenFileName, token, kSecretFileMode);
    write_file_atomically(credentials_directory / kTokenHashFileName, encode_hex(compute_sha256(token)));
    std::filesystem::remove(credentials_directory / kPlainTokenFileName);
  }
}

std::string read_administrator_token_hash(const std::filesystem::path& credentials_directory) {
  const std::filesystem::path hash_path = credentials_directory / kTokenHashFileName;
  const std::filesystem::path token_path = credentials_directory / kPlainTokenFileName;
  return !std::filesystem::exists(hash_path) && std::filesystem::exists(token_path)
             ? encode_hex(compute_sha256(read_line(token_path)))
             : read_line(hash_path);
}

std::vector<std::string> read_previous_token_hashes(const std::filesystem::path& credentials_directory) {
  const std::filesystem::path path = credentials_directory / kPreviousHashesFileName;
  std::istringstream lines(std::filesystem::exists(path) ? read_file(path) : "");
  return {std::istream_iterator<std::string>(lines), {}};
}

void update_coordinator_urls(ClusterConfig& config) {
  config.coordinator_urls.clear();
  for (const CoordinatorConfig& coordinator : config.coordinators) {
    config.coordinator_urls.push_back(format_coordinator_url(coordinator, ""));
    if (!is_loopback_host(coordinator.host)) {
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
