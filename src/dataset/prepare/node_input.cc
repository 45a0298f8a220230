#include "dataset/prepare/node_input.h"

#include <algorithm>

#include "dataset/input/label_copy.h"
#include "dataset/input/layout_files.h"

namespace halograph {
namespace {

// Features that the user selected, and a table's only one, are used as given.
void check_no_label_copy(const FeatureInput& features, const LabelInput& labels, ImportFindings& findings) {
  const std::vector<uint32_t> columns = find_label_copies(features, labels);
  if (columns.empty()) {
    return;
  }
  const std::string cause = describe_label_copies(columns, features.get_names());
  if (findings.has_default_feature_columns && features.get_column_count() > 1) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}; leave them out with --ignore-columns, or select the features with --feature-columns",
                cause);
  }
  findings.notes.push_back("warning: " + cause);
}

TargetInput read_node_targets(const std::filesystem::path& directory, uint32_t node_count,
                              const PrepareOptions& options, ImportFindings& findings) {
  if (has_pair_files(directory)) {
    return make_unlabeled_nodes(node_count);
  }
  return read_targets(directory, node_count, LabelKind(), options, findings,
                      [&](const LabelInput& labels, std::optional<uint64_t> seed) {
                        return draw_splits(directory, labels, seed);
                      });
}

}  // namespace

NodeInput::NodeInput(const std::filesystem::path& directory, const PrepareOptions& options,
                     ImportFindings& findings)
    : features(directory, findings.feature_names, findings.missing_feature_policy, kNodeFeatures,
               {options.rules.samples_all_statistics, options.derived_missing_features,
                options.feature_replacements, options.requires_recorded_means},
               findings.feature_nodes_file),
      targets(read_node_targets(directory, features.get_row_count(), options, findings)) {
  if (targets.labels.has_labels()) {
    check_no_label_copy(features, targets.labels, findings);
  }
}

DatasetInfo NodeInput::describe_nodes(std::vector<std::string>& notes) const {
  DatasetInfo info{.node_count = features.get_row_count()};
  append_feature_columns(features, info, notes);
  describe_targets(targets, info, notes);
  return info;
}

void append_feature_columns(const FeatureInput& features, DatasetInfo& info,
                            std::vector<std::string>& notes) {
  const uint32_t first_column = info.feature_count;
  info.feature_count += features.get_column_count();
  FeatureNameHashes& hashes = info.feature_name_hashes;
  if (!features.get_names().empty() &&
      (first_column == 0 || (hashes.has_names() && hashes.unnamed_count == 0))) {
    hashes = hash_feature_names(features.get_names(), first_column, hashes);
  } else if (hashes.has_names() && !hashes.are_generated()) {
    hashes.unnamed_count += features.get_column_count();
  } else {
    hashes = {};
  }
  const std::vector<ColumnScaling> scalings = features.compute_scalings();
  for (const ColumnScaling& scaling : scalings) {
    info.standardization.features.push_back(
        {first_column + scaling.begin, first_column + scaling.end, scaling.offset, scaling.scale});
  }
  if (info.feature_count > kMaxFeatureCount || info.standardization.features.size() > kMaxScalingCount) {
    throw_error(ErrorCode::kInvalidArgument,
                "the dataset would have {} features with {} scalings, expected at most {} and {}; --features "
                "pools the scalings of all columns",
                info.feature_count, info.standardization.features.size(), kMaxFeatureCount, kMaxScalingCount);
  }
  add_scaling_note("features", scalings, features.get_names(), notes);
}

std::string describe_label_copies(std::span<const uint32_t> columns, std::span<const std::string> names) {
  return fmt::format(
      "the feature columns {} are a copy or a code of the labels, so the metrics would be too high",
      describe_matrix_columns(columns, names));
}

}  // namespace halograph
