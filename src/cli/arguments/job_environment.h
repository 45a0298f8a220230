// The dataset and the cluster on which predict and compare run their jobs.
#pragma once

#include <optional>
#include <string>

#include "cli/arguments/graph_input.h"
#include "cli/cluster/temporary_cluster.h"
#include "common/files.h"

namespace halograph {

// The destructor removes all that it created.
class JobEnvironment {
 public:
  // Uses the cluster of `client_options`, or a temporary one of `worker_count` workers if they name none.
  // Temporary files go below `scratch_parent`, which must exist.
  JobEnvironment(const GraphInput& input, const PrepareOptions& prepare_options, ClientOptions client_options,
                 int worker_count, const std::filesystem::path& scratch_parent);

  const std::string& get_dataset_location() const { return dataset_location_; }
  ApiClient& get_client() { return temporary_cluster_ ? temporary_cluster_->get_client() : *client_; }

 private:
  TemporaryDirectory scratch_directory_;
  std::string dataset_location_;
  std::optional<TemporaryCluster> temporary_cluster_;
  std::optional<ApiClient> client_;
};

// The flags of add_client_flags, with a --cluster that HALOGRAPH_CLUSTER does not set.
void add_optional_cluster_flags(CLI::App& command, ClientOptions& options);

}  // namespace halograph
