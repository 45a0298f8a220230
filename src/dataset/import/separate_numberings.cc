#include "dataset/import/separate_numberings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "common/arithmetic.h"

namespace halograph {
namespace {

// Fewer nodes may have such ranges by chance.
constexpr uint32_t kMinRangeLength = 16;
// Two lengths differ if one is below this share of the other.
constexpr double kEqualLengthShare = 0.9;
// A numbering may skip some numbers, and some nodes may have no edge.
constexpr double kMinUsedShare = 0.75;

// What a scan has found in the sources and in the destinations.
struct EndpointRanges {
  void add_edge(const InputEdge& edge) {
    lengths = {std::max(lengths[0], edge.source + 1), std::max(lengths[1], edge.destination + 1)};
    is_used[0][edge.source] = is_used[1][edge.destination] = true;
    ++(edge.source == edge.destination  ? loop_count
       : edge.source < edge.destination ? ascending_count
                                        : descending_count);
  }

  uint32_t get_shorter_length() const { return std::ranges::min(lengths); }
  uint32_t get_longer_length() const { return std::ranges::max(lengths); }

  // Whether the column uses most of the first `length` nodes.
  bool is_dense(size_t column, uint32_t length) const {
    return static_cast<double>(std::count(is_used[column].begin(), is_used[column].begin() + length, true)) >=
           kMinUsedShare * length;
  }

  std::array<std::vector<bool>, 2> is_used;
  std::array<uint32_t, 2> lengths{};
  uint64_t loop_count = 0;
  uint64_t ascending_count = 0;
  uint64_t descending_count = 0;
};

}  // namespace

std::optional<std::string> describe_separate_numberings(const EdgeInput& edges, bool are_nodes_listed) {
  constexpr uint64_t kEdgesPerRead = uint64_t{1} << 17;
  const uint32_t node_count = edges.get_node_count();
  EndpointRanges ranges{.is_used = {std::vector<bool>(node_count), std::vector<bool>(node_count)}};
  std::vector<InputEdge> batch;
  // An ordinary list ends the scan in its first batches, also if it is sorted.
  const uint64_t batch_count = divide_rounding_up(edges.get_edge_count(), kEdgesPerRead);
  for (uint64_t index = 0; index < batch_count; ++index) {
    const uint64_t first_row = (index % 2 == 0 ? index / 2 : batch_count - 1 - index / 2) * kEdgesPerRead;
    batch.resize(std::min(kEdgesPerRead, edges.get_edge_count() - first_row));
    edges.read_endpoints(first_row, batch);
    for (const InputEdge& edge : batch) {
      ranges.add_edge(edge);
    }
    if (are_nodes_listed ? uint64_t{ranges.lengths[0]} + ranges.lengths[1] > node_count
                         : ranges.get_shorter_length() >= kEqualLengthShare * node_count) {
      return std::nullopt;
    }
  }
  const uint32_t overlap = ranges.get_shorter_length();
  // Separate numberings give equal numbers in one row by chance, once per degree of the longer range's nodes.
  // Most graphs of one kind of node have no self-loop, and many have one on every node.
  const double expected_loop_count =
      static_cast<double>(edges.get_edge_count()) / std::max(ranges.get_longer_length(), 1U);
  const bool has_random_loops = ranges.loop_count > 0
                                    ? ranges.loop_count < overlap || 2 * expected_loop_count > overlap
                                    : expected_loop_count < 5;
  const bool has_both_kinds = ranges.lengths[0] + ranges.lengths[1] >= kEqualLengthShare * node_count;
  // Equal ranges are those of one kind of node, which isolated nodes may follow.
  const bool has_equal_ranges = overlap >= kEqualLengthShare * ranges.get_longer_length();
  if (overlap < kMinRangeLength || has_equal_ranges || !has_both_kinds || !has_random_loops ||
      ranges.ascending_count == 0 || ranges.descending_count == 0 || !ranges.is_dense(0, overlap) ||
      !ranges.is_dense(1, overlap)) {
    return std::nullopt;
  }
  return fmt::format(
      "the sources are the first {} of the {} nodes and the destinations the first {}, so they may number "
      "two "
      "kinds of nodes separately",
      ranges.lengths[0], node_count, ranges.lengths[1]);
}

}  // namespace halograph
