// The features, labels and splits of the NumPy layout, checked against each other.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "dataset/input/feature_input.h"
#include "dataset/prepare/target_input.h"

namespace halograph {

struct NodeInput {
  // `findings` holds what the import of `directory` found, and receives notes. Throws kInvalidArgument.
  NodeInput(const std::filesystem::path& directory, const PrepareOptions& options, ImportFindings& findings);

  // The facts of the nodes, with their standardization. Appends a note for that to `notes`.
  DatasetInfo describe_nodes(const ScalingOptions& options, std::vector<std::string>& notes) const;

  // Those of all columns, or none unless every column has one.
  std::vector<std::string> list_feature_names() const;

  // Both follow the last read of the features.
  void record_features(Preparation& preparation) const;
  bool has_missing_values() const;

  GraphSchema schema;
  // One matrix, or one for each node type that has features.
  std::vector<FeatureInput> features;
  // Of the nodes from first_target_row on. Unlabeled if the input has pairs.
  TargetInput targets;
  InputNodeId first_target_row = 0;
};

// Adds the facts and the standardization of `features` to `info`, and a note for the latter to `notes`.
void append_feature_columns(const FeatureInput& features, DatasetInfo& info, std::vector<std::string>& notes,
                            bool keeps_heavy_tails = false);

}  // namespace halograph
