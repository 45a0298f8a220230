#include "dataset/partition/partition_map_json.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "common/cluster_config.h"
#include "common/error.h"

namespace halograph {
namespace {

using nlohmann::json;

std::vector<PartitionId> list_partitions(const PartitionMap& map) {
  std::vector<PartitionId> partitions(map.partition_count);
  std::iota(partitions.begin(), partitions.end(), 0);
  return partitions;
}

// By partition of `previous`: the partition of `map` that has most of its shards.
std::vector<PartitionId> compute_renumbering(const PartitionMap& map, const PartitionMap& previous) {
  std::vector<PartitionId> renumbering = list_partitions(previous);
  std::vector<std::map<PartitionId, size_t>> shard_counts(previous.partition_count);
  for (size_t shard = 0; shard < map.shard_partitions.size(); ++shard) {
    const PartitionId source = previous.shard_partitions[shard];
    const PartitionId target = map.shard_partitions[shard];
    if (const size_t count = ++shard_counts[source][target];
        count > shard_counts[source][renumbering[source]]) {
      renumbering[source] = target;
    }
  }
  return renumbering;
}

json format_difference(const PartitionMap& map, const PartitionMap& previous) {
  const std::vector<PartitionId> renumbering = compute_renumbering(map, previous);
  std::vector<uint32_t> moved_shards;
  uint32_t unmoved_count = 0;
  for (size_t shard = 0; shard < map.shard_partitions.size(); ++shard) {
    if (map.shard_partitions[shard] == renumbering[previous.shard_partitions[shard]]) {
      ++unmoved_count;
    } else {
      moved_shards.insert(moved_shards.end(), {std::exchange(unmoved_count, 0), map.shard_partitions[shard]});
    }
  }
  json item = {{"partition_count", map.partition_count}, {"moved_shards", moved_shards}};
  if (renumbering != list_partitions(previous)) {
    item["renumbering"] = renumbering;
  }
  return item;
}

std::vector<PartitionId> apply_difference(const json& item, const PartitionMap& previous) {
  const std::vector<PartitionId> renumbering = item.value("renumbering", list_partitions(previous));
  if (renumbering.size() != previous.partition_count) {
    throw_error(ErrorCode::kInvalidArgument,
                "renumbering has {} elements, expected the previous map's partition_count={}",
                renumbering.size(), previous.partition_count);
  }
  std::vector<PartitionId> shard_partitions = previous.shard_partitions;
  for (PartitionId& partition : shard_partitions) {
    partition = renumbering[partition];
  }
  const json& moved_shards = item.at("moved_shards");
  for (size_t index = 0, shard = 0; index < moved_shards.size(); index += 2, ++shard) {
    shard += moved_shards.at(index).get<uint32_t>();
    if (shard >= shard_partitions.size()) {
      throw_error(ErrorCode::kInvalidArgument, "moved_shards names shard {}, but the previous map has {}",
                  shard, shard_partitions.size());
    }
    shard_partitions[shard] = moved_shards.at(index + 1);
  }
  return shard_partitions;
}

}  // namespace

json format_partition_map(const PartitionMap& map, const PartitionMap& previous) {
  json whole = {{"partition_count", map.partition_count}, {"shard_partitions", map.shard_partitions}};
  if (map.shard_partitions.size() != previous.shard_partitions.size()) {
    return whole;
  }
  json difference = format_difference(map, previous);
  return difference.dump().size() < whole.dump().size() ? std::move(difference) : std::move(whole);
}

PartitionMap parse_partition_map(const json& item, const PartitionMap& previous) {
  PartitionMap map = {item.at("partition_count"),
                      item.contains("moved_shards")
                          ? apply_difference(item, previous)
                          : item.at("shard_partitions").get<std::vector<PartitionId>>()};
  if (map.shard_partitions.empty() || std::cmp_greater(map.partition_count, kMaxWorkerCount) ||
      std::ranges::max(map.shard_partitions) >= map.partition_count) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "a partition map does not divide its shards among partition_count={} partitions, of at most {}",
        map.partition_count, kMaxWorkerCount);
  }
  return map;
}

json select_replay_maps(const json& maps, Step first_step, size_t max_count) {
  constexpr size_t kMaxSelectedBytes = size_t{512} << 10;
  json selected = json::array();
  PartitionMap map{};
  size_t byte_count = 0;
  for (const json& item : maps) {
    byte_count += item.dump().size();
    if (selected.empty()) {
      map = parse_partition_map(item, map);
      if (item.at("first_step") != first_step) {
        continue;
      }
      json& whole_map = selected.emplace_back(format_partition_map(map, {}));
      whole_map["first_step"] = first_step;
      if (item.contains("end_step")) {
        whole_map["end_step"] = item.at("end_step").get<Step>();
      }
      byte_count = whole_map.dump().size();
    } else if (selected.size() < max_count && byte_count <= kMaxSelectedBytes) {
      selected.push_back(item);
    } else {
      selected.back()["next_step"] = item.at("first_step").get<Step>();
      break;
    }
  }
  return selected;
}

}  // namespace halograph
