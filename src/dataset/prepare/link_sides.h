// The negatives of links that all join two kinds of nodes. A negative within one kind would make the metrics
// measure only whether a model tells the kinds apart.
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

  // Maps uniform bits to a node of the first side, for `endpoint` 0, or of the second.
  InputNodeId select_node(int endpoint, uint64_t bits) const {
    return nodes_[endpoint][bits % nodes_[endpoint].size()];
  }

  // The share of the links that lead from the second side to the first.
  double get_reversed_share() const { return reversed_share_; }

  // Writes kNodeSidesInputName, and appends a note.
  void write_sides(const std::filesystem::path& directory, std::vector<std::string>& notes) const;

 private:
  LinkSides(LargeVector<Side> sides, const LinkPairs& pairs, Workspace& workspace);

  // By input node.
  LargeVector<Side> sides_;
  std::array<LargeVector<InputNodeId>, 2> nodes_;
  double reversed_share_ = 0;
  // Of the input's own negatives, and of those within one side.
  uint64_t negative_count_ = 0;
  uint64_t one_sided_negative_count_ = 0;
};

}  // namespace halograph
