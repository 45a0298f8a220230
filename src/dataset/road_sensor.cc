#include "dataset/road_sensor.h"

#include <array>
#include <bitset>
#include <cmath>
#include <numeric>

#include "common/arithmetic.h"
#include "common/parallel.h"
#include "dataset/format.h"
#include "dataset/npy.h"
#include "dataset/permutation.h"
#include "dataset/staging_directory.h"

namespace halograph {
namespace {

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

constexpr uint32_t kDistrictsPerTask = 512;
constexpr uint32_t kValuesPerTask = 1 << 20;

enum class RandomStream { kNodeIds, kCorridor, kStreet, kRoad, kHub, kClass, kCentroid, kNoise };

// The sum of four uniform values, scaled to unit variance. Unlike libm, it is the same on every machine.
float convert_to_normal(uint64_t bits) {
  const uint64_t sum = (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
  return static_cast<float>(static_cast<int32_t>(sum) - 2 * 0xffff) * (1.7320508F / 0x10000);
}

struct EdgeList {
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

  // Adds exactly kEdgesPerDistrict edges.
  void add_district_edges(uint32_t district, EdgeList& edges) const {
    add_streets(district, edges);
    add_roads(district, 0, (district + 1) % district_count_, edges);
    add_roads(district, 1, (district + grid_width_) % district_count_, edges);
    add_corridors(district, edges);
    // Squaring makes the first hubs the busiest.
    const float position = convert_to_unit_interval(hash_keys(seed_, RandomStream::kHub, district));
    const auto hub = static_cast<uint32_t>(position * position * kHubCount);
    const uint32_t hub_district =
        convert_to_index(hash_keys(seed_, RandomStream::kHub, hub, 0), district_count_);
    edges.add_both_directions(get_node_id(district, kHubClientOffset), get_node_id(hub_district, kHubOffset));
  }

  // Fills `features` and returns the label.
  uint32_t generate_node(uint32_t node_id, std::span<float> features) const {
    const uint32_t position = node_ids_.unmap_index(node_id);
    const uint32_t district = position / kDistrictSize;
    const uint32_t offset = position % kDistrictSize;
    const float* centroid = &centroids_[get_class(district) * feature_count_];
    const uint64_t noise_seed = hash_keys(seed_, RandomStream::kNoise, node_id);
    features[0] = offset < kSensorCount ? 1 : 0;
    for (uint32_t column = 1; column < feature_count_; ++column) {
      features[column] = centroid[column] + convert_to_normal(hash_keys(noise_seed, column));
    }
    return get_class(offset < kSensorCount ? get_partner(district, offset / kCorridorWidth) : district);
  }

 private:
  // The missing nodes of an incomplete last district are nodes of the first.
  int32_t get_node_id(uint32_t district, uint32_t offset) const {
    return node_ids_.map_index((district * kDistrictSize + offset) % node_count_);
  }

  template <size_t Count>
  std::array<int32_t, Count> get_node_ids(uint32_t district, uint32_t first_offset) const {
    std::array<int32_t, Count> node_ids;
    for (uint32_t index = 0; index < Count; ++index) {
      node_ids[index] = get_node_id(district, first_offset + index);
    }
    return node_ids;
  }

  uint32_t get_class(uint32_t district) const {
    return convert_to_index(hash_keys(seed_, RandomStream::kClass, district), kClassCount);
  }

  uint32_t get_partner(uint32_t district, uint32_t corridor) const {
    const uint32_t partner_rank = matchings_[corridor].map_index(district) ^ 1;
    return partner_rank < district_count_ ? matchings_[corridor].unmap_index(partner_rank) : district;
  }

  // Joins `pair_count` distinct random pairs. `is_same_set` says that `left` and `right` are the same nodes.
  template <size_t Count>
  static void add_random_pairs(const std::array<int32_t, Count>& left,
                               const std::array<int32_t, Count>& right, bool is_same_set, uint32_t pair_count,
                               uint64_t seed, EdgeList& edges) {
    std::bitset<Count * Count> is_joined;
    for (uint64_t attempt = 0; pair_count > 0; ++attempt) {
      const uint32_t pair = convert_to_index(hash_keys(seed, attempt), Count * Count);
      if (!is_joined[pair] && (!is_same_set || pair / Count < pair % Count)) {
        is_joined[pair] = true;
        edges.add_both_directions(left[pair / Count], right[pair % Count]);
        --pair_count;
      }
    }
  }

  void add_streets(uint32_t district, EdgeList& edges) const {
    const auto nodes = get_node_ids<kDistrictSize>(district, 0);
    add_random_pairs(nodes, nodes, true, kStreetCount, hash_keys(seed_, RandomStream::kStreet, district),
                     edges);
  }

  void add_roads(uint32_t district, uint32_t axis, uint32_t neighbor, EdgeList& edges) const {
    const uint32_t exit_offset = kFirstGateOffset + 2 * axis * kGatesPerSide;
    add_random_pairs(get_node_ids<kGatesPerSide>(district, exit_offset),
                     get_node_ids<kGatesPerSide>(neighbor, exit_offset + kGatesPerSide), false, kRoadsPerSide,
                     hash_keys(seed_, RandomStream::kRoad, district, axis), edges);
  }

  // Adds the in-edges only; the partner adds the other direction.
  void add_corridors(uint32_t district, EdgeList& edges) const {
    for (uint32_t corridor = 0; corridor < kCorridorCount; ++corridor) {
      const uint32_t offset = corridor * kCorridorWidth;
      const auto sources = get_node_ids<kCorridorWidth>(get_partner(district, corridor), offset);
      for (const int32_t destination : get_node_ids<kCorridorWidth>(district, offset)) {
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

// Calls body(begin, end) in parallel for consecutive ranges of at most `range_size` that cover [0, count).
template <typename Body>
void run_ranges(uint64_t count, uint64_t range_size, ProgressMeter& progress, const Body& body) {
  ThreadPool(get_core_count()).run_tasks(divide_rounding_up(count, range_size), [&](size_t task_index, int) {
    const uint64_t begin = task_index * range_size;
    const uint64_t end = std::min(begin + range_size, count);
    body(begin, end);
    progress.add_work(end - begin);
  });
}

uint64_t write_edges(const RoadSensorGraph& graph, const std::filesystem::path& directory,
                     ProgressMeter& progress) {
  const uint64_t edge_count = uint64_t{graph.get_district_count()} * kEdgesPerDistrict;
  const NpyWriter<int32_t> writer(directory / "edge_index.npy");
  progress.begin_phase("writing edges", 0.4, graph.get_district_count());
  run_ranges(graph.get_district_count(), kDistrictsPerTask, progress, [&](uint64_t begin, uint64_t end) {
    EdgeList edges;
    for (uint64_t district = begin; district < end; ++district) {
      graph.add_district_edges(district, edges);
    }
    writer.write_values_at(begin * kEdgesPerDistrict, edges.sources);
    writer.write_values_at(edge_count + begin * kEdgesPerDistrict, edges.destinations);
  });
  writer.finish_file({2, edge_count});
  return edge_count;
}

void write_nodes(const RoadSensorGraph& graph, const RoadSensorOptions& options,
                 const std::filesystem::path& directory, ProgressMeter& progress) {
  const uint64_t feature_count = options.feature_count;
  const NpyWriter<float> feature_writer(directory / "features.npy");
  const NpyWriter<int64_t> label_writer(directory / "labels.npy");
  progress.begin_phase("writing features", 0.8, options.node_count);
  run_ranges(options.node_count, kValuesPerTask / feature_count, progress, [&](uint64_t begin, uint64_t end) {
    std::vector<float> features((end - begin) * feature_count);
    std::vector<int64_t> labels(end - begin);
    for (uint64_t row = 0; row < labels.size(); ++row) {
      labels[row] = graph.generate_node(begin + row, {&features[row * feature_count], feature_count});
    }
    feature_writer.write_values_at(begin * feature_count, features);
    label_writer.write_values_at(begin, labels);
  });
  feature_writer.finish_file({options.node_count, feature_count});
  label_writer.finish_file({options.node_count});
}

// Each split is a fifth of the nodes. Node IDs are shuffled, so a range of them is a random sample.
void write_splits(uint32_t node_count, const std::filesystem::path& directory, ProgressMeter& progress) {
  const uint64_t split_size = std::max(node_count / 5, 1U);
  progress.begin_phase("writing splits", 0.82, 3 * split_size);
  uint64_t first_node = 0;
  for (const char* file_name : {"train_index.npy", "valid_index.npy", "test_index.npy"}) {
    const uint64_t count = std::min(split_size, node_count - first_node);
    const NpyWriter<int64_t> writer(directory / file_name);
    run_ranges(count, kValuesPerTask, progress, [&](uint64_t begin, uint64_t end) {
      std::vector<int64_t> node_ids(end - begin);
      std::iota(node_ids.begin(), node_ids.end(), first_node + begin);
      writer.write_values_at(begin, node_ids);
    });
    writer.finish_file({count});
    first_node += count;
  }
}

}  // namespace

uint64_t generate_road_sensor_graph(const RoadSensorOptions& options) {
  if (options.node_count < 1 || options.node_count > kMaxNodeCount || options.feature_count < 2 ||
      options.feature_count > kMaxFeatureCount) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "generate road-sensor: got nodes={} and features={}, expected 1 to {} nodes and 2 to {} features",
        options.node_count, options.feature_count, kMaxNodeCount, kMaxFeatureCount);
  }
  StagingDirectory staging(options.output_directory,
                           {"generator.json", "edge_index.npy", "features.npy", "labels.npy",
                            "train_index.npy", "valid_index.npy", "test_index.npy"});
  const RoadSensorGraph graph(options);
  ProgressMeter progress(options.report_progress);
  const uint64_t edge_count = write_edges(graph, staging.get_path(), progress);
  write_nodes(graph, options, staging.get_path(), progress);
  write_splits(options.node_count, staging.get_path(), progress);
  write_file_atomically(staging.get_path() / "generator.json",
                        fmt::format(R"({{"graph": "road-sensor", "nodes": {}, "features": {}, "seed": {}}})"
                                    "\n",
                                    options.node_count, options.feature_count, options.seed));
  progress.begin_phase("syncing to disk", 1, 1);
  staging.publish_files();
  return edge_count;
}

}  // namespace halograph
