#include "dataset/prepare/link_sides.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/random.h"

namespace halograph {
namespace {

uint64_t count_crossing_pairs(const auto& counts) { return counts[0][1] + counts[1][0]; }

uint64_t count_one_sided_pairs(const auto& counts) { return counts[0][0] + counts[1][1] + counts[2][2]; }

uint64_t count_pairs(const auto& counts) {
  return count_crossing_pairs(counts) + count_one_sided_pairs(counts) + counts[0][2] + counts[1][2] +
         counts[2][0] + counts[2][1];
}

double compute_one_sided_share(const auto& counts) {
  return static_cast<double>(count_one_sided_pairs(counts)) / static_cast<double>(count_pairs(counts));
}

}  // namespace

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
  std::mutex mutex;
  pairs.get_input().endpoints.scan_numbered_edges(
      workspace, [&](std::span<InputEdge> batch, int, uint64_t row) {
        PairCounts links{};
        PairCounts negatives{};
        for (const InputEdge& pair : batch) {
          PairCounts& counts = pairs.is_link(row++) ? links : negatives;
          counts[static_cast<size_t>(sides_[pair.source])][static_cast<size_t>(sides_[pair.destination])] +=
              pair.source != pair.destination ? 1 : 0;
        }
        const std::scoped_lock lock(mutex);
        for (size_t side = 0; side < links.size(); ++side) {
          std::ranges::transform(links[side], links_[side], links_[side].begin(), std::plus());
          std::ranges::transform(negatives[side], negatives_[side], negatives_[side].begin(), std::plus());
        }
      });
}

InputEdge LinkSides::select_pair(uint64_t source_bits, uint64_t destination_bits, uint64_t side_bits) const {
  const double link = convert_to_unit_interval(side_bits) * static_cast<double>(count_pairs(links_));
  const bool is_one_sided = link < static_cast<double>(count_one_sided_pairs(links_));
  const size_t source_side = is_one_sided && link >= static_cast<double>(links_[0][0]) ? 1 : 0;
  const LargeVector<InputNodeId>& sources = nodes_[source_side];
  const LargeVector<InputNodeId>& destinations = nodes_[is_one_sided ? source_side : 1];
  return {sources[source_bits % sources.size()], destinations[destination_bits % destinations.size()]};
}

std::optional<std::string> LinkSides::describe_one_sided_negatives() const {
  constexpr double kMaxExcessShare = 0.1;
  // Fewer may lie within a side by chance.
  constexpr uint64_t kMinOneSidedCount = 16;
  if (count_one_sided_pairs(negatives_) < kMinOneSidedCount || count_pairs(links_) == 0 ||
      compute_one_sided_share(negatives_) <= compute_one_sided_share(links_) + kMaxExcessShare) {
    return std::nullopt;
  }
  return fmt::format(
      "{} of the {} links join two sides of {} and {} nodes, but {} of the input's {} negatives lie within "
      "one "
      "side, so a model that only tells the sides apart would have high metrics",
      count_crossing_pairs(links_), count_pairs(links_), nodes_[0].size(), nodes_[1].size(),
      count_one_sided_pairs(negatives_), count_pairs(negatives_));
}

void LinkSides::write_sides(const std::filesystem::path& directory, std::vector<std::string>& notes) const {
  NpyWriter<uint8_t> writer(directory / kNodeSidesInputName);
  writer.append_values(std::span(reinterpret_cast<const uint8_t*>(sides_.data()), sides_.size()));
  writer.finish_file({sides_.size()});
  const uint64_t one_sided_count = count_one_sided_pairs(links_);
  notes.push_back(
      fmt::format("The links are bipartite{}, with sides of {} and {} nodes, so the drawn negatives join the "
                  "sides as often "
                  "as the links do.",
                  one_sided_count > 0 ? fmt::format(" except for {}", one_sided_count) : "", nodes_[0].size(),
                  nodes_[1].size()));
}

}  // namespace halograph
