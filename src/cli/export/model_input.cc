#include "cli/export/model_input.h"

#include <algorithm>

#include "cli/notice.h"
#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/input_description.h"
#include "dataset/preparation_migration.h"
#include "model/architecture.h"

namespace halograph {
namespace {

void compare_replacements(std::string_view subject, const ReplacementRecord& training,
                          const ReplacementRecord& graph) {
  for (size_t column = 0; column < graph.columns.size(); ++column) {
    const auto [value, is_used] = graph.columns[column];
    if (const float expected = training.find_value(column).value_or(value); is_used && value != expected) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "missing values of {} {} became {} in the dataset, but the model expects {}; pass the input "
          "files instead of a dataset, fill in that value before prepare, or pass --allow-mismatch",
          subject, column, value, expected);
    }
  }
}

// Features that the user has encoded already have no vocabulary, and are compared by their names.
void compare_vocabularies(std::span<const Vocabulary> training, std::span<const Vocabulary> graph,
                          bool has_equal_feature_count) {
  if (graph.empty() && has_equal_feature_count) {
    return;
  }
  for (const Vocabulary& expected : training) {
    const auto has_name = [&](const Vocabulary& other) {
      return normalize_name(other.column) == normalize_name(expected.column);
    };
    if (std::ranges::none_of(graph, has_name)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the graph lacks the model's categorical column {:?}; supply a column of that name, and "
                  "prepare a dataset with --categories-from RUN_DIR",
                  expected.column);
    }
    if (std::ranges::none_of(graph, [&](const Vocabulary& other) {
          return has_name(other) && other.categories == expected.categories;
        })) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the dataset has other categories in column {:?} than the model; pass the input files "
                  "instead of a dataset, or prepare it with --categories-from RUN_DIR",
                  expected.column);
    }
  }
}

// Releases up to 0.2.0 recorded names without their letter case and punctuation.
void check_exact_names_are_known(const FeatureNameHashes& training, const FeatureNameHashes& graph) {
  if (training.has_names() && training.ordered == graph.ordered && training.exact == 0 && graph.exact != 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "some feature names differ only in letter case or punctuation, and a model of release 0.2.0 "
                "does not record their order; pass --allow-mismatch if it is that of the training input");
  }
}

}  // namespace

PrepareOptions repeat_preparation(const DatasetInfo& training, PrepareOptions options) {
  options.min_sparse_feature_count = training.feature_count;
  options.unnamed_feature_count = training.feature_name_hashes.unnamed_count;
  options.model_class_names = training.label_names;
  if (training.schema.is_typed() && options.import_options.target.empty()) {
    options.import_options.target = training.schema.format_target();
  }
  if (options.known_vocabularies.is_empty()) {
    options.known_vocabularies = training.preparation.vocabularies;
  }
  options.model_matrix_first_id = training.preparation.matrix_first_id;
  options.model_link_label_column = training.preparation.link_label_column;
  options.import_options.tables.model_missing_label = training.preparation.missing_label;
  options.model_endpoint_columns = training.preparation.endpoint_columns;
  // Only the releases after 0.4.0 record has_added_reverse_edges.
  options.import_options.tables.ignores_names_after_numbers =
      is_input_recorded(training) && !training.preparation.has_added_reverse_edges.has_value();
  options.keeps_unit_weights = training.has_edge_weights;
  options.allows_negative_weights |= training.has_negative_edge_weights;
  options.rules = training.preparation.rules;
  options.allows_label_copies |= training.preparation.has_label_copies;
  if (training.series && options.scaling.outlier_policy != OutlierPolicy::kKeep) {
    options.model_channel_scalings = training.standardization.targets;
  }
  // The job uses the model's standardization, and the same input should give the same dataset.
  if (const auto& [features, targets, edge_features] = training.standardization;
      is_input_recorded(training) || training.series) {
    const bool clips_outliers = has_limits(features) || has_limits(targets) || has_limits(edge_features);
    options.scaling.outlier_policy =
        options.scaling.outlier_policy.value_or(clips_outliers ? OutlierPolicy::kClip : OutlierPolicy::kKeep);
    options.scaling.pools_columns |= std::max(features.size(), targets.size()) <= kMaxPoolCount;
  }
  // Any other split would call some of the model's training nodes test nodes.
  options.seed = training.split_seed.value_or(options.seed);
  if (!options.is_undirected.has_value() && has_reverse_edges(training)) {
    options.is_undirected = true;
    print_notice("Each edge of the model's training graph had a reverse, so --undirected is implied.");
  }
  if (training.preparation.missing_features != "zero" || options.import_options.missing_features.empty()) {
    options.feature_replacements = training.preparation.feature_replacements;
    options.edge_feature_replacements = training.preparation.edge_feature_replacements;
  }
  if (options.import_options.missing_features.empty()) {
    options.import_options.missing_features = training.preparation.missing_features;
    options.derived_missing_features = training.preparation.derived_missing_features;
  }
  return options;
}

bool may_have_listed_negatives(const DatasetInfo& training) {
  // Without a record, a given split may have had negatives only outside training.
  return training.is_link_prediction && training.preparation.has_unlinked_rows.value_or(
                                            training.has_training_negatives || !training.split_seed);
}

void check_endpoint_names(const DatasetInfo& training, const DatasetInfo& graph) {
  for (const size_t end : {0, 1}) {
    const std::string& name = graph.preparation.endpoint_columns.names[end];
    const std::array<std::string, 2>& model_names = training.preparation.endpoint_columns.names;
    if (!name.empty() && name == model_names[1 - end] && name != model_names[end] &&
        (!graph.is_symmetric || graph.pair_count > 0)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "column {:?} is the edges' {}, but was their other endpoint in the model's training input; select "
          "the endpoints with --source-column and --destination-column, or pass --allow-mismatch",
          name, end == 0 ? "source" : "destination");
    }
  }
}

void check_reverse_edges(const DatasetInfo& training, const DatasetInfo& graph) {
  if (has_reverse_edges(training) && !has_reverse_edges(graph)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model was trained on a symmetric graph, but this one is not; prepare it with "
                "--undirected, or pass --allow-mismatch if its edges have a direction");
  }
  // Weights without a feature count are of another program, or of release 0.1.0.
  const bool is_model_directed = is_input_recorded(training) && !has_reverse_edges(training) &&
                                 !training.preparation.is_direction_unknown;
  if (const std::optional<bool> has_added_edges = graph.preparation.has_added_reverse_edges;
      is_model_directed && has_reverse_edges(graph) && has_added_edges != false) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model was trained on a directed graph, but --undirected {} reverse edges to this one; "
                "prepare it without that flag, or pass --allow-mismatch",
                has_added_edges ? "added" : "may have added");
  }
}

void check_preparation_is_known(const DatasetInfo& training, const DatasetInfo& graph,
                                const PrepareOptions& flags) {
  if (!flags.is_undirected.has_value()) {
    check_direction_is_known(training, graph);
  }
  if (flags.import_options.missing_features.empty()) {
    check_missing_value_policy_is_known(training, graph);
  }
}

void check_missing_value_replacements(const ModelSpec& spec, const DatasetInfo& training,
                                      const DatasetInfo& graph) {
  check_missing_value_policy_is_known(training, graph);
  check_replacements_are_recorded(training, graph);
  compare_replacements("feature", training.preparation.feature_replacements,
                       graph.preparation.feature_replacements);
  if (reads_edge_feature_columns(spec)) {
    compare_replacements("edge feature", training.preparation.edge_feature_replacements,
                         graph.preparation.edge_feature_replacements);
  }
}

void check_feature_names(const DatasetInfo& training, const DatasetInfo& graph) {
  compare_vocabularies(training.preparation.vocabularies.nodes, graph.preparation.vocabularies.nodes,
                       training.feature_count == graph.feature_count);
  // Other rules name equal generated features differently.
  if (graph.checksum == training.checksum && training.preparation.rules != graph.preparation.rules) {
    return;
  }
  const FeatureNameHashes& training_names = training.feature_name_hashes;
  const FeatureNameHashes& graph_names = graph.feature_name_hashes;
  if (graph.checksum != training.checksum) {
    check_exact_names_are_known(training_names, graph_names);
  }
  if (training_names.are_generated() != graph_names.are_generated()) {
    throw_error(ErrorCode::kInvalidArgument, "{}, or pass --allow-mismatch",
                graph_names.are_generated()
                    ? "the graph has no node features, but the model was trained on some; supply them"
                    : "the model was trained on generated degree features, but the graph has node features; "
                      "leave them out with --feature-columns none");
  }
  if (training_names.are_generated()) {
    check_generated_degrees(training, graph);
  } else if (graph_names.differs_from(training_names) &&
             graph_names.unnamed_count != training_names.unnamed_count) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the feature names cannot be compared, because the last {} of the model and the last {} of the "
        "dataset are unknown; pass the input files instead of a dataset, or --allow-mismatch to match them "
        "by position",
        training_names.unnamed_count, graph_names.unnamed_count);
  } else if (graph_names.differs_from(training_names)) {
    throw_error(ErrorCode::kInvalidArgument, "{}",
                graph_names.unordered == training_names.unordered
                    ? "the graph has the model's feature columns in another order; list them in the order of "
                      "the training input with --feature-columns"
                    : "the graph's feature columns have other names than the model's; rename them, or pass "
                      "--allow-mismatch to match them by position");
  }
}

void check_edge_feature_names(const ModelSpec& spec, const DatasetInfo& training, const DatasetInfo& graph) {
  if (!reads_edge_feature_columns(spec)) {
    return;
  }
  compare_vocabularies(training.preparation.vocabularies.edges, graph.preparation.vocabularies.edges,
                       training.edge_feature_count == graph.edge_feature_count);
  if (graph.edge_feature_name_hashes.differs_from(training.edge_feature_name_hashes)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the graph's edge features have other names or another order than the model's; repeat "
        "--edge-feature-columns of the training input, or pass --allow-mismatch to match them by position");
  }
}

bool has_ambiguous_class_numbers(const DatasetInfo& training, const DatasetInfo& graph) {
  if (graph.task != Task::kMulticlass || graph.train_count + graph.validation_count + graph.test_count == 0 ||
      !graph.label_names.empty()) {
    return false;
  }
  for (size_t index = 0; index < training.label_names.size(); ++index) {
    const std::optional<double> number = parse_number(training.label_names[index]);
    if (number && *number != static_cast<double>(index)) {
      return true;
    }
  }
  return false;
}

std::optional<size_t> find_renamed_output(const DatasetInfo& training, const DatasetInfo& graph) {
  for (size_t index = 0; index < std::min(training.label_names.size(), graph.label_names.size()); ++index) {
    const std::string& name = training.label_names[index];
    const bool is_same_boolean = training.preparation.rules.capitalizes_boolean_classes !=
                                     graph.preparation.rules.capitalizes_boolean_classes &&
                                 parse_boolean(name).has_value() &&
                                 parse_boolean(name) == parse_boolean(graph.label_names[index]);
    if (name != graph.label_names[index] && !is_same_boolean) {
      return index;
    }
  }
  return std::nullopt;
}

void check_label_names(const DatasetInfo& training, const DatasetInfo& graph) {
  if (has_ambiguous_class_numbers(training, graph)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's class names are numbers, but the graph's labels are class indices; prepare it with "
        "--text-labels, or pass --allow-mismatch to match them by position");
  }
  if (const std::optional<size_t> index = find_renamed_output(training, graph)) {
    throw_error(ErrorCode::kInvalidArgument,
                "output {} is the class or label {:?} in the model, but {:?} in the graph; give the graph's "
                "labels the model's names and order, or pass --allow-mismatch to match them by position",
                *index, training.label_names[*index], graph.label_names[*index]);
  }
}

}  // namespace halograph
