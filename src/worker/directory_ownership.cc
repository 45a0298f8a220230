#include "worker/directory_ownership.h"

#include <spdlog/spdlog.h>

#include "checkpoint/piece_file.h"
#include "common/error.h"
#include "common/files.h"
#include "common/http_client.h"
#include "worker/machine_list_store.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

fs::path get_inactive_directory(const fs::path& directory, const std::string& cluster_id) {
  return directory / "other-clusters" / encode_url_component(cluster_id);
}

void move_cluster_files(const fs::path& source, const fs::path& destination) {
  for (const std::string_view name : {kJobsDirectoryName, kMachineListDirectoryName}) {
    if (fs::exists(source / name)) {
      create_durable_directory(get_system_file_system(), destination);
      fs::rename(source / name, destination / name);
      sync_directory(destination);
      sync_directory(source);
    }
  }
}

}  // namespace

void assign_directory_to_cluster(const fs::path& directory, const std::string& cluster_id) {
  const fs::path id_path = directory / "cluster_id";
  const std::string recorded_id = fs::exists(id_path) ? read_file(id_path) : "";
  // Up to release 0.2.0, only the list of machines named the cluster.
  const std::string owner_id =
      recorded_id.empty()
          ? read_latest_list(get_system_file_system(), directory / kMachineListDirectoryName).cluster_id()
          : recorded_id;
  if (!owner_id.empty() && owner_id != cluster_id) {
    const fs::path destination = get_inactive_directory(directory, owner_id);
    spdlog::warn(
        "moving the files of cluster_id={} to {}; delete them unless this worker will return to that cluster",
        owner_id, destination.native());
    move_cluster_files(directory, destination);
    write_file_atomically(id_path, cluster_id);
  } else if (recorded_id.empty()) {
    try {
      write_file_atomically(id_path, cluster_id);
    } catch (const Error& error) {
      // A worker with a full disk still serves its replicas.
      spdlog::warn("cannot record the cluster_id: {}", error.what());
    }
  }
  move_cluster_files(get_inactive_directory(directory, cluster_id), directory);
}

}  // namespace halograph
