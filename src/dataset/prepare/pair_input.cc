#include "dataset/prepare/pair_input.h"

#include <algorithm>
#include <atomic>

#include "dataset/input/layout_files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

fs::path find_pair_index(const fs::path& directory) {
  return directory / (fs::exists(directory / kPairIndexInputName) ? kPairIndexInputName : "edge_index.npy");
}

TargetInput read_pair_targets(const fs::path& directory, const EdgeInput& endpoints,
                              const PrepareOptions& options, ImportFindings& findings, Workspace& workspace) {
  if (endpoints.get_edge_count() == 0) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no pairs", endpoints.get_path().native());
  }
  const auto draw_pair_splits = [&](const LabelInput& labels, std::optional<uint64_t> seed) {
    const PairSplitter splitter(directory, endpoints.get_node_count(), seed, get_split_percentages(options));
    LargeVector<Split> splits(endpoints.get_edge_count());
    endpoints.scan_numbered_edges(workspace, [&](std::span<InputEdge> pairs, int, uint64_t row) {
      for (const InputEdge& pair : pairs) {
        splits[row] = labels.is_labeled(row) ? splitter.draw_pair_split(pair) : Split::kNone;
        ++row;
      }
    });
    return splits;
  };
  return read_targets(directory, endpoints.get_edge_count(),
                      {kPairLabelsInputName, "pair", endpoints.get_path().filename()}, options, findings,
                      draw_pair_splits);
}

}  // namespace

PairInput::PairInput(const fs::path& directory, uint32_t node_count, const PrepareOptions& options,
                     ImportFindings& findings, Workspace& workspace)
    : endpoints(find_pair_index(directory), node_count),
      targets(read_pair_targets(directory, endpoints, options, findings, workspace)),
      source_name(findings.pair_source.empty() ? endpoints.get_path() : findings.pair_source) {
  if (fs::exists(directory / LabelKind().file_name)) {
    findings.notes.emplace_back(
        "warning: the input has node pairs, so the node labels are unused and the splits index the pairs");
  }
}

bool PairInput::matches_edges(const EdgeInput& edges, Workspace& workspace) const {
  std::atomic<bool> is_equal = endpoints.get_edge_count() == edges.get_edge_count();
  if (is_equal && !fs::equivalent(endpoints.get_path(), edges.get_path())) {
    endpoints.scan_numbered_edges(workspace, [&](std::span<InputEdge> pairs, int, uint64_t first_row) {
      std::vector<InputEdge> batch(pairs.size());
      edges.read_endpoints(first_row, batch);
      if (view_bytes(pairs) != view_bytes(batch)) {
        is_equal = false;
      }
    });
  }
  return is_equal;
}

uint64_t compute_pair_memory_bytes(const fs::path& directory, const PrepareOptions& options) {
  // A pair's split, whether it is labeled, and the negatives and edge flags of link prediction.
  constexpr uint64_t kBitsPerPair = 14;
  if (!has_pair_files(directory) && !options.import_options.is_link_prediction) {
    return 0;
  }
  return EdgeInput(find_pair_index(directory), /*node_count=*/0).get_edge_count() * kBitsPerPair / 8;
}

PairSplitter::PairSplitter(const fs::path& directory, uint32_t node_count, std::optional<uint64_t> seed,
                           const SplitPercentages& percentages)
    : id_hashes_(node_count, 0), seed_(seed), percentages_(percentages) {
  scan_node_id_hashes(directory, node_count, [&](uint32_t node, uint64_t hash) { id_hashes_[node] = hash; });
}

}  // namespace halograph
