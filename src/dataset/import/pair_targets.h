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
  // The table is an edge list whose targets are unused, but whose rows without the label 1 are no edges.
  bool only_selects_edges = false;
};

// Whether the flags put the targets on edges or other pairs.
bool has_pair_targets(const TableOptions& options, const ImportContext& context);

// Selects by the flags, and then by default names and values among the columns other than `used_columns`.
// With context.ignores_labels, a flag need not match a column.
PairTargetColumns select_pair_targets(Table& table, std::span<const size_t> used_columns,
                                      const TableOptions& options, ImportContext& context);

// For a table of edges, whose targets are unused beside --pairs and with context.ignores_labels.
PairTargetColumns select_edge_targets(Table& table, std::span<const size_t> used_columns,
                                      const TableOptions& options, ImportContext& context);

// In link prediction, every row of a table without labels is a link. Throws kInvalidArgument if one of
// `unused_columns` may say otherwise.
void check_no_label_is_ignored(const Table& table, std::span<const size_t> unused_columns,
                               const TableOptions& options, ImportContext& context);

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

  // `table`, `options` and `context` must outlive the writer.
  PairTargetWriter(const Table& table, const PairTargetColumns& columns, const TableOptions& options,
                   ImportContext& context);

  // Thread-safe.
  void parse_row(const Row& row, Batch& batch);
  void append_batch(const Batch& batch);
  void finish_files(uint64_t row_count) const;

 private:
  // NaN if it is missing.
  float parse_link_label(const Row& row) const;

  const Table& table_;
  const PairTargetColumns columns_;
  const TableOptions& options_;
  ImportContext& context_;
  std::optional<LabelColumns> label_columns_;
  SplitColumns split_columns_;
  std::optional<NpyWriter<float>> labels_;
  std::map<Split, NpyWriter<uint8_t>> masks_;
  std::optional<NpyWriter<float>> sample_weights_;
  bool has_training_row_ = false;
};

}  // namespace halograph
