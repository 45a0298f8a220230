#include "dataset/prepare/pair_input.h"

#include <algorithm>
#include <atomic>

#include "dataset/input/layout_files.h"
#include "dataset/input/text_lines.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// Beside labels of nodes, the names are the pairs' only if their count fits the pairs' labels alone.
bool are_label_names_of_pairs(const fs::path& directory, std::vector<std::string>& notes) {
  const fs::path names_path = directory / "label_names.txt";
  const fs::path node_labels_path = directory / LabelKind().file_name;
  if (!fs::exists(names_path) || !fs::exists(node_labels_path) ||
      !fs::exists(directory / kPairLabelsInputName)) {
    return true;
  }
  uint64_t name_count = 0;
  scan_text_lines(names_path, [&](uint64_t line_number, std::string_view) { name_count = line_number; });
  if (name_count == count_label_names(directory / kPairLabelsInputName) &&
      name_count != count_label_names(node_labels_path)) {
    return true;
  }
  notes.emplace_back(
      "warning: label_names.txt is unused, because it may name the labels of the nodes; remove labels.npy if "
      "it names those of the pairs");
  return false;
}

TargetInput read_pair_targets(const fs::path& directory, const EdgeInput& endpoints,
                              const PrepareOptions& options, ImportFindings& findings, Workspace& workspace) {
  if (endpoints.get_edge_count() == 0) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no pairs", endpoints.get_path().native());
  }
  const auto draw_pair_splits = [&](const LabelInput& labels, std::optional<uint64_t> seed) {
    const LargeVector<uint64_t> id_hashes = hash_node_ids(directory, endpoints.get_node_count());
    const SplitPercentages percentages = get_split_percentages(options);
    LargeVector<Split> splits(endpoints.get_edge_count());
    endpoints.scan_numbered_edges(workspace, [&](std::span<InputEdge> pairs, int, uint64_t row) {
      for (const InputEdge& pair : pairs) {
        // A pair's reverse and its duplicates get the same split.
        const uint64_t hash = id_hashes[pair.source] + id_hashes[pair.destination];
        splits[row] = labels.is_labeled(row) ? draw_split(hash, seed, percentages) : Split::kNone;
        ++row;
      }
    });
    return splits;
  };
  const bool has_names = !options.import_options.is_link_prediction &&
                         !options.import_options.ignores_labels &&
                         are_label_names_of_pairs(directory, findings.notes);
  return read_targets(directory, endpoints.get_edge_count(),
                      {kPairLabelsInputName, "pair", endpoints.get_path().filename(), has_names}, options,
                      findings, draw_pair_splits);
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

fs::path find_pair_index(const fs::path& directory) {
  return directory / (fs::exists(directory / kPairIndexInputName) ? kPairIndexInputName : "edge_index.npy");
}

bool has_equal_endpoints(const EdgeInput& pairs, const EdgeInput& edges, Workspace& workspace) {
  std::atomic<bool> is_equal = pairs.get_edge_count() == edges.get_edge_count();
  if (is_equal && !fs::equivalent(pairs.get_path(), edges.get_path())) {
    pairs.scan_numbered_edges(workspace, [&](std::span<InputEdge> pair_batch, int, uint64_t first_row) {
      std::vector<InputEdge> edge_batch(pair_batch.size());
      edges.read_endpoints(first_row, edge_batch);
      if (view_bytes(pair_batch) != view_bytes(edge_batch)) {
        is_equal = false;
      }
    });
  }
  return is_equal;
}

uint64_t compute_pair_memory_bytes(uint64_t pair_count) {
  // A pair's split, whether it is labeled, and the negatives and row selections of link prediction.
  constexpr uint64_t kBitsPerPair = 14;
  return pair_count * kBitsPerPair / 8;
}

uint64_t compute_pair_memory_bytes(const fs::path& directory, const PrepareOptions& options) {
  if (!has_pair_files(directory) && !options.import_options.is_link_prediction) {
    return 0;
  }
  return compute_pair_memory_bytes(EdgeInput(find_pair_index(directory), /*node_count=*/0).get_edge_count());
}

LargeVector<uint64_t> hash_node_ids(const fs::path& directory, uint32_t node_count) {
  LargeVector<uint64_t> hashes(node_count, 0);
  scan_node_id_hashes(directory, node_count, [&](uint32_t node, uint64_t hash) { hashes[node] = hash; });
  return hashes;
}

}  // namespace halograph
