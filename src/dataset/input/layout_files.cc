#include "dataset/input/layout_files.h"

#include <regex>
#include <vector>

namespace halograph {
namespace {

namespace fs = std::filesystem;

bool matches_file_name(const std::string& name, const std::regex& pattern) {
  constexpr size_t kMaxNameBytes = 64;
  return name.size() <= kMaxNameBytes && std::regex_match(name, pattern);
}

}  // namespace

bool is_layout_name(const std::string& name) {
  static const std::regex kGraphName(R"((edge_index|edge_weight|(edge_)?features)\.npy|node_ids\.txt)");
  return matches_file_name(name, kGraphName) || is_target_file_name(name);
}

bool is_target_file_name(const std::string& name) {
  static const std::regex kTargetName(
      R"(((edge_)?labels|edge_label_(index|features)|sample_weights)\.npy|label_names\.txt|)"
      R"((series(_node_index)?|timestamps)\.npy|(series_node_ids|channel_names)\.txt)");
  return matches_file_name(name, kTargetName) || is_split_file_name(name);
}

bool is_split_file_name(const std::string& name) {
  static const std::regex kSplitName(R"((train|val|valid|validation|test)_(index|idx|mask)\.npy)");
  return matches_file_name(name, kSplitName);
}

bool has_pair_files(const fs::path& directory) {
  return fs::exists(directory / kPairIndexInputName) || fs::exists(directory / kPairLabelsInputName);
}

void link_layout_files(const fs::path& directory, const fs::path& output_directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_layout_name(entry.path().filename())) {
      fs::create_symlink(fs::absolute(entry.path()), output_directory / entry.path().filename());
    }
  }
}

void link_files(const fs::path& directory, std::initializer_list<const char*> names,
                const fs::path& output_directory) {
  for (const char* name : names) {
    if (fs::exists(directory / name)) {
      fs::create_symlink(fs::absolute(directory / name), output_directory / name);
    }
  }
}

void remove_target_files(const fs::path& directory) {
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(directory), {})) {
    if (is_target_file_name(path.filename())) {
      fs::remove(path);
    }
  }
}

void link_graph_files(const fs::path& directory, const fs::path& output_directory) {
  if (directory != output_directory) {
    link_layout_files(directory, output_directory);
  }
  remove_target_files(output_directory);
}

}  // namespace halograph
