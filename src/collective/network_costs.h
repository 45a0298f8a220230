// What messages cost on the network of a job.
#pragma once

#include <cstdint>
#include <span>

#include "net/transport.h"

namespace halograph {

// A round in which every partition sends and receives m messages with b bytes in all takes
// hop_seconds + m * message_seconds + b * byte_seconds. The defaults are those of one-core virtual machines
// at 400 Mbit/s (journal/collectives.md).
struct NetworkCosts {
  double hop_seconds = 750e-6;
  double message_seconds = 200e-6;
  double byte_seconds = 20e-9;
};

// With fewer members, the messages of a measurement would not have distinct receivers.
constexpr size_t kMinMeasuredMemberCount = 9;

// A collective call of all partitions, which gives all the same result. It times a few rounds between
// `members`, which is ascending, with `tag` on Lane::kRows. A transport without a clock gives the defaults.
NetworkCosts measure_network_costs(Transport& transport, std::span<const PartitionId> members, uint8_t tag);

}  // namespace halograph
