#include "dataset/import/table_discovery.h"

#include <algorithm>
#include <cstring>
#include <regex>
#include <set>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/import/unused_input.h"

namespace halograph {
namespace {

struct FileRole {
  std::string_view flag;
  std::filesystem::path TableOptions::* member;
  // Matches the end of the file name with or without its extension, in lower case.
  std::string_view name_pattern;
};

// A file gets the first role that matches, so "edge_features" is no table of node features, and "train_nodes"
// no table of nodes.
constexpr FileRole kFileRoles[] = {
    {"--edges", &TableOptions::edges_file, "edges?|edge[-_ ]?(list|index)|links?|adj(acency)?|mtx"},
    {"", nullptr, "edge.*"},
    {"--train-ids", &TableOptions::train_ids_file, "train([-_ ]?(ids?|idx|index|nodes))?|train_mask.npy"},
    {"--valid-ids", &TableOptions::validation_ids_file,
     "val(id|idation)?([-_ ]?(ids?|idx|index|nodes))?|val(id)?_mask.npy"},
    {"--test-ids", &TableOptions::test_ids_file, "test([-_ ]?(ids?|idx|index|nodes))?|test_mask.npy"},
    {"--nodes", &TableOptions::nodes_file, "nodes?|node[-_ ]?list|vertices"},
    {"--features", &TableOptions::features_file, "features?|feats?"},
    {"--labels", &TableOptions::labels_file, "labels?|targets?|classes"},
    {"--splits", &TableOptions::splits_file, "splits?"},
};

const FileRole* find_file_role(const std::string& name) {
  const auto* role = std::ranges::find_if(kFileRoles, [&](const FileRole& candidate) {
    return std::regex_search(
        name, std::regex(
                  fmt::format(R"((^|[-_. ])({})(\.(csv|tsv|txt|np[yz]))?(\.gz)?$)", candidate.name_pattern)));
  });
  return role == std::end(kFileRoles) || role->member == nullptr ? nullptr : role;
}

bool is_selected_file(const std::filesystem::path& path, const TableOptions& options) {
  return std::ranges::any_of(kFileRoles, [&](const FileRole& role) {
    std::error_code ignored_error;
    return role.member != nullptr && std::filesystem::equivalent(path, options.*role.member, ignored_error);
  });
}

bool has_part_name(const std::filesystem::path& path) {
  static const std::regex kPattern(R"(^part[-_.]?\d|\.part$)");
  return std::regex_search(path.filename().native(), kPattern);
}

bool has_part_files(const std::filesystem::path& directory) {
  const std::vector<std::filesystem::path> paths = list_part_files(directory);
  return !paths.empty() && has_part_name(paths[0]);
}

// Whether the names of the files in `directory` differ only in their numbers, as data_0.csv and data_1.csv
// do.
bool has_numbered_tables(const std::filesystem::path& directory) {
  const std::regex number(R"(\d+)");
  std::set<std::string> patterns;
  for (const std::filesystem::path& path : list_part_files(directory)) {
    patterns.insert(std::regex_replace(path.filename().native(), number, "0"));
  }
  return patterns.size() == 1 &&
         std::regex_search(*patterns.begin(), std::regex(R"(0.*\.(csv|tsv|txt)(\.gz)?$)"));
}

void discover_table_files(const std::filesystem::path& directory, TableOptions& options,
                          std::vector<std::string>& other_names) {
  const TableOptions user_options = options;
  for (const std::filesystem::path& path : list_part_files(directory)) {
    const std::string name = convert_to_lower_case(path.filename().native());
    if (is_selected_file(path, user_options)) {
      continue;
    }
    const FileRole* role = find_file_role(name);
    if (role == nullptr || !(user_options.*role->member).empty() ||
        !(path.has_extension() || has_part_files(path) ||
          // Numbered splits are alternatives, not parts.
          (role->member != &TableOptions::splits_file && has_numbered_tables(path)))) {
      other_names.insert(other_names.end(), role != nullptr || is_data_file(path) ? 1 : 0, path.filename());
    } else if ((options.*role->member).empty()) {
      options.*role->member = path;
    } else {
      throw_error(ErrorCode::kInvalidArgument, "{} and {} are ambiguous; select one with {}",
                  (options.*role->member).native(), path.native(), role->flag);
    }
  }
}

}  // namespace

void select_table_files(const std::filesystem::path& input, TableOptions& options, ImportContext& context) {
  if (std::filesystem::is_directory(input) && !has_part_files(input)) {
    discover_table_files(input, options, context.findings.other_names);
  } else if (!std::exchange(options.edges_file, input).empty()) {
    throw_error(ErrorCode::kInvalidArgument, "the input {} is the edge list, so --edges is not allowed",
                input.native());
  }
  if (options.edges_file.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has no graph: expected edge_index.npy (NumPy layout), raw/ (OGB), metadata.json (DGL) or "
                "an edge list such as edges.csv; select an edge list of another name with --edges",
                input.native());
  }
}

std::vector<std::filesystem::path> list_part_files(const std::filesystem::path& path) {
  if (!std::filesystem::is_directory(path)) {
    return {path};
  }
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(path), {});
  std::erase_if(paths, [](auto& part) { return part.filename().native().find_first_of("._") == 0; });
  std::ranges::sort(paths,
                    [](auto& left, auto& right) { return ::strverscmp(left.c_str(), right.c_str()) < 0; });
  return paths;
}

std::vector<std::filesystem::path> list_foreign_files(std::vector<std::filesystem::path> paths) {
  // That of a rotated log, such as edges.csv.1, which is another part.
  static const std::regex kNumberSuffix(R"(\.[-\d]+(\.gz)?)");
  const std::set<std::string> path_texts(paths.begin(), paths.end());
  const bool has_part_names = std::ranges::any_of(paths, has_part_name);
  const auto is_backup = [&](const std::string& text) {
    for (size_t index = text.find_first_of(".~"); index != std::string::npos;
         index = text.find_first_of(".~", index + 1)) {
      if (path_texts.contains(text.substr(0, index)) &&
          (has_part_names || !std::regex_match(text.substr(index), kNumberSuffix))) {
        return true;
      }
    }
    // File managers name a copy "part-1(1).csv" or "part-1 copy".
    static const std::regex kCopySuffix(R"([ (][^/.]*(?=(\.[^/]*)?$))");
    const std::string original = std::regex_replace(text, kCopySuffix, "");
    return has_part_names && original != text && path_texts.contains(original);
  };
  std::erase_if(paths,
                [&](const auto& path) { return has_part_name(path) == has_part_names && !is_backup(path); });
  return paths;
}

}  // namespace halograph
