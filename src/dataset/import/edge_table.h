// Tables of edges or of other node pairs, and the roles of their columns.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <span>
#include <string>

#include "dataset/import/categorical_columns.h"
#include "dataset/import/pair_targets.h"
#include "dataset/import/table.h"

namespace halograph {

struct EdgeTable {
  Table table;
  // The source, then the destination.
  std::array<size_t, 2> endpoint_columns = {0, 1};
  std::optional<size_t> weight_column;
  std::vector<size_t> feature_columns;
  // Of the categorical feature_columns.
  ColumnVocabularies vocabularies;
  PairTargetColumns targets;
};

// Opens options.edges_file and selects its columns.
EdgeTable open_edge_table(const TableOptions& options, ImportContext& context);

// The same for options.pairs_file. `edge_vocabularies` are those of the graph's edge features.
EdgeTable open_pair_table(const TableOptions& options, std::span<const Vocabulary> edge_vocabularies,
                          ImportContext& context);

// Opens a file with a source and a destination on each line, and no header.
EdgeTable open_edge_pairs(const std::filesystem::path& path, std::optional<char> delimiter);

}  // namespace halograph
