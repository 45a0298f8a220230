#include "bench/lab_job/generated_shards.h"

#include <algorithm>
#include <array>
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

// The features' hashes take 64-bit multiplications, which only AVX-512 has for vectors.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("arch=x86-64-v4", "default"), gnu::flatten]]
#endif
uint32_t generate_features(const road_sensor::RoadSensorGraph& graph, InputNodeId node,
                           std::span<float> features) {
  return graph.generate_node(node, features);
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
  return ((node / kDistrictSize + 1) * (info_.shard_offsets.size() - 1) - 1) / districts_.size();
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
  // A mask of the sources in a node's own district orders most edges without a comparison.
  static_assert(kDistrictSize == 64);
  std::vector<uint64_t> district_masks(node_count);
  std::vector<uint32_t> block(node_count);
  std::vector<uint32_t> other_edges;
  for (size_t edge = 0; edge < edges.sources.size(); ++edge) {
    const GlobalNodeId source = edges.sources[edge];
    const GlobalNodeId destination = edges.destinations[edge];
    if (const uint32_t row = destination - first_node; row < node_count) {
      ++block[row];
      const uint64_t bit = uint64_t{1} << source % kDistrictSize;
      if (source / kDistrictSize == destination / kDistrictSize && (district_masks[row] & bit) == 0) {
        district_masks[row] |= bit;
      } else {
        other_edges.push_back(edge);
      }
    }
  }
  // The index in `block` at which each node's sources end and, once the others are written, those begin.
  std::vector<uint32_t> positions(node_count);
  std::inclusive_scan(block.begin(), block.end(), positions.begin(), std::plus(), node_count);
  block.resize(positions.back());
  for (const uint32_t edge : other_edges) {
    block[--positions[edges.destinations[edge] - first_node]] = edges.sources[edge];
  }
  for (uint32_t row = 0, begin = node_count; row < node_count; begin += block[row++]) {
    const std::span other_sources(block.data() + positions[row], block.data() + begin + block[row]);
    std::ranges::sort(other_sources);
    auto other_source = other_sources.begin();
    uint32_t* output = block.data() + begin;
    for (uint64_t mask = district_masks[row]; mask != 0; mask &= mask - 1) {
      const GlobalNodeId source = first_node + row / kDistrictSize * kDistrictSize + std::countr_zero(mask);
      while (other_source != other_sources.end() && *other_source < source) {
        *output++ = *other_source++;
      }
      *output++ = source;
    }
  }
  return block;
}

void GeneratedShards::append_node_record(GlobalNodeId node, Bytes& output) const {
  const InputNodeId input_node =
      graph_.get_input_node_id(districts_.at(node / kDistrictSize) * kDistrictSize + node % kDistrictSize);
  const uint32_t split = input_node / info_.train_count + 1;
  thread_local std::vector<float> features;
  features.resize(info_.feature_count);
  const std::array<uint32_t, 3> header = {input_node,
                                          split <= static_cast<uint32_t>(Split::kTest) ? split : 0,
                                          generate_features(graph_, input_node, features)};
  output.append(view_bytes(header)).append(view_bytes(features));
}

}  // namespace halograph
