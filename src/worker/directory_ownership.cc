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

// The list of machines stays, since it names its cluster.
void move_job_directories(const fs::path& source_root, const fs::path& destination_root) {
  const fs::path source = source_root / kJobsDirectoryName;
  const fs::path destination = destination_root / kJobsDirectoryName;
  FileSystem& file_system = get_system_file_system();
  std::vector<std::string> names =
      fs::exists(source) ? file_system.list_directory(source) : std::vector<std::string>();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with("job-"); });
  if (names.empty()) {
    return;
  }
  create_durable_directory(file_system, destination);
  for (const std::string& name : names) {
    fs::rename(source / name, destination / name);
  }
  sync_directory(destination);
  sync_directory(source);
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
    move_job_directories(directory, destination);
    write_file_atomically(id_path, cluster_id);
  } else if (recorded_id.empty()) {
    try {
      write_file_atomically(id_path, cluster_id);
    } catch (const Error& error) {
      // A worker with a full disk still serves its replicas.
      spdlog::warn("cannot record the cluster_id: {}", error.what());
    }
  }
  move_job_directories(get_inactive_directory(directory, cluster_id), directory);
}

}  // namespace halograph
