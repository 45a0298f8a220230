// The coordinators' present addresses, which `cluster replace-coordinator` changes while the nodes run.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "common/background_loop.h"
#include "common/cluster_config.h"

namespace halograph {

// By the URL of a replaced coordinator, that of its successor.
using UrlReplacements = std::map<std::string, std::string>;

std::vector<std::string> replace_urls(std::vector<std::string> urls, const UrlReplacements& replacements);

// The header of an API response with the UrlReplacements as a JSON object, unless there are none.
constexpr const char* kReplacedUrlsHeader = "halograph-replaced-urls";

// Thread-safe. It keeps the latest table in a node's directory, so the node's cluster file may stay outdated.
class CoordinatorRegistry {
 public:
  CoordinatorRegistry(const ClusterConfig& cluster, const std::filesystem::path& directory);

  CoordinatorTable get_table() const;
  uint64_t get_version() const;

  // Ignores a table of another cluster or without a higher version. It never blocks.
  void update_table(CoordinatorTable table);

 private:
  Instant save_table();

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  CoordinatorTable table_;
  BackgroundLoop loop_;
};

// That of cluster.registry or, without one, of the file.
CoordinatorTable get_coordinator_table(const ClusterConfig& cluster);

}  // namespace halograph
