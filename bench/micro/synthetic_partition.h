// One partition of a large graph, generated directly.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <string>

#include "common/random.h"
#include "model/local_graph.h"

namespace halograph {

// Halo rows are grouped into this many refresh phases, as in a job with the default staleness.
constexpr uint32_t kSyntheticPhaseCount = 8;

struct SyntheticOptions {
  // road-sensor: districts of 64 nodes with 16 edges per node inside, groups of 5 sensors that read a far
  // group, and a few hubs. power-law: 18 edges per node between nodes of Pareto popularity, without locality.
  std::string shape = "road-sensor";
  uint32_t node_count = 312'000;
  uint32_t feature_count = 32;
  uint32_t class_count = 16;
  double training_share = 0.2;
  bool has_halo = true;
};

class SyntheticEdges {
 public:
  explicit SyntheticEdges(const SyntheticOptions& options)
      : node_count_(options.node_count), has_halo_(options.has_halo) {
    if (options.shape == "power-law") {
      add_power_law_edges();
    } else {
      add_road_sensor_edges();
    }
  }

  void fill_graph(LocalGraph& graph) {
    // The halo's order is unrelated to that of its readers.
    std::vector<LocalRowId> rows(node_count_ + halo_count_);
    std::iota(rows.begin(), rows.end(), 0);
    std::shuffle(rows.begin() + node_count_, rows.end(), random_);
    graph.halo_count = halo_count_;
    graph.edge_offsets.assign(node_count_ + 2, 0);
    for (const Edge& edge : edges_) {
      ++graph.edge_offsets[edge.destination + 2];
    }
    std::partial_sum(graph.edge_offsets.begin(), graph.edge_offsets.end(), graph.edge_offsets.begin());
    graph.edge_sources.resize(edges_.size());
    for (const Edge& edge : edges_) {
      graph.edge_sources[graph.edge_offsets[edge.destination + 1]++] = rows[edge.source];
    }
    graph.edge_offsets.pop_back();
    for (LocalRowId row = 0; row < node_count_; ++row) {
      std::sort(graph.edge_sources.data() + graph.edge_offsets[row],
                graph.edge_sources.data() + graph.edge_offsets[row + 1]);
    }
  }

 private:
  struct Edge {
    uint32_t source;
    uint32_t destination;
  };

  uint32_t draw_index(uint32_t bound) { return random_() % bound; }

  void add_both_directions(uint32_t first, uint32_t second) {
    edges_.push_back({first % node_count_, second % node_count_});
    edges_.push_back({second % node_count_, first % node_count_});
  }

  // Every node of a group reads every node of another group, which is usually in another partition.
  void add_far_group(uint32_t first_node, uint32_t group_size) {
    const bool is_remote = has_halo_ && draw_index(64) != 0;
    const uint32_t first_source =
        is_remote ? node_count_ + halo_count_ : draw_index(node_count_ - group_size);
    halo_count_ += is_remote ? group_size : 0;
    for (uint32_t pair = 0; pair < group_size * group_size; ++pair) {
      edges_.push_back({first_source + pair % group_size, (first_node + pair / group_size) % node_count_});
    }
  }

  void add_road_sensor_edges() {
    constexpr uint32_t kDistrictSize = 64;
    const auto grid_width = static_cast<uint32_t>(std::sqrt(node_count_ / kDistrictSize));
    for (uint32_t first = 0; first < node_count_; first += kDistrictSize) {
      for (uint32_t index = 0; index < 8 * kDistrictSize; ++index) {
        add_both_directions(first + index / 8, first + draw_index(kDistrictSize));
      }
      for (uint32_t index = 0; index < 8; ++index) {
        add_both_directions(first + 56 + index / 2, first + kDistrictSize + 56 + draw_index(4));
        add_both_directions(first + 60 + index / 2, first + grid_width * kDistrictSize + 60 + draw_index(4));
      }
      for (uint32_t offset = 0; offset < 20; offset += 5) {
        add_far_group(first + offset, 5);
      }
    }
    for (uint32_t hub = 0; hub < node_count_; hub += 50'000) {
      for (uint32_t index = 0; index < std::min(3000U, node_count_ / 16); ++index) {
        if (has_halo_) {
          edges_.push_back({node_count_ + halo_count_++, hub});
        } else {
          add_both_directions(draw_index(node_count_), hub);
        }
      }
    }
  }

  void add_power_law_edges() {
    std::vector<double> popularities(node_count_);
    for (double& popularity : popularities) {
      popularity = std::pow(std::uniform_real_distribution(1e-7, 1.0)(random_), -1 / 1.5);
    }
    std::discrete_distribution<uint32_t> draw_node(popularities.begin(), popularities.end());
    halo_count_ = has_halo_ ? node_count_ / 2 : 0;
    for (uint64_t index = 0; index < uint64_t{8} * node_count_; ++index) {
      add_both_directions(draw_node(random_), draw_node(random_));
    }
    for (uint32_t index = 0; index < 4 * halo_count_; ++index) {
      edges_.push_back({node_count_ + index / 4, draw_node(random_)});
    }
  }

  uint32_t node_count_;
  bool has_halo_;
  uint32_t halo_count_ = 0;
  std::mt19937_64 random_;
  std::vector<Edge> edges_;
};

inline LocalGraph make_synthetic_partition(const SyntheticOptions& options) {
  LocalGraph graph{.owned_count = options.node_count, .feature_count = options.feature_count};
  SyntheticEdges(options).fill_graph(graph);
  graph.input_node_ids.resize(graph.owned_count + graph.halo_count);
  std::iota(graph.input_node_ids.begin(), graph.input_node_ids.end(), 0);
  graph.features.resize(size_t{graph.owned_count} * graph.feature_count);
  for (size_t index = 0; index < graph.features.size(); ++index) {
    graph.features[index] = 2 * convert_to_unit_interval(hash_keys(0, index)) - 1;
  }
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    const float fraction = convert_to_unit_interval(hash_keys(1, row));
    const Split other_split = fraction < 0.5 ? Split::kValidation : Split::kTest;
    graph.targets.splits.push_back(fraction < options.training_share ? Split::kTrain : other_split);
    const uint32_t node_class = convert_to_index(hash_keys(2, row / 64), options.class_count);
    graph.targets.classes.push_back(static_cast<int32_t>(node_class));
    graph.features[size_t{row} * graph.feature_count + node_class % graph.feature_count] += 0.5F;
  }
  return graph;
}

}  // namespace halograph
