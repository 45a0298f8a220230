#include "dataset/prepare/node_input.h"

#include <algorithm>

#include "dataset/input/label_copy.h"
#include "dataset/input/layout_files.h"
#include "dataset/prepare/label_copy_check.h"

namespace halograph {
namespace {

TargetInput read_node_targets(const std::filesystem::path& directory, uint32_t node_count,
                              const PrepareOptions& options, ImportFindings& findings) {
  const bool has_series = !options.series.input_path.empty();
  if (has_series && std::filesystem::exists(directory / "labels.npy")) {
    findings.notes.emplace_back(
        "warning: the labels are not used, because the targets are the series' readings");
  }
  if (has_pair_files(directory) || has_series) {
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
                options.feature_replacements, options.requires_recorded_means, /*depends_on_row_order=*/false,
                options.scaling},
               findings.feature_nodes_file),
      targets(read_node_targets(directory, features.get_row_count(), options, findings)) {
  if (targets.labels.has_labels()) {
    report_copied_columns(find_label_copies(features, targets.labels), features.get_names(),
                          /*are_edge_features=*/false, options, findings);
  }
}

DatasetInfo NodeInput::describe_nodes(const ScalingOptions& options, std::vector<std::string>& notes) const {
  DatasetInfo info{.node_count = features.get_row_count()};
  // The tail of the targets may follow that of a feature, which clipping would hide from the model.
  append_feature_columns(features, info, notes, describe_targets(targets, options, info, notes));
  return info;
}

void append_feature_columns(const FeatureInput& features, DatasetInfo& info, std::vector<std::string>& notes,
                            bool keeps_heavy_tails) {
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
  for (ColumnScaling scaling : accept_scalings("features", features.compute_scalings(keeps_heavy_tails),
                                               features.get_names(), notes)) {
    scaling.begin += first_column;
    scaling.end += first_column;
    info.standardization.features.push_back(scaling);
  }
  if (info.feature_count > kMaxFeatureCount || info.standardization.features.size() > kMaxScalingCount) {
    throw_error(ErrorCode::kInvalidArgument,
                "the dataset would have {} features with {} scalings, expected at most {} and {}; --features "
                "pools the scalings of all columns",
                info.feature_count, info.standardization.features.size(), kMaxFeatureCount, kMaxScalingCount);
  }
}

}  // namespace halograph
