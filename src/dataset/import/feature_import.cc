#include "dataset/import/feature_import.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "dataset/import/columns.h"
#include "dataset/import/fields.h"
#include "dataset/import/node_matrix_writer.h"

namespace halograph {
namespace {

constexpr uint32_t kMaxSparseFeatureCount = uint32_t{1} << 20;
// In packed rows. No feature has this value.
constexpr float kMissingField = std::numeric_limits<float>::infinity();
constexpr std::string_view kInvalidValueCause = "is missing or is not finite as a 32-bit float";

uint32_t parse_feature_index(const Row& row, size_t column) {
  const std::optional<double> index = parse_number(row.fields[column]);
  if (!index || *index != std::trunc(*index) || *index < 0 || *index >= kMaxSparseFeatureCount) {
    row.throw_field_error(column, fmt::format("is not a feature index; expected an integer from 0 to {}",
                                              kMaxSparseFeatureCount - 1));
  }
  return static_cast<uint32_t>(*index);
}

// Calls visit_entry(entry, line_number) in file order.
template <typename VisitEntry>
void scan_sparse_entries(const NodeTable& table, const NodeSet& nodes, ImportContext& context,
                         const VisitEntry& visit_entry) {
  const auto parse_row = [&](const Row& row, std::vector<MatrixEntry>& entries) {
    entries.push_back({0, parse_feature_index(row, *table.feature_index_column),
                       table.feature_columns.empty() ? 1 : row.parse_finite_value(table.feature_columns[0])});
  };
  const auto visit_rows = [&](std::span<const NodeRow> rows, std::span<MatrixEntry> entries) {
    for (size_t index = 0; index < rows.size(); ++index) {
      entries[index].row = rows[index].node;
      visit_entry(entries[index], rows[index].line_number);
    }
  };
  read_node_rows<MatrixEntry>(table, nodes, /*allows_duplicates=*/true, context, parse_row, visit_rows);
}

void import_sparse_features(const NodeTable& table, const NodeSet& nodes, ImportContext& context) {
  std::vector<uint32_t> entry_counts(nodes.dictionary.get_node_count());
  uint32_t feature_count = 0;
  scan_sparse_entries(table, nodes, context, [&](const MatrixEntry& entry, uint64_t /*line_number*/) {
    ++entry_counts[entry.row];
    feature_count = std::max(feature_count, entry.column + 1);
  });
  if (feature_count == 0) {
    table.table.refuse_table(" has no data rows");
  }
  NodeEntryWriter writer(context.output_directory / "features.npy", entry_counts,
                         std::max(feature_count, context.min_sparse_feature_count), context);
  scan_sparse_entries(table, nodes, context, std::bind_front(&NodeEntryWriter::add_entry, &writer));
  writer.finish_file([&](const MatrixEntry& entry, uint64_t line_number, float old_value) {
    if (old_value != 0 && old_value != entry.value) {
      table.table.throw_line_error(
          line_number, fmt::format("feature {} of this node is {}, but an earlier row gave {}", entry.column,
                                   entry.value, old_value));
    }
    return entry.value;
  });
}

void import_dense_features(const NodeTable& table, const NodeSet& nodes, ImportContext& context) {
  FeatureColumns columns(table.table, table.feature_columns, context, table.vocabularies);
  const auto parse_row = [&](const Row& row, std::vector<float>& values) { columns.parse_row(row, values); };
  const auto write_rows = [&](auto writer) {
    read_node_rows<float>(table, nodes, /*allows_duplicates=*/false, context, parse_row,
                          [&](std::span<const NodeRow> rows, std::span<const float> packed_values) {
                            for (const NodeRow& row : rows) {
                              writer.add_row(row.node, columns.unpack_row(packed_values));
                            }
                          });
    writer.finish_file();
  };
  const std::filesystem::path path = context.output_directory / "features.npy";
  const uint64_t node_count = nodes.dictionary.get_node_count();
  // A feature file has no labels, so its own sort can take the rows in any order.
  if (node_count * columns.get_width() * sizeof(float) >= context.min_feature_file_bytes) {
    context.findings.feature_nodes_file = context.output_directory / "feature_nodes.npy";
    write_rows(UnsortedRowWriter(path, context.findings.feature_nodes_file, node_count, columns.get_width()));
  } else {
    write_rows(NodeRowWriter(path, node_count, columns.get_width(), context));
  }
  context.findings.feature_names = columns.get_names();
  context.findings.missing_feature_policy = "mean";
}

}  // namespace

FeatureColumns::FeatureColumns(const Table& table, std::span<const size_t> columns,
                               const ImportContext& context, ColumnVocabularies vocabularies)
    : refuses_missing_values_(context.refuses_missing_features), vocabularies_(std::move(vocabularies)) {
  for (const size_t column : columns) {
    const bool is_categorical = vocabularies_.contains(column);
    const size_t width = is_categorical ? vocabularies_.at(column).categories.size()
                                        : std::max<size_t>(describe_values(table, column).width, 1);
    columns_.push_back({column, width, is_categorical});
    width_ += width;
    for (size_t index = 0; table.has_header() && index < width; ++index) {
      const std::string& name = table.get_layout().column_names[column];
      names_.push_back(is_categorical ? fmt::format("{}={}", name, vocabularies_.at(column).categories[index])
                       : width == 1   ? name
                                      : fmt::format("{}[{}]", name, index));
    }
  }
}

void FeatureColumns::parse_row(const Row& row, std::vector<float>& packed_values) const {
  for (const auto& [column, width, is_categorical] : columns_) {
    if (is_categorical) {
      packed_values.push_back(
          static_cast<float>(find_category(vocabularies_.at(column), row.fields[column]).value_or(width)));
      continue;
    }
    if (const float value = row.fields.find_number(column).value_or(NAN);
        std::isfinite(value) && width == 1) {
      packed_values.push_back(value);
      continue;
    }
    const size_t end = packed_values.size() + width;
    if (const std::optional<double> number = parse_number(row.fields[column]); number && width == 1) {
      packed_values.push_back(static_cast<float>(*number));
    } else if (is_missing_value(row.fields[column])) {
      if (refuses_missing_values_) {
        row.throw_field_error(column, kInvalidValueCause);
      }
      packed_values.push_back(width == 1 ? std::numeric_limits<float>::quiet_NaN() : kMissingField);
      continue;
    } else if (!parse_vector(row.fields[column], packed_values) || packed_values.size() != end) {
      row.throw_field_error(
          column,
          fmt::format("is not {} of a form such as -1234.5 or 1.2e-3; correct it, or pass --ignore-columns",
                      width == 1 ? "a number" : fmt::format("a vector of {} numbers", width)));
    }
    for (const float value : std::span(packed_values).last(width)) {
      if (std::isinf(value) || (std::isnan(value) && refuses_missing_values_)) {
        row.throw_field_error(column, kInvalidValueCause);
      }
    }
  }
}

std::span<const float> FeatureColumns::unpack_row(std::span<const float>& packed_values) {
  if (width_ == columns_.size() && vocabularies_.empty()) {
    return std::exchange(packed_values, packed_values.subspan(width_)).first(width_);
  }
  unpacked_row_.clear();
  unpacked_row_.resize(width_);
  for (auto output = unpacked_row_.begin(); const auto& [column, width, is_categorical] : columns_) {
    const float first_value = packed_values[0];
    size_t packed_count = 1;
    if (is_categorical) {
      if (const auto index = static_cast<size_t>(first_value); index < width) {
        output[index] = 1;
      }
    } else if (first_value == kMissingField) {
      std::fill_n(output, width, std::numeric_limits<float>::quiet_NaN());
    } else if (width == 1) {
      *output = first_value;
    } else {
      std::ranges::copy(packed_values.first(packed_count = width), output);
    }
    output += width;
    packed_values = packed_values.subspan(packed_count);
  }
  return unpacked_row_;
}

void import_features(const NodeTable& table, const NodeSet& nodes, ImportContext& context) {
  if (table.feature_index_column) {
    import_sparse_features(table, nodes, context);
  } else {
    import_dense_features(table, nodes, context);
  }
}

}  // namespace halograph
