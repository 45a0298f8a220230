#include "dataset/prepare/link_sides.h"

#include <algorithm>
#include <atomic>

namespace halograph {

std::optional<LinkSides> LinkSides::find_sides(const LinkPairs& pairs, const ScanEdgeBatches& scan_edges,
                                               std::span<const GlobalNodeId> global_ids,
                                               Workspace& workspace) {
  // Sparser links may be a forest, which is bipartite in any graph.
  constexpr uint64_t kMinMeanDegree = 3;
  const EdgeInput& endpoints = pairs.get_input().endpoints;
  const uint32_t node_count = endpoints.get_node_count();
  std::atomic<uint64_t> link_count = 0;
  const ScanEdgeBatches scan_links = [&](const auto& visit_edges) {
    endpoints.scan_numbered_edges(workspace, [&](std::span<InputEdge> batch, int, uint64_t row) {
      size_t count = 0;
      for (const InputEdge pair : batch) {
        if (pairs.is_link(row++)) {
          batch[count++] =
              global_ids.empty() ? pair : InputEdge{global_ids[pair.source], global_ids[pair.destination]};
        }
      }
      link_count += count;
      visit_edges(batch.first(count));
    });
  };
  std::optional<LargeVector<Side>> sides = find_bipartition(node_count, scan_links);
  if (sides && scan_edges &&
      2 * link_count < kMinMeanDegree * (node_count - std::ranges::count(*sides, Side::kNeither))) {
    sides.reset();
    sides = find_bipartition(node_count, [&](const auto& visit_edges) {
      scan_links(visit_edges);
      scan_edges(visit_edges);
    });
  }
  if (!sides) {
    return std::nullopt;
  }
  if (!global_ids.empty()) {
    LargeVector<Side> input_sides(node_count);
    std::ranges::transform(global_ids, input_sides.begin(),
                           [&](GlobalNodeId node) { return (*sides)[node]; });
    sides = std::move(input_sides);
  }
  return LinkSides(std::move(*sides), pairs, workspace);
}

LinkSides::LinkSides(LargeVector<Side> sides, const LinkPairs& pairs, Workspace& workspace)
    : sides_(std::move(sides)) {
  for (const Side side : {Side::kFirst, Side::kSecond}) {
    nodes_[static_cast<size_t>(side)].reserve(std::ranges::count(sides_, side));
  }
  for (InputNodeId node = 0; node < sides_.size(); ++node) {
    if (sides_[node] != Side::kNeither) {
      nodes_[static_cast<size_t>(sides_[node])].push_back(node);
    }
  }
  enum Count : uint8_t { kLinks, kReversedLinks, kNegatives, kOneSidedNegatives, kCountCount };
  std::array<std::atomic<uint64_t>, kCountCount> totals{};
  pairs.get_input().endpoints.scan_numbered_edges(
      workspace, [&](std::span<InputEdge> batch, int, uint64_t row) {
        std::array<uint64_t, kCountCount> counts{};
        for (const InputEdge& pair : batch) {
          if (!pairs.is_link(row++)) {
            ++counts[kNegatives];
            counts[kOneSidedNegatives] += sides_[pair.source] == sides_[pair.destination] ? 1 : 0;
          } else if (pair.source != pair.destination) {
            ++counts[kLinks];
            counts[kReversedLinks] += sides_[pair.source] == Side::kSecond ? 1 : 0;
          }
        }
        for (size_t index = 0; index < counts.size(); ++index) {
          totals[index] += counts[index];
        }
      });
  reversed_share_ = static_cast<double>(totals[kReversedLinks]) / static_cast<double>(totals[kLinks]);
  negative_count_ = totals[kNegatives];
  one_sided_negative_count_ = totals[kOneSidedNegatives];
}

void LinkSides::write_sides(const std::filesystem::path& directory, std::vector<std::string>& notes) const {
  NpyWriter<uint8_t> writer(directory / kNodeSidesInputName);
  writer.append_values(std::span(reinterpret_cast<const uint8_t*>(sides_.data()), sides_.size()));
  writer.finish_file({sides_.size()});
  notes.push_back(fmt::format(
      "The links are bipartite, with sides of {} and {} nodes, so each drawn negative joins the two.",
      nodes_[0].size(), nodes_[1].size()));
  if (one_sided_negative_count_ * 10 > negative_count_) {
    notes.push_back(fmt::format(
        "warning: the links are bipartite, but {} of the input's {} negatives lie within one side, "
        "so the metrics would be too high; omit the negatives to have them drawn between the sides",
        one_sided_negative_count_, negative_count_));
  }
}

}  // namespace halograph
