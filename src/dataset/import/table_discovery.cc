#include "dataset/import/table_discovery.h"

#include <algorithm>
#include <regex>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/import/part_files.h"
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
  std::error_code ignored_error;
  return std::filesystem::equivalent(path, options.pairs_file, ignored_error) ||
         std::ranges::any_of(kFileRoles, [&](const FileRole& role) {
           return role.member != nullptr &&
                  std::filesystem::equivalent(path, options.*role.member, ignored_error);
         });
}

bool has_matching_file(const std::filesystem::path& directory, const std::regex& pattern) {
  return std::ranges::any_of(list_part_files(directory), [&](const std::filesystem::path& path) {
    return std::regex_search(path.filename().native(), pattern);
  });
}

bool has_part_files(const std::filesystem::path& directory) {
  return has_matching_file(directory, std::regex(R"(^part[-_.]?\d|\d\.part$)"));
}

// Whether `directory` has a file such as data_0.csv.
bool has_numbered_tables(const std::filesystem::path& directory) {
  return has_matching_file(directory, std::regex(R"(\d.*\.(csv|tsv|txt)(\.gz)?$)"));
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
    const bool has_open_role = role != nullptr && (user_options.*role->member).empty();
    // A writer may not have committed any part yet.
    if (has_open_role && !options.skips_part_checks && list_part_files(path).empty()) {
      check_no_write_marker(path);
    }
    if (!has_open_role || !(path.has_extension() || has_part_files(path) ||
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

// Whether `directory` holds the part files of the edges, as opposed to one table for each role.
bool is_edge_part_directory(const std::filesystem::path& directory, const TableOptions& options) {
  const auto is_edge_table = [](const std::filesystem::path& path) {
    const FileRole* role = find_file_role(convert_to_lower_case(path.filename().native()));
    return role != nullptr && role->member == &TableOptions::edges_file &&
           (std::filesystem::is_directory(path) || !has_part_files(path));
  };
  return options.edges_file.empty() && has_part_files(directory) &&
         std::ranges::none_of(list_part_files(directory), is_edge_table);
}

}  // namespace

void select_table_files(const std::filesystem::path& input, TableOptions& options, ImportContext& context) {
  if (std::filesystem::is_directory(input) && !is_edge_part_directory(input, options)) {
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

}  // namespace halograph
