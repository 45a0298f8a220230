#include "dataset/prepare/link_input.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "common/arithmetic.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/node_sets.h"
#include "dataset/prepare/pair_input.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLabelsPerBatch = 1 << 16;

RowSelection select_rows_by_label(const LabelInput& labels, bool selects_links, Workspace& workspace) {
  const uint64_t row_count = labels.get_row_count();
  RowSelection rows(row_count);
  workspace.run_tasks(divide_rounding_up(row_count, kLabelsPerBatch), workspace.get_thread_count(),
                      [&](size_t batch, int) {
                        uint64_t row = batch * kLabelsPerBatch;
                        for (const uint32_t word :
                             labels.read_target_words(row, std::min(kLabelsPerBatch, row_count - row))) {
                          if ((std::bit_cast<float>(word) == 1) == selects_links) {
                            rows.add_row(row);
                          }
                          ++row;
                        }
                      });
  return rows;
}

void write_link_labels(const fs::path& directory, uint64_t pair_count) {
  NpyWriter<uint8_t> writer(directory / kPairLabelsInputName);
  while (writer.get_appended_count() < pair_count) {
    writer.append_values(
        std::vector<uint8_t>(std::min(kLabelsPerBatch, pair_count - writer.get_appended_count()), 1));
  }
  writer.finish_file({pair_count});
}

// Whether `paths`, which are the files of a split or the sample weights, describe edges rather than nodes.
// Where both fit, they describe the nodes beside labels of nodes, or as lists that omit all later edges.
bool are_edge_arrays(std::span<const fs::path> paths, const EdgeInput& edges, bool has_node_labels) {
  const uint64_t node_count = edges.get_node_count();
  const uint64_t edge_count = edges.get_edge_count();
  bool fits_nodes = true;
  bool fits_edges = true;
  uint64_t listed_count = 0;
  for (const fs::path& path : paths) {
    const NpyReader array(path);
    if (is_split_file_name(path.filename()) && !is_mask_file(array)) {
      listed_count += array.get_row_count();
      scan_integers(array, [&](uint64_t /*row*/, uint64_t index) {
        fits_nodes &= index < node_count;
        fits_edges &= index < edge_count;
      });
    } else {
      fits_nodes &= array.get_row_count() == node_count || array.get_column_count() == node_count;
      fits_edges &= array.get_row_count() == edge_count || array.get_column_count() == edge_count;
    }
  }
  if (fits_nodes && fits_edges && has_node_labels && (listed_count == 0 || listed_count == edge_count)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} may describe the nodes or the edges; remove labels.npy if it describes the edges, and "
                "otherwise {}",
                paths[0].native(),
                is_split_file_name(paths[0].filename()) ? "pass --split-column none" : "remove it");
  }
  // A list of edges would hardly have only the first ones.
  const bool lists_only_nodes = listed_count > 0 && edge_count > node_count;
  return !fits_nodes || (fits_edges && !has_node_labels && !lists_only_nodes);
}

// Removes the targets of nodes from `directory`. Returns whether any target of the edges remains.
bool keep_edge_targets(const fs::path& directory, const EdgeInput& edges, const PrepareOptions& options,
                       std::vector<std::string>& notes) {
  const bool has_node_labels = fs::remove(directory / LabelKind().file_name);
  std::array<std::vector<fs::path>, 2> path_groups;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (is_split_file_name(path.filename()) || path.filename() == kSampleWeightsInputName) {
      path_groups[is_split_file_name(path.filename()) ? 0 : 1].push_back(path);
    }
  }
  bool has_edge_targets = false;
  std::vector<std::string> unused_names;
  for (std::vector<fs::path>& paths : path_groups) {
    std::ranges::sort(paths);
    const bool is_declined = &paths == path_groups.data() && declines_given_split(options);
    if (!paths.empty() && !is_declined && are_edge_arrays(paths, edges, has_node_labels)) {
      has_edge_targets = true;
      continue;
    }
    for (const fs::path& path : paths) {
      unused_names.push_back(path.filename());
      fs::remove(path);
    }
  }
  if (!unused_names.empty()) {
    notes.push_back(fmt::format("warning: the targets are links, so these arrays are unused: {}",
                                fmt::join(unused_names, ", ")));
  }
  return has_edge_targets;
}

}  // namespace

LinkInput make_link_input(const fs::path& directory, const EdgeInput& edges,
                          const fs::path& scratch_directory, const PrepareOptions& options,
                          ImportFindings& findings) {
  if (fs::exists(directory / kPairLabelsInputName)) {
    return {directory};
  }
  const bool has_pairs = has_pair_files(directory);
  for (const std::string& name : findings.other_names) {
    if (has_pairs ? name.find("label") != std::string::npos : name == "edge_label.npy") {
      throw_error(ErrorCode::kInvalidArgument,
                  "the pairs have no recognized labels, but {:?} may hold them; name it {}, or remove it",
                  name, kPairLabelsInputName);
    }
  }
  fs::create_directory(scratch_directory);
  link_layout_files(directory, scratch_directory);
  const bool has_targets = has_pairs || keep_edge_targets(scratch_directory, edges, options, findings.notes);
  write_link_labels(scratch_directory,
                    EdgeInput(find_pair_index(directory), /*node_count=*/0).get_edge_count());
  return {scratch_directory, !has_targets};
}

RowSelection select_links(const LabelInput& labels, Workspace& workspace) {
  return select_rows_by_label(labels, /*selects_links=*/true, workspace);
}

RowSelection select_unlinked_rows(const fs::path& label_directory, const EdgeInput& edges,
                                  Workspace& workspace) {
  const fs::path index_path = label_directory / kPairIndexInputName;
  if (!fs::exists(label_directory / kPairLabelsInputName) ||
      (fs::exists(index_path) &&
       !has_equal_endpoints(EdgeInput(index_path, edges.get_node_count()), edges, workspace))) {
    return RowSelection(edges.get_edge_count());
  }
  return select_rows_by_label(
      LabelInput(label_directory, edges.get_edge_count(), Task::kMultilabel,
                 /*output_count=*/1, {kPairLabelsInputName, "edge", "edge_index.npy", /*has_names=*/false}),
      /*selects_links=*/false, workspace);
}

}  // namespace halograph
