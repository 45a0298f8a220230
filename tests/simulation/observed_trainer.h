// Gives the real trainer a cost in virtual time, and shows its work to the checkers.
#pragma once

#include "tests/simulation/cache_checker.h"
#include "tests/simulation/durability_checker.h"
#include "tests/simulation/simulated_cluster.h"
#include "tests/simulation/staleness_checker.h"
#include "tests/simulation/update_checker.h"

namespace halograph::simulation {

struct TrainingObservers {
  const Scenario& scenario;
  StalenessChecker& staleness_checker;
  UpdateChecker& update_checker;
  DurabilityChecker& durability_checker;
  CacheChecker& cache_checker;
  const SimulatedEtcd& etcd;
};

// Wraps the datasets, trainers and meshes of a worker that is starting on `node`.
void observe_training(const TrainingObservers& observers, Node& node, WorkerEnvironment& environment);

}  // namespace halograph::simulation
