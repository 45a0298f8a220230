// Computes any district or node of the graph that road_sensor.h describes, without the others.
#pragma once

#include <array>
#include <cmath>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "common/arithmetic.h"
#include "dataset/permutation.h"
#include "dataset/road_sensor.h"

namespace halograph::road_sensor {

constexpr uint32_t kClassCount = 16;
constexpr uint32_t kDistrictSize = 64;
constexpr uint32_t kStreetCount = 448;

// Offsets in a district: the sensors, the hub's client, the hub (in a few districts), then the gates.
constexpr uint32_t kCorridorCount = 4;
constexpr uint32_t kCorridorWidth = 5;
constexpr uint32_t kSensorCount = kCorridorCount * kCorridorWidth;
constexpr uint32_t kHubClientOffset = kSensorCount;
constexpr uint32_t kHubOffset = kSensorCount + 1;
constexpr uint32_t kHubCount = 32;
constexpr uint32_t kGatesPerSide = 8;
constexpr uint32_t kFirstGateOffset = kDistrictSize - 4 * kGatesPerSide;
// More than a corridor's edges, or a partitioner would follow the corridors and cut only half of them.
constexpr uint32_t kRoadsPerSide = 32;

constexpr uint32_t kEdgesPerDistrict =
    2 * (kStreetCount + 2 * kRoadsPerSide + 1) + kCorridorCount * kCorridorWidth * kCorridorWidth;

// The norm of a class's signal, summed over all features, in units of the noise of one feature.
constexpr float kSignalNorm = 0.6F;

enum class RandomStream { kNodeIds, kCorridor, kStreet, kRoad, kHub, kClass, kCentroid, kNoise };

// The sum of four uniform values, scaled to unit variance. Unlike libm, it is the same on every machine.
inline float convert_to_normal(uint64_t bits) {
  const uint64_t sum = (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
  return static_cast<float>(static_cast<int32_t>(sum) - 2 * 0xffff) * (1.7320508F / 0x10000);
}

// The training, validation and test nodes are consecutive ranges of this many input node IDs, from 0 on. The
// IDs are shuffled, so a range of them is a random sample.
inline uint32_t get_split_size(uint32_t node_count) { return std::max(node_count / 5, 1U); }

struct EdgeList {
  // Numbers the nodes. A node's position is its district times kDistrictSize, plus its offset.
  std::function<uint32_t(uint32_t position)> get_node_id;
  std::vector<int32_t> sources;
  std::vector<int32_t> destinations;

  void add_edge(int32_t source, int32_t destination) {
    sources.push_back(source);
    destinations.push_back(destination);
  }

  void add_both_directions(int32_t first, int32_t second) {
    add_edge(first, second);
    add_edge(second, first);
  }
};

class RoadSensorGraph {
 public:
  explicit RoadSensorGraph(const RoadSensorOptions& options)
      : node_count_(options.node_count),
        feature_count_(options.feature_count),
        seed_(options.seed),
        district_count_(divide_rounding_up(node_count_, kDistrictSize)),
        grid_width_(static_cast<uint32_t>(std::sqrt(district_count_))),
        node_ids_(node_count_, hash_keys(seed_, RandomStream::kNodeIds)) {
    for (uint32_t corridor = 0; corridor < kCorridorCount; ++corridor) {
      matchings_.emplace_back(district_count_, hash_keys(seed_, RandomStream::kCorridor, corridor));
    }
    const float signal_scale = kSignalNorm / std::sqrt(static_cast<float>(feature_count_ - 1));
    for (uint32_t index = 0; index < kClassCount * feature_count_; ++index) {
      centroids_.push_back(signal_scale *
                           convert_to_normal(hash_keys(seed_, RandomStream::kCentroid, index)));
    }
  }

  uint32_t get_district_count() const { return district_count_; }

  uint32_t get_grid_width() const { return grid_width_; }
  uint32_t get_input_node_id(uint32_t position) const { return node_ids_.map_index(position); }

  // Adds the edges within `district`, those from its corridors, and the roads to the districts that follow it
  // by 1 and by the grid's width. With add_hub_edges, these are exactly kEdgesPerDistrict edges.
  void add_district_edges(uint32_t district, EdgeList& edges) const {
    add_streets(district, edges);
    add_roads(district, 0, (district + 1) % district_count_, edges);
    add_roads(district, 1, (district + grid_width_) % district_count_, edges);
    add_corridors(district, edges);
  }

  void add_hub_edges(uint32_t district, EdgeList& edges) const {
    edges.add_both_directions(get_node_id(district, kHubClientOffset, edges),
                              get_node_id(get_hub_district(district), kHubOffset, edges));
  }

  uint32_t get_hub_district(uint32_t district) const {
    // Squaring makes the first hubs the busiest.
    const float position = convert_to_unit_interval(hash_keys(seed_, RandomStream::kHub, district));
    const auto hub = static_cast<uint32_t>(position * position * kHubCount);
    return convert_to_index(hash_keys(seed_, RandomStream::kHub, hub, 0), district_count_);
  }

  // Fills `features` and returns the label.
  uint32_t generate_node(uint32_t node_id, std::span<float> features) const {
    const uint32_t position = node_ids_.unmap_index(node_id);
    const uint32_t district = position / kDistrictSize;
    const uint32_t offset = position % kDistrictSize;
    const float* centroid = &centroids_[get_class(district) * feature_count_];
    const uint64_t noise_seed = hash_keys(seed_, RandomStream::kNoise, node_id);
    features[0] = offset < kSensorCount ? 1 : 0;
    for (size_t column = 1; column < feature_count_; ++column) {
      features[column] = centroid[column] + convert_to_normal(hash_keys(noise_seed, column));
    }
    return get_class(offset < kSensorCount ? get_partner(district, offset / kCorridorWidth) : district);
  }

  // The district at the other end of `corridor`.
  uint32_t get_partner(uint32_t district, uint32_t corridor) const {
    const uint32_t partner_rank = matchings_[corridor].map_index(district) ^ 1;
    return partner_rank < district_count_ ? matchings_[corridor].unmap_index(partner_rank) : district;
  }

 private:
  // The missing nodes of an incomplete last district are nodes of the first.
  int32_t get_node_id(uint32_t district, uint32_t offset, const EdgeList& edges) const {
    return edges.get_node_id((district * kDistrictSize + offset) % node_count_);
  }

  template <size_t Count>
  std::array<int32_t, Count> get_node_ids(uint32_t district, uint32_t first_offset,
                                          const EdgeList& edges) const {
    std::array<int32_t, Count> node_ids;
    for (uint32_t index = 0; index < Count; ++index) {
      node_ids[index] = get_node_id(district, first_offset + index, edges);
    }
    return node_ids;
  }

  uint32_t get_class(uint32_t district) const {
    return convert_to_index(hash_keys(seed_, RandomStream::kClass, district), kClassCount);
  }

  // Joins `pair_count` distinct random pairs, at most kStreetCount. `is_same_set` says that `left` and
  // `right` are the same nodes.
  template <size_t Count>
  static void add_random_pairs(const std::array<int32_t, Count>& left,
                               const std::array<int32_t, Count>& right, bool is_same_set, uint32_t pair_count,
                               uint64_t seed, EdgeList& edges) {
    // Over half of the attempts fail, so this loop has no branch on their outcome.
    std::array<bool, Count * Count> is_joined = {};
    std::array<uint32_t, kStreetCount> pairs;
    for (uint32_t attempt = 0, count = 0; count < pair_count; ++attempt) {
      const uint32_t pair = pairs[count] = convert_to_index(hash_keys(seed, attempt), Count * Count);
      const uint32_t is_allowed = !is_same_set || pair / Count < pair % Count ? 1 : 0;
      count += std::exchange(is_joined[pair], true) ? 0 : is_allowed;
    }
    size_t edge = edges.sources.size();
    edges.sources.resize(edge + size_t{2} * pair_count);
    edges.destinations.resize(edges.sources.size());
    for (const uint32_t pair : std::span(pairs).first(pair_count)) {
      edges.sources[edge] = edges.destinations[edge + 1] = left[pair / Count];
      edges.destinations[edge] = edges.sources[edge + 1] = right[pair % Count];
      edge += 2;
    }
  }

  void add_streets(uint32_t district, EdgeList& edges) const {
    const auto nodes = get_node_ids<kDistrictSize>(district, 0, edges);
    add_random_pairs(nodes, nodes, true, kStreetCount, hash_keys(seed_, RandomStream::kStreet, district),
                     edges);
  }

  void add_roads(uint32_t district, uint32_t axis, uint32_t neighbor, EdgeList& edges) const {
    const uint32_t exit_offset = kFirstGateOffset + 2 * axis * kGatesPerSide;
    add_random_pairs(get_node_ids<kGatesPerSide>(district, exit_offset, edges),
                     get_node_ids<kGatesPerSide>(neighbor, exit_offset + kGatesPerSide, edges), false,
                     kRoadsPerSide, hash_keys(seed_, RandomStream::kRoad, district, axis), edges);
  }

  // Adds the in-edges only; the partner adds the other direction.
  void add_corridors(uint32_t district, EdgeList& edges) const {
    for (uint32_t corridor = 0; corridor < kCorridorCount; ++corridor) {
      const uint32_t offset = corridor * kCorridorWidth;
      const auto sources = get_node_ids<kCorridorWidth>(get_partner(district, corridor), offset, edges);
      for (const int32_t destination : get_node_ids<kCorridorWidth>(district, offset, edges)) {
        for (const int32_t source : sources) {
          edges.add_edge(source, destination);
        }
      }
    }
  }

  uint32_t node_count_;
  uint32_t feature_count_;
  uint64_t seed_;
  uint32_t district_count_;
  uint32_t grid_width_;
  RandomPermutation node_ids_;
  std::vector<RandomPermutation> matchings_;
  std::vector<float> centroids_;
};

}  // namespace halograph::road_sensor
