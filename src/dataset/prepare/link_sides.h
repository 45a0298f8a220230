// The negatives of links that nearly all join two kinds of nodes. Negatives within one kind would make the
// metrics measure only whether a model tells the kinds apart.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "dataset/prepare/bipartition.h"
#include "dataset/prepare/link_pairs.h"

namespace halograph {

class LinkSides {
 public:
  // The sides of the links in `pairs` or, if those are too few to show any, of the links and the graph's
  // edges together. `scan_edges` is empty if the pairs are the edges. It numbers the nodes by `global_ids`,
  // unless that is empty.
  static std::optional<LinkSides> find_sides(const LinkPairs& pairs, const ScanEdgeBatches& scan_edges,
                                             std::span<const GlobalNodeId> global_ids, Workspace& workspace);

  uint64_t count_possible_pairs() const { return nodes_[0].size() * nodes_[1].size(); }

  // Maps three sets of uniform bits to a pair that lies within each side as often as the links do. Any other
  // pair leads from the first side to the second.
  InputEdge select_pair(uint64_t source_bits, uint64_t destination_bits, uint64_t side_bits) const;

  // Of the links that join the sides, the share that leads from the second to the first.
  double get_reversed_share() const {
    return static_cast<double>(links_[1][0]) / static_cast<double>(links_[0][1] + links_[1][0]);
  }

  // A clause, if the input's negatives lie within one side so much more often than its links that the side
  // reveals the label.
  std::optional<std::string> describe_one_sided_negatives() const;

  // Writes kNodeSidesInputName, and appends a note.
  void write_sides(const std::filesystem::path& directory, std::vector<std::string>& notes) const;

 private:
  // By the sides of the source and of the destination.
  using PairCounts = std::array<std::array<uint64_t, 3>, 3>;

  LinkSides(LargeVector<Side> sides, const LinkPairs& pairs, Workspace& workspace);

  // By input node.
  LargeVector<Side> sides_;
  std::array<LargeVector<InputNodeId>, 2> nodes_;
  PairCounts links_{};
  PairCounts negatives_{};
};

}  // namespace halograph
