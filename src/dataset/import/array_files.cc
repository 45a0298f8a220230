#include "dataset/import/array_files.h"

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/node_collector.h"
#include "dataset/import/sparse_matrices.h"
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

// scipy.io.mmwrite adds 1 to each index, so the tables beside its file may count from 0.
int64_t find_first_id(const ArrayRows& rows, const NodeTables& tables, const TableOptions& options,
                      ImportContext& context) {
  NodeCollector collector(/*has_text_ids=*/false, context);
  for (const NodeTable& table : tables.tables) {
    collector.add_ids(table.table, table.get_id_columns());
  }
  const bool may_follow_model = context.model_matrix_first_id && collector.get_node_count() == 0;
  const bool needs_ignored_ids = !context.model_matrix_first_id && collector.get_node_count() == 0;
  // Ignoring the labels must not change the IDs of the predictions.
  for (const auto& [role, path] :
       {std::pair("labels", options.labels_file), std::pair("splits", options.splits_file)}) {
    if (!context.ignores_labels || path.empty() || path.extension() == ".npy") {
      continue;
    }
    try {
      const NodeTable table = open_table(role, path, options, context);
      // Otherwise the column holds classes.
      if (!table.id_column || (table.table.get_column_count() > 1 &&
                               describe_values(table.table, *table.id_column).distinct_count ==
                                   table.table.get_layout().sample_rows.size())) {
        collector.add_ids(table.table, table.get_id_columns());
      }
    } catch (const Error& error) {
      if (needs_ignored_ids || error.get_code() != ErrorCode::kInvalidArgument) {
        throw;
      }
    }
  }
  const NodeDictionary ids = std::move(collector).finish_dictionary("", /*checks_spelling=*/false);
  if (ids.find_node({0})) {
    return 0;
  }
  if (ids.find_node({static_cast<int64_t>(rows.node_count)})) {
    return 1;
  }
  if (ids.get_node_count() > 0 && !may_follow_model) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the tables have neither node 0 nor node {}, so they may count the rows of {} from 0 or from 1; "
        "list every node with --nodes",
        rows.node_count, rows.path.native());
  }
  return context.model_matrix_first_id.value_or(1);
}

}  // namespace

std::optional<ArrayRows> import_array_files(TableOptions& options, ImportContext& context,
                                            std::optional<ArrayRows> rows) {
  const auto add_file = [&](fs::path& path, uint64_t row_count, std::string_view contents) {
    if (rows) {
      check_row_count(path, row_count, rows->node_count, rows->path);
    }
    context.findings.notes.push_back(fmt::format("{}: {}, one row per node.", path.native(), contents));
    rows = {row_count, std::exchange(path, {}), rows && rows->is_numbered_from_one};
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
    rows->is_numbered_from_one = true;
    // Release 0.2.0 counted from 0 beside an array.
    if (context.uses_legacy_values && (options.features_file.extension().native().starts_with(".np") ||
                                       options.labels_file.extension() == ".npy")) {
      context.model_matrix_first_id = context.model_matrix_first_id.value_or(0);
    }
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
    if (!rows) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} refers to rows, but no array has a row per node; save it as text with one node ID per line",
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
  if (rows.is_numbered_from_one) {
    context.findings.matrix_first_id = find_first_id(rows, tables, options, context);
  }
  const int64_t first_id = context.findings.matrix_first_id.value_or(0);
  return {
      NodeDictionary::make_range(rows.node_count, first_id),
      fmt::format("the rows {} to {} of {}", first_id, first_id + rows.node_count - 1, rows.path.native())};
}

}  // namespace halograph
