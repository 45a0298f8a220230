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

FeatureInput open_features(const std::filesystem::path& directory, uint32_t first_column,
                           const PrepareOptions& options, const ImportFindings& findings) {
  ReplacementRecord replacements = options.feature_replacements;
  replacements.columns.erase(
      replacements.columns.begin(),
      replacements.columns.begin() + std::min<ptrdiff_t>(first_column, std::ssize(replacements.columns)));
  FeatureInput features(directory, findings.feature_names, findings.missing_feature_policy, kNodeFeatures,
                        {options.rules.samples_all_statistics, options.derived_missing_features, replacements,
                         options.requires_recorded_means, /*depends_on_row_order=*/false, options.scaling},
                        findings.feature_nodes_file);
  return features;
}

std::vector<FeatureInput> open_all_features(const std::filesystem::path& directory,
                                            const PrepareOptions& options, const ImportFindings& findings) {
  std::vector<FeatureInput> features;
  if (!findings.schema.is_typed()) {
    features.push_back(open_features(directory, /*first_column=*/0, options, findings));
  }
  for (size_t index = 0; index < findings.schema.node_types.size(); ++index) {
    if (const NodeType& type = findings.schema.node_types[index]; type.feature_count > 0) {
      features.push_back(open_features(findings.type_directories[index], type.first_feature, options,
                                       findings.type_findings[index]));
    }
  }
  return features;
}

TargetInput read_typed_targets(const PrepareOptions& options, ImportFindings& findings) {
  const GraphSchema& schema = findings.schema;
  const uint32_t node_count = schema.node_types[schema.target_type].node_count;
  if (schema.target_relation) {
    return make_unlabeled_nodes(node_count);
  }
  findings.possible_split_columns = findings.type_findings[schema.target_type].possible_split_columns;
  return read_node_targets(findings.type_directories[schema.target_type], node_count, options, findings);
}

}  // namespace

NodeInput::NodeInput(const std::filesystem::path& directory, const PrepareOptions& options,
                     ImportFindings& findings)
    : schema(findings.schema),
      features(open_all_features(directory, options, findings)),
      targets(schema.is_typed()
                  ? read_typed_targets(options, findings)
                  : read_node_targets(directory, features[0].get_row_count(), options, findings)) {
  size_t target_index = 0;
  if (schema.is_typed()) {
    const auto type = schema.node_types.begin() + schema.target_type;
    first_target_row = type->first_node;
    if (type->feature_count == 0) {
      return;
    }
    target_index = std::count_if(schema.node_types.begin(), type,
                                 [](const NodeType& other) { return other.feature_count > 0; });
  }
  if (targets.labels.has_labels()) {
    report_copied_columns(find_label_copies(features[target_index], targets.labels),
                          features[target_index].get_names(), /*are_edge_features=*/false, options, findings);
  }
}

DatasetInfo NodeInput::describe_nodes(const ScalingOptions& options, std::vector<std::string>& notes) const {
  DatasetInfo info{.node_count = schema.is_typed() ? schema.node_types.back().first_node +
                                                         schema.node_types.back().node_count
                                                   : features[0].get_row_count(),
                   .schema = schema};
  // The tail of the targets may follow that of a feature, which clipping would hide from the model.
  const bool keeps_heavy_tails = describe_targets(targets, options, info, notes);
  for (const FeatureInput& matrix : features) {
    append_feature_columns(matrix, info, notes, keeps_heavy_tails);
  }
  return info;
}

std::vector<std::string> NodeInput::list_feature_names() const {
  std::vector<std::string> names;
  for (const FeatureInput& matrix : features) {
    if (matrix.get_names().empty()) {
      return {};
    }
    std::ranges::copy(matrix.get_names(), std::back_inserter(names));
  }
  return names;
}

void NodeInput::record_features(Preparation& preparation) const {
  uint32_t first_column = 0;
  for (const FeatureInput& matrix : features) {
    matrix.record_replacements(first_column, preparation.feature_replacements);
    preparation.has_rule_dependent_features |= matrix.has_unsampled_means();
    first_column += matrix.get_column_count();
  }
}

bool NodeInput::has_missing_values() const {
  return std::ranges::any_of(features, &FeatureInput::has_missing_values);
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
