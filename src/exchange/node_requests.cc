#include "exchange/node_requests.h"

namespace halograph {

Bytes encode_request(const NodeLists& lists) {
  Bytes request;
  ByteWriter writer(request);
  for (const std::vector<GlobalNodeId>& nodes : lists) {
    writer.write_varint(nodes.size());
    GlobalNodeId previous_node = 0;
    for (const GlobalNodeId node : nodes) {
      writer.write_varint(node - previous_node);
      previous_node = node;
    }
  }
  return request;
}

NodeLists decode_request(ByteReader& reader, uint32_t list_count) {
  NodeLists lists(reader.get_remaining_size() == 0 ? 0 : list_count);
  for (std::vector<GlobalNodeId>& nodes : lists) {
    GlobalNodeId node = 0;
    for (uint64_t remaining_count = reader.read_varint(); remaining_count > 0; --remaining_count) {
      node += reader.read_varint();
      nodes.push_back(node);
    }
  }
  return lists;
}

NodeLists group_by_owner(const DatasetInfo& dataset, const PartitionMap& map,
                         std::span<const GlobalNodeId> nodes) {
  NodeLists owner_nodes(map.partition_count);
  ShardId shard = 0;
  for (const GlobalNodeId node : nodes) {
    if (node >= dataset.shard_offsets[shard + 1]) {
      shard = find_shard(dataset, node);
    }
    owner_nodes[map.shard_partitions[shard]].push_back(node);
  }
  return owner_nodes;
}

}  // namespace halograph
