#include "dataset/preparation_migration.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

bool uses_unrecorded_replacement(const ReplacementRecord& training, const ReplacementRecord& graph) {
  for (size_t column = 0; column < graph.columns.size(); ++column) {
    if (graph.columns[column].is_used && !training.find_value(column)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void infer_unrecorded_preparation(DatasetInfo& info) {
  // Without edge weights, --undirected always gives a symmetric graph.
  info.preparation = {.is_direction_unknown = info.has_edge_weights && !info.is_symmetric};
  apply_legacy_values_flag(/*flag=*/true, info);
}

bool has_legacy_values(const Preparation& preparation) {
  return preparation.is_imputation_unknown || preparation.rules != ValueRules();
}

void apply_legacy_values_flag(bool flag, DatasetInfo& info) {
  // A cluster of release 0.2.0 keeps the feature names of a later dataset, but not its preparation.
  const FeatureNameHashes& names = info.feature_name_hashes;
  const bool has_legacy_rules = names.are_generated() ? names.has_input_row_degrees() : flag;
  info.preparation.rules = has_legacy_rules ? kLegacyValueRules : ValueRules();
  info.preparation.is_imputation_unknown = flag;
}

ValueRules get_alternative_value_rules(const ValueRules& rules) {
  return rules == kLegacyValueRules ? ValueRules() : kLegacyValueRules;
}

void check_value_rules(const DatasetInfo& training, const DatasetInfo& graph) {
  if (graph.checksum == training.checksum || training.preparation.rules == graph.preparation.rules ||
      (training.feature_name_hashes.are_generated() && training.edge_feature_count == 0)) {
    return;
  }
  const bool is_model_older = training.preparation.rules == kLegacyValueRules;
  if ((is_model_older ? graph : training).preparation.has_rule_dependent_features) {
    throw_error(ErrorCode::kInvalidArgument,
                "the {} has the features of release 0.2.0 or earlier, which computed other degrees, other "
                "means for missing values or other reverses of parallel edges; pass the input files instead "
                "of a dataset, or --allow-mismatch",
                is_model_older ? "model" : "dataset");
  }
}

void check_generated_degrees(const DatasetInfo& training, const DatasetInfo& graph) {
  const FeatureNameHashes& training_names = training.feature_name_hashes;
  // The two kinds of degree differ only where reverse edges were added.
  if (graph.feature_name_hashes.ordered != training_names.ordered && has_reverse_edges(graph) &&
      graph.checksum != training.checksum) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the {} has the degree features of release 0.2.0 or earlier, which omit the reverse edges that "
        "--undirected adds; pass the input files instead of a dataset, or --allow-mismatch if both "
        "inputs listed each edge in both directions",
        training_names.has_input_row_degrees() ? "model" : "dataset");
  }
}

void check_direction_is_known(const DatasetInfo& training, const DatasetInfo& graph) {
  if (training.preparation.is_direction_unknown && !graph.is_symmetric &&
      graph.checksum != training.checksum) {
    throw_error(ErrorCode::kInvalidArgument,
                "the graph is not symmetric, and the model does not record whether its "
                "training graph got reverse edges; pass --undirected if it did, and otherwise --directed");
  }
}

void check_missing_value_policy_is_known(const DatasetInfo& training, const DatasetInfo& graph) {
  // Weights without a feature count are of another program, or of release 0.1.0, which had no such flag.
  if (!training.preparation.is_imputation_unknown || training.feature_count == 0 ||
      !training.preparation.missing_features.empty() || graph.preparation.missing_features != "mean" ||
      graph.checksum == training.checksum) {
    return;
  }
  if (graph.feature_count > kMaxRecordedReplacementCount ||
      uses_unrecorded_replacement(training.preparation.feature_replacements,
                                  graph.preparation.feature_replacements) ||
      uses_unrecorded_replacement(training.preparation.edge_feature_replacements,
                                  graph.preparation.edge_feature_replacements)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the graph has missing features, and a model of release 0.2.0 does not record whether it was "
                "trained with --missing-features zero; pass the input files with that flag if it was, and "
                "otherwise with --missing-features mean, or pass --allow-mismatch");
  }
}

void check_replacements_are_recorded(const DatasetInfo& training, const DatasetInfo& graph) {
  if (graph.preparation.is_imputation_unknown && graph.preparation.feature_replacements.columns.empty() &&
      graph.checksum != training.checksum &&
      std::ranges::any_of(training.preparation.feature_replacements.columns,
                          &ReplacementRecord::Column::is_used)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's training input had missing features, and a dataset of release 0.2.0 or earlier does not "
        "record what replaced its own; pass the input files instead, or --allow-mismatch if none was "
        "missing");
  }
}

}  // namespace halograph
