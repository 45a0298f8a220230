// Transports between threads of one process, for tests and benchmarks.
#pragma once

#include <functional>

#include "net/transport.h"

namespace halograph {

// Runs `body` on one thread per partition and joins them. If one throws, the transports of the others are
// aborted and the first exception is rethrown.
void run_partitions_in_memory(uint32_t partition_count, const std::function<void(Transport&)>& body);

}  // namespace halograph
