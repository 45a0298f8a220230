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
  std::vector<size_t> ignored_columns;
  // Of the categorical feature_columns.
  ColumnVocabularies vocabularies;
  PairTargetColumns targets;
};

// Opens options.edges_file and selects its columns.
EdgeTable open_edge_table(const TableOptions& options, ImportContext& context);

// What a table of pairs takes from the graph's edges.
struct EdgeConventions {
  // Of the edge features.
  std::span<const Vocabulary> vocabularies;
  // Null unless the edges are a table.
  const EdgeTable* edges = nullptr;
  // Of `edges`, or of the table from which a dataset was prepared.
  EndpointColumns endpoint_columns;
};

// The same for options.pairs_file.
EdgeTable open_pair_table(const TableOptions& options, EdgeConventions conventions, ImportContext& context);

// Whether `name` selects a source or a destination by default.
bool is_default_endpoint_name(std::string_view name);

// Whether the names, in either order, are those of a source and a destination, as src_ip and dst_ip are.
bool are_direction_names(std::string_view first, std::string_view second);

// Opens a file with a source and a destination on each line, and no header.
EdgeTable open_edge_pairs(const std::filesystem::path& path, std::optional<char> delimiter);

}  // namespace halograph
