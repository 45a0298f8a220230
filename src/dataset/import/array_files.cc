#include "dataset/import/array_files.h"

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/edge_table.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/node_collector.h"
#include "dataset/import/sparse_matrices.h"
#include "dataset/input/node_sets.h"
#include "dataset/input/text_lines.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// Returns the array's row count.
uint64_t link_array(const fs::path& path, const std::string& layout_name, const ImportContext& context) {
  fs::create_symlink(fs::absolute(path), context.output_directory / layout_name);
  return NpyReader(path).get_row_count();
}

void import_names(const TableOptions& options, ImportContext& context) {
  const auto require_array = [&](const std::string& role, std::string_view flag) {
    if (!context.has_output(role + ".npy")) {
      throw_error(ErrorCode::kInvalidArgument, "{} needs --{} with an array", flag, role);
    }
  };
  if (const fs::path& path = options.label_names_file; !path.empty() && !context.ignores_labels) {
    require_array("labels", "--label-names");
    fs::create_symlink(fs::canonical(path), context.output_directory / "label_names.txt");
  }
  if (const fs::path& path = options.feature_names_file; !path.empty()) {
    require_array("features", "--feature-names");
    std::vector<std::string>& names = context.findings.feature_names;
    scan_text_lines(path, [&](uint64_t /*line_number*/, std::string_view line) { names.emplace_back(line); });
    const uint64_t column_count = NpyReader(context.output_directory / "features.npy").get_column_count();
    if (names.size() != column_count) {
      throw_error(ErrorCode::kInvalidArgument, "{} has {} lines, expected one for each of the {} features",
                  path.native(), names.size(), column_count);
    }
  }
}

// Adds the IDs of the text files of labels and splits that open_node_tables omits. With ignores_labels, an
// invalid file is skipped unless `is_required`.
void add_target_ids(const TableOptions& options, bool is_required, NodeCollector& collector,
                    ImportContext& context) {
  for (const auto& [role, path] :
       {std::pair("labels", options.labels_file), std::pair("splits", options.splits_file),
        std::pair("", options.train_ids_file), std::pair("", options.validation_ids_file),
        std::pair("", options.test_ids_file)}) {
    const bool is_list = std::string_view(role).empty();
    if (path.empty() || path.extension() == ".npy" || (!is_list && !context.ignores_labels)) {
      continue;
    }
    try {
      const NodeTable table = is_list ? open_id_list(path, make_table_format("splits", options))
                                      : open_table(role, path, options, context);
      // Otherwise the column holds classes or a mask.
      if (!context.ignores_labels || !table.id_column ||
          ((is_list || table.table.get_column_count() > 1) &&
           describe_values(table.table, *table.id_column).distinct_count ==
               table.table.get_layout().sample_rows.size())) {
        collector.add_ids(table.table, table.get_id_columns());
      }
    } catch (const Error& error) {
      if (!context.ignores_labels || is_required || error.get_code() != ErrorCode::kInvalidArgument) {
        throw;
      }
    }
  }
}

// Takes a copy of the context, because the import of the pairs repeats the findings.
NodeDictionary read_pair_ids(const TableOptions& options, ImportContext context) {
  const EdgeTable pairs = open_pair_table(options, /*conventions=*/{}, context);
  NodeCollector collector(/*has_text_ids=*/false, context);
  collector.add_ids(pairs.table, pairs.endpoint_columns);
  return std::move(collector).finish_dictionary(options.pairs_file, IdOrigin::kNodeList);
}

// scipy.io.mmwrite adds 1 to each index, so the files beside its file may count from 0. ID 0 or ID node_count
// in any table or list decides, and else the model. Without both, any other ID is ambiguous.
int64_t find_first_id(const ArrayRows& rows, const NodeTables& tables, const TableOptions& options,
                      ImportContext& context) {
  std::optional<int64_t> model_first_id = context.model_matrix_first_id;
  if (!model_first_id && context.rules.counts_rows_beside_arrays_from_zero && rows.default_first_id == 0) {
    model_first_id = 0;
  }
  NodeCollector collector(/*has_text_ids=*/false, context);
  for (const NodeTable& table : tables.tables) {
    collector.add_ids(table.table, table.get_id_columns());
  }
  add_target_ids(options, /*is_required=*/!model_first_id && collector.get_node_count() == 0, collector,
                 context);
  const NodeDictionary ids = std::move(collector).finish_dictionary("", IdOrigin::kNodeList);
  bool has_ids = ids.get_node_count() > 0;
  bool has_zero = ids.find_node({0}).has_value();
  bool has_node_count = ids.find_node({static_cast<int64_t>(rows.node_count)}).has_value();
  const bool needs_evidence = !model_first_id || context.is_fine_tuning;
  if (!has_zero && !has_node_count && needs_evidence && !options.pairs_file.empty() &&
      options.pairs_file.extension() != ".npy" && !options.accepts_ambiguous_input) {
    const NodeDictionary pair_ids = read_pair_ids(options, context);
    has_ids = true;
    has_zero = pair_ids.find_node({0}).has_value();
    has_node_count = pair_ids.find_node({static_cast<int64_t>(rows.node_count)}).has_value();
  }
  // An array may list row indices beside tables with IDs from 1, so it is the last evidence.
  if (!has_ids && needs_evidence) {
    for (const char* name : {"train_index.npy", "valid_index.npy", "test_index.npy"}) {
      if (!context.has_output(name)) {
        continue;
      }
      if (const NpyReader list(context.output_directory / name);
          list.get_header().type.kind != NpyKind::kBool) {
        scan_integers(list, [&](uint64_t /*row*/, int64_t value) {
          has_ids = true;
          has_zero |= value == 0;
          has_node_count |= std::cmp_equal(value, rows.node_count);
        });
      }
    }
  }
  if (has_zero || has_node_count) {
    return has_zero ? 0 : 1;
  }
  if (has_ids && needs_evidence) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the tables and ID lists have neither node 0 nor node {}, so they may count the rows of {} from 0 "
        "or from 1; list every node with --nodes",
        rows.node_count, rows.path.native());
  }
  if (!model_first_id && context.requires_known_first_id) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the rows of {} would count from 1, but the node IDs of the model's training graph began at 0; "
        "list every node with --nodes, or pass --allow-mismatch to count from 1",
        rows.path.native());
  }
  return model_first_id.value_or(rows.default_first_id.value());
}

}  // namespace

std::optional<ArrayRows> import_array_files(TableOptions& options, ImportContext& context,
                                            std::optional<ArrayRows> rows) {
  const auto add_file = [&](fs::path& path, uint64_t row_count, std::string_view contents) {
    if (rows) {
      check_row_count(path, row_count, rows->node_count, rows->path);
    }
    context.findings.notes.push_back(fmt::format("{}: {}, one row per node.", path.native(), contents));
    rows = {row_count, std::exchange(path, {}), rows ? rows->default_first_id : std::nullopt};
  };
  // A flag that selects columns refers to a table.
  for (const auto& [path, selectors] : {std::pair(&options.features_file, &options.feature_columns),
                                        std::pair(&options.labels_file, &options.label_columns)}) {
    if (path->extension().native().starts_with(".np") && !selectors->empty()) {
      context.findings.other_names.push_back(std::exchange(*path, {}).filename());
    }
  }
  if (fs::path& path = options.edges_file; path.extension() == ".npz") {
    add_file(path, import_sparse_adjacency(NpzFile(path), "", context), "edges lead from row to column");
  } else if (is_matrix_market_file(path)) {
    add_file(path, import_matrix_market(path, context), "edges lead from row to column");
    const bool has_array = options.features_file.extension().native().starts_with(".np") ||
                           options.labels_file.extension() == ".npy";
    rows->default_first_id = has_array ? 0 : 1;
  }
  if (fs::path& path = options.features_file; path.extension() == ".npz") {
    add_file(path, import_sparse_features(NpzFile(path), "", context), "features");
  } else if (path.extension() == ".npy") {
    add_file(path, link_array(path, "features.npy", context), "features");
  }
  if (fs::path& path = options.labels_file; path.extension() == ".npy" && context.ignores_labels) {
    path.clear();
  } else if (path.extension() == ".npy") {
    if (!options.missing_label.empty()) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "--missing-label applies to a table, but {} is an array; mark its missing labels with NaN or "
          "a negative class",
          path.native());
    }
    add_file(path, link_array(path, "labels.npy", context), "labels");
  }
  if (options.splits_file.extension() == ".npy" && !context.ignores_labels) {
    throw_error(ErrorCode::kInvalidArgument,
                "--splits {} is an array; pass one per split with --train-ids, --valid-ids and --test-ids",
                options.splits_file.native());
  }
  for (const auto& [path, split_name] :
       {std::pair(&options.train_ids_file, "train"), std::pair(&options.validation_ids_file, "valid"),
        std::pair(&options.test_ids_file, "test")}) {
    if (path->extension() != ".npy" || context.ignores_labels) {
      continue;
    }
    if (!rows && options.array_rows != "table") {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} refers to rows, but no array has a row per node; save it as text with one node ID per "
                  "line, or pass --array-rows table",
                  path->native());
    }
    const bool is_mask = path->filename().native().find("mask") != std::string::npos;
    link_array(std::exchange(*path, {}), fmt::format("{}_{}.npy", split_name, is_mask ? "mask" : "index"),
               context);
  }
  import_names(options, context);
  return rows;
}

NodeSet number_array_rows(const ArrayRows& rows, const NodeTables& tables, const TableOptions& options,
                          ImportContext& context) {
  if (rows.default_first_id) {
    context.findings.matrix_first_id = find_first_id(rows, tables, options, context);
  }
  const int64_t first_id = context.findings.matrix_first_id.value_or(0);
  return {
      NodeDictionary::make_range(rows.node_count, first_id),
      fmt::format("the rows {} to {} of {}", first_id, first_id + rows.node_count - 1, rows.path.native())};
}

}  // namespace halograph
