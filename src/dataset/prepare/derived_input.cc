#include "dataset/prepare/derived_input.h"

#include "common/error.h"
#include "dataset/byte_source.h"
#include "dataset/import/array_files.h"
#include "dataset/import/columns.h"
#include "dataset/import/formats.h"
#include "dataset/import/pair_import.h"
#include "dataset/node_ids.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

bool has_target_file(const TableOptions& tables) {
  return !tables.labels_file.empty() || !tables.splits_file.empty() || !tables.train_ids_file.empty() ||
         !tables.validation_ids_file.empty() || !tables.test_ids_file.empty();
}

bool is_table(const fs::path& path) { return !path.empty() && path.extension() != ".npy"; }

// Whether a table of nodes can supply a column of their targets.
bool has_target_table(const TableOptions& tables) {
  return is_table(tables.labels_file) || is_table(tables.splits_file) ||
         (has_target_file(tables) && is_table(tables.features_file));
}

NodeIdList list_parent_ids(const ParentDataset& parent) {
  NodeIdList ids{parent.get_directory(), parent.get_info().node_count};
  if (parent.get_info().has_node_ids) {
    ids.scan_ids = [&parent](const NodeIdList::VisitId& visit_id) {
      NodeIdReader reader(parent.get_dataset());
      for (uint64_t row = 0; row < parent.get_info().node_count; ++row) {
        visit_id(row + 1, reader.read_next_id());
      }
    };
  }
  return ids;
}

// In a dataset with its own node IDs, an array's rows are not IDs.
void check_array_rows(const ParentDataset& parent, ImportContext& context) {
  for (const char* name : {"train_index.npy", "valid_index.npy", "test_index.npy"}) {
    const fs::path path = context.output_directory / name;
    if (fs::exists(path) && NpyReader(path).get_header().type.kind != NpyKind::kBool) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} may hold node IDs or rows; pass a bool mask, or text with one ID per line",
                  path.native());
    }
  }
  if (!fs::is_empty(context.output_directory)) {
    context.findings.notes.push_back(fmt::format("The rows of an array are read in the order of {}.",
                                                 (parent.get_directory() / kNodeIdsFileName).native()));
  }
}

}  // namespace

bool changes_targets(const PrepareOptions& options) {
  return options.redraws_split || has_target_file(options.import_options.tables);
}

void validate_derivation(const PrepareOptions& options) {
  const TableOptions& tables = options.import_options.tables;
  const std::string& input = options.input_path.native();
  if (is_http_url(input)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the input is a URL; derive a dataset from the directory that the server reads");
  }
  for (const auto& [flag, is_given] : std::initializer_list<std::pair<std::string_view, bool>>{
           {"--edges", !tables.edges_file.empty()},
           {"--nodes", !tables.nodes_file.empty()},
           {"--source-column", !tables.source_column.empty()},
           {"--destination-column", !tables.destination_column.empty()},
           {"--weight-column", !tables.weight_column.empty()},
           {"--edge-feature-columns", !tables.edge_feature_columns.empty()},
           {"--skip-unknown-edges", tables.skips_unknown_edges},
           {"--ogb-split", !options.import_options.ogb_split_name.empty()},
           {"--undirected or --directed", options.is_undirected.has_value()},
           {"--assignment", !options.assignment_file.empty()}}) {
    if (is_given) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} is a dataset, whose nodes, edges and partitioning {} cannot change; pass --labels, "
                  "--splits or --features, or prepare the original input",
                  input, flag);
    }
  }
  const bool changes_features = !tables.features_file.empty() || !options.added_features_file.empty();
  const bool changes_pairs = !tables.pairs_file.empty() || options.uses_edges_as_pairs;
  if (changes_pairs ? changes_targets(options)
                    : options.import_options.is_link_prediction || !tables.edge_label_columns.empty()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{} is a dataset, so pairs, their labels and their splits must all be in the table of --pairs; to "
        "hold out edges, prepare the original input",
        input);
  }
  const auto selects_column = [](const std::string& selector) {
    return !selector.empty() && selector != kNoColumn;
  };
  if (selects_column(tables.sample_weight_column) && !has_target_table(tables) &&
      !is_table(tables.pairs_file)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is a dataset, so --sample-weight-column needs --labels, --splits or --pairs with a table",
                input);
  }
  if (selects_column(tables.split_column) && !has_target_table(tables)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is a dataset, so --split-column needs --labels or --splits with a table", input);
  }
  if (std::ranges::any_of(tables.categorical_columns, selects_column) && !changes_features &&
      !changes_pairs) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is a dataset, so --categorical-columns needs --features or --add-features", input);
  }
  if (!changes_targets(options) && !changes_features && !changes_pairs && options.series == SeriesOptions()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is already a dataset; to derive another from it, pass --labels, --splits, --train-ids, "
                "--redraw-split, --pairs, --features, --add-features, --series or --append-series",
                input);
  }
  if ((((options.task && !changes_pairs) || !tables.label_columns.empty()) && tables.labels_file.empty()) ||
      (!tables.feature_columns.empty() && !changes_features)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is a dataset, so --task and --label-columns need --labels, and --feature-columns needs "
                "--features or --add-features",
                input);
  }
  if (!options.added_features_file.empty() && !tables.features_file.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "--features replaces the features, so --add-features is not allowed");
  }
}

void import_derived_input(const PrepareOptions& options, const ParentDataset& parent,
                          ImportContext& context) {
  TableOptions tables = options.import_options.tables;
  if (parent.get_info().pair_count > 0 && changes_targets(options)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the targets of {} are node pairs, so labels and splits of nodes do not apply; pass --pairs",
                parent.get_directory().native());
  }
  validate_pair_flags(tables, context);
  if (!options.added_features_file.empty()) {
    tables.features_file = options.added_features_file;
  }
  // A table of labels does not replace the features with its other columns, nor the reverse.
  if (tables.features_file.empty()) {
    tables.feature_columns = {"none"};
    tables.categorical_columns.clear();
    context.known_vocabularies.nodes.clear();
  }
  if (tables.labels_file.empty()) {
    tables.label_columns = {"none"};
  }
  if (!has_target_file(tables)) {
    tables.split_column = "none";
  }
  import_array_files(tables, context, ArrayRows{parent.get_info().node_count, parent.get_directory()});
  if (parent.get_info().has_node_ids) {
    check_array_rows(parent, context);
  }
  if (has_target_file(tables) || !tables.features_file.empty()) {
    import_node_tables(tables,
                       {read_node_dictionary(list_parent_ids(parent), context),
                        "the dataset " + parent.get_directory().native()},
                       context);
  }
  if (!tables.pairs_file.empty()) {
    const Preparation& preparation = parent.get_info().preparation;
    import_pair_file(
        tables, list_parent_ids(parent),
        {.vocabularies = preparation.vocabularies.edges, .endpoint_columns = preparation.endpoint_columns},
        context);
  }
  if (parent.get_info().has_node_ids) {
    fs::create_symlink(fs::absolute(parent.get_directory() / kNodeIdsFileName),
                       context.output_directory / kNodeIdsFileName);
  }
}

}  // namespace halograph
