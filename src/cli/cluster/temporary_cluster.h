// The local cluster of one command, such as train. Its processes never outlive the command.
#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "cli/client/api_client.h"
#include "cli/cluster/local_cluster.h"

namespace halograph {

// Has two simulated machines, since a checkpoint needs them. A node that crashes is restarted during the
// client's next request, a few times at most.
class TemporaryCluster {
 public:
  // Continues the stopped cluster in `directory`, if there is one.
  TemporaryCluster(const std::filesystem::path& directory, int worker_count,
                   const std::string& dataset_location);
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  // Kills the nodes at once.
  ~TemporaryCluster();

  ApiClient& get_client() { return *client_; }

  // Stops the nodes after a running job has saved a checkpoint.
  void stop_gracefully();

 private:
  void restart_crashed_nodes();

  LocalCluster cluster_;
  std::mutex mutex_;
  std::optional<ApiClient> client_;
};

}  // namespace halograph
