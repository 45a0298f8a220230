// The directory of a cluster: cluster.json, credentials/ and token.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/cluster_config.h"

namespace halograph {

constexpr const char* kClusterFileName = "cluster.json";
constexpr const char* kTokenFileName = "token";
constexpr mode_t kSecretFileMode = 0600;

// Creates `directory` with new credentials and an administrator's token. Returns a configuration with paths
// relative to it, which the caller completes and writes. Throws kConflict if it holds a cluster's files.
ClusterConfig create_cluster_directory(const std::filesystem::path& directory,
                                       std::vector<CoordinatorConfig> coordinators);

// Sets coordinator_urls, and ca_file if they need it, from config.coordinators.
void update_coordinator_urls(ClusterConfig& config);

// Throws kConflict if `path` exists, so that no credential is ever overwritten.
void check_path_is_unused(const std::filesystem::path& path);

// Makes a path absolute, without symbolic links, and returns a URL as it is.
std::string resolve_location(const std::string& location);

}  // namespace halograph
