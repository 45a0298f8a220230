#include "dataset/import/pair_targets.h"

#include <cmath>
#include <ranges>

#include "dataset/import/categorical_columns.h"
#include "dataset/import/columns.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/sample_weight_input.h"

namespace halograph {
namespace {

constexpr std::string_view kLabelNames = "(edge)?labels?";
// Other names under which a column of 0 and 1 is more likely a label than a property of the edges.
constexpr std::string_view kPossibleLabelNames =
    "y(true)?|class|target|.*label.*|(ground)?truth|gt|outcome|observed|(link|edge)?exists?|"
    "(is|has)?(link(ed)?|edge|connected|pos(itive)?|neg(ative)?|real|true|fake|present)";

// The columns with values, other than `used_columns`.
std::vector<size_t> list_candidate_columns(const Table& table, std::span<const size_t> used_columns) {
  std::vector<size_t> columns = list_other_columns(table, used_columns);
  std::erase_if(columns, [&](size_t column) { return table.is_empty_column(column); });
  return columns;
}

// In an edge table, the column that labeled the links of a model's training input takes precedence.
std::vector<size_t> find_default_labels(const Table& table, std::span<const size_t> used_columns,
                                        const ImportContext& context) {
  std::vector<size_t> columns = list_candidate_columns(table, used_columns);
  if (const auto& name = context.model_link_label_column; name && table.get_role() == "edges") {
    if (name->empty()) {
      return {};
    }
    for (const size_t column : columns) {
      if (table.has_header() &&
          normalize_name(table.get_layout().column_names[column]) == normalize_name(*name)) {
        return {column};
      }
    }
  }
  std::erase_if(columns, [&](size_t column) { return !has_column_name(table, column, kLabelNames); });
  check_one_column(table, columns, "--edge-label-columns");
  return columns;
}

// Whether a column has both 1 and 0 or -1, and no other value. The sample may precede the first negative.
bool has_link_labels(const Table& table, size_t column, ImportContext& context) {
  enum ValueKind : uint8_t { kLink = 1, kNegative = 2, kOther = 4 };
  const auto classify_value = [](std::string_view text) -> int {
    const std::optional<double> value = parse_number_or_boolean(text);
    return value == 1 ? kLink : value == 0 || value == -1 ? kNegative : is_missing_value(text) ? 0 : kOther;
  };
  int kinds = 0;
  for (const std::vector<std::string>& row : table.get_layout().sample_rows) {
    kinds |= classify_value(row[column]);
  }
  if (kinds == 0 || kinds >= kOther) {
    return false;
  }
  struct Kinds {
    int bits = 0;
  };
  table.read_rows<Kinds>(
      context, [&](const Row& row, Kinds& batch) { batch.bits |= classify_value(row.fields[column]); },
      [&](const Kinds& batch) { kinds |= batch.bits; }, std::vector{column});
  return kinds == (kLink | kNegative);
}

// With `--edge-label-columns none`, which may concern only --pairs. Only a model's record resolves that.
std::vector<size_t> find_undeclined_labels(const Table& table, std::span<const size_t> used_columns,
                                           const TableOptions& options, ImportContext& context) {
  if (options.pairs_file.empty() || options.accepts_ambiguous_input) {
    return {};
  }
  std::vector<size_t> columns = find_default_labels(table, used_columns, context);
  std::erase_if(columns, [&](size_t column) { return !has_link_labels(table, column, context); });
  if (!columns.empty() && !context.model_link_label_column) {
    table.refuse_table(
        ": column {} may label the edges although --pairs has no labels; if it does, omit "
        "--edge-label-columns none or remove the rows with 0, and otherwise pass --ignore-columns {}{}",
        table.describe_column(columns[0]), kEdgeSelectorPrefix, columns[0] + 1);
  }
  return columns;
}

// Returns Preparation::link_label_column.
std::optional<std::string> describe_link_labels(const Table& table, std::span<const size_t> labels) {
  if (!table.has_header()) {
    return std::nullopt;
  }
  const std::vector<std::string>& names = table.get_layout().column_names;
  if (!labels.empty()) {
    return is_utf8_line(names[labels[0]]) ? std::optional(names[labels[0]]) : std::nullopt;
  }
  for (size_t column = 0; column < names.size(); ++column) {
    if (has_column_name(table, column, kLabelNames) && !table.is_empty_column(column)) {
      return "";
    }
  }
  return std::nullopt;
}

// --edge-label-columns selects the labels of --pairs, which the edge table may have too.
std::vector<size_t> find_labels_beside_pairs(const Table& table, std::span<const size_t> used_columns,
                                             const TableOptions& options, ImportContext& context) {
  const std::vector<size_t> candidates = list_candidate_columns(table, used_columns);
  for (const std::string& selector : options.edge_label_columns) {
    if (selector == kNoColumn) {
      return find_undeclined_labels(table, used_columns, options, context);
    }
    for (const size_t column : match_columns(table, {&selector, 1})) {
      if (std::ranges::count(candidates, column) > 0 &&
          (table.has_header() ? !is_position(selector) : has_link_labels(table, column, context))) {
        return {column};
      }
    }
  }
  return find_default_labels(table, used_columns, context);
}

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
  return context.is_link_prediction || options.selects_pair_targets();
}

PairTargetColumns select_pair_targets(Table& table, std::span<const size_t> used_columns,
                                      const TableOptions& options, ImportContext& context) {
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
  if (!options.edge_split_column.empty()) {
    if (const std::optional<size_t> column =
            select_flag_column("--edge-split-column", options.edge_split_column)) {
      targets.splits[*column] = Split::kNone;
    }
  }
  const auto list_used_columns = [&] {
    std::vector<size_t> columns = targets.list_columns();
    columns.insert(columns.end(), used_columns.begin(), used_columns.end());
    return columns;
  };
  table.sample_empty_columns(context);
  if (options.edge_label_columns.empty()) {
    targets.labels = find_default_labels(table, list_used_columns(), context);
  }
  if (!options.edge_split_column.empty()) {
    return targets;
  }
  for (const size_t column : list_candidate_columns(table, list_used_columns())) {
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
  if (!context.ignores_labels) {
    erase_false_splits(table, targets.splits, "--edge-split-column", context);
  }
  return targets;
}

PairTargetColumns select_edge_targets(Table& table, std::span<const size_t> used_columns,
                                      const TableOptions& options, ImportContext& context) {
  PairTargetColumns targets;
  if (options.pairs_file.empty() && has_pair_targets(options, context)) {
    targets = select_pair_targets(table, used_columns, options, context);
  } else if (context.is_link_prediction) {
    table.sample_empty_columns(context);
    targets.labels = find_labels_beside_pairs(table, used_columns, options, context);
  }
  if (context.is_link_prediction && (context.ignores_labels || !options.pairs_file.empty())) {
    targets.only_selects_edges = true;
    // A flag that matches nothing must not hide the labels.
    if (targets.labels.empty() && options.pairs_file.empty()) {
      targets.labels = find_labels_beside_pairs(table, used_columns, options, context);
    }
    std::erase_if(targets.labels, [&](size_t column) { return table.is_empty_column(column); });
  }
  if (context.is_link_prediction) {
    context.findings.link_label_column = describe_link_labels(table, targets.labels);
  }
  return targets;
}

void check_no_label_is_ignored(const Table& table, std::span<const size_t> unused_columns,
                               const TableOptions& options, ImportContext& context) {
  const bool has_pairs = table.get_role() == "pairs";
  if (!context.is_link_prediction || (has_pairs && context.ignores_labels) ||
      options.accepts_ambiguous_input || std::ranges::count(options.edge_label_columns, kNoColumn) > 0) {
    return;
  }
  for (const size_t column : unused_columns) {
    // Initial weights may be those of a graph in which that name meant something else.
    if (!has_pairs && !context.is_fine_tuning && context.model_link_label_column == "" &&
        has_column_name(table, column, kLabelNames)) {
      continue;
    }
    if ((has_pairs || !table.has_header() || context.may_list_negatives ||
         has_column_name(table, column, kPossibleLabelNames)) &&
        !recognize_split_column(table, column, /*is_selected_feature=*/false) &&
        has_link_labels(table, column, context)) {
      table.refuse_table(
          ": column {} may label the pairs; pass --edge-label-columns with it or with none{}",
          table.describe_column(column),
          has_pairs ? "" : fmt::format(", or --ignore-columns {}{}", kEdgeSelectorPrefix, column + 1));
    }
  }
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
      columns_(columns.only_selects_edges
                   ? PairTargetColumns{.labels = columns.labels, .only_selects_edges = true}
               : context.ignores_labels ? PairTargetColumns()
                                        : columns),
      options_(options),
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
  } else if (!columns_.labels.empty() && table.is_empty_column(columns_.labels[0])) {
    table.refuse_table(": the label column {} has no values", table.describe_column(columns_.labels[0]));
  }
  const std::filesystem::path directory =
      columns_.only_selects_edges ? context.create_edge_label_directory() : context.output_directory;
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

float PairTargetWriter::parse_link_label(const Row& row) const {
  const size_t column = columns_.labels.back();
  std::optional<double> label = row.fields.find_number(column);
  if (!label || !options_.get_missing_label().empty()) {
    const std::string_view text = row.fields[column];
    label = is_missing_value(text) || is_missing_label(text, options_) ? NAN : parse_number_or_boolean(text);
  }
  if (columns_.labels.size() > 1 || !label || (label != 0 && label != 1 && !std::isnan(*label))) {
    row.throw_field_error(
        column, fmt::format("is no label of link prediction, which needs one column of 1 and 0; pass "
                            "--edge-label-columns with another column or none{}",
                            columns_.only_selects_edges
                                ? fmt::format(", or --ignore-columns {}{}", kEdgeSelectorPrefix, column + 1)
                                : ""));
  }
  return static_cast<float>(*label);
}

void PairTargetWriter::parse_row(const Row& row, Batch& batch) {
  if (!labels_) {
    return;
  }
  const size_t first_label = batch.labels.size();
  if (label_columns_) {
    label_columns_->parse_row(row, batch.labels);
  } else {
    batch.labels.push_back(columns_.labels.empty() ? 1 : parse_link_label(row));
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
