// Turns the user's graph into a dataset of shards.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/cgroup.h"
#include "common/task.h"
#include "dataset/dataset.h"
#include "dataset/import/import.h"
#include "dataset/input/scaling_options.h"
#include "dataset/progress.h"
#include "dataset/series/series_options.h"

namespace halograph {

struct PrepareOptions {
  // A file or directory in any format of docs/guide/importing.md, or a dataset to derive the output from.
  std::filesystem::path input_path;
  ImportOptions import_options;
  SeriesOptions series;
  // Must be absent, an empty directory, or a dataset. An earlier dataset is replaced only on success.
  std::filesystem::path output_directory;
  // Whether that earlier dataset may have other contents. Otherwise a difference throws kConflict.
  bool overwrites = false;
  // If absent, it is inferred from the labels, and ambiguous labels are an error.
  std::optional<Task> task;
  // If not 0, the dataset has exactly this many outputs, as a model trained elsewhere needs. Requires `task`.
  uint32_t output_count = 0;
  // Present if the dataset is for a trained model of pairs. The pairs of an input without any are its edges.
  std::optional<uint32_t> model_pair_feature_count;
  // For such a model, a dataset without pairs is derived with its edges as the pairs.
  bool uses_edges_as_pairs = false;
  // As in ImportContext.
  bool may_list_negatives = false;
  std::optional<std::string> model_link_label_column;
  // They select the endpoints of an edge table for which no flag does.
  EndpointColumns model_endpoint_columns;
  // Sparse features get at least this many columns, although the highest indices may not occur.
  uint32_t min_sparse_feature_count = 0;
  // The names of this many last features are not recorded, as a model has none for them.
  uint32_t unnamed_feature_count = 0;
  // If every text label of a table is one of these, it gets the class index that it has in a trained model.
  std::vector<std::string> model_class_names;
  // A table's columns of these names are categorical, and get these categories instead of their own.
  Vocabularies known_vocabularies;
  // The user's own partition: a .npy file, or a text file with one integer per line, in input order.
  std::filesystem::path assignment_file;
  // Adds the reverse of every edge whose reverse is missing. Absent means false, except that OGB input, whose
  // format leaves the direction open, is then refused.
  std::optional<bool> is_undirected;
  // Off because GCN's normalization turns a negative weight into NaN. Other models accept one.
  bool allows_negative_weights = false;
  // Seeds the partitioner and, where the input has no split files, the split.
  uint64_t seed = 0;
  // If false, every labeled node of an input without a split is a training node.
  bool draws_split = true;
  // As in a model's Preparation.
  ValueRules rules;
  ScalingOptions scaling;
  // Of the model that the series is for. They replace the series' own in the search for isolated readings.
  std::optional<std::vector<ColumnScaling>> model_channel_scalings;
  // Accepts a feature or an edge weight that is a copy of the labels.
  bool allows_label_copies = false;
  // Draws the negatives of bipartite links among all nodes, and accepts given ones that lie within a side.
  bool ignores_node_sides = false;
  // Repeats what releases up to 0.4.0 computed from the order of the edges, so that their runs can continue:
  // the directions of undirected links, unless those reveal the labels, the negatives that occur in two
  // splits, and the rounding in the statistics of edge features.
  bool depends_on_edge_order = false;
  // As in a model's Preparation. In its columns, it overrides --missing-features and `rules`.
  std::map<uint32_t, std::string> derived_missing_features;
  // As in a model's Preparation. They take precedence over the means of the input's own columns.
  ReplacementRecord feature_replacements;
  ReplacementRecord edge_feature_replacements;
  // Those of a model whose decoder is replaced. They serve only to continue a run of 0.4.0, which kept them.
  struct EdgeFeaturePreparation {
    std::vector<Vocabulary> vocabularies;
    ReplacementRecord replacements;
  };
  std::optional<EdgeFeaturePreparation> replaced_edge_features;
  // As in a model's Preparation. It applies if no table decides.
  std::optional<int64_t> model_matrix_first_id;
  // Refuses a Matrix Market file whose first ID neither a table nor the model decides.
  bool requires_known_first_id = false;
  // The model gives only initial weights, so its first ID does not resolve ambiguous IDs.
  bool is_fine_tuning = false;
  // An adjacency matrix gives edge weights even if all its entries are 1, as a model with weights needs.
  bool keeps_unit_weights = false;
  // Refuses a missing value that needs a mean from column kMaxRecordedReplacementCount on.
  bool requires_recorded_means = false;
  // Selects from masks that hold several splits.
  std::optional<uint32_t> split_index;
  // Only for a derived dataset: columns that follow the input's features, and whether to draw a new split.
  std::filesystem::path added_features_file;
  bool redraws_split = false;
  // A derived dataset that is deleted after one job gets hard links to the input's files instead of copies.
  bool is_temporary = false;
  uint64_t memory_limit_bytes = uint64_t{4} << 30;
  // A share of it bounds memory_limit_bytes. Only tests change it.
  double cgroup_memory_bytes = get_cgroup_limits().memory_bytes.value;
  // Features of at least this size are stored outside nodes.bin. Only tests change it.
  uint64_t min_feature_file_bytes = uint64_t{4} << 30;
  // 0 uses every core. Neither this nor the memory limit changes the dataset.
  int thread_count = 0;
  ProgressCallback report_progress;
};

struct PrepareResult {
  DatasetInfo info;
  // Facts that the user should read, such as that a split was generated. One sentence each.
  std::vector<std::string> notes;
};

// Throws kInvalidArgument, naming the file, the row and the cause, for bad input, and kResourceExhausted,
// naming the required limit, if the per-node arrays do not fit in memory_limit_bytes.
PrepareResult prepare_dataset(const PrepareOptions& options);

// Whether `location` is a URL or a directory with a dataset's manifest. Nothing is verified.
bool is_prepared_dataset(const std::string& location);

}  // namespace halograph
