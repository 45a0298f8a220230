#include "dataset/partition/shard_graph.h"

#include <algorithm>

#include "dataset/partition/load_model.h"

namespace halograph {
namespace {

bool is_valid_adjacency(const std::vector<uint32_t>& offsets, const std::vector<WeightedEdge>& edges,
                        size_t row_count, uint32_t shard_count) {
  return offsets.size() == row_count + 1 && offsets.front() == 0 && offsets.back() == edges.size() &&
         std::ranges::is_sorted(offsets) && std::ranges::all_of(edges, [&](WeightedEdge edge) {
           return edge.neighbor < shard_count && edge.weight > 0;
         });
}

bool is_valid_shard_graph(const ShardGraph& shard_graph, uint32_t shard_count) {
  const HaloSample& sample = shard_graph.halo_sample;
  return is_valid_adjacency(shard_graph.graph.edge_offsets, shard_graph.graph.edges, shard_count,
                            shard_count) &&
         is_valid_adjacency(sample.reader_offsets, sample.readers, sample.owner_shards.size(), shard_count) &&
         shard_graph.split_shares.size() == shard_count && shard_graph.regions.size() == shard_count &&
         std::ranges::max(shard_graph.regions) < kMaxRegionCount && sample.sample_rate > 1e-12 &&
         sample.sample_rate <= 1 &&
         std::ranges::all_of(sample.owner_shards, [&](ShardId shard) { return shard < shard_count; });
}

}  // namespace

std::vector<uint64_t> compute_shard_loads(std::span<const ShardEntry> shard_table) {
  std::vector<uint64_t> loads;
  for (const ShardEntry& entry : shard_table) {
    loads.push_back(compute_owned_load(entry.node_count, entry.edge_count));
  }
  return loads;
}

Bytes serialize_shard_graph(const ShardGraph& shard_graph) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_sized(shard_graph.graph.edge_offsets);
  writer.write_sized(shard_graph.graph.edges);
  writer.write_sized(shard_graph.split_shares);
  writer.write_sized(shard_graph.regions);
  writer.write_varint(shard_graph.has_user_regions ? 1 : 0);
  writer.write_value(shard_graph.halo_sample.sample_rate);
  writer.write_sized(shard_graph.halo_sample.owner_shards);
  writer.write_sized(shard_graph.halo_sample.reader_offsets);
  writer.write_sized(shard_graph.halo_sample.readers);
  return bytes;
}

ShardGraph read_shard_graph(const Dataset& dataset, std::span<const ShardEntry> shard_table) {
  const Bytes bytes = dataset.read_auxiliary_file(kShardGraphFileName);
  ByteReader reader(bytes, kShardGraphFileName);
  ShardGraph shard_graph;
  shard_graph.graph.edge_offsets = reader.read_sized_vector<uint32_t>();
  shard_graph.graph.edges = reader.read_sized_vector<WeightedEdge>();
  shard_graph.split_shares = reader.read_sized_vector<float>();
  shard_graph.regions = reader.read_sized_vector<uint32_t>();
  shard_graph.has_user_regions = reader.read_varint() != 0;
  shard_graph.halo_sample.sample_rate = reader.read_value<double>();
  shard_graph.halo_sample.owner_shards = reader.read_sized_vector<ShardId>();
  shard_graph.halo_sample.reader_offsets = reader.read_sized_vector<uint32_t>();
  shard_graph.halo_sample.readers = reader.read_sized_vector<WeightedEdge>();
  reader.expect_end();
  if (!is_valid_shard_graph(shard_graph, shard_table.size())) {
    throw_error(ErrorCode::kCorruption, "{} has a size or index that does not fit shard_count={}",
                kShardGraphFileName, shard_table.size());
  }
  shard_graph.graph.node_weights = compute_shard_loads(shard_table);
  return shard_graph;
}

}  // namespace halograph
