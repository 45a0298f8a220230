#include <map>

#include "common/error.h"
#include "dataset/import/formats.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/sparse_matrices.h"
#include "dataset/import/unused_input.h"
#include "dataset/input/layout_files.h"

namespace halograph {
namespace {

// The member's name in the NumPy layout, or an empty string. No other name from the archive becomes a path.
std::string get_output_name(const std::string& member) {
  static const std::map<std::string, std::string> kAliases = {{"edges.npy", "edge_index.npy"},
                                                              {"edge_weights.npy", "edge_weight.npy"},
                                                              {"edge_attr.npy", "edge_features.npy"},
                                                              {"edge_feat.npy", "edge_features.npy"},
                                                              {"edge_label.npy", "edge_labels.npy"},
                                                              {"sample_weight.npy", "sample_weights.npy"},
                                                              {"x.npy", "features.npy"},
                                                              {"feat.npy", "features.npy"},
                                                              {"node_feat.npy", "features.npy"},
                                                              {"node_features.npy", "features.npy"},
                                                              {"attr_matrix.npy", "features.npy"},
                                                              {"y.npy", "labels.npy"},
                                                              {"label.npy", "labels.npy"},
                                                              {"target.npy", "labels.npy"},
                                                              {"node_label.npy", "labels.npy"},
                                                              {"node_labels.npy", "labels.npy"},
                                                              {"train_masks.npy", "train_mask.npy"},
                                                              {"val_masks.npy", "val_mask.npy"},
                                                              {"test_masks.npy", "test_mask.npy"}};
  const auto alias = kAliases.find(member);
  return alias != kAliases.end() ? alias->second : is_layout_name(member) ? member : "";
}

// The prefix of the members of the sparse matrix `name`, or an empty string.
std::string find_matrix_prefix(const NpzFile& archive, const std::string& name) {
  for (const char* separator : {"_", "_matrix."}) {
    if (archive.has_member(name + separator + "indptr.npy")) {
      return name + separator;
    }
  }
  return "";
}

}  // namespace

void import_npz_file(const std::filesystem::path& path, ImportContext& context) {
  const NpzFile archive(path);
  context.findings.pair_source = path;
  std::map<std::string, std::string> members_by_output;
  std::vector<std::string> members = archive.list_members();
  const auto claim_matrix = [&](const char* name, const char* output_name) {
    std::string prefix = find_matrix_prefix(archive, name);
    if (!prefix.empty()) {
      members_by_output.emplace(output_name, prefix);
      for (const char* component : {"data", "indices", "indptr", "shape", "format"}) {
        std::erase(members, prefix + component + ".npy");
      }
    }
    return prefix;
  };
  const std::string adjacency_prefix = claim_matrix("adj", "edge_index.npy");
  const std::string feature_prefix = claim_matrix("attr", "features.npy");
  for (const std::string& member : members) {
    const std::string output_name = get_output_name(member);
    if (output_name.empty()) {
      context.findings.other_names.push_back(member);
    } else if (const auto [entry, is_new] = members_by_output.emplace(output_name, member); !is_new) {
      throw_error(ErrorCode::kInvalidArgument, "{} has both {} and {}; keep one", path.native(),
                  entry->second, member);
    }
  }
  // extract_member reports a required member that is absent.
  if (adjacency_prefix.empty()) {
    members_by_output.emplace("edge_index.npy", "edge_index.npy");
    if (!context.has_series && !archive.has_member(kSeriesInputName)) {
      members_by_output.emplace("features.npy", "features.npy");
    }
  }
  uint64_t node_count = 0;
  for (const auto& [output_name, member] : members_by_output) {
    if (member == adjacency_prefix) {
      node_count = import_sparse_adjacency(archive, member, context);
    } else if (member == feature_prefix) {
      import_sparse_features(archive, member, context);
    } else {
      archive.extract_member(member, output_name, context);
    }
  }
  if (node_count > 0) {
    write_default_features(node_count, context);
    check_row_count(path / "features", NpyReader(context.output_directory / "features.npy").get_row_count(),
                    node_count, adjacency_prefix + "shape");
  }
}

}  // namespace halograph
