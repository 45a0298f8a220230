#include "dataset/prepare/target_input.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <regex>

#include "dataset/input/feature_input.h"

namespace halograph {
namespace {

// A drawn split would train on the user's test nodes.
void check_no_split_is_ignored(const ImportFindings& findings, const LabelKind& kind) {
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
      throw_error(
          ErrorCode::kInvalidArgument,
          "the input has no recognized split, but {:?} may be one; name arrays train_index or "
          "train_mask (likewise valid and test), {}, or pass --split-column none to get a random split",
          name,
          kind.row_noun == LabelKind().row_noun ? "select text files with --train-ids or --splits"
                                                : "list all pairs in one table with a split column");
    }
  }
}

std::string describe_outliers(std::string_view subject, const std::map<uint32_t, ColumnOutliers>& outliers,
                              std::span<const std::string> names) {
  std::vector<uint32_t> columns;
  uint64_t count = 0;
  for (const auto& [column, column_outliers] : outliers) {
    columns.push_back(column);
    count += column_outliers.count;
  }
  return fmt::format(
      "the {} {} have outliers, such as {}, and at least {} in all, that would decide their scale", subject,
      describe_matrix_columns(columns, names), outliers.begin()->second.farthest_value, count);
}

}  // namespace

void TargetInput::open_sample_weights(const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory / kSampleWeightsInputName)) {
    sample_weights.emplace(directory, labels, splits);
  }
}

TargetInput read_targets(const std::filesystem::path& directory, uint64_t row_count, const LabelKind& kind,
                         const PrepareOptions& options, ImportFindings& findings,
                         const DrawSplits& draw_row_splits) {
  const ImportOptions& import_options = options.import_options;
  const std::optional<Task> task = import_options.is_link_prediction ? Task::kMultilabel : options.task;
  const uint32_t output_count = import_options.is_link_prediction ? 1 : options.output_count;
  TargetInput targets{import_options.ignores_labels
                          ? LabelInput(row_count, task, output_count, kind)
                          : LabelInput(directory, row_count, task, output_count, kind)};
  if (!import_options.ignores_labels) {
    targets.splits = read_splits(directory, targets.labels, options.split_index, findings.notes);
  }
  if (!targets.labels.has_labels()) {
    targets.splits.assign(row_count, Split::kNone);
    findings.notes.emplace_back(
        "The input has no labels, so the dataset serves `plan` and `predict`, but not training.");
    return targets;
  }
  if (targets.splits.empty()) {
    if (!declines_given_split(options) && !import_options.tables.accepts_ambiguous_input) {
      check_no_split_is_ignored(findings, kind);
    }
    if (options.draws_split) {
      targets.split_seed = options.seed;
      findings.notes.push_back(
          fmt::format("The input has no split, so the labeled {}s were split about {} "
                      "into train, validation and test by their IDs, with seed {}.",
                      kind.row_noun, fmt::join(get_split_percentages(options), "/"), options.seed));
    }
    targets.splits = draw_row_splits(targets.labels, targets.split_seed);
  }
  targets.open_sample_weights(directory);
  return targets;
}

TargetInput make_unlabeled_nodes(uint32_t node_count) {
  return {LabelInput(node_count, Task::kMulticlass, /*output_count=*/1),
          LargeVector<Split>(node_count, Split::kNone)};
}

bool describe_targets(const TargetInput& targets, ScalingOptions options, DatasetInfo& info,
                      std::vector<std::string>& notes) {
  info.task = targets.labels.get_task();
  info.output_count = targets.labels.get_output_count();
  info.label_names = targets.labels.get_label_names();
  info.train_count = std::ranges::count(targets.splits, Split::kTrain);
  info.validation_count = std::ranges::count(targets.splits, Split::kValidation);
  info.test_count = std::ranges::count(targets.splits, Split::kTest);
  info.split_seed = targets.split_seed;
  info.has_sample_weights = targets.sample_weights.has_value();
  // Clipping would bias a model of a heavy-tailed quantity.
  options.keeps_heavy_tails = !options.outlier_policy;
  const ColumnScalings result = targets.labels.compute_scalings(targets.splits, options);
  if (!result.outliers.empty() && !options.outlier_policy) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}; mark a missing target with NaN or, in a table, with --missing-label, or pass --outliers "
                "clip if they are errors, or --outliers keep if the model should predict them",
                describe_outliers("targets", result.outliers, info.label_names));
  }
  info.standardization.targets = accept_scalings("targets", result, info.label_names, notes);
  if (result.has_heavy_tails) {
    notes.emplace_back(
        "The targets have a heavy tail, whose few largest values decide their scale and the squared error; "
        "--loss mae, or their logarithms as the targets, give the others more weight.");
  }
  return result.has_heavy_tails;
}

std::vector<ColumnScaling> accept_scalings(std::string_view subject, const ColumnScalings& result,
                                           std::span<const std::string> names,
                                           std::vector<std::string>& notes) {
  if (result.unpoolable_column) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "more than {} {} are badly scaled, so neighboring columns must share their statistics, but "
        "column {} has outliers or another scale than its neighbors; standardize the columns yourself, "
        "or pass --pool-columns",
        kMaxScalingCount, subject, describe_matrix_columns({&*result.unpoolable_column, 1}, names));
  }
  std::vector<uint32_t> columns;
  for (const ColumnScaling& scaling : result.scalings) {
    for (uint32_t column = scaling.begin; column < scaling.end; ++column) {
      columns.push_back(column);
    }
  }
  if (!columns.empty()) {
    notes.push_back(fmt::format(
        "The {} {} are badly scaled, so jobs standardize them{} unless --standardize is off.", subject,
        describe_matrix_columns(columns, names),
        columns.size() > result.scalings.size() ? ", with the statistics of neighboring columns," : ""));
  }
  if (!result.outliers.empty()) {
    notes.push_back(fmt::format("warning: {}, so the standardization clips them; see --outliers",
                                describe_outliers(subject, result.outliers, names)));
  }
  return result.scalings;
}

}  // namespace halograph
