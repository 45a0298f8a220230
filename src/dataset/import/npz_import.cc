#include <fmt/ranges.h>

#include <map>

#include "common/error.h"
#include "dataset/import/formats.h"
#include "dataset/import/npz_file.h"

namespace halograph {

void import_npz_file(const std::filesystem::path& path, ImportContext& context) {
  // Only these constants become file names, never a name from the archive.
  static const std::map<std::string, std::string> kOutputNames = {
      {"edge_index.npy", "edge_index.npy"},
      {"edge_weight.npy", "edge_weight.npy"},
      {"features.npy", "features.npy"},
      {"x.npy", "features.npy"},
      {"labels.npy", "labels.npy"},
      {"y.npy", "labels.npy"},
      {"train_index.npy", "train_index.npy"},
      {"valid_index.npy", "valid_index.npy"},
      {"val_index.npy", "valid_index.npy"},
      {"test_index.npy", "test_index.npy"},
      {"train_mask.npy", "train_mask.npy"},
      {"valid_mask.npy", "valid_mask.npy"},
      {"val_mask.npy", "valid_mask.npy"},
      {"test_mask.npy", "test_mask.npy"},
      {"node_ids.txt", "node_ids.txt"},
      {"label_names.txt", "label_names.txt"}};
  const NpzFile archive(path);
  std::map<std::string, std::string> members_by_output;
  std::vector<std::string> unused_members;
  for (const std::string& member : archive.list_members()) {
    const auto output_name = kOutputNames.find(member);
    if (output_name == kOutputNames.end()) {
      unused_members.push_back(member);
    } else if (const auto [entry, is_new] = members_by_output.emplace(output_name->second, member); !is_new) {
      throw_error(ErrorCode::kInvalidArgument, "{} has both {} and {}; keep one", path.native(), entry->second,
                  member);
    }
  }
  // extract_member reports a required member that is absent.
  for (const char* name : {"edge_index.npy", "features.npy"}) {
    members_by_output.emplace(name, name);
  }
  for (const auto& [output_name, member] : members_by_output) {
    archive.extract_member(member, output_name, context);
  }
  if (!unused_members.empty()) {
    context.notes.push_back(fmt::format("{}: unused members: {}.", path.native(), fmt::join(unused_members, ", ")));
  }
}

}  // namespace halograph
