// --priority and --time-limit.
#pragma once

#include "common/scheduling_settings.h"

namespace CLI {
class App;
}

namespace halograph {

// The command writes into `settings` while it parses.
void add_scheduling_flags(CLI::App& command, SchedulingSettings& settings);

}  // namespace halograph
