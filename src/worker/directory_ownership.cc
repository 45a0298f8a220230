#include "worker/directory_ownership.h"

#include <spdlog/spdlog.h>

#include "checkpoint/piece_file.h"
#include "common/error.h"
#include "common/files.h"
#include "common/http_client.h"
#include "worker/metadata_holder.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

fs::path get_inactive_directory(const fs::path& directory, const std::string& cluster_id) {
  return directory / "other-clusters" / encode_url_component(cluster_id);
}

void move_entries(const fs::path& source, const fs::path& destination,
                  bool (*is_moved)(const std::string& name)) {
  FileSystem& file_system = get_system_file_system();
  std::vector<std::string> names =
      fs::exists(source) ? file_system.list_directory(source) : std::vector<std::string>();
  std::erase_if(names, std::not_fn(is_moved));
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

void move_cluster_files(const fs::path& source, const fs::path& destination) {
  move_entries(source / kJobsDirectoryName, destination / kJobsDirectoryName,
               [](const std::string& name) { return name.starts_with("job-"); });
  move_entries(source / kMetadataDirectoryName, destination / kMetadataDirectoryName,
               [](const std::string& name) {
                 const std::optional<proto::Piece> piece = parse_piece_file_name(name);
                 return piece ? piece->name() == kHolderListPieceName : name == kMetadataFileName;
               });
}

// Up to release 0.2.0, only that list named the cluster.
std::string read_listed_cluster_id(const fs::path& directory) {
  try {
    const auto list = read_holder_list(get_system_file_system(), directory / kMetadataDirectoryName);
    return list ? list->cluster_id() : "";
  } catch (const Error& error) {
    spdlog::warn("read the list of holders: {}", error.what());
    return "";
  }
}

}  // namespace

void assign_directory_to_cluster(const fs::path& directory, const std::string& cluster_id) {
  const fs::path id_path = directory / "cluster_id";
  const std::string recorded_id = fs::exists(id_path) ? read_file(id_path) : "";
  const std::string owner_id = recorded_id.empty() ? read_listed_cluster_id(directory) : recorded_id;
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
