// Keeps the files of one cluster from a worker of another that is started on the same directory.
#pragma once

#include <filesystem>
#include <string>

namespace halograph {

// Records `cluster_id` in a worker's locked `directory`. Moves another cluster's files to
// other-clusters/<its ID>/, and this cluster's back from there. A later call completes an interrupted one.
void assign_directory_to_cluster(const std::filesystem::path& directory, const std::string& cluster_id);

}  // namespace halograph
