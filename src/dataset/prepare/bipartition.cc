#include "dataset/prepare/bipartition.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>

namespace halograph {
namespace {

// A lock-free union-find structure. A node's entry is twice its parent, plus 1 if the two are on different
// sides. A parent precedes its child, so a component's root is its lowest node.
class ParityForest {
 public:
  explicit ParityForest(uint32_t node_count) : entries_(node_count) {
    for (uint32_t node = 0; node < node_count; ++node) {
      entries_[node] = 2 * node;
    }
  }

  void prefetch_node(uint32_t node) const { __builtin_prefetch(&entries_[node]); }

  // Returns the entry that `node` would have as a child of its root.
  uint32_t find_root(uint32_t node) {
    uint32_t parity = 0;
    for (uint32_t entry = load_entry(node); entry / 2 != node; entry = load_entry(node)) {
      const uint32_t shortcut = load_entry(entry / 2) ^ (entry % 2);
      if (shortcut != entry) {
        std::atomic_ref(entries_[node]).store(shortcut, std::memory_order_relaxed);
      }
      parity ^= shortcut % 2;
      node = shortcut / 2;
    }
    return 2 * node + parity;
  }

  // Returns false if the nodes are on the same side already.
  bool separate_nodes(uint32_t first, uint32_t second) {
    while (true) {
      const auto [lower, upper] = std::minmax({find_root(first), find_root(second)});
      if (lower / 2 == upper / 2) {
        return lower != upper;
      }
      if (uint32_t root_entry = upper / 2 * 2;
          std::atomic_ref(entries_[upper / 2])
              .compare_exchange_strong(root_entry, lower ^ (upper % 2) ^ 1, std::memory_order_relaxed)) {
        return true;
      }
    }
  }

 private:
  uint32_t load_entry(uint32_t node) {
    return std::atomic_ref(entries_[node]).load(std::memory_order_relaxed);
  }

  LargeVector<uint32_t> entries_;
};

constexpr uint8_t kSourceRole = 1;
constexpr uint8_t kDestinationRole = 2;
constexpr uint8_t kInOddComponent = 4;  // a connected component with a cycle of odd length
// The higher bits of a node's roles have the binary logarithm of its degree.
constexpr int kDegreeShift = 3;

// A node's score is positive on the first side and negative on the second. Its magnitude is the confidence.
constexpr int8_t kMaxScore = 127;

void add_roles(uint8_t& roles, uint8_t added_roles) {
  if (const std::atomic_ref shared_roles(roles);
      (shared_roles.load(std::memory_order_relaxed) & added_roles) != added_roles) {
    shared_roles.fetch_or(added_roles, std::memory_order_relaxed);
  }
}

// Calls visit_edge(edge) for each edge other than a self-loop, and prefetch_node(node) some edges earlier.
template <typename PrefetchNode, typename VisitEdge>
void visit_non_loops(std::span<const InputEdge> edges, const PrefetchNode& prefetch_node,
                     const VisitEdge& visit_edge) {
  constexpr size_t kPrefetchDistance = 16;
  for (size_t index = 0; index < edges.size(); ++index) {
    const InputEdge& later_edge = edges[std::min(index + kPrefetchDistance, edges.size() - 1)];
    prefetch_node(later_edge.source);
    prefetch_node(later_edge.destination);
    if (edges[index].source != edges[index].destination) {
      visit_edge(edges[index]);
    }
  }
}

// journal/bipartite-links.md has the measurements behind its limits.
class SideFinder {
 public:
  SideFinder(uint32_t node_count, const ScanEdgeBatches& scan_edges)
      : node_count_(node_count), scan_edges_(scan_edges), forest_(node_count), roles_(node_count, 0) {}

  std::optional<LargeVector<Side>> find_sides() && {
    join_components();
    if (edge_count_ == 0) {
      return std::nullopt;
    }
    sums_.assign(node_count_, 0);
    if (assign_exact_scores() && !spread_scores()) {
      return std::nullopt;
    }
    orient_components();
    sums_ = LargeVector<int32_t>();
    LargeVector<Side> sides(node_count_);
    std::ranges::transform(roles_, scores_, sides.begin(), [](uint8_t roles, int8_t score) {
      return roles == 0 ? Side::kNeither : score >= 0 ? Side::kFirst : Side::kSecond;
    });
    return sides;
  }

 private:
  // Of the edges whose endpoints both have a score.
  struct EdgeCounts {
    double count_reached_edges() const { return static_cast<double>(crossing_count + one_sided_count); }

    uint64_t crossing_count = 0;
    uint64_t one_sided_count = 0;
  };

  void join_components() {
    scan_edges_([&](std::span<const InputEdge> edges) {
      uint64_t count = 0;
      uint64_t asymmetry = 0;
      visit_non_loops(
          edges, [&](uint32_t node) { forest_.prefetch_node(node); },
          [&](const InputEdge& edge) {
            ++count;
            asymmetry += compute_asymmetry({edge.source, edge.destination});
            const bool is_separated = forest_.separate_nodes(edge.source, edge.destination);
            add_roles(roles_[edge.source], is_separated ? kSourceRole : kSourceRole | kInOddComponent);
            add_roles(roles_[edge.destination], kDestinationRole);
          });
      edge_count_ += count;
      asymmetry_ += asymmetry;
    });
  }

  // The parities in an odd component depend on the order of the edges, so there only the root gets a score.
  // Returns whether there is such a component.
  bool assign_exact_scores() {
    for (uint32_t node = 0; node < node_count_; ++node) {
      roles_[forest_.find_root(node) / 2] |= roles_[node] & kInOddComponent;
    }
    bool has_odd_component = false;
    scores_.assign(node_count_, 0);
    for (uint32_t node = 0; node < node_count_; ++node) {
      const uint32_t root = forest_.find_root(node);
      roles_[node] |= roles_[root / 2] & kInOddComponent;
      tree_edge_count_ += root / 2 != node ? 1 : 0;
      if ((roles_[node] & kInOddComponent) != 0 && root / 2 != node) {
        has_odd_component = true;
      } else if (roles_[node] != 0) {
        scores_[node] = root % 2 == 0 ? kMaxScore : -kMaxScore;
      }
    }
    return has_odd_component;
  }

  // A power iteration towards the eigenvector of the lowest eigenvalue of the normalized adjacency matrix, in
  // integers so that the order of the edges has no effect. Returns whether few edges then lie within one
  // side.
  bool spread_scores() {
    constexpr size_t kMaxRoundCount = 32;
    constexpr size_t kComparedRoundCount = 4;
    // Until then, the growth says little about the later rounds.
    constexpr uint64_t kMinReachedEdgeCount = 4096;
    record_degrees();
    std::vector<EdgeCounts> rounds = {sum_neighbor_scores()};
    for (bool is_finished = false; !is_finished && rounds.size() < kMaxRoundCount;) {
      update_scores();
      const EdgeCounts counts = rounds.emplace_back(sum_neighbor_scores());
      if (rounds.size() > kComparedRoundCount) {
        const EdgeCounts& earlier = rounds[rounds.size() - 1 - kComparedRoundCount];
        const double later_growth =
            std::pow(counts.count_reached_edges() / std::max(earlier.count_reached_edges(), 1.0),
                     static_cast<double>(kMaxRoundCount - rounds.size()) / kComparedRoundCount);
        is_finished = counts.crossing_count <= earlier.crossing_count + counts.one_sided_count / 100 ||
                      (counts.count_reached_edges() >= kMinReachedEdgeCount &&
                       2 * counts.count_reached_edges() * later_growth < static_cast<double>(edge_count_));
      }
    }
    // Any graph has sides that the edges of a spanning forest join, so only the other edges are evidence.
    constexpr uint64_t kMinEvidenceCount = 32;
    constexpr uint64_t kEvidencePerOneSidedEdge = 5;
    const uint64_t direction_count = asymmetry_ == 0 ? 2 : 1;
    return edge_count_ >= (tree_edge_count_ + kMinEvidenceCount) * direction_count +
                              (edge_count_ - rounds.back().crossing_count) * kEvidencePerOneSidedEdge;
  }

  void add_to_sum(uint32_t node, int32_t term) {
    if (term != 0) {
      std::atomic_ref(sums_[node]).fetch_add(term, std::memory_order_relaxed);
    }
  }

  void record_degrees() {
    scan_edges_([&](std::span<const InputEdge> edges) {
      visit_non_loops(
          edges, [&](uint32_t node) { __builtin_prefetch(&sums_[node]); },
          [&](const InputEdge& edge) {
            add_to_sum(edge.source, 1);
            add_to_sum(edge.destination, 1);
          });
    });
    for (uint32_t node = 0; node < node_count_; ++node) {
      roles_[node] |= std::bit_width(static_cast<uint32_t>(std::exchange(sums_[node], 0)) / 2)
                      << kDegreeShift;
    }
  }

  EdgeCounts sum_neighbor_scores() {
    std::atomic<uint64_t> crossing_count = 0;
    std::atomic<uint64_t> one_sided_count = 0;
    scan_edges_([&](std::span<const InputEdge> edges) {
      EdgeCounts counts;
      visit_non_loops(
          edges,
          [&](uint32_t node) {
            __builtin_prefetch(&scores_[node]);
            __builtin_prefetch(&sums_[node]);
          },
          [&](const InputEdge& edge) {
            add_to_sum(edge.source, scores_[edge.destination]);
            add_to_sum(edge.destination, scores_[edge.source]);
            const int product = scores_[edge.source] * scores_[edge.destination];
            counts.crossing_count += product < 0 ? 1 : 0;
            counts.one_sided_count += product > 0 ? 1 : 0;
          });
      crossing_count += counts.crossing_count;
      one_sided_count += counts.one_sided_count;
    });
    return {crossing_count, one_sided_count};
  }

  // Keeps half of a score, or neighbors could alternate together. Rounding up lets a weak score spread.
  void update_scores() {
    for (uint32_t node = 0; node < node_count_; ++node) {
      const double score =
          scores_[node] / 2.0 -
          std::exchange(sums_[node], 0) / static_cast<double>(1U << (roles_[node] >> kDegreeShift));
      scores_[node] =
          static_cast<int8_t>(std::copysign(std::min<double>(std::ceil(std::abs(score)), kMaxScore), score));
    }
  }

  void orient_components() {
    std::ranges::fill(sums_, 0);
    for (uint32_t node = 0; node < node_count_; ++node) {
      if (const uint8_t roles = roles_[node] & (kSourceRole | kDestinationRole);
          roles == kSourceRole || roles == kDestinationRole) {
        sums_[forest_.find_root(node) / 2] += (roles == kSourceRole) == (scores_[node] >= 0) ? 1 : -1;
      }
    }
    for (uint32_t node = 0; node < node_count_; ++node) {
      scores_[node] =
          static_cast<int8_t>(sums_[forest_.find_root(node) / 2] < 0 ? -scores_[node] : scores_[node]);
    }
  }

  uint32_t node_count_;
  const ScanEdgeBatches& scan_edges_;
  ParityForest forest_;
  LargeVector<uint8_t> roles_;
  LargeVector<int8_t> scores_;
  LargeVector<int32_t> sums_;
  std::atomic<uint64_t> edge_count_ = 0;  // without self-loops
  std::atomic<uint64_t> asymmetry_ = 0;
  uint64_t tree_edge_count_ = 0;
};

}  // namespace

std::optional<LargeVector<Side>> find_bipartition(uint32_t node_count, const ScanEdgeBatches& scan_edges) {
  return SideFinder(node_count, scan_edges).find_sides();
}

}  // namespace halograph
