// Runs seeds in parallel, each in a child process, so that a crash or an endless loop fails only its seed.
#pragma once

#include <map>
#include <vector>

#include "common/files.h"
#include "tests/simulation/outcome.h"
#include "tests/simulation/scenario.h"

namespace halograph::simulation {

class SeedRunner {
 public:
  // Prepares the dataset. With `series_step_count`, the graph has a series to forecast.
  explicit SeedRunner(uint64_t series_step_count = 0);

  // In the order of `scenarios`. A single scenario prints its log if `prints_log` is set.
  std::vector<Outcome> run_scenarios(std::vector<Scenario> scenarios, bool prints_log = false);

 private:
  TemporaryDirectory directory_;
};

}  // namespace halograph::simulation
