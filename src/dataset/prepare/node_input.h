// The features, labels and splits of the NumPy layout, checked against each other.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/large_vector.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/label_input.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

struct NodeInput {
  // `findings` holds what the import of `directory` found, and receives notes. Throws kInvalidArgument.
  NodeInput(const std::filesystem::path& directory, const PrepareOptions& options, ImportFindings& findings);

  // The facts of the nodes, with their standardization. Appends a note for that to `notes`.
  DatasetInfo describe_nodes(std::vector<std::string>& notes) const;

  FeatureInput features;
  LabelInput labels;
  LargeVector<Split> splits;
  // Present if the split was drawn.
  std::optional<uint64_t> split_seed;
};

// These add the facts and the standardization of their input to `info`, and a note for the latter to `notes`.
void append_feature_columns(const FeatureInput& features, DatasetInfo& info, std::vector<std::string>& notes);
void describe_targets(const LabelInput& labels, std::span<const Split> splits, DatasetInfo& info,
                      std::vector<std::string>& notes);

// `columns` is a result of find_label_copies.
std::string describe_label_copies(std::span<const uint32_t> columns, std::span<const std::string> names);

// Appends a note if `scalings` is not empty. `subject` is the plural noun for the columns.
void add_scaling_note(std::string_view subject, std::span<const ColumnScaling> scalings,
                      std::span<const std::string> names, std::vector<std::string>& notes);

}  // namespace halograph
