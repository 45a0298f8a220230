#include "dataset/prepare/bipartition.h"

#include <algorithm>
#include <atomic>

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

void add_role(uint8_t& roles, uint8_t role) {
  if (const std::atomic_ref shared_roles(roles); (shared_roles.load(std::memory_order_relaxed) & role) == 0) {
    shared_roles.fetch_or(role, std::memory_order_relaxed);
  }
}

}  // namespace

std::optional<LargeVector<Side>> find_bipartition(uint32_t node_count, const ScanEdgeBatches& scan_edges) {
  ParityForest forest(node_count);
  LargeVector<uint8_t> roles(node_count, 0);
  std::atomic<bool> has_odd_cycle = false;
  scan_edges([&](std::span<const InputEdge> edges) {
    constexpr size_t kPrefetchDistance = 16;
    for (size_t index = 0; index < edges.size() && !has_odd_cycle.load(std::memory_order_relaxed); ++index) {
      const InputEdge& later_edge = edges[std::min(index + kPrefetchDistance, edges.size() - 1)];
      forest.prefetch_node(later_edge.source);
      forest.prefetch_node(later_edge.destination);
      if (const InputEdge& edge = edges[index]; edge.source != edge.destination) {
        add_role(roles[edge.source], kSourceRole);
        add_role(roles[edge.destination], kDestinationRole);
        if (!forest.separate_nodes(edge.source, edge.destination)) {
          has_odd_cycle = true;
        }
      }
    }
  });
  if (has_odd_cycle || std::ranges::count(roles, 0) == node_count) {
    return std::nullopt;
  }
  // By root, positive if its side is the first.
  LargeVector<int32_t> votes(node_count, 0);
  for (uint32_t node = 0; node < node_count; ++node) {
    if (roles[node] == kSourceRole || roles[node] == kDestinationRole) {
      const uint32_t root = forest.find_root(node);
      votes[root / 2] += (roles[node] == kSourceRole) == (root % 2 == 0) ? 1 : -1;
    }
  }
  LargeVector<Side> sides(node_count, Side::kNeither);
  for (uint32_t node = 0; node < node_count; ++node) {
    if (const uint32_t root = forest.find_root(node); roles[node] != 0) {
      sides[node] = (votes[root / 2] >= 0) == (root % 2 == 0) ? Side::kFirst : Side::kSecond;
    }
  }
  return sides;
}

}  // namespace halograph
