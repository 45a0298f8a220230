// The Transport between worker processes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/runtime.h"
#include "net/network.h"
#include "net/transport.h"

namespace halograph {

struct MeshMembership {
  std::string job_id;
  Generation generation = 0;
  PartitionId partition = 0;
  std::vector<std::string> addresses;  // by partition
};

struct MeshStatistics {
  // The total time spent in receive_message, the current wait included.
  Duration wait_time{};
  // The median, over recent messages and all peers, of the time on the network there and back. It includes
  // queueing behind other traffic and excludes the peer's computation, so a slow link raises it on the worker
  // behind that link alone.
  Duration round_trip_time{};
};

// Connects to a peer when it is first used, reconnects, and resends by sequence number. It accepts only
// peers with the same job and generation. Keep it alive until the leader ends the generation, because a peer
// may still need a retransmission after this partition has finished.
class PeerMesh : public Transport {
 public:
  // The peers that this partition waits for and from which nothing has arrived for `timeout`, although they
  // were probed. A peer that merely computes for a long time answers probes. Thread-safe.
  virtual std::vector<PartitionId> get_unreachable_peers(Duration timeout) const = 0;

  // Thread-safe.
  virtual MeshStatistics get_statistics() const = 0;
};

// Takes over Service::kMesh of `network` until it is destroyed, so a process has one mesh at a time.
// Create it before loading data, since peers that find no mesh must retry and report it as unreachable.
// `network` and `runtime` must outlive the mesh.
std::unique_ptr<PeerMesh> make_peer_mesh(Network& network, Runtime& runtime, MeshMembership membership);

}  // namespace halograph
