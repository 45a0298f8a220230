#include "dataset/import/pair_import.h"

#include "dataset/import/columns.h"
#include "dataset/import/edge_writer.h"
#include "dataset/input/layout_files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

bool is_array(const fs::path& path) { return path.extension() == ".npy"; }

void link_pair_array(const fs::path& path, bool has_node_ids, const ImportContext& context) {
  const NpyReader array(path);
  if (has_node_ids && path.filename() != kPairIndexInputName) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} may hold node IDs or rows; pass a table of IDs, or name an array of rows {}",
                path.native(), kPairIndexInputName);
  }
  fs::create_symlink(fs::absolute(array.get_path()), context.output_directory / kPairIndexInputName);
}

void record_pair_source(const fs::path& path, ImportFindings& findings) {
  findings.pair_source = path;
  std::erase(findings.other_names, path.filename());
}

}  // namespace

void validate_pair_flags(const TableOptions& options, const ImportContext& context) {
  if (options.pairs_file.empty() &&
      (!options.pair_columns.empty() || !options.pair_feature_columns.empty())) {
    throw_error(ErrorCode::kInvalidArgument, "--pair-columns and --pair-feature-columns need --pairs");
  }
  if (!options.pair_columns.empty() && options.pair_columns.size() != 2) {
    throw_error(ErrorCode::kInvalidArgument,
                "--pair-columns has {} columns, expected a source and a destination",
                options.pair_columns.size());
  }
  if (!options.edge_split_column.empty() && options.edge_split_column != kNoColumn &&
      !has_pair_targets(options, context)) {
    throw_error(ErrorCode::kInvalidArgument,
                "--edge-split-column needs --edge-label-columns, --pairs or --task link-prediction");
  }
}

TableOptions clear_pair_options(TableOptions options) {
  if (!std::exchange(options.pairs_file, {}).empty()) {
    options.edge_split_column = options.sample_weight_column = options.delimiter = options.missing_label = "";
    options.pair_columns = options.pair_feature_columns = options.edge_label_columns = {};
    options.roles_with_header = options.roles_without_header = options.roles_with_comment_header = {};
    options.has_text_ids = options.has_text_labels = options.skips_part_checks = false;
    options.has_comments = true;
  }
  return options;
}

void import_pair_file(const TableOptions& options, const NodeSet& nodes, const EdgeConventions& conventions,
                      ImportContext& context) {
  record_pair_source(options.pairs_file, context.findings);
  if (is_array(options.pairs_file)) {
    link_pair_array(options.pairs_file, !nodes.dictionary.are_ids_rows() && options.array_rows != "table",
                    context);
    return;
  }
  EdgeWriter writer(nodes.dictionary, nodes.source, context, /*writes_pairs=*/true);
  writer.append_table(open_pair_table(options, conventions, context), options);
  writer.finish_files();
}

void import_pair_file(const TableOptions& options, const NodeIdList& ids, const EdgeConventions& conventions,
                      ImportContext& context) {
  if (is_array(options.pairs_file)) {
    record_pair_source(options.pairs_file, context.findings);
    link_pair_array(options.pairs_file, ids.scan_ids != nullptr, context);
    return;
  }
  const NodeSet nodes{read_node_dictionary(ids, context), ids.directory};
  context.dictionary_bytes = nodes.dictionary.estimate_memory_bytes();
  import_pair_file(options, nodes, conventions, context);
}

}  // namespace halograph
