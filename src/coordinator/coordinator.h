// One coordinator: it waits as a follower, and runs the cluster whenever it is elected leader.
#pragma once

#include <memory>

#include "coordinator/interfaces/api_message.h"
#include "coordinator/interfaces/coordinator_environment.h"

namespace halograph {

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
