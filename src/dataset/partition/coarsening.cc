#include "dataset/partition/coarsening.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "common/random.h"
#include "dataset/partition/label_propagation.h"

namespace halograph {
namespace {

// The first level's clusters hold up to this many average nodes. Each later level allows a multiple.
constexpr uint64_t kFirstClusterSize = 96;
constexpr uint64_t kClusterGrowthFactor = 4;
constexpr int kRoundCount = 12;
constexpr double kMinImprovedShare = 0.001;
// Keeps a node whose neighborhood is full from joining a distant cluster over a weak edge.
constexpr double kMinShareOfFavorite = 0.8;
// At the final cluster weight, a level that keeps a larger share of the nodes is the last.
constexpr double kStalledShare = 0.75;

// The clusters of one level. A cluster's label is the node that it started from.
class Clustering {
 public:
  Clustering(const StreamedGraph& graph, std::span<const uint32_t> regions, uint64_t max_weight,
             uint64_t seed, Workspace& workspace)
      : node_weights_(graph.get_node_weights()),
        regions_(regions),
        max_weight_(max_weight),
        labels_(graph.get_node_count()),
        favorite_labels_(graph.get_node_count()) {
    std::iota(labels_.begin(), labels_.end(), 0);
    propagate_labels(graph,
                     {graph.get_node_count(), max_weight, kRoundCount, kMinImprovedShare, seed, regions,
                      favorite_labels_, kMinShareOfFavorite},
                     labels_, workspace);
    label_weights_.assign(labels_.size(), 0);
    for (uint32_t node = 0; node < labels_.size(); ++node) {
      label_weights_[labels_[node]] += node_weights_[node];
    }
  }

  uint32_t count_clusters() const { return labels_.size() - std::ranges::count(label_weights_, 0); }

  // Groups lone nodes whose favorite cluster is the same but full, such as the leaves of a star, and lone
  // nodes without a favorite, such as isolated nodes and whole components.
  void group_lone_nodes() {
    const uint32_t region_count = regions_.empty() ? 1 : std::ranges::max(regions_) + 1;
    LargeVector<uint32_t> open_labels(labels_.size() + region_count, kNoLabel);
    for (uint32_t node = 0; node < labels_.size(); ++node) {
      if (label_weights_[labels_[node]] != node_weights_[node]) {
        continue;
      }
      const uint32_t favorite = favorite_labels_[node];
      uint32_t& open_label = open_labels[favorite != kNoLabel ? favorite : labels_.size() + get_region(node)];
      labels_[node] = merge_cluster(labels_[node], open_label);
    }
  }

  // Merges clusters of a region regardless of edges, so that any two consecutive ones exceed the limit.
  void pack_clusters() {
    std::vector<uint32_t> open_labels(regions_.empty() ? 1 : std::ranges::max(regions_) + 1, kNoLabel);
    LargeVector<uint32_t>& merged_labels = favorite_labels_;
    for (uint32_t label = 0; label < labels_.size(); ++label) {
      if (label_weights_[label] > 0) {
        merged_labels[label] = merge_cluster(label, open_labels[get_region(label)]);
      }
    }
    std::ranges::transform(labels_, labels_.begin(), [&](uint32_t label) { return merged_labels[label]; });
  }

  // Numbers the clusters from 0 and returns each node's cluster.
  LargeVector<uint32_t> number_clusters() && {
    uint32_t cluster_count = 0;
    for (uint32_t& value : label_weights_) {
      value = value > 0 ? cluster_count++ : kNoLabel;
    }
    std::ranges::transform(labels_, labels_.begin(), [&](uint32_t label) { return label_weights_[label]; });
    return std::move(labels_);
  }

 private:
  uint32_t get_region(uint32_t node) const { return regions_.empty() ? 0 : regions_[node]; }

  // Moves the weight of `label` to `open_label` if it fits, and returns the label that holds it.
  uint32_t merge_cluster(uint32_t label, uint32_t& open_label) {
    if (open_label != kNoLabel &&
        uint64_t{label_weights_[open_label]} + label_weights_[label] <= max_weight_) {
      label_weights_[open_label] += std::exchange(label_weights_[label], 0);
    } else {
      open_label = label;
    }
    return open_label;
  }

  std::span<const uint32_t> node_weights_;
  std::span<const uint32_t> regions_;
  uint64_t max_weight_;
  LargeVector<uint32_t> labels_;
  LargeVector<uint32_t> favorite_labels_;
  LargeVector<uint32_t> label_weights_;
};

LargeVector<uint32_t> contract_regions(const LargeVector<uint32_t>& regions, const CoarseLevel& level) {
  LargeVector<uint32_t> coarse_regions(regions.empty() ? 0 : level.graph.get_node_count());
  for (uint32_t node = 0; node < regions.size(); ++node) {
    coarse_regions[level.clusters[node]] = regions[node];
  }
  return coarse_regions;
}

}  // namespace

uint64_t compute_total_weight(const StreamedGraph& graph) {
  return std::accumulate(graph.get_node_weights().begin(), graph.get_node_weights().end(), uint64_t{0});
}

GraphHierarchy coarsen_graph(const StreamedGraph& graph, LargeVector<uint32_t> regions,
                             uint64_t max_cluster_weight, uint64_t seed, Workspace& workspace) {
  check_invariant(max_cluster_weight <= UINT32_MAX, "a cluster's weight fits in 32 bits");
  const uint64_t total_weight = compute_total_weight(graph);
  GraphHierarchy hierarchy{{}, std::move(regions)};
  uint64_t max_weight =
      std::min(kFirstClusterSize * total_weight / graph.get_node_count(), max_cluster_weight);
  for (bool is_last = false; !is_last;
       max_weight = std::min(max_weight * kClusterGrowthFactor, max_cluster_weight)) {
    const StreamedGraph& finer = hierarchy.levels.empty() ? graph : hierarchy.levels.back().graph;
    std::optional<Clustering> clustering(std::in_place, finer, hierarchy.regions, max_weight,
                                         hash_keys(seed, hierarchy.levels.size()), workspace);
    if (clustering->count_clusters() > finer.get_node_count() / 2) {
      clustering->group_lone_nodes();
    }
    const uint32_t cluster_count = clustering->count_clusters();
    is_last = max_weight == max_cluster_weight && cluster_count > kStalledShare * finer.get_node_count();
    if (is_last && cluster_count > 2 * total_weight / max_cluster_weight) {
      clustering->pack_clusters();
    }
    const uint32_t node_count = clustering->count_clusters();
    LargeVector<uint32_t> clusters = std::move(*clustering).number_clusters();
    clustering.reset();
    StreamedGraph coarser = finer.contract_clusters(clusters, node_count, workspace);
    hierarchy.levels.push_back({std::move(clusters), std::move(coarser)});
    hierarchy.regions = contract_regions(hierarchy.regions, hierarchy.levels.back());
  }
  return hierarchy;
}

}  // namespace halograph
