// How a dataset's values were computed from its input. The input of a model of that dataset is prepared in
// the same way.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "dataset/missing_values.h"
#include "dataset/vocabulary.h"

namespace halograph {

// No flag sets these. They differ from the defaults only for stored data that was computed with other rules;
// see preparation_migration.h.
struct ValueRules {
  // A generated degree counts the input's rows, without the reverse edges that --undirected adds.
  bool has_input_row_degrees = false;
  // Feature statistics cover a sample even for edge features and for columns with few values.
  bool samples_all_statistics = false;
  // An edge is another's reverse whatever its weight and features.
  bool matches_reverse_edges_by_count = false;
  // The classes true and false are capitalized beside other classes too.
  bool capitalizes_boolean_classes = false;
  // The rows of a Matrix Market file beside an array count from 0, unless an ID shows otherwise.
  bool counts_rows_beside_arrays_from_zero = false;

  bool operator==(const ValueRules&) const = default;
};

// The columns of an edge table's source and destination, which a later table of pairs follows.
struct EndpointColumns {
  // Each is empty if it is unknown.
  std::array<std::string, 2> names;
  // The flags selected a destination that precedes the source.
  bool is_reversed = false;
  // The names may denote two kinds of nodes, and were accepted because no integer ID was in both columns.
  bool has_disjoint_ids = false;

  bool operator==(const EndpointColumns&) const = default;
};

struct Preparation {
  ValueRules rules;
  // The features or the added reverse edges would be different under other ValueRules. Known only if `rules`
  // are the defaults.
  bool has_rule_dependent_features = false;
  // --undirected was given, but some edge and its reverse differ in their values, so is_symmetric is false.
  bool has_unequal_reverse_edges = false;
  // --undirected added edges. Releases up to 0.4.0 did not record it.
  std::optional<bool> has_added_reverse_edges;
  // The edges were a matrix whose entries were all 1, so their weights are not stored.
  bool has_unit_weights = false;
  // For link prediction, the list of edges had rows without the label 1. Likewise unrecorded up to 0.4.0.
  std::optional<bool> has_unlinked_rows;
  // For link prediction, the name of the edge table's column of labels. It is empty if a column had a default
  // name of labels but was not read as such, and absent without either column or up to 0.4.0.
  std::optional<std::string> link_label_column;
  // --allow-label-copies accepted a feature or an edge weight that is a copy of the labels.
  bool has_label_copies = false;
  // The value of --missing-label; empty without that flag, and up to 0.4.0.
  std::string missing_label;
  // --undirected may have been given although is_symmetric and has_unequal_reverse_edges are false.
  bool is_direction_unknown = false;
  // An empty `missing_features` or an absent replacement may only be unrecorded.
  bool is_imputation_unknown = false;
  // "mean" or "zero" if --missing-features of the import had that value, and otherwise empty.
  std::string missing_features;
  // The missing value policy of the features that each derivation wrote, by their first column.
  std::map<uint32_t, std::string> derived_missing_features;
  ReplacementRecord feature_replacements;
  ReplacementRecord edge_feature_replacements;
  Vocabularies vocabularies;
  EndpointColumns endpoint_columns;
  // The ID of the first row, 0 or 1, if the edges were a Matrix Market file.
  std::optional<int64_t> matrix_first_id;
};

}  // namespace halograph
