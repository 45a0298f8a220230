#include "dataset/import/label_import.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "dataset/import/columns.h"
#include "dataset/import/fields.h"
#include "dataset/import/node_matrix_file.h"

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
  return text.empty() || text == options.missing_label;
}

std::string_view get_label_name(std::string_view text, const TableOptions& options) {
  const std::optional<bool> boolean = options.has_text_labels ? std::nullopt : parse_boolean(text);
  return boolean ? (*boolean ? "True" : "False") : text;
}

LabelSummary summarize_labels(const Table& table, size_t column, const TableOptions& options,
                              ImportContext& context) {
  const auto parse_row = [&](const Row& row, LabelSummary& summary) {
    const std::string_view name = get_label_name(row.fields[column], options);
    if (is_unlabeled(row.fields[column], options)) {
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
  table.read_rows<LabelSummary>(context, parse_row, [&](LabelSummary& summary) {
    total.name_lines.merge(summary.name_lines);
    total.has_numbers |= summary.has_numbers;
    if (total.name_lines.size() > kMaxClassCount) {
      table.refuse_table(
          ": column {} has more than {} distinct text labels, such as {}; check --label-columns",
          table.describe_column(column), kMaxClassCount, quote_text(total.name_lines.begin()->first));
    }
  });
  return total;
}

// Throws for a text label that is more likely a malformed number, a missing value or a misspelled class.
void check_label_names(const Table& table, const LabelSummary& summary) {
  std::map<std::string, std::string_view> names_by_folded_name;
  for (const auto& [name, line_number] : summary.name_lines) {
    const auto [entry, is_new] = names_by_folded_name.emplace(fold_spelling(name), name);
    std::string cause;
    if (summary.has_numbers) {
      cause = is_missing_value(name) ? "" : "is not a number, but other labels are";
    } else if (is_missing_value(name)) {
      cause = "may be a class or a missing value";
    } else if (name.find_first_not_of("0123456789,.- %$") == std::string::npos) {
      cause = "is not a number of the form -1234.5";
    } else if (!is_new) {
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

// The sorted class names of a label column; empty for numbers.
std::vector<std::string> find_class_names(const Table& table, size_t column, const TableOptions& options,
                                          ImportContext& context) {
  const LabelSummary summary = summarize_labels(table, column, options, context);
  if (!summary.has_numbers && summary.name_lines.empty()) {
    table.refuse_table(": the label column {} has no values", table.describe_column(column));
  }
  if (!options.has_text_labels) {
    check_label_names(table, summary);
  }
  const auto names = std::views::keys(summary.name_lines);
  return {summary.has_numbers ? names.end() : names.begin(), names.end()};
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

std::vector<bool> import_labels(const NodeTable& table, const NodeSet& nodes, const TableOptions& options,
                                ImportContext& context) {
  const std::vector<size_t>& columns = table.label_columns;
  std::vector<std::string> class_names = columns.size() == 1
                                             ? find_class_names(table.table, columns[0], options, context)
                                             : std::vector<std::string>();
  if (!class_names.empty() &&
      std::ranges::includes(std::set(context.model_class_names.begin(), context.model_class_names.end()),
                            class_names)) {
    class_names = context.model_class_names;
  }
  std::map<std::string_view, float> class_indices;
  for (size_t index = 0; index < class_names.size(); ++index) {
    class_indices.emplace(class_names[index], static_cast<float>(index));
  }
  write_label_names(table.table, columns.size() == 1 ? class_names : list_column_names(table.table, columns),
                    context);
  const auto parse_label = [&](const Row& row, size_t column) {
    if (is_unlabeled(row.fields[column], options)) {
      return kUnlabeled;
    }
    return class_names.empty() ? row.parse_optional_value(column)
                               : class_indices.at(get_label_name(row.fields[column], options));
  };

  std::vector<bool> is_labeled(nodes.dictionary.get_node_count());
  const NodeMatrixFile file(context.output_directory / "labels.npy", is_labeled.size(), columns.size());
  file.fill_values(kUnlabeled);
  NodeRowWriter writer(file, context.memory_limit_bytes);
  read_node_rows<float>(
      table, nodes, /*allows_duplicates=*/false, context,
      [&](const Row& row, std::vector<float>& values) {
        for (const size_t column : columns) {
          values.push_back(parse_label(row, column));
        }
      },
      [&](std::span<const NodeRow> rows, std::span<const float> values) {
        writer.add_rows(rows, values);
        for (size_t index = 0; index < rows.size(); ++index) {
          is_labeled[rows[index].node] =
              std::ranges::any_of(values.subspan(index * columns.size(), columns.size()),
                                  [](float value) { return !std::isnan(value); });
        }
      });
  writer.flush_rows();
  return is_labeled;
}

}  // namespace halograph
