#include "bench/lab_job/generated_shards.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace halograph {
namespace {

using road_sensor::kDistrictSize;

constexpr uint32_t kMaxShardCount = 1 << 16;

uint32_t interleave_bits(uint32_t column, uint32_t row) {
  uint32_t code = 0;
  for (int bit = 0; bit < 16; ++bit) {
    code |= (column >> bit & 1) << 2 * bit | (row >> bit & 1) << (2 * bit + 1);
  }
  return code;
}

std::vector<uint32_t> order_districts(uint32_t district_count, uint32_t grid_width) {
  std::vector<uint64_t> keys(district_count);
  for (uint32_t district = 0; district < district_count; ++district) {
    keys[district] = uint64_t{interleave_bits(district % grid_width, district / grid_width)} << 32 | district;
  }
  std::ranges::sort(keys);
  return {keys.begin(), keys.end()};
}

}  // namespace

GeneratedShards::GeneratedShards(const RoadSensorOptions& options)
    : graph_(options),
      districts_(order_districts(graph_.get_district_count(), graph_.get_grid_width())),
      district_ranks_(districts_.size()) {
  if (options.node_count % kDistrictSize != 0) {
    throw_error(ErrorCode::kInvalidArgument, "got nodes={}, expected a multiple of {}", options.node_count,
                kDistrictSize);
  }
  info_.node_count = options.node_count;
  info_.edge_count = districts_.size() * road_sensor::kEdgesPerDistrict;
  info_.feature_count = options.feature_count;
  info_.output_count = road_sensor::kClassCount;
  info_.train_count = info_.validation_count = info_.test_count =
      road_sensor::get_split_size(options.node_count);
  info_.is_symmetric = true;
  const uint32_t shard_count = std::min(std::bit_floor(graph_.get_district_count()), kMaxShardCount);
  for (ShardId shard = 0; shard <= shard_count; ++shard) {
    info_.shard_offsets.push_back(districts_.size() * shard / shard_count * kDistrictSize);
  }
  for (uint32_t rank = 0; rank < districts_.size(); ++rank) {
    district_ranks_[districts_[rank]] = rank;
  }
  for (uint32_t district = 0; district < districts_.size(); ++district) {
    hub_clients_[find_shard(district_ranks_[graph_.get_hub_district(district)] * kDistrictSize)].push_back(
        district);
  }
}

ShardId GeneratedShards::find_shard(GlobalNodeId node) const {
  return std::ranges::upper_bound(info_.shard_offsets, node) - info_.shard_offsets.begin() - 1;
}

// Returns each in-edge of the shard once, among edges to other shards.
road_sensor::EdgeList GeneratedShards::collect_candidate_edges(ShardId shard) const {
  road_sensor::EdgeList edges{[this](uint32_t position) {
    return district_ranks_[position / kDistrictSize] * kDistrictSize + position % kDistrictSize;
  }};
  const uint32_t first_rank = info_.shard_offsets[shard] / kDistrictSize;
  const uint32_t district_count = info_.shard_offsets[shard + 1] / kDistrictSize - first_rank;
  std::set<uint32_t> nearby_districts;
  for (const uint32_t district : std::span(districts_).subspan(first_rank, district_count)) {
    graph_.add_hub_edges(district, edges);
    for (const uint32_t distance : {0U, 1U, graph_.get_grid_width()}) {
      nearby_districts.insert((district + districts_.size() - distance) % districts_.size());
    }
  }
  for (const uint32_t district : nearby_districts) {
    graph_.add_district_edges(district, edges);
  }
  if (const auto clients = hub_clients_.find(shard); clients != hub_clients_.end()) {
    for (const uint32_t district : clients->second) {
      if (district_ranks_[district] - first_rank >= district_count) {
        graph_.add_hub_edges(district, edges);
      }
    }
  }
  return edges;
}

std::vector<uint32_t> GeneratedShards::generate_edge_block(ShardId shard) const {
  const road_sensor::EdgeList edges = collect_candidate_edges(shard);
  const GlobalNodeId first_node = info_.shard_offsets[shard];
  const uint32_t node_count = info_.shard_offsets[shard + 1] - first_node;
  std::vector<uint32_t> block(node_count);
  for (const GlobalNodeId destination : edges.destinations) {
    if (destination - first_node < node_count) {
      ++block[destination - first_node];
    }
  }
  // The index in `block` at which each node's sources end and, once they are written, begin.
  std::vector<uint32_t> positions(node_count);
  std::inclusive_scan(block.begin(), block.end(), positions.begin(), std::plus(), node_count);
  block.resize(positions.back());
  for (size_t edge = 0; edge < edges.sources.size(); ++edge) {
    if (const uint32_t row = edges.destinations[edge] - first_node; row < node_count) {
      block[--positions[row]] = edges.sources[edge];
    }
  }
  for (uint32_t row = 0; row < node_count; ++row) {
    std::ranges::sort(std::span(block).subspan(positions[row], block[row]));
  }
  return block;
}

void GeneratedShards::append_node_record(GlobalNodeId node, Bytes& output) const {
  const InputNodeId input_node =
      graph_.get_input_node_id(districts_.at(node / kDistrictSize) * kDistrictSize + node % kDistrictSize);
  const uint32_t split = input_node / info_.train_count + 1;
  std::vector<float> features(info_.feature_count);
  ByteWriter writer(output);
  writer.write_value(input_node);
  writer.write_value(split <= static_cast<uint32_t>(Split::kTest) ? split : 0);
  writer.write_value(graph_.generate_node(input_node, features));
  writer.write_bytes(view_bytes(features));
}

}  // namespace halograph
