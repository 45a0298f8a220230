// Edge lists in text, and the edge files of the NumPy layout.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <span>
#include <string>

#include "dataset/import/categorical_columns.h"
#include "dataset/import/node_dictionary.h"
#include "dataset/import/table.h"
#include "dataset/npy.h"

namespace halograph {

struct EdgeTable {
  Table table;
  // The source, then the destination.
  std::array<size_t, 2> endpoint_columns = {0, 1};
  std::optional<size_t> weight_column;
  std::vector<size_t> feature_columns;
  // Of the categorical feature_columns.
  ColumnVocabularies vocabularies;
};

// Opens options.edges_file and selects its columns.
EdgeTable open_edge_table(const TableOptions& options, ImportContext& context);

// Opens a file with a source and a destination on each line, and no header.
EdgeTable open_edge_pairs(const std::filesystem::path& path, std::optional<char> delimiter);

// Writes edge_index.npy, and edge_weight.npy and edge_features.npy for tables that have them.
class EdgeWriter {
 public:
  // `dictionary` and `context` must outlive the writer. `node_source` says in messages what defines the
  // nodes.
  EdgeWriter(const NodeDictionary& dictionary, std::string node_source, ImportContext& context);

  // Throws kInvalidArgument for a negative weight and, unless `skips_unknown_edges`, for an unknown ID.
  void append_table(const EdgeTable& edges, bool skips_unknown_edges = false);

  // Appends an integer array of shape [E, 2].
  void append_array(const std::filesystem::path& path);

  uint64_t get_edge_count() const { return endpoints_.get_appended_count() / 2; }

  void finish_files() const;

 private:
  const NodeDictionary& dictionary_;
  std::string node_source_;
  ImportContext& context_;
  NpyWriter<InputNodeId> endpoints_;
  std::optional<NpyWriter<float>> weights_;
  std::optional<NpyWriter<float>> features_;
  size_t feature_count_ = 0;
};

}  // namespace halograph
