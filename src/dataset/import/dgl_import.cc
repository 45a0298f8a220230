#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "common/error.h"
#include "common/json_parser.h"
#include "dataset/import/edge_writer.h"
#include "dataset/import/formats.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/unused_input.h"

namespace halograph {
namespace {

using nlohmann::json;

struct ChunkList {
  bool is_text = false;
  std::optional<char> delimiter;
  std::vector<std::filesystem::path> paths;
};

// An array of node_data or edge_data that has a file in the NumPy layout.
struct DataRole {
  std::string_view output_name;
  std::vector<std::string> default_names;
};

class DglImporter {
 public:
  DglImporter(std::filesystem::path metadata_path, ImportContext& context)
      : metadata_path_(std::move(metadata_path)),
        metadata_(parse_json(read_file(metadata_path_), metadata_path_.native())),
        context_(context) {}

  void import_graph() const {
    const std::string node_type = get_only_type("node_type");
    const std::string edge_type = get_only_type("edge_type");
    const uint64_t node_count = sum_counts("num_nodes");
    const uint64_t edge_count = sum_counts("num_edges");
    import_edges(read_chunk_list(metadata_.at("edges").at(edge_type)), node_count, edge_count);
    import_data("edge_data", edge_type, edge_count,
                {{"edge_weight.npy", {"weight", "edge_weight", "w"}},
                 {"edge_features.npy", {"feat", "feats", "feature", "features", "edge_attr"}}});
    import_data("node_data", node_type, node_count,
                {{"features.npy", {"feat", "feats", "feature", "features", "x"}},
                 {"labels.npy", {"label", "labels", "y"}},
                 {"train_mask.npy", {"train_mask"}},
                 {"valid_mask.npy", {"val_mask", "valid_mask"}},
                 {"test_mask.npy", {"test_mask"}}});
    write_default_features(node_count, context_);
  }

 private:
  std::string get_only_type(const std::string& key) const {
    const auto types = metadata_.at(key).get<std::vector<std::string>>();
    if (types.size() != 1) {
      throw_error(ErrorCode::kInvalidArgument, "{}: {} is [{}]; only graphs with one type are supported",
                  metadata_path_.native(), key, fmt::join(types, ", "));
    }
    return types[0];
  }

  // DGL writes either a count per chunk or a count per type.
  uint64_t sum_counts(const std::string& prefix) const {
    const std::string key = prefix + (metadata_.contains(prefix + "_per_type") ? "_per_type" : "_per_chunk");
    uint64_t total = 0;
    // Iteration over a number visits that number.
    for (const json& count : metadata_.at(key).at(0)) {
      if (!count.is_number_unsigned()) {
        throw_error(ErrorCode::kInvalidArgument, "{}: {} must hold non-negative integers",
                    metadata_path_.native(), key);
      }
      total += count.get<uint64_t>();
    }
    return total;
  }

  ChunkList read_chunk_list(const json& entry) const {
    const auto format = entry.at("format").at("name").get<std::string>();
    if (format != "csv" && format != "numpy") {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: the chunk format \"{}\" is not supported, only csv and numpy; import Parquet chunks with "
          "prepare_dgl_chunks of the halograph Python package",
          metadata_path_.native(), format);
    }
    ChunkList chunks{.is_text = format == "csv"};
    if (const std::string delimiter = entry.at("format").value("delimiter", ""); delimiter.size() == 1) {
      chunks.delimiter = delimiter[0];
    }
    std::set<std::filesystem::path> listed_paths;
    for (const json& path : entry.at("data")) {
      chunks.paths.push_back(metadata_path_.parent_path() / path.get<std::string>());
      if (!listed_paths.insert(std::filesystem::absolute(chunks.paths.back()).lexically_normal()).second) {
        throw_error(ErrorCode::kInvalidArgument, "{}: a \"data\" list has {} twice; list each chunk once",
                    metadata_path_.native(), path.dump());
      }
    }
    if (chunks.paths.empty()) {
      throw_error(ErrorCode::kInvalidArgument, "{}: a \"data\" list has no files", metadata_path_.native());
    }
    return chunks;
  }

  void import_edges(const ChunkList& chunks, uint64_t node_count, uint64_t edge_count) const {
    const NodeDictionary nodes = NodeDictionary::make_range(node_count);
    EdgeWriter writer(nodes,
                      fmt::format("the range [0, {}) that {} states", node_count, metadata_path_.native()),
                      context_);
    for (const std::filesystem::path& path : chunks.paths) {
      chunks.is_text ? writer.append_table(open_edge_pairs(path, chunks.delimiter))
                     : writer.append_array(path);
    }
    check_row_count(chunks.paths.back(), writer.get_edge_count(), edge_count, metadata_path_);
    writer.finish_files();
  }

  void import_data(const std::string& key, const std::string& type, uint64_t row_count,
                   const std::vector<DataRole>& roles) const {
    const json arrays_by_type = metadata_.value(key, json());
    for (const auto& item : arrays_by_type.items()) {
      if (item.key() != type && !item.value().empty()) {
        throw_error(ErrorCode::kInvalidArgument, "{}: {} has the type {:?}, expected {:?}",
                    metadata_path_.native(), key, item.key(), type);
      }
    }
    if (!arrays_by_type.contains(type)) {
      return;
    }
    for (const auto& [name, entry] : arrays_by_type[type].items()) {
      const auto role = std::ranges::find_if(roles, [&array_name = name](const DataRole& candidate) {
        return std::ranges::count(candidate.default_names, array_name) > 0;
      });
      if (role == roles.end()) {
        context_.findings.other_names.push_back(name);
        continue;
      }
      if (std::filesystem::exists(context_.output_directory / role->output_name)) {
        throw_error(ErrorCode::kInvalidArgument, "{}: {} has several of [{}]; keep one",
                    metadata_path_.native(), key, fmt::join(role->default_names, ", "));
      }
      const ChunkList chunks = read_chunk_list(entry);
      MatrixWriter writer(role->output_name, context_);
      for (const std::filesystem::path& path : chunks.paths) {
        chunks.is_text ? writer.append_table(path, chunks.delimiter) : writer.append_array(path);
      }
      writer.finish_file(row_count, metadata_path_);
    }
  }

  std::filesystem::path metadata_path_;
  json metadata_;
  ImportContext& context_;
};

}  // namespace

void import_dgl_chunks(const std::filesystem::path& metadata_path, ImportContext& context) {
  try {
    DglImporter(metadata_path, context).import_graph();
  } catch (const json::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "{} is not the metadata of DGL's chunked format: {}",
                metadata_path.native(), error.what());
  }
}

}  // namespace halograph
