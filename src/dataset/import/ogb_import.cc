#include <fmt/ranges.h>

#include <cmath>
#include <regex>
#include <set>

#include "common/error.h"
#include "dataset/import/edge_writer.h"
#include "dataset/import/fields.h"
#include "dataset/import/formats.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/node_roles.h"
#include "dataset/import/npz_file.h"
#include "dataset/import/part_files.h"
#include "dataset/import/split_import.h"
#include "dataset/import/unused_input.h"

namespace halograph {
namespace {

// The path of NAME.csv if a user has decompressed it, else of NAME.csv.gz.
std::filesystem::path get_table_path(const std::filesystem::path& directory, const std::string& name) {
  const std::filesystem::path compressed_path = directory / (name + ".csv.gz");
  const std::filesystem::path plain_path = directory / (name + ".csv");
  return std::filesystem::exists(plain_path) && !std::filesystem::exists(compressed_path) ? plain_path
                                                                                          : compressed_path;
}

uint64_t read_count(const std::filesystem::path& path) {
  const TableLayout layout = detect_table_layout(path, {.has_header = false});
  const std::optional<double> count = layout.sample_rows.size() == 1 && layout.column_count == 1
                                          ? parse_number(layout.sample_rows[0][0])
                                          : std::nullopt;
  if (!count || *count != std::trunc(*count) || *count < 0 || *count >= 0x1p53) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} does not hold exactly one count; only datasets of one homogeneous graph are supported",
                path.native());
  }
  return static_cast<uint64_t>(*count);
}

NodeSet make_node_set(uint64_t node_count, const std::filesystem::path& count_source) {
  return {NodeDictionary::make_range(node_count),
          fmt::format("the range [0, {}) that {} states", node_count, count_source.native())};
}

NodeSet import_text_arrays(const std::filesystem::path& raw_directory, ImportContext& context) {
  const std::filesystem::path node_count_path = get_table_path(raw_directory, "num-node-list");
  const uint64_t node_count = read_count(node_count_path);
  NodeSet nodes = make_node_set(node_count, node_count_path);
  const auto import_matrix = [&](const std::filesystem::path& path, std::string_view output_name) {
    MatrixWriter writer(output_name, context);
    writer.append_table(path);
    writer.finish_file(node_count, node_count_path);
  };
  if (!context.ignores_labels) {
    import_matrix(get_table_path(raw_directory, "node-label"), "labels.npy");
  }

  const std::filesystem::path edges_path = get_table_path(raw_directory, "edge");
  const std::filesystem::path edge_count_path = get_table_path(raw_directory, "num-edge-list");
  const uint64_t edge_count = read_count(edge_count_path);
  EdgeWriter edges(nodes.dictionary, nodes.source, context);
  edges.append_table(open_edge_pairs(edges_path, std::nullopt));
  check_row_count(edges_path, edges.get_edge_count(), edge_count, edge_count_path);
  edges.finish_files();

  if (const std::filesystem::path path = get_table_path(raw_directory, "node-feat");
      std::filesystem::exists(path)) {
    import_matrix(path, "features.npy");
  }
  write_default_features(node_count, context);
  if (const std::filesystem::path path = get_table_path(raw_directory, "edge-feat");
      std::filesystem::exists(path)) {
    MatrixWriter writer("edge_features.npy", context);
    writer.append_table(path);
    writer.finish_file(edge_count, edge_count_path);
  }
  return nodes;
}

NodeSet import_binary_arrays(const std::filesystem::path& raw_directory, ImportContext& context) {
  const std::filesystem::path data_path = raw_directory / "data.npz";
  const NpzFile data(data_path);
  if (!context.ignores_labels) {
    NpzFile(raw_directory / "node-label.npz").extract_member("node_label.npy", "labels.npy", context);
  }
  data.extract_member("num_nodes_list.npy", "num_nodes_list.npy", context);
  const NpyReader node_counts(context.output_directory / "num_nodes_list.npy");
  if (node_counts.get_row_count() * node_counts.get_column_count() != 1) {
    throw_error(ErrorCode::kInvalidArgument, "{} holds {} graphs, expected one", data_path.native(),
                node_counts.get_row_count());
  }
  const uint64_t node_count = node_counts.read_all_rows<int64_t>()[0];
  data.extract_member("edge_index.npy", "edge_index.npy", context);
  data.extract_member("node_feat.npy", "features.npy", context);
  check_row_count(data_path / "node_feat.npy",
                  NpyReader(context.output_directory / "features.npy").get_row_count(), node_count,
                  "num_nodes_list.npy");
  if (data.has_member("edge_feat.npy")) {
    data.extract_member("edge_feat.npy", "edge_features.npy", context);
  }
  const std::set<std::string> known_members = {"num_nodes_list.npy", "num_edges_list.npy", "edge_index.npy",
                                               "node_feat.npy", "edge_feat.npy"};
  std::ranges::copy_if(data.list_members(), std::back_inserter(context.findings.other_names),
                       [&](const std::string& member) { return !known_members.contains(member); });
  return make_node_set(node_count, data_path);
}

void add_unused_files(const std::filesystem::path& raw_directory, ImportFindings& findings) {
  const std::regex known_name(
      R"((edge|num-(node|edge)-list|(node|edge)-feat|node-label)\.csv(\.gz)?|(data|node-label)\.npz)");
  for (const std::filesystem::path& path : list_part_files(raw_directory)) {
    if (is_data_file(path) && !std::regex_match(path.filename().native(), known_name)) {
      findings.other_names.push_back(path.filename());
    }
  }
}

// Empty if the dataset has no split.
std::filesystem::path select_split_directory(const std::filesystem::path& parent, const std::string& name) {
  std::set<std::string> names;
  if (std::filesystem::is_directory(parent)) {
    for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(parent)) {
      if (entry.is_directory() && !entry.path().filename().native().starts_with('.')) {
        names.insert(entry.path().filename());
      }
    }
  }
  if (name.empty() ? names.size() > 1 : !names.contains(name)) {
    throw_error(ErrorCode::kInvalidArgument, "{} has the splits [{}]; select one with --ogb-split",
                parent.native(), fmt::join(names, ", "));
  }
  return names.empty() ? "" : parent / (name.empty() ? *names.begin() : name);
}

}  // namespace

void import_ogb_directory(const std::filesystem::path& directory, const std::string& split_name,
                          ImportContext& context) {
  if (!context.is_direction_stated) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: the files of an OGB dataset do not record whether an edge also stands for its reverse; "
                "pass --undirected or --directed (OGB's loader adds the reverse edges of ogbn-products and "
                "ogbn-proteins, and not those of ogbn-arxiv and ogbn-papers100M)",
                directory.native());
  }
  const std::filesystem::path split_directory = select_split_directory(directory / "split", split_name);
  const NodeSet nodes = std::filesystem::exists(directory / "raw" / "data.npz")
                            ? import_binary_arrays(directory / "raw", context)
                            : import_text_arrays(directory / "raw", context);
  add_unused_files(directory / "raw", context.findings);
  if (!split_directory.empty() && !context.ignores_labels) {
    if (const std::filesystem::path path = split_directory / "split_dict.pt";
        std::filesystem::exists(path) && !std::filesystem::exists(get_table_path(split_directory, "train"))) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} is a Python pickle; save its lists beside it as train.csv, valid.csv and test.csv, with "
          "one node index per line",
          path.native());
    }
    // The IDs are the rows of labels.npy, so prepare_dataset names an unlabeled node as the user does.
    SplitImporter splits(nodes, /*is_labeled=*/{}, context);
    for (const auto& [name, split] :
         {std::pair("train", Split::kTrain), std::pair("valid", Split::kValidation),
          std::pair("test", Split::kTest)}) {
      splits.read_table(open_id_list(get_table_path(split_directory, name), {.has_header = false}), split);
    }
    splits.write_index_files();
  }
}

}  // namespace halograph
