#include "collective/block_links.h"

#include <algorithm>
#include <map>
#include <utility>

#include "collective/payload_reuse.h"
#include "common/pages.h"

namespace halograph {
namespace {

uint32_t find_index(std::span<const BlockId> blocks, BlockId block) {
  const auto entry = std::ranges::lower_bound(blocks, block);
  check_invariant(entry != blocks.end() && *entry == block, "the neighbor relation is symmetric");
  return entry - blocks.begin();
}

}  // namespace

BlockLinks::BlockLinks(std::span<const PartitionId> block_partitions, std::span<const BlockId> blocks,
                       std::span<const std::vector<BlockId>> neighbors) {
  const PartitionId partition = block_partitions[blocks.front()];
  std::map<PartitionId, std::vector<Link>> peer_links;
  size_t link_count = 0;
  for (uint32_t block_index = 0; block_index < blocks.size(); ++block_index) {
    link_count += neighbors[block_index].size();
    for (uint32_t neighbor_index = 0; const BlockId neighbor : neighbors[block_index]) {
      const Link link = {block_index, neighbor_index++};
      if (block_partitions[neighbor] != partition) {
        peer_links[block_partitions[neighbor]].push_back(link);
      } else if (const uint32_t other_index = find_index(blocks, neighbor); other_index > block_index) {
        local_links_.emplace_back(link,
                                  Link{other_index, find_index(neighbors[other_index], blocks[block_index])});
      }
    }
  }
  size_t remote_count = 0;
  for (auto& [peer, links] : peer_links) {
    remote_count += links.size();
    peers_.push_back(peer);
    sent_links_.push_back(links);
    std::ranges::stable_sort(links, {},
                             [&](Link link) { return neighbors[link.block_index][link.neighbor_index]; });
    received_links_.push_back(std::move(links));
  }
  remote_share_ = static_cast<double>(remote_count) / static_cast<double>(std::max<size_t>(link_count, 1));
}

Bytes BlockLinks::join_message(std::span<const Link> links, BlockPayloads& payloads) {
  if (links.size() == 1) {
    return std::exchange(links.front().select_payload(payloads), {});
  }
  Bytes message;
  message.reserve(2 * links.size());
  size_t payload_byte_count = links.back().select_payload(payloads).size();
  for (const Link link : links.first(links.size() - 1)) {
    ByteWriter(message).write_varint(link.select_payload(payloads).size());
    payload_byte_count += link.select_payload(payloads).size();
  }
  if (payload_byte_count == 0) {
    return {};
  }
  reserve_large_bytes(message, message.size() + payload_byte_count);
  for (const Link link : links) {
    message.append(link.select_payload(payloads));
    recycle_payload(link.select_payload(payloads));
  }
  return message;
}

void BlockLinks::split_message(std::span<const Link> links, Bytes message, BlockPayloads& payloads) {
  if (links.size() == 1 || message.empty()) {
    links.front().select_payload(payloads) = std::move(message);
    return;
  }
  ByteReader reader(message, "message of several blocks");
  ByteReader sizes = reader;
  for (size_t index = 1; index < links.size(); ++index) {
    reader.read_varint();
  }
  for (const Link link : links.first(links.size() - 1)) {
    link.select_payload(payloads).append(reader.read_bytes(sizes.read_varint()));
  }
  links.back().select_payload(payloads).append(reader.read_bytes(reader.get_remaining_size()));
}

std::vector<Bytes> BlockLinks::join_payloads(BlockPayloads& payloads) const {
  for (const auto& [link, reverse_link] : local_links_) {
    link.select_payload(payloads).swap(reverse_link.select_payload(payloads));
  }
  std::vector<Bytes> messages;
  messages.reserve(peers_.size());
  for (const std::vector<Link>& links : sent_links_) {
    messages.push_back(join_message(links, payloads));
  }
  return messages;
}

void BlockLinks::split_messages(std::vector<Bytes> messages, BlockPayloads& payloads) const {
  for (size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) {
    split_message(received_links_[peer_index], std::move(messages[peer_index]), payloads);
  }
}

bool BlockLinks::has_message(size_t peer_index,
                             const std::function<bool(size_t, size_t)>& has_payload) const {
  return std::ranges::any_of(received_links_[peer_index],
                             [&](Link link) { return has_payload(link.block_index, link.neighbor_index); });
}

}  // namespace halograph
