#include "dataset/import/import.h"

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/fields.h"
#include "dataset/import/formats.h"
#include "dataset/import/npz_file.h"
#include "dataset/import/pair_import.h"
#include "dataset/import/part_files.h"
#include "dataset/import/unused_input.h"
#include "dataset/input/layout_files.h"

namespace halograph {
namespace {

enum class InputFormat { kNumpyLayout, kNpz, kOgb, kDgl, kTables };

InputFormat detect_directory_format(const std::filesystem::path& directory) {
  const auto has_file = [&](const char* name) { return std::filesystem::exists(directory / name); };
  if (has_file("edge_index.npy")) {
    return InputFormat::kNumpyLayout;
  }
  if (has_file("raw/num-node-list.csv.gz") || has_file("raw/num-node-list.csv") ||
      has_file("raw/edge.csv.gz") || has_file("raw/data.npz")) {
    return InputFormat::kOgb;
  }
  return has_file("metadata.json") ? InputFormat::kDgl : InputFormat::kTables;
}

InputFormat detect_file_format(const std::filesystem::path& path) {
  const std::string extension = convert_to_lower_case(path.extension().native());
  if (extension == ".parquet" || extension == ".pt" || extension == ".pth") {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: import Parquet files with prepare_parquet, and PyTorch Geometric objects with "
                "prepare_pyg_data, of the halograph Python package",
                path.native());
  }
  if (extension == ".npy") {
    throw_error(ErrorCode::kInvalidArgument, "{} is one array; pass the directory that has edge_index.npy",
                path.native());
  }
  // The file of scipy.sparse.save_npz holds only edges, so it can have tables beside it.
  return extension == ".npz" && !NpzFile(path).has_member("format.npy") ? InputFormat::kNpz
         : extension == ".json"                                         ? InputFormat::kDgl
                                                                        : InputFormat::kTables;
}

// In link prediction, the labels that --pairs replaces still say which rows are edges.
void keep_edge_labels(const std::filesystem::path& directory, ImportContext& context) {
  const std::filesystem::path label_directory = context.create_edge_label_directory();
  if (directory != context.output_directory) {
    link_files(directory, {kPairIndexInputName, kPairLabelsInputName}, label_directory);
    return;
  }
  for (const char* name : {kPairIndexInputName, kPairLabelsInputName}) {
    if (context.has_output(name)) {
      std::filesystem::rename(directory / name, label_directory / name);
    }
  }
}

}  // namespace

std::filesystem::path ImportContext::create_edge_label_directory() {
  findings.edge_label_directory = output_directory / "edge_list";
  std::filesystem::create_directory(findings.edge_label_directory);
  return findings.edge_label_directory;
}

void ImportContext::report_file_progress(const std::filesystem::path& path, double completed_share) const {
  if (report_progress) {
    report_progress(fmt::format("reading {} ({:.0f}%)", path.filename().native(), completed_share * 100), 0);
  }
}

std::filesystem::path import_input(const std::filesystem::path& input, const ImportOptions& options,
                                   ImportContext& context) {
  if (!std::filesystem::exists(input)) {
    throw_error(ErrorCode::kNotFound, "the input {} does not exist", input.native());
  }
  context.refuses_missing_features = options.missing_features == "refuse";
  context.replaces_missing_features = !options.missing_features.empty() && !context.refuses_missing_features;
  if (is_typed_input(input)) {
    import_typed_graph(input, options, context);
    return context.output_directory;
  }
  if (!options.target.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the target is {:?}, but {} is not a typed graph, which has nodes/TYPE.csv and "
                "edges/SOURCE__RELATION__DESTINATION.csv",
                options.target, input.native());
  }
  const bool is_directory = std::filesystem::is_directory(input);
  const InputFormat format = !options.tables.edges_file.empty() ? InputFormat::kTables
                             : is_directory                     ? detect_directory_format(input)
                                                                : detect_file_format(input);
  TableOptions tables = clear_pair_options(options.tables);
  // The value none confirms that unused arrays hold no split or no features.
  std::erase(tables.feature_columns, kNoColumn);
  tables.has_shared_ids = tables.accepts_ambiguous_input = tables.ignores_names_after_numbers = false;
  tables.model_missing_label.clear();
  if (format != InputFormat::kTables && tables != TableOptions() &&
      tables != TableOptions{.split_column = "none"}) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is in a NumPy, OGB or DGL format, to which the flags of text tables do not apply",
                input.native());
  }
  if (format != InputFormat::kOgb && !options.ogb_split_name.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} is not an OGB dataset, so --ogb-split does not apply",
                input.native());
  }
  validate_pair_flags(options.tables, context);
  context.selects_features = !options.tables.feature_columns.empty();
  switch (format) {
    case InputFormat::kNumpyLayout:
      for (const std::filesystem::path& path : list_part_files(input)) {
        if (is_data_file(path) && !is_layout_name(path.filename()) && path.filename() != "generator.json") {
          context.findings.other_names.push_back(path.filename());
        }
      }
      break;
    case InputFormat::kNpz:
      import_npz_file(input, context);
      break;
    case InputFormat::kOgb:
      import_ogb_directory(input, options.ogb_split_name, context);
      break;
    case InputFormat::kDgl:
      import_dgl_chunks(is_directory ? input / "metadata.json" : input, context);
      break;
    case InputFormat::kTables:
      import_tables(input, options.tables, context);
      break;
  }
  if (format != InputFormat::kTables && context.selects_features &&
      !context.findings.has_generated_features) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is in a NumPy, OGB or DGL format, whose features --feature-columns none cannot remove",
                input.native());
  }
  const bool replaces_targets = format != InputFormat::kTables && !options.tables.pairs_file.empty();
  if (replaces_targets) {
    const std::filesystem::path& directory =
        format == InputFormat::kNumpyLayout ? input : context.output_directory;
    if (context.is_link_prediction) {
      keep_edge_labels(directory, context);
    }
    link_graph_files(directory, context.output_directory);
    import_pair_file(options.tables, list_layout_ids(context.output_directory), /*conventions=*/{}, context);
  }
  report_unused_names(input, context.findings);
  return format == InputFormat::kNumpyLayout && !replaces_targets ? input : context.output_directory;
}

}  // namespace halograph
