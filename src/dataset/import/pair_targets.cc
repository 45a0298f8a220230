#include "dataset/import/pair_targets.h"

#include <cmath>
#include <ranges>

#include "dataset/import/columns.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/sample_weight_input.h"

namespace halograph {
namespace {

constexpr std::string_view kLabelNames = "(edge)?labels?";

}  // namespace

std::vector<size_t> PairTargetColumns::list_columns() const {
  std::vector<size_t> columns = labels;
  std::ranges::copy(std::views::keys(splits), std::back_inserter(columns));
  if (sample_weight) {
    columns.push_back(*sample_weight);
  }
  return columns;
}

std::string PairTargetColumns::describe_roles(const Table& table) const {
  const auto describe_role = [&](std::string_view role, const PairTargetColumns& selection) {
    const std::vector<size_t> columns = selection.list_columns();
    return columns.empty() ? "" : fmt::format("; {}: {}", role, describe_columns(table, columns));
  };
  return describe_role("labels", {.labels = labels}) + describe_role("split", {.splits = splits}) +
         describe_role("sample weights", {.sample_weight = sample_weight});
}

bool has_pair_targets(const TableOptions& options, const ImportContext& context) {
  return context.is_link_prediction || !options.pairs_file.empty() ||
         (!options.edge_label_columns.empty() && options.edge_label_columns[0] != kNoColumn);
}

void check_rows_are_edges(const Table& table, const TableOptions& options) {
  const ColumnRole role{"", options.edge_label_columns.empty() ? "" : options.edge_label_columns[0],
                        kLabelNames};
  if (role.is_named_in(table.get_layout().column_names)) {
    table.refuse_table(
        " has a label column that is not read, so its rows with label 0 would become edges; remove "
        "those rows and the column, or pass a prepared dataset");
  }
}

PairTargetColumns select_pair_targets(Table& table, const TableOptions& options, ImportContext& context) {
  const auto select_flag_columns = [&](std::string_view flag, std::span<const std::string> selectors) {
    return context.ignores_labels ? match_columns(table, selectors) : select_columns(table, flag, selectors);
  };
  const auto select_flag_column = [&](std::string_view flag, const std::string& selector) {
    const std::vector<size_t> columns = select_flag_columns(flag, {&selector, selector.empty() ? 0U : 1U});
    check_one_column(table, columns, flag);
    return columns.empty() ? std::nullopt : std::optional(columns[0]);
  };
  PairTargetColumns targets{
      .labels = select_flag_columns("--edge-label-columns", options.edge_label_columns),
      .sample_weight = select_flag_column("--sample-weight-column", options.sample_weight_column)};
  if (options.edge_label_columns.empty()) {
    if (const std::optional<size_t> column = find_column(table, {"--edge-label-columns", "", kLabelNames})) {
      targets.labels = {*column};
    }
  }
  if (!options.edge_split_column.empty()) {
    if (const std::optional<size_t> column =
            select_flag_column("--edge-split-column", options.edge_split_column)) {
      targets.splits[*column] = Split::kNone;
    }
    return targets;
  }
  table.sample_empty_columns(context);
  const std::vector<size_t> feature_columns = match_columns(
      table, options.pairs_file.empty() ? options.edge_feature_columns : options.pair_feature_columns);
  for (const size_t column : list_other_columns(table, targets.list_columns())) {
    if (table.is_empty_column(column) || std::ranges::count(feature_columns, column) > 0) {
      continue;
    }
    if (const std::optional<Split> split =
            recognize_split_column(table, column, /*is_selected_feature=*/false)) {
      targets.splits[column] = *split;
    } else if (may_hold_split(table, column) && !context.ignores_labels) {
      table.refuse_table(
          ": column {} may be a split; name masks train_mask, valid_mask and test_mask, give one column the "
          "values train, valid and test, or pass --edge-split-column with another column or none",
          table.describe_column(column));
    }
  }
  return targets;
}

float parse_sample_weight(const Row& row, size_t column, bool is_required) {
  const float weight = is_required ? row.parse_finite_value(column) : row.parse_optional_value(column);
  if (weight < 0) {
    row.throw_field_error(column, "is a negative sample weight");
  }
  return weight;
}

PairTargetWriter::PairTargetWriter(const Table& table, const PairTargetColumns& columns,
                                   const TableOptions& options, ImportContext& context)
    : table_(table),
      columns_(context.ignores_labels ? PairTargetColumns() : columns),
      context_(context),
      split_columns_(table, columns_.splits) {
  if (columns_.list_columns().empty()) {
    return;
  }
  if (!context.is_link_prediction) {
    if (columns_.labels.empty()) {
      throw_missing_column(table, "is known to have the labels", "--edge-label-columns");
    }
    label_columns_.emplace(table, columns_.labels, options, context);
  }
  const std::filesystem::path& directory = context.output_directory;
  labels_.emplace(directory / kPairLabelsInputName);
  if (!columns_.splits.empty()) {
    for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
      masks_.try_emplace(split, directory / fmt::format("{}_mask.npy", get_split_name(split)));
    }
  }
  if (columns_.sample_weight) {
    sample_weights_.emplace(directory / kSampleWeightsInputName);
  }
}

void PairTargetWriter::parse_row(const Row& row, Batch& batch) {
  if (!labels_) {
    return;
  }
  const size_t first_label = batch.labels.size();
  if (label_columns_) {
    label_columns_->parse_row(row, batch.labels);
  } else {
    const float label = columns_.labels.empty() ? 1 : row.parse_optional_value(columns_.labels[0]);
    if (columns_.labels.size() > 1 || (label != 0 && label != 1 && !std::isnan(label))) {
      row.throw_field_error(
          columns_.labels.back(),
          "is no label of link prediction, which needs one column of 1 and 0; see --edge-label-columns");
    }
    batch.labels.push_back(label);
  }
  const bool is_labeled = std::ranges::any_of(std::span(batch.labels).subspan(first_label),
                                              [](float label) { return !std::isnan(label); });
  if (!masks_.empty()) {
    batch.splits.push_back(split_columns_.parse_row(row));
    if (batch.splits.back() != Split::kNone && !is_labeled) {
      table_.throw_line_error(row.line_number, fmt::format("the pair is in the {} split but has no label",
                                                           get_split_name(batch.splits.back())));
    }
  }
  if (columns_.sample_weight) {
    batch.sample_weights.push_back(parse_sample_weight(row, *columns_.sample_weight, is_labeled));
  }
}

void PairTargetWriter::append_batch(const Batch& batch) {
  if (labels_) {
    labels_->append_values(batch.labels);
  }
  has_training_row_ = has_training_row_ || std::ranges::count(batch.splits, Split::kTrain) > 0;
  std::vector<uint8_t> mask(batch.splits.size());
  for (auto& [split, writer] : masks_) {
    std::ranges::transform(batch.splits, mask.begin(), std::bind_front(std::equal_to(), split));
    writer.append_values(mask);
  }
  if (sample_weights_) {
    sample_weights_->append_values(batch.sample_weights);
  }
}

void PairTargetWriter::finish_files(uint64_t row_count) const {
  split_columns_.check_columns_agree();
  if (!masks_.empty() && !has_training_row_) {
    table_.refuse_table(" has no pair in the train split; pass --edge-split-column none to ignore its split");
  }
  if (label_columns_) {
    label_columns_->report_unused_flag(context_);
  }
  if (labels_) {
    labels_->finish_file({row_count, std::max<size_t>(columns_.labels.size(), 1)});
  }
  for (const auto& [split, writer] : masks_) {
    writer.finish_file({row_count});
  }
  if (sample_weights_) {
    sample_weights_->finish_file({row_count});
  }
}

}  // namespace halograph
