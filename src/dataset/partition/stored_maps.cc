#include "dataset/partition/stored_maps.h"

#include <algorithm>
#include <array>

#include "dataset/partition/partition_mapper.h"

namespace halograph {
namespace {

constexpr std::array<uint32_t, 10> kPartitionCounts = {2, 4, 8, 16, 32, 64, 128, 256, 512, 1000};
constexpr uint64_t kMinEdgeCount = 8'000'000;
constexpr MappingEffort kEffort{.max_edge_visit_count = 16'000'000, .max_metis_partition_count = UINT32_MAX};
// The contracted shard graph of one map, with spare capacity. Only one map at a time is inside METIS.
constexpr uint64_t kBytesPerMap = uint64_t{48} << 20;

}  // namespace

Bytes compute_stored_maps(const DatasetInfo& info, std::span<const ShardEntry> shard_table,
                          const ShardGraph& shard_graph, Workspace& workspace) {
  std::vector<PartitionMap> maps(info.edge_count >= kMinEdgeCount ? kPartitionCounts.size() : 0);
  const PartitionMapper mapper(shard_table, shard_graph, kEffort);
  workspace.get_progress().begin_phase("mapping shards to workers", 0.95, maps.size());
  // The first map fits in the memory that is reserved for the shard graph.
  const int concurrency = workspace.get_concurrency(std::min(kBytesPerMap, workspace.get_buffer_bytes()));
  workspace.run_tasks(maps.size(), concurrency, [&](size_t index, int) {
    maps[index] = mapper.compute_map(kPartitionCounts[index]);
    workspace.get_progress().add_work(1);
  });
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const PartitionMap& map : maps) {
    writer.write_varint(map.partition_count);
    writer.write_sized(std::vector<uint16_t>(map.shard_partitions.begin(), map.shard_partitions.end()));
  }
  return bytes;
}

std::optional<PartitionMap> read_stored_map(const Dataset& dataset, uint32_t partition_count) {
  if (!dataset.has_auxiliary_file(kStoredMapsFileName)) {
    return std::nullopt;
  }
  const Bytes bytes = dataset.read_auxiliary_file(kStoredMapsFileName);
  ByteReader reader(bytes, kStoredMapsFileName);
  std::vector<uint16_t> parts(dataset.get_info().shard_offsets.size() - 1);
  while (reader.get_remaining_size() > 0) {
    const uint64_t stored_count = reader.read_varint();
    reader.read_sized_into(std::span(parts));
    if (std::ranges::max(parts) >= stored_count) {
      throw_error(ErrorCode::kCorruption, "{} has partition {} in a map of {} partitions",
                  kStoredMapsFileName, std::ranges::max(parts), stored_count);
    }
    if (stored_count == partition_count) {
      return PartitionMap{partition_count, {parts.begin(), parts.end()}};
    }
  }
  return std::nullopt;
}

}  // namespace halograph
