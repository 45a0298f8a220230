// Features from a text table.
#pragma once

#include "dataset/import/node_table.h"

namespace halograph {

// Dense features of nodes or edges. A column holds a number or a vector, and a missing one becomes NaN. A
// categorical column is one-hot encoded, and a value outside its vocabulary becomes zeros.
class FeatureColumns {
 public:
  FeatureColumns(const Table& table, std::span<const size_t> columns, const ImportContext& context,
                 ColumnVocabularies vocabularies = {});

  size_t get_width() const { return width_; }
  // One per value, or none if the table has no header.
  const std::vector<std::string>& get_names() const { return names_; }

  // Appends a row in packed form, where a category or a missing vector is one value, so that a batch's memory
  // is bounded by the size of its text. Thread-safe.
  void parse_row(const Row& row, std::vector<float>& packed_values) const;

  // Removes the first row of `packed_values` and returns its get_width() values, which the next call
  // replaces.
  std::span<const float> unpack_row(std::span<const float>& packed_values);

 private:
  struct Column {
    size_t index = 0;
    size_t width = 1;
    bool is_categorical = false;
  };

  bool refuses_missing_values_;
  ColumnVocabularies vocabularies_;
  std::vector<Column> columns_;
  size_t width_ = 0;
  std::vector<std::string> names_;
  std::vector<float> unpacked_row_;
};

// Writes features.npy. A dense table must have a row for every node. In a sparse table, unlisted features are
// 0, and an entry may be repeated only with the same value.
void import_features(const NodeTable& table, const NodeSet& nodes, ImportContext& context);

}  // namespace halograph
