// One seed from start to end.
#pragma once

#include "tests/simulation/scenario.h"

namespace halograph::simulation {

// Ends the process through exit_with_outcome. Log lines get the virtual time and the name of their node.
[[noreturn]] void run_simulation(const Scenario& scenario);

}  // namespace halograph::simulation
