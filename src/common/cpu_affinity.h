// The affinity mask, on hosts with any number of cores.
#pragma once

#include <vector>

namespace halograph {

// The numbers of the cores on which the calling thread may run, in ascending order.
std::vector<int> list_allowed_cores();

}  // namespace halograph
