#include "dataset/prepare/node_input.h"

#include <algorithm>
#include <regex>

#include "dataset/input/label_copy.h"
#include "dataset/input/node_sets.h"

namespace halograph {
namespace {

// A drawn split would train on the user's test nodes.
void check_no_split_is_ignored(const ImportFindings& findings) {
  if (!findings.possible_split_columns.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the input has no recognized split, but column {} may be one; name masks train_mask, "
                "valid_mask and test_mask, give one column the values train, valid and test, or pass "
                "--split-column none to get a random split",
                findings.possible_split_columns[0]);
  }
  const std::regex split_name("(^|[^a-z])(train(?!ed)|split|mask)", std::regex::icase);
  for (const std::string& name : findings.other_names) {
    if (std::regex_search(name, split_name)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the input has no recognized split, but {:?} may be one; name arrays train_index or "
                  "train_mask (likewise valid and test), select text files with --train-ids or --splits, or "
                  "pass --split-column none to get a random split",
                  name);
    }
  }
}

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

}  // namespace

void add_scaling_note(std::string_view subject, std::span<const ColumnScaling> scalings,
                      std::span<const std::string> names, std::vector<std::string>& notes) {
  std::vector<uint32_t> columns;
  for (const ColumnScaling& scaling : scalings) {
    for (uint32_t column = scaling.begin; column < scaling.end; ++column) {
      columns.push_back(column);
    }
  }
  if (!columns.empty()) {
    notes.push_back(
        fmt::format("The {} {} are badly scaled, so jobs standardize them unless --standardize is off.",
                    subject, describe_matrix_columns(columns, names)));
  }
}

NodeInput::NodeInput(const std::filesystem::path& directory, const PrepareOptions& options,
                     ImportFindings& findings)
    : features(directory, findings.feature_names, findings.missing_feature_policy, kNodeFeatures,
               {options.uses_legacy_values, options.derived_missing_features, options.feature_replacements,
                options.requires_recorded_means}),
      labels(options.import_options.ignores_labels
                 ? LabelInput(features.get_row_count(), options.task, options.output_count)
                 : LabelInput(directory, features.get_row_count(), options.task, options.output_count)) {
  if (!options.import_options.ignores_labels) {
    splits = read_splits(directory, labels, options.split_index, findings.notes);
  }
  if (!labels.has_labels()) {
    splits.assign(features.get_row_count(), Split::kNone);
    findings.notes.emplace_back(
        "The input has no labels, so the dataset serves `plan` and `predict`, but not training.");
    return;
  }
  check_no_label_copy(features, labels, findings);
  if (!splits.empty()) {
    return;
  }
  if (options.import_options.tables.split_column != "none") {
    check_no_split_is_ignored(findings);
  }
  if (options.draws_split) {
    split_seed = options.seed;
    findings.notes.push_back(
        fmt::format("The input has no split, so the labeled nodes were split about 60/20/20 "
                    "into train, validation and test by their IDs, with seed {}.",
                    options.seed));
  }
  splits = draw_splits(directory, labels, split_seed);
}

DatasetInfo NodeInput::describe_nodes(std::vector<std::string>& notes) const {
  DatasetInfo info{.node_count = features.get_row_count(), .split_seed = split_seed};
  append_feature_columns(features, info, notes);
  describe_targets(labels, splits, info, notes);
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

void describe_targets(const LabelInput& labels, std::span<const Split> splits, DatasetInfo& info,
                      std::vector<std::string>& notes) {
  info.task = labels.get_task();
  info.output_count = labels.get_output_count();
  info.label_names = labels.get_label_names();
  info.train_count = std::ranges::count(splits, Split::kTrain);
  info.validation_count = std::ranges::count(splits, Split::kValidation);
  info.test_count = std::ranges::count(splits, Split::kTest);
  info.standardization.targets = labels.compute_scalings(splits);
  add_scaling_note("targets", info.standardization.targets, info.label_names, notes);
}

std::string describe_label_copies(std::span<const uint32_t> columns, std::span<const std::string> names) {
  return fmt::format(
      "the feature columns {} are a copy or a code of the labels, so the metrics would be too high",
      describe_matrix_columns(columns, names));
}

}  // namespace halograph
