// Converts the user's files into the NumPy layout, which prepare_dataset reads.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/graph_schema.h"
#include "common/parallel.h"
#include "dataset/preparation.h"
#include "dataset/progress.h"
#include "dataset/vocabulary.h"

namespace halograph {

// Settings for delimited text files; docs/guide/importing.md describes the defaults of empty members.
// A column is a header name, a position from 1, a negative position from the end, or "none".
struct TableOptions {
  std::filesystem::path edges_file;
  std::filesystem::path nodes_file;
  std::filesystem::path features_file;
  std::filesystem::path labels_file;
  std::filesystem::path splits_file;
  std::filesystem::path train_ids_file;
  std::filesystem::path validation_ids_file;
  std::filesystem::path test_ids_file;
  // The node pairs to predict. It may accompany an input of any format.
  std::filesystem::path pairs_file;
  // One name per line, for a features_file or labels_file that is an array.
  std::filesystem::path feature_names_file;
  std::filesystem::path label_names_file;

  std::string source_column;
  std::string destination_column;
  std::string weight_column;
  std::string id_column;
  std::string feature_id_column;
  std::string split_column;
  // Of pairs_file or, without it, of edges_file, as is edge_label_columns.
  std::string edge_split_column;
  // Of the table that has the pairs or, without pairs, of a table of nodes.
  std::string sample_weight_column;
  // The source and the destination in pairs_file.
  std::vector<std::string> pair_columns;
  // These also accept ranges such as "2-9" and patterns such as "x_*".
  std::vector<std::string> feature_columns;
  std::vector<std::string> edge_feature_columns;
  std::vector<std::string> pair_feature_columns;
  std::vector<std::string> label_columns;
  std::vector<std::string> edge_label_columns;
  // Features of nodes or edges that are one-hot encoded. The prefix "nodes:" or "edges:" selects one table.
  std::vector<std::string> categorical_columns;
  // Columns that get no role: of node tables or, with the prefix "edges:", of edges_file.
  std::vector<std::string> ignored_columns;

  // "dense" or "sparse".
  std::string feature_format;
  // "id" or "table": whether row i of an array belongs to the node with ID i, or to row i of the table of
  // nodes.
  std::string array_rows;
  // The same for PrepareOptions::assignment_file, where "id" means ascending IDs.
  std::string assignment_rows;
  // "comma", "tab", "semicolon", "pipe" or "space".
  std::string delimiter;
  // Roles ("edges", "nodes", "features", "labels", "splits", "pairs") whose files have a header line, no
  // header, or a header in a comment.
  std::vector<std::string> roles_with_header;
  std::vector<std::string> roles_without_header;
  std::vector<std::string> roles_with_comment_header;
  // The label that means unlabeled, besides an empty field.
  std::string missing_label;
  // Its default, from a model's training input. Unlike a flag, it need not apply to this input.
  std::string model_missing_label;
  // Reads a header such as 0,1,distance as none, as releases up to 0.4.0 did for their models.
  bool ignores_names_after_numbers = false;
  bool has_comments = true;
  bool has_text_ids = false;
  // Equal integers in the two endpoint columns are one node, whatever the columns' names.
  bool has_shared_ids = false;
  bool has_text_labels = false;
  bool allows_similar_categories = false;
  bool skips_unknown_edges = false;
  bool skips_part_checks = false;
  // Reads as release 0.4.0 did what is now refused as ambiguous, and the category Nan as missing. No flag
  // sets it, because only the checksum of an earlier dataset can confirm such a reading.
  bool accepts_ambiguous_input = false;

  const std::string& get_missing_label() const {
    return missing_label.empty() ? model_missing_label : missing_label;
  }

  bool selects_pair_targets() const {
    return !pairs_file.empty() || (!edge_label_columns.empty() && edge_label_columns[0] != "none");
  }

  bool operator==(const TableOptions&) const = default;
};

struct ImportOptions {
  TableOptions tables;
  // The directory below split/ of an OGB dataset that has several.
  std::string ogb_split_name;
  // What replaces a missing feature value: "mean", "zero" or "refuse". Empty is "mean" for a text table, and
  // "refuse" for an array, where NaN is more often the result of a faulty computation.
  std::string missing_features;
  // Reads neither labels nor splits. Their columns still do not become features.
  bool ignores_labels = false;
  // The targets are the edges, or pairs that are labeled 1 for a link and 0 for none.
  bool is_link_prediction = false;
  // In a typed graph, the node type or the key of the relation that has the targets. Empty infers it.
  std::string target;
};

// What an import finds out besides the arrays.
struct ImportFindings {
  // Facts that the user should read, such as the columns in use. One sentence each.
  std::vector<std::string> notes;
  // The names of the input's files or arrays that are not used.
  std::vector<std::string> other_names;
  // The quoted names or the positions of columns that are not used as a split, but may be one.
  std::vector<std::string> possible_split_columns;
  // A clause that names the columns that would be default features if they held numbers. May be empty.
  std::string text_column_description;
  // The names of the feature columns, if they have names.
  std::vector<std::string> feature_names;
  std::vector<std::string> edge_feature_names;
  std::vector<std::string> pair_feature_names;
  Vocabularies vocabularies;
  // The file from which the pairs were imported, if any.
  std::filesystem::path pair_source;
  // In link prediction, has the edge_labels.npy of the edge list if those are not the targets. May be empty.
  std::filesystem::path edge_label_directory;
  // As in Preparation.
  EndpointColumns endpoint_columns;
  bool has_unit_weights = false;
  std::optional<bool> has_unlinked_rows;
  std::optional<std::string> link_label_column;
  // Whether the edges are known not to number two kinds of nodes separately.
  bool are_endpoint_ids_checked = false;
  // Whether node_ids.txt is known to have no duplicates.
  bool has_distinct_node_ids = false;
  // As in Preparation.
  bool has_label_copies = false;
  // Whether features.npy holds degrees, because the input has no features.
  bool has_generated_features = false;
  // As in DatasetInfo.
  std::optional<int64_t> matrix_first_id;
  // ImportContext::assignment_file in the order of the nodes; empty if it already is.
  std::filesystem::path reordered_assignment_file;
  // A .npy file with the node of each row of features.npy; empty if row i is node i.
  std::filesystem::path feature_nodes_file;
  // ImportOptions::missing_features, or its default for this input.
  std::string missing_feature_policy = "refuse";
  std::string missing_edge_feature_policy = "refuse";
  // Of a typed graph, without the edge counts. Its layout has the edges, the pairs and the IDs of all types,
  // whose other files are each in a layout of their own.
  GraphSchema schema;
  std::vector<std::filesystem::path> type_directories;
  std::vector<ImportFindings> type_findings;
};

// What every importer works with.
struct ImportContext {
  // An empty directory that receives the NumPy layout.
  std::filesystem::path output_directory;
  ThreadPool& pool;
  // Bounds the dictionary of node IDs and the buffers.
  uint64_t memory_limit_bytes = UINT64_MAX;
  bool allows_negative_weights = false;
  // Receives the file and the position in it as the phase, and a completed share of 0. May be empty.
  ProgressCallback report_progress;
  // As in PrepareOptions.
  uint32_t min_sparse_feature_count = 0;
  std::vector<std::string> model_class_names;
  Vocabularies known_vocabularies;
  std::optional<int64_t> model_matrix_first_id;
  bool requires_known_first_id = false;
  // As in PrepareOptions.
  bool is_fine_tuning = false;
  bool keeps_unit_weights = false;
  std::filesystem::path assignment_file;
  ValueRules rules;
  // Whether PrepareOptions::is_undirected has a value.
  bool is_direction_stated = false;
  bool is_undirected = false;
  // Whether the input is for a link model whose edge list may have had rows with label 0.
  bool may_list_negatives = false;
  EndpointColumns model_endpoint_columns;  // As in PrepareOptions.
  // That model's Preparation::link_label_column.
  std::optional<std::string> model_link_label_column;
  // As in ImportOptions.
  bool ignores_labels = false;
  bool allows_similar_categories = false;
  bool is_link_prediction = false;
  // Whether the task is known to be multilabel or regression.
  bool has_numeric_targets = false;
  // Whether --series is given, so that features are optional.
  bool has_series = false;
  // Whether --feature-columns is given.
  bool selects_features = false;
  bool refuses_missing_features = false;
  bool replaces_missing_features = false;
  // As in PrepareOptions. A table's features of at least this size keep the order of its rows.
  uint64_t min_feature_file_bytes = UINT64_MAX;
  // May throw once the nodes are known, so that a graph with too many is not imported first. May be empty.
  std::function<void(uint64_t node_count)> check_node_count;
  // The memory of the finished dictionary of node IDs.
  uint64_t dictionary_bytes = 0;
  ImportFindings findings;

  bool has_output(std::string_view name) const { return std::filesystem::exists(output_directory / name); }
  // Sets and returns findings.edge_label_directory.
  std::filesystem::path create_edge_label_directory();
  void report_file_progress(const std::filesystem::path& path, double completed_share) const;
};

// Returns a directory with the NumPy layout: `input` itself if it is one, else context.output_directory.
// Throws kInvalidArgument, naming the user's file, the line and the cause.
std::filesystem::path import_input(const std::filesystem::path& input, const ImportOptions& options,
                                   ImportContext& context);

}  // namespace halograph
