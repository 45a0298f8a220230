// Writes the NumPy layout that a split of links results in.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "common/task.h"
#include "dataset/input/edge_input.h"
#include "dataset/prepare/row_selection.h"

namespace halograph {

struct LabeledPair {
  InputNodeId source = 0;
  InputNodeId destination = 0;
  float label = 0;
  Split split = Split::kNone;
  float sample_weight = 1;
};

// Writes the pairs, their labels and their masks, and optionally their sample weights.
class LinkWriter {
 public:
  LinkWriter(const std::filesystem::path& directory, bool has_sample_weights);

  // Thread-safe.
  void write_rows(uint64_t first_row, std::span<const LabeledPair> rows) const;
  void finish_files(uint64_t row_count) const;

 private:
  NpyWriter<InputNodeId> endpoints_;
  NpyWriter<float> labels_;
  // Of train, validation and test.
  std::vector<NpyWriter<uint8_t>> masks_;
  std::optional<NpyWriter<float>> sample_weights_;
};

// Copies the `edges` of `directory` that are not `removed_edges`, with their weights and features.
void write_remaining_edges(const std::filesystem::path& directory, const EdgeInput& edges,
                           const RowSelection& removed_edges, const std::filesystem::path& output_directory,
                           Workspace& workspace);

}  // namespace halograph
