// Stores in memory that are served over loopback sockets.
#pragma once

#include "checkpoint/replica_client.h"
#include "checkpoint/replica_server.h"
#include "tests/checkpoint/piece_factory.h"
#include "tests/net/network_fixture.h"
#include "tests/support/error_matchers.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/wait_until.h"

namespace halograph {

struct StorageNode {
  StorageNode(const std::string& name, std::unique_ptr<Network> own_network)
      : network(std::move(own_network)) {
    member.set_worker(name);
    member.set_machine("machine-" + name);
    member.set_address(network->get_address());
  }

  void flip_bit(const EncodedPiece& encoded) {
    Bytes contents = get_file_contents(encoded);
    contents.back() ^= 1;
    file_system.overwrite_file("worker" / get_piece_path(kJobId, encoded.piece), contents);
  }

  std::unique_ptr<Network> network;
  proto::Member member;
  MemoryFileSystem file_system;
  ReplicaStore store{file_system, "worker", [] {}};
  ReplicaServer server{*network, get_system_runtime(), store};
};

class StorageFixture : public NetworkFixture {
 protected:
  static constexpr Duration kResponseTimeout = std::chrono::seconds(30);

  Runtime& runtime_ = get_system_runtime();
  StorageNode local_{"local", make_network()};
  StorageNode remote_{"remote", make_network()};
  const EncodedPiece cache_ = make_piece("cache-0", 10, 1, 700'001);
};

}  // namespace halograph
