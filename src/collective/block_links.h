// Joins the payloads of one worker's blocks into one message per other worker, and splits such messages.
//
// A link leads from a block to one of its neighbors. Both workers list their common links by sending block
// and then by receiving block. A message has the sizes of all payloads but the last as varints, and then the
// payloads. It is empty if they all are. So the payload of a sole link is its message, and is not copied.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"

namespace halograph {

// Indexed by the worker's block, and then by that block's neighbor.
using BlockPayloads = std::vector<std::vector<Bytes>>;

class BlockLinks {
 public:
  // `blocks` are the ascending blocks of this worker, and `neighbors` has an ascending list for each. The
  // neighbor relation is symmetric. A block may be its own neighbor.
  BlockLinks(std::span<const PartitionId> block_partitions, std::span<const BlockId> blocks,
             std::span<const std::vector<BlockId>> neighbors);

  // The other partitions that have a neighbor, ascending. Messages are indexed like them.
  const std::vector<PartitionId>& get_peers() const { return peers_; }

  // The share of the links that lead to peers.
  double get_remote_share() const { return remote_share_; }

  // Afterwards, `payloads` holds only what the blocks receive from each other, and empty buffers.
  std::vector<Bytes> join_payloads(BlockPayloads& payloads) const;

  // Adds the contents of `messages` to what join_payloads has left. Throws kCorruption for a truncated one.
  void split_messages(std::vector<Bytes> messages, BlockPayloads& payloads) const;

  // Whether has_payload(block_index, neighbor_index) holds for a neighbor on get_peers()[peer_index].
  bool has_message(size_t peer_index, const std::function<bool(size_t, size_t)>& has_payload) const;

 private:
  // An element of BlockPayloads.
  struct Link {
    uint32_t block_index = 0;
    uint32_t neighbor_index = 0;

    Bytes& select_payload(BlockPayloads& payloads) const { return payloads[block_index][neighbor_index]; }
  };

  static Bytes join_message(std::span<const Link> links, BlockPayloads& payloads);
  static void split_message(std::span<const Link> links, Bytes message, BlockPayloads& payloads);

  std::vector<PartitionId> peers_;
  std::vector<std::vector<Link>> sent_links_;       // by peer
  std::vector<std::vector<Link>> received_links_;   // by peer
  std::vector<std::pair<Link, Link>> local_links_;  // the two directions between two blocks of this worker
  double remote_share_ = 0;
};

}  // namespace halograph
