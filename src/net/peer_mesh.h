// The Transport between worker processes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/runtime.h"
#include "net/connection_pool.h"
#include "net/transport.h"

namespace halograph {

struct MeshMembership {
  std::string job_id;
  Generation generation = 0;
  PartitionId partition = 0;
  std::vector<std::string> addresses;  // by partition
  // The lowest timeout with which get_unreachable_peers is accurate.
  Duration failure_timeout = std::chrono::seconds(10);
};

struct MeshStatistics {
  // The total time spent in wait_for_receives, the current wait included.
  Duration wait_time{};
  // The time of recent messages on the network there and back, as in round_trip.h. It includes
  // queueing behind other traffic and excludes the peer's computation, so a slow link raises it on the worker
  // behind that link alone.
  Duration round_trip_time{};
  // The element of get_sent_byte_counts for TrafficClass::kBoundary.
  uint64_t boundary_byte_count = 0;
  // Counts the first answer on each link, and each time that a link made progress after a long silence.
  uint64_t opened_connection_count = 0;
  // For how long every receiving thread has waited without a deadline, while no byte of a message arrived.
  Duration blocked_time{};
};

// Connects to a peer when it is first used, reconnects, and resends by sequence number. It accepts only
// peers with the same job and generation. Keep it alive until the leader ends the generation, because a peer
// may still need a retransmission after this partition has finished.
class PeerMesh : public Transport {
 public:
  // The peers that this partition waits for and from which nothing new has arrived for `timeout`, although
  // they were probed. A peer that merely computes for a long time answers probes. If there are any, the peers
  // to which it is still connecting are listed too, which shows the end at fault. Thread-safe.
  virtual std::vector<PartitionId> get_unreachable_peers(Duration timeout) const = 0;

  // Whether every receiving thread waits for a message that has not arrived. Thread-safe.
  virtual bool is_waiting_for_messages() const = 0;

  // Thread-safe, and cheap enough for every step.
  virtual MeshStatistics get_statistics() const = 0;
};

// Uses the connections of `pool` until it is destroyed, so a process has one mesh at a time. Create it before
// loading data, since peers report a partition without a mesh as unreachable. `pool` and `runtime` must
// outlive the mesh.
std::unique_ptr<PeerMesh> make_peer_mesh(ConnectionPool& pool, Runtime& runtime, MeshMembership membership);

}  // namespace halograph
