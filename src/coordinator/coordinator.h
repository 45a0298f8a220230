// One coordinator: it waits as a follower, and runs the cluster whenever it is elected leader.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/cluster_config.h"
#include "common/runtime.h"
#include "coordinator/api_message.h"
#include "coordinator/metadata_store.h"
#include "dataset/dataset.h"
#include "net/network.h"

namespace halograph {

struct CoordinatorOptions {
  // Of this, the coordinator reads the number of coordinators, dataset_roots, failure_timeout_seconds and
  // is_simulated.
  ClusterConfig cluster;
  std::string administrator_token;
  // A secret that all coordinators share. Users' tokens are signed with it.
  std::string token_signing_key;
};

// Everything that a coordinator takes from outside. The references must outlive it.
struct CoordinatorEnvironment {
  Runtime& runtime;
  Network& network;
  MetadataStore& store;
  // As halograph::open_dataset. Never called on the control thread.
  std::function<std::unique_ptr<Dataset>(const std::string& location, const DatasetOptions& options)>
      open_dataset;
  // Seconds since the Unix epoch. No decision depends on it.
  std::function<double()> get_wall_time;
};

// Thread-safe. Serves Service::kControl of the network from its own threads until it is destroyed.
class Coordinator {
 public:
  // No call of handle_request may be in progress.
  virtual ~Coordinator() = default;

  // Blocks until the response is ready and never throws. A coordinator that is not the leader answers 503;
  // the caller forwards the request to the leader instead.
  virtual ApiResponse handle_request(const ApiRequest& request) = 0;

  // Resigns for good. Requests in progress, and all later ones, get 503.
  virtual void stop_leading() = 0;
};

std::unique_ptr<Coordinator> start_coordinator(CoordinatorOptions options,
                                               CoordinatorEnvironment environment);

}  // namespace halograph
