// Labels from a text table.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "dataset/import/node_table.h"

namespace halograph {

// Whether `text` is options.get_missing_label(). A number matches in any spelling, such as -999 and -999.0.
bool is_missing_label(std::string_view text, const TableOptions& options);

// Text labels are numbered in byte order, unless all are in context.model_class_names.
class LabelColumns {
 public:
  // Writes label_names.txt for text labels and for several named columns. `table` must outlive the object.
  LabelColumns(const Table& table, const std::vector<size_t>& columns, TableOptions options,
               ImportContext& context);

  // Appends one value per column, which is NaN if it is missing. Thread-safe.
  void parse_row(const Row& row, std::vector<float>& values) const;

  // Warns if no parsed row had --missing-label.
  void report_unused_flag(ImportContext& context) const;

 private:
  const Table& table_;
  std::vector<size_t> columns_;
  TableOptions options_;
  // Empty for numbers.
  std::map<std::string, float, std::less<>> class_indices_;
  mutable std::atomic<bool> is_flag_unused_;
};

// Writes labels.npy, with NaN for unlabeled nodes. Returns whether each node has at least one label.
std::vector<bool> import_labels(const NodeTable& table, const NodeSet& nodes, const TableOptions& options,
                                ImportContext& context);

}  // namespace halograph
