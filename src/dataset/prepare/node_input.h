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

}  // namespace halograph
