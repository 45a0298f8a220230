// Loopback ports for the coordinators of local clusters.
#pragma once

#include <cstdint>
#include <filesystem>

#include "common/cluster_config.h"

namespace halograph {

// Returns the first of kPortsPerCoordinator free ports. They are outside the range from which the kernel
// numbers outgoing connections, and no later call by this user returns them while `owner_directory` exists,
// so they stay free while their coordinator is down.
uint16_t reserve_ports(const std::filesystem::path& owner_directory);

bool are_ports_free(const CoordinatorConfig& coordinator);

// Throws kConflict, naming the port, unless `coordinator` could listen on all of its ports.
void check_ports_are_free(const CoordinatorConfig& coordinator);

}  // namespace halograph
