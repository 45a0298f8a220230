#include "coordinator/leader/replay_segments.h"

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "coordinator/leader/layout_planner.h"
#include "dataset/partition/partition_map_json.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// The job's record and each of its manifests hold the segments.
constexpr size_t kMaxTotalSegmentBytes = size_t{1280} << 10;

// The first segment contains `start_step`, or ends at it.
void validate_first_step(Step step, std::span<const proto::ReplaySegment> earlier_segments, Step start_step) {
  if (earlier_segments.empty() ? step < 0 || step > start_step
                               : step < start_step || step <= earlier_segments.back().first_step()) {
    throw_error(ErrorCode::kInvalidArgument,
                "partition_maps has first_step={}, expected ascending steps from {}", step, start_step);
  }
}

}  // namespace

std::vector<proto::ReplaySegment> plan_replay_segments(const nlohmann::json& partition_maps,
                                                       const Dataset& dataset, const JobConfig& config,
                                                       uint32_t worker_count, Step start_step,
                                                       uint64_t replay_state_bytes) {
  if (!partition_maps.empty() && config.rebalance) {
    throw_error(ErrorCode::kInvalidArgument,
                "a job with partition_maps, such as a replay, needs rebalance off");
  }
  const size_t shard_count = dataset.get_info().shard_offsets.size() - 1;
  std::vector<proto::ReplaySegment> segments;
  PartitionMap map{};
  size_t byte_count = 0;
  try {
    for (const nlohmann::json& item : partition_maps) {
      const Step step = item.at("first_step");
      validate_first_step(step, segments, start_step);
      const PartitionMap previous = std::exchange(map, parse_partition_map(item, map));
      if (map.shard_partitions.size() != shard_count) {
        throw_error(ErrorCode::kInvalidArgument,
                    "an element of partition_maps has {} shards, expected the dataset's {}",
                    map.shard_partitions.size(), shard_count);
      }
      const uint32_t partition_count = map.partition_count == config.blocks
                                           ? std::min(worker_count, map.partition_count)
                                           : map.partition_count;
      proto::ReplaySegment& segment = segments.emplace_back();
      segment.set_first_step(step);
      *segment.mutable_layout() =
          make_layout(dataset, config, place_block_map(dataset, config, map, partition_count), /*targets=*/{},
                      replay_state_bytes);
      if (segments.size() > 1) {
        segment.mutable_layout()->mutable_partition_map()->clear_shard_partitions();
        segment.mutable_layout()->mutable_partition_map()->clear_shard_blocks();
        segment.set_partition_map_json(format_partition_map(map, previous).dump());
        byte_count += segment.ByteSizeLong();
      }
      if (byte_count > kMaxTotalSegmentBytes) {
        throw_error(ErrorCode::kInvalidArgument,
                    "partition_maps has {} elements, but only {} fit in the {} bytes that a job may store",
                    partition_maps.size(), segments.size() - 1, kMaxTotalSegmentBytes);
      }
    }
    const bool has_next_step = !segments.empty() && partition_maps.back().contains("next_step");
    if (has_next_step || (!segments.empty() && partition_maps.back().contains("end_step"))) {
      const Step step = partition_maps.back().at(has_next_step ? "next_step" : "end_step");
      // A last map may serve only the final evaluation.
      if (has_next_step || step != segments.back().first_step() || step < start_step) {
        validate_first_step(step, segments, start_step);
      }
      segments.emplace_back().set_first_step(step);  // see is_end_marker in job_replay.cc
      segments.back().set_is_deferred(has_next_step);
    }
  } catch (const nlohmann::json::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "partition_maps is malformed: {}", error.what());
  }
  return segments;
}

}  // namespace halograph
