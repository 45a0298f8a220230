// The labels, splits and sample weights in a table of edges or of pairs.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dataset/import/label_import.h"
#include "dataset/import/split_columns.h"
#include "dataset/npy.h"

namespace halograph {

struct PairTargetColumns {
  std::vector<size_t> list_columns() const;

  // Clauses such as "; labels: ..." for a note.
  std::string describe_roles(const Table& table) const;

  std::vector<size_t> labels;
  // As in NodeTable.
  std::map<size_t, Split> splits;
  std::optional<size_t> sample_weight;
};

// Whether the flags put the targets on edges or other pairs.
bool has_pair_targets(const TableOptions& options, const ImportContext& context);

// For an edge table whose targets are not read. Throws kInvalidArgument if it may list negative pairs.
void check_rows_are_edges(const Table& table, const TableOptions& options);

// With context.ignores_labels, a flag need not match a column.
PairTargetColumns select_pair_targets(Table& table, const TableOptions& options, ImportContext& context);

// Throws kInvalidArgument, naming the field, for a negative weight, or a missing one that `is_required`.
float parse_sample_weight(const Row& row, size_t column, bool is_required);

// Writes those of edge_labels.npy, label_names.txt, the masks and sample_weights.npy that have columns.
class PairTargetWriter {
 public:
  struct Batch {
    std::vector<float> labels;
    std::vector<Split> splits;
    std::vector<float> sample_weights;
  };

  // `table` and `context` must outlive the writer.
  PairTargetWriter(const Table& table, const PairTargetColumns& columns, const TableOptions& options,
                   ImportContext& context);

  // Thread-safe.
  void parse_row(const Row& row, Batch& batch);
  void append_batch(const Batch& batch);
  void finish_files(uint64_t row_count) const;

 private:
  const Table& table_;
  const PairTargetColumns columns_;
  ImportContext& context_;
  std::optional<LabelColumns> label_columns_;
  SplitColumns split_columns_;
  std::optional<NpyWriter<float>> labels_;
  std::map<Split, NpyWriter<uint8_t>> masks_;
  std::optional<NpyWriter<float>> sample_weights_;
  bool has_training_row_ = false;
};

}  // namespace halograph
