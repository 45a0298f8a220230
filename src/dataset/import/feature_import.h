// Features from a text table.
#pragma once

#include "dataset/import/node_table.h"

namespace halograph {

// Dense features of nodes or edges. A column holds a number or a vector, and a missing one becomes NaN.
class FeatureColumns {
 public:
  FeatureColumns(const Table& table, std::span<const size_t> columns, const ImportContext& context);

  size_t get_width() const { return width_; }
  // One per value, or none if the table has no header.
  const std::vector<std::string>& get_names() const { return names_; }

  // Appends get_width() values. Thread-safe.
  void parse_row(const Row& row, std::vector<float>& values) const;

 private:
  bool refuses_missing_values_;
  std::vector<std::pair<size_t, size_t>> column_widths_;
  size_t width_ = 0;
  std::vector<std::string> names_;
};

// Writes features.npy. A dense table must have a row for every node. In a sparse table, unlisted features are
// 0, and an entry may be repeated only with the same value.
void import_features(const NodeTable& table, const NodeSet& nodes, ImportContext& context);

}  // namespace halograph
