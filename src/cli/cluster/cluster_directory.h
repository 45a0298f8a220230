// The directory of a cluster: cluster.json, credentials/, token and, for the machines without a coordinator,
// worker-credentials/.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/cluster_config.h"

namespace halograph {

constexpr const char* kClusterFileName = "cluster.json";
constexpr const char* kTokenFileName = "token";
constexpr const char* kWorkerDirectoryName = "worker-credentials";
constexpr mode_t kSecretFileMode = 0600;

// Creates `directory` with new credentials and an administrator's token. Returns a configuration with paths
// relative to it, which the caller completes and writes. Throws kConflict if it holds a cluster's files.
ClusterConfig create_cluster_directory(const std::filesystem::path& directory,
                                       std::vector<CoordinatorConfig> coordinators);

// Completes create_cluster_directory, which may be repeated until then.
void save_cluster_file(const std::filesystem::path& directory, const nlohmann::json& contents);

struct CredentialParts {
  bool has_token = false;
  bool has_certificates = false;
  bool has_secret = false;
};

// Replaces those parts of the result of create_cluster_directory.
void rotate_credentials(const std::filesystem::path& directory, const ClusterConfig& config,
                        CredentialParts parts);

// The SHA-256 of the administrator's token, in hexadecimal.
std::string read_administrator_token_hash(const std::filesystem::path& credentials_directory);

// The hashes of the tokens that rotate_credentials has replaced.
std::vector<std::string> read_previous_token_hashes(const std::filesystem::path& credentials_directory);

// Sets coordinator_urls, and ca_file if they need it, from config.coordinators.
void update_coordinator_urls(ClusterConfig& config);

// Throws kConflict if `path` exists, so that no credential is ever overwritten.
void check_path_is_unused(const std::filesystem::path& path);

// Makes a path absolute, without symbolic links, and returns a URL as it is.
std::string resolve_location(const std::string& location);

}  // namespace halograph
