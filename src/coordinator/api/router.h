// Dispatches API requests to their handlers.
#pragma once

#include <memory>

#include "coordinator/api/dataset_tasks.h"
#include "coordinator/interfaces/api_message.h"
#include "coordinator/interfaces/coordinator_environment.h"
#include "coordinator/leader/leader.h"

namespace halograph {

// Never throws. `leader` is null on a follower. A response leaves only after the store has confirmed that
// `leader` still leads, so a deposed leader never answers from its outdated state.
ApiResponse route_request(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
                          DatasetTasks& dataset_tasks, const std::shared_ptr<Leader>& leader,
                          const ApiRequest& request);

}  // namespace halograph
