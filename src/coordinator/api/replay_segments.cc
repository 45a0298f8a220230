#include "coordinator/api/replay_segments.h"

#include <nlohmann/json.hpp>
#include <set>

#include "common/error.h"
#include "coordinator/leader/layout_planner.h"

namespace halograph {
namespace {

PartitionMap parse_partition_map(const nlohmann::json& item, const DatasetInfo& dataset) {
  PartitionMap map = {item.at("partition_count"), item.at("shard_partitions")};
  const std::set partitions(map.shard_partitions.begin(), map.shard_partitions.end());
  if (map.shard_partitions.size() + 1 != dataset.shard_offsets.size() ||
      partitions.size() != map.partition_count ||
      partitions.lower_bound(map.partition_count) != partitions.end()) {
    throw_error(ErrorCode::kInvalidArgument,
                "an element of partition_maps does not divide the dataset's {} shards among "
                "partition_count={} partitions",
                dataset.shard_offsets.size() - 1, map.partition_count);
  }
  return map;
}

}  // namespace

std::vector<proto::ReplaySegment> plan_replay_segments(const nlohmann::json& partition_maps,
                                                       const Dataset& dataset, const JobConfig& config) {
  if (!partition_maps.empty() && config.rebalance) {
    throw_error(ErrorCode::kInvalidArgument,
                "a job with partition_maps, such as a replay, needs rebalance off");
  }
  std::vector<proto::ReplaySegment> segments;
  try {
    for (const nlohmann::json& item : partition_maps) {
      const Step step = item.at("first_step");
      if (segments.empty() ? step != 0 : step <= segments.back().first_step()) {
        throw_error(ErrorCode::kInvalidArgument,
                    "partition_maps has first_step={}, expected ascending steps from 0", step);
      }
      proto::ReplaySegment& segment = segments.emplace_back();
      segment.set_first_step(step);
      *segment.mutable_layout() = make_layout(dataset, config, parse_partition_map(item, dataset.get_info()));
    }
  } catch (const nlohmann::json::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "partition_maps is malformed: {}", error.what());
  }
  return segments;
}

}  // namespace halograph
