#include "cli/arguments/import_flags.h"

#include <CLI/CLI.hpp>

namespace halograph {
namespace {

// A comma-separated list that does not consume the positional argument after it.
CLI::Option* add_list_option(CLI::App& command, const std::string& flag, std::vector<std::string>& values,
                             const std::string& description) {
  return command.add_option(flag, values, description)->delimiter(',')->allow_extra_args(false);
}

void add_file_flags(CLI::App& command, TableOptions& options) {
  const auto add_file = [&](const char* flag, std::filesystem::path& path, const char* description) {
    command.add_option(flag, path, description)->type_name("FILE")->group("Text table files");
  };
  add_file("--edges", options.edges_file, "Edge list: source, destination and optionally weight");
  add_file("--nodes", options.nodes_file, "One row per node: ID, and any features, labels and split");
  add_file("--features", options.features_file, "Rows of ID and features, or of ID, feature index and value");
  add_file("--labels", options.labels_file, "Rows of ID and labels");
  add_file("--splits", options.splits_file, "Rows of ID and train, valid or test");
  add_file("--train-ids", options.train_ids_file, "One training node ID per line");
  add_file("--valid-ids", options.validation_ids_file, "One validation node ID per line");
  add_file("--test-ids", options.test_ids_file, "One test node ID per line");
  add_file("--pairs", options.pairs_file,
           "The node pairs to predict: source, destination, and any labels and split");
  add_file("--feature-names", options.feature_names_file, "One line per column of a --features array");
  add_file("--label-names", options.label_names_file, "One line per class or column of a --labels array");
}

void add_column_flags(CLI::App& command, TableOptions& options) {
  const std::string group = "Text table columns (a name, a position from 1, or none)";
  const auto add_column = [&](const char* flag, std::string& column, const char* description) {
    command.add_option(flag, column, description)->type_name("COLUMN")->group(group);
  };
  add_column("--source-column", options.source_column, "The edge's source");
  add_column("--destination-column", options.destination_column, "The edge's destination");
  add_column("--weight-column", options.weight_column, "The edge's weight");
  add_column("--id-column", options.id_column,
             "Node IDs of --nodes, --labels and --splits; none: row i is node i");
  add_column("--feature-id-column", options.feature_id_column,
             "Node IDs of --features; none: row i is node i");
  add_column("--split-column", options.split_column, "Split names");
  add_column("--edge-split-column", options.edge_split_column,
             "Split names of --pairs, or else of the edges");
  add_column("--sample-weight-column", options.sample_weight_column,
             "Each node's or pair's weight in the loss");
  for (const auto& [flag, columns, description] :
       {std::tuple("--edge-label-columns", &options.edge_label_columns,
                   "Labels of --pairs, or else of the edges"),
        std::tuple("--pair-columns", &options.pair_columns, "The source and the destination of --pairs"),
        std::tuple("--pair-feature-columns", &options.pair_feature_columns,
                   "The edge features of --pairs that are not edges")}) {
    add_list_option(command, flag, *columns, description)->type_name("COLUMNS")->group(group);
  }
  add_list_option(command, "--feature-columns", options.feature_columns, "Features, such as age,x_*,5-9")
      ->type_name("COLUMNS")
      ->group(group);
  add_list_option(command, "--edge-feature-columns", options.edge_feature_columns,
                  "Features in the edge list")
      ->type_name("COLUMNS")
      ->group(group);
  add_list_option(command, "--categorical-columns", options.categorical_columns,
                  "Features to one-hot encode, such as district,edges:highway")
      ->type_name("COLUMNS")
      ->group(group);
  add_list_option(command, "--label-columns", options.label_columns, "One column, or one per label or target")
      ->type_name("COLUMNS")
      ->group(group);
  add_list_option(command, "--ignore-columns", options.ignored_columns,
                  "Columns of node tables, or edges:COLUMN, that get no role")
      ->type_name("COLUMNS")
      ->group(group);
}

void add_syntax_flags(CLI::App& command, TableOptions& options) {
  const CLI::IsMember is_role({"edges", "nodes", "features", "labels", "splits", "pairs"});
  for (CLI::Option* option : {
           command.add_option("--delimiter", options.delimiter, "Overrides the detected delimiter")
               ->check(CLI::IsMember({"comma", "tab", "semicolon", "pipe", "space"})),
           add_list_option(command, "--header", options.roles_with_header, "Files that have a header")
               ->check(is_role),
           add_list_option(command, "--no-header", options.roles_without_header, "Files that have no header")
               ->check(is_role),
           add_list_option(command, "--comment-header", options.roles_with_comment_header,
                           "Files whose header is a comment above the first row")
               ->check(is_role),
           command.add_option("--feature-format", options.feature_format, "The format of --features")
               ->check(CLI::IsMember({"dense", "sparse"})),
           command
               .add_option("--array-rows", options.array_rows,
                           "Row i of a .npy file is the node with ID i, or row i of --nodes")
               ->check(CLI::IsMember({"id", "table"})),
           command
               .add_option("--assignment-rows", options.assignment_rows,
                           "--assignment follows the ascending node IDs, or the rows of --nodes")
               ->check(CLI::IsMember({"id", "table"})),
           command.add_option("--missing-label", options.missing_label, "The label that means unlabeled"),
           command.add_flag("--text-ids", options.has_text_ids,
                            "Accept any text as a node ID, and never compare IDs as numbers"),
           command.add_flag("--shared-ids", options.has_shared_ids,
                            "Equal IDs among the sources and the destinations are the same node"),
           command.add_flag("--text-labels", options.has_text_labels, "Make every distinct label a class"),
           command.add_flag("--allow-similar-categories", options.allows_similar_categories,
                            "Accept categories that differ only in letter case or Unicode form"),
           command.add_flag_callback(
               "--no-comments", [&options] { options.has_comments = false; },
               "Read lines that start with # or % as data"),
           command.add_flag("--skip-unknown-edges", options.skips_unknown_edges,
                            "Drop edges whose node is in no node table"),
           // Accepts any directory of parts. It is off because an unfinished write would silently lose rows.
           // Pass it for parts that are known to be complete (journal/import-structural-rules.md).
           command.add_flag("--skip-part-checks", options.skips_part_checks,
                            "Read a directory of part files despite irregular names or a writer's markers"),
       }) {
    option->group("Text table syntax");
  }
}

}  // namespace

void add_import_flags(CLI::App& command, ImportOptions& options) {
  command.add_option("--ogb-split", options.ogb_split_name, "The directory below split/ of an OGB dataset")
      ->type_name("NAME");
  command
      .add_option("--target", options.target,
                  "In a typed graph, the node type or SOURCE__RELATION__DESTINATION to predict")
      ->type_name("NAME");
  add_file_flags(command, options.tables);
  add_table_flags(command, options.tables);
}

void add_table_flags(CLI::App& command, TableOptions& options) {
  add_column_flags(command, options);
  add_syntax_flags(command, options);
}

}  // namespace halograph
