#include "dataset/import/label_import.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "dataset/import/columns.h"
#include "dataset/import/fields.h"
#include "dataset/import/node_matrix_writer.h"

namespace halograph {
namespace {

constexpr size_t kMaxClassCount = 100'000;
constexpr float kUnlabeled = std::numeric_limits<float>::quiet_NaN();

// The kinds of values in a label column.
struct LabelSummary {
  // Each text label with the first line that has it.
  std::map<std::string, uint64_t, std::less<>> name_lines;
  bool has_numbers = false;
};

bool is_unlabeled(std::string_view text, const TableOptions& options) {
  return text.empty() || is_missing_label(text, options);
}

bool is_model_class(const std::string& name, const ImportContext& context) {
  return std::ranges::count(context.model_class_names, name) > 0;
}

// The class of each label. In a column of only booleans, these are "False" and "True" in any letter case.
// A model's spelling takes precedence.
std::map<std::string, std::string> name_classes(const LabelSummary& summary, const TableOptions& options,
                                                const ImportContext& context) {
  const auto labels = std::views::keys(summary.name_lines);
  const bool has_only_booleans =
      std::ranges::all_of(labels, [](const std::string& label) { return parse_boolean(label).has_value(); });
  std::map<std::string, std::string> class_names;
  for (const std::string& label : labels) {
    const std::optional<bool> boolean = options.has_text_labels ? std::nullopt : parse_boolean(label);
    const std::string boolean_name = boolean == true ? "True" : "False";
    const bool is_boolean = boolean && !is_model_class(label, context) &&
                            (has_only_booleans || context.rules.capitalizes_boolean_classes ||
                             is_model_class(boolean_name, context));
    class_names[label] = is_boolean ? boolean_name : label;
  }
  return class_names;
}

LabelSummary summarize_labels(const Table& table, size_t column, const TableOptions& options,
                              ImportContext& context) {
  const auto parse_row = [&](const Row& row, LabelSummary& summary) {
    // Spares the formatting of a typed value.
    if (summary.has_numbers && std::isfinite(row.fields.find_number(column).value_or(NAN))) {
      return;
    }
    const std::string_view name = row.fields[column];
    if (is_unlabeled(name, options)) {
      return;
    }
    const std::optional<double> number = options.has_text_labels ? std::nullopt : parse_number(name);
    if (number && !std::isnan(*number)) {
      summary.has_numbers = true;
    } else if (!summary.name_lines.contains(name)) {
      summary.name_lines.emplace(name, row.line_number);
    }
  };
  LabelSummary total;
  const auto merge_summary = [&](LabelSummary& summary) {
    total.name_lines.merge(summary.name_lines);
    total.has_numbers |= summary.has_numbers;
    if (total.name_lines.size() > kMaxClassCount) {
      table.refuse_table(
          ": column {} has more than {} distinct text labels, such as {}; check --label-columns",
          table.describe_column(column), kMaxClassCount, quote_text(total.name_lines.begin()->first));
    }
  };
  table.read_rows<LabelSummary>(context, parse_row, merge_summary, std::vector{column});
  return total;
}

// Throws for a text label that is more likely a malformed number, a missing value or a misspelled class.
void check_label_names(const Table& table, const LabelSummary& summary,
                       const std::map<std::string, std::string>& class_names) {
  std::map<std::string, std::string_view> names_by_folded_name;
  for (const auto& [name, line_number] : summary.name_lines) {
    const auto entry = names_by_folded_name.emplace(fold_spelling(name), class_names.at(name)).first;
    std::string cause;
    if (summary.has_numbers) {
      cause = is_missing_value(name) ? "" : "is not a number, but other labels are";
    } else if (is_missing_value(name)) {
      cause = "may be a class or a missing value";
    } else if (name.find_first_not_of("0123456789,.- %$") == std::string::npos) {
      cause = "is not a number of the form -1234.5";
    } else if (entry->second != class_names.at(name)) {
      cause = "differs from " + quote_text(entry->second) +
              " only in letter case, Unicode form or a final period";
    }
    if (!cause.empty()) {
      table.throw_line_error(line_number,
                             fmt::format("the label {} {}; correct it, pass it as --missing-label, or pass "
                                         "--text-labels to make every distinct value a class",
                                         quote_text(name), cause));
    }
  }
}

// The class name of each label of a column; empty for numbers.
std::map<std::string, std::string> find_class_names(const Table& table, size_t column,
                                                    const TableOptions& options, ImportContext& context) {
  const LabelSummary summary = summarize_labels(table, column, options, context);
  if (!summary.has_numbers && summary.name_lines.empty()) {
    table.refuse_table(": the label column {} has no values", table.describe_column(column));
  }
  std::map<std::string, std::string> class_names = name_classes(summary, options, context);
  const bool has_model_classes =
      !summary.has_numbers &&
      std::ranges::all_of(std::views::keys(summary.name_lines),
                          [&](const auto& name) { return is_model_class(name, context); });
  if (!options.has_text_labels && !has_model_classes) {
    check_label_names(table, summary, class_names);
  }
  if (summary.has_numbers) {
    class_names.clear();
  }
  return class_names;
}

void write_label_names(const Table& table, std::span<const std::string> names, const ImportContext& context) {
  std::string text;
  for (const std::string& name : names) {
    if (!is_utf8_line(name)) {
      table.refuse_table(": the label {} has a line break or is not valid UTF-8", quote_text(name));
    }
    text.append(name).push_back('\n');
  }
  if (!names.empty()) {
    write_file_atomically(context.output_directory / "label_names.txt", text);
  }
}

}  // namespace

bool is_missing_label(std::string_view text, const TableOptions& options) {
  const std::string& marker = options.get_missing_label();
  if (marker.empty()) {
    return false;
  }
  const std::optional<double> number = options.has_text_labels ? std::nullopt : parse_number(text);
  return text == marker || (number && number == parse_number(marker));
}

LabelColumns::LabelColumns(const Table& table, const std::vector<size_t>& columns, TableOptions options,
                           ImportContext& context)
    : table_(table),
      columns_(columns),
      options_(std::move(options)),
      is_flag_unused_(!options_.missing_label.empty()) {
  if (options_.missing_label.empty() && !options_.model_missing_label.empty()) {
    context.findings.notes.push_back(
        fmt::format("--missing-label {} is implied by the model's training input.",
                    quote_text(options_.model_missing_label)));
  }
  // For a model whose class names are numbers, a number is a name and not a class index.
  options_.has_text_labels |=
      columns.size() == 1 && std::ranges::any_of(context.model_class_names, [](const std::string& name) {
        return parse_number(name).has_value();
      });
  const std::map<std::string, std::string> label_classes =
      columns.size() == 1 ? find_class_names(table, columns[0], options_, context)
                          : std::map<std::string, std::string>();
  const auto is_boolean = [](const auto& entry) { return parse_boolean(entry.first).has_value(); };
  if (context.has_numeric_targets && !label_classes.empty() &&
      std::ranges::all_of(label_classes, is_boolean)) {
    for (const std::string& label : std::views::keys(label_classes)) {
      class_indices_[label] = parse_boolean(label) == true ? 1 : 0;
    }
    return;
  }
  std::set<std::string> sorted_names;
  std::ranges::copy(std::views::values(label_classes), std::inserter(sorted_names, sorted_names.end()));
  std::vector<std::string> class_names(sorted_names.begin(), sorted_names.end());
  if (!class_names.empty() &&
      std::ranges::includes(std::set(context.model_class_names.begin(), context.model_class_names.end()),
                            class_names)) {
    class_names = context.model_class_names;
  }
  for (size_t index = 0; index < class_names.size(); ++index) {
    class_indices_.emplace(class_names[index], static_cast<float>(index));
  }
  for (const auto& [label, class_name] : label_classes) {
    class_indices_[label] = class_indices_.at(class_name);
  }
  write_label_names(table, columns.size() == 1 ? class_names : list_column_names(table, columns), context);
}

void LabelColumns::parse_row(const Row& row, std::vector<float>& values) const {
  for (const size_t column : columns_) {
    if (class_indices_.empty() && options_.get_missing_label().empty()) {
      values.push_back(row.parse_optional_value(column));
    } else if (const std::string_view text = row.fields[column]; is_unlabeled(text, options_)) {
      if (is_flag_unused_ && !text.empty()) {
        is_flag_unused_ = false;
      }
      values.push_back(kUnlabeled);
    } else {
      const auto entry = class_indices_.find(text);
      values.push_back(entry == class_indices_.end() ? row.parse_optional_value(column) : entry->second);
    }
  }
}

void LabelColumns::report_unused_flag(ImportContext& context) const {
  if (is_flag_unused_) {
    context.findings.notes.push_back(fmt::format("warning: --missing-label {} matches no label of {}",
                                                 quote_text(options_.missing_label),
                                                 table_.get_path().native()));
  }
}

std::vector<bool> import_labels(const NodeTable& table, const NodeSet& nodes, const TableOptions& options,
                                ImportContext& context) {
  const std::vector<size_t>& columns = table.label_columns;
  const LabelColumns label_columns(table.table, columns, options, context);
  std::vector<bool> is_labeled(nodes.dictionary.get_node_count());
  NodeRowWriter writer(context.output_directory / "labels.npy", is_labeled.size(), columns.size(), context);
  read_node_rows<float>(
      table, nodes, /*allows_duplicates=*/false, context,
      [&](const Row& row, std::vector<float>& values) { label_columns.parse_row(row, values); },
      [&](std::span<const NodeRow> rows, std::span<const float> values) {
        for (size_t index = 0; index < rows.size(); ++index) {
          const std::span labels = values.subspan(index * columns.size(), columns.size());
          writer.add_row(rows[index].node, labels);
          is_labeled[rows[index].node] =
              std::ranges::any_of(labels, [](float value) { return !std::isnan(value); });
        }
      },
      columns);
  writer.finish_file();
  label_columns.report_unused_flag(context);
  return is_labeled;
}

}  // namespace halograph
