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
  // The part of wait_time during which a peer's message was partly received, which a slow link raises and
  // a slow peer does not.
  Duration transfer_time{};
};

// Connects to a peer when it is first used, reconnects, and resends by sequence number. It accepts only
// peers with the same job and generation. Keep it alive until the leader ends the generation, because a peer
// may still need a retransmission after this partition has finished.
class PeerMesh : public Transport {
 public:
  // The peers that this partition needs and from which nothing has arrived for `timeout`, although they
  // were probed. A peer that merely computes for a long time answers probes. Thread-safe.
  virtual std::vector<PartitionId> get_unreachable_peers(Duration timeout) const = 0;

  // Thread-safe.
  virtual MeshStatistics get_statistics() const = 0;
};

// Takes over Service::kMesh of `network` until it is destroyed, so a process has one mesh at a time.
// `network` and `runtime` must outlive the mesh.
std::unique_ptr<PeerMesh> make_peer_mesh(Network& network, Runtime& runtime, MeshMembership membership);

}  // namespace halograph
