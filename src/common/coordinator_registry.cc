#include "common/coordinator_registry.h"

#include <spdlog/spdlog.h>

#include "common/files.h"

namespace halograph {

std::vector<std::string> replace_urls(std::vector<std::string> urls, const UrlReplacements& replacements) {
  for (std::string& url : urls) {
    if (const auto entry = replacements.find(url.substr(0, url.find_last_not_of('/') + 1));
        entry != replacements.end()) {
      url = entry->second;
    }
  }
  return urls;
}

CoordinatorRegistry::CoordinatorRegistry(const ClusterConfig& cluster, const std::filesystem::path& directory)
    : path_(directory / "coordinators.json"),
      table_(get_coordinator_table(cluster)),
      loop_(get_system_runtime(), "registry") {
  try {
    update_table(parse_coordinator_table(std::filesystem::exists(path_) ? read_file(path_) : ""));
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", path_.native(), error.what());
  }
  loop_.start_loop([this] { return save_table(); });
}

CoordinatorTable CoordinatorRegistry::get_table() const {
  const std::lock_guard lock(mutex_);
  return table_;
}

uint64_t CoordinatorRegistry::get_version() const {
  const std::lock_guard lock(mutex_);
  return table_.get_version();
}

void CoordinatorRegistry::update_table(CoordinatorTable table) {
  const std::lock_guard lock(mutex_);
  if (table.cluster_id == table_.cluster_id && table.get_version() > table_.get_version()) {
    table_ = std::move(table);
    loop_.wake_loop();
  }
}

Instant CoordinatorRegistry::save_table() {
  if (const CoordinatorTable table = get_table(); !table.replaced_coordinators.empty()) {
    write_file_atomically(path_, format_coordinator_table(table));
    spdlog::info("stored the address that replaced that of {} at host={} in {}",
                 table.replaced_coordinators.back().name, table.replaced_coordinators.back().host,
                 path_.native());
  }
  return kNoDeadline;
}

CoordinatorTable get_coordinator_table(const ClusterConfig& cluster) {
  return cluster.registry
             ? cluster.registry->get_table()
             : CoordinatorTable{cluster.cluster_id, cluster.coordinators, cluster.replaced_coordinators};
}

}  // namespace halograph
