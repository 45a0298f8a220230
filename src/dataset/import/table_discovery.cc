#include "dataset/import/table_discovery.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <set>

#include "common/error.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

struct FileRole {
  std::string_view flag;
  std::filesystem::path TableOptions::* member;
  // Matches the end of the file name without its extensions, in lower case.
  std::string_view name_pattern;
};

// A file gets the first role that matches, so "edge_features" is no table of node features, and "train_nodes"
// no table of nodes.
constexpr FileRole kFileRoles[] = {
    {"--edges", &TableOptions::edges_file, "edges?|edge[-_ ]?(list|index)|links"},
    {"", nullptr, "edge.*"},
    {"--train-ids", &TableOptions::train_ids_file, "train([-_ ]?(ids?|idx|index|nodes))?"},
    {"--valid-ids", &TableOptions::validation_ids_file, "val(id|idation)?([-_ ]?(ids?|idx|index|nodes))?"},
    {"--test-ids", &TableOptions::test_ids_file, "test([-_ ]?(ids?|idx|index|nodes))?"},
    {"--nodes", &TableOptions::nodes_file, "nodes?|node[-_ ]?list|vertices"},
    {"--features", &TableOptions::features_file, "features?|feats?"},
    {"--labels", &TableOptions::labels_file, "labels?|targets?|classes"},
    {"--splits", &TableOptions::splits_file, "splits?"},
};

const FileRole* find_file_role(const std::string& stem) {
  const auto* role = std::ranges::find_if(kFileRoles, [&](const FileRole& candidate) {
    return std::regex_search(stem, std::regex(fmt::format("(^|[-_. ])({})$", candidate.name_pattern)));
  });
  return role == std::end(kFileRoles) || role->member == nullptr ? nullptr : role;
}

bool is_selected_file(const std::filesystem::path& path, const TableOptions& options) {
  return std::ranges::any_of(kFileRoles, [&](const FileRole& role) {
    std::error_code ignored_error;
    return role.member != nullptr && std::filesystem::equivalent(path, options.*role.member, ignored_error);
  });
}

}  // namespace

void discover_table_files(const std::filesystem::path& directory, TableOptions& options,
                          ImportContext& context) {
  const TableOptions user_options = options;
  const std::regex table_name(R"(([^.].*)\.(csv|tsv|txt)(\.gz)?)");
  const std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(directory), {});
  for (const std::filesystem::path& path : paths) {
    const std::string name = convert_to_lower_case(path.filename().native());
    std::smatch match;
    if (!std::regex_match(name, match, table_name) || is_selected_file(path, user_options)) {
      continue;
    }
    const FileRole* role = find_file_role(match[1]);
    if (role == nullptr || !(user_options.*role->member).empty()) {
      context.findings.other_names.push_back(path.filename());
    } else if ((options.*role->member).empty()) {
      options.*role->member = path;
    } else {
      throw_error(ErrorCode::kInvalidArgument, "{} and {} are ambiguous; select one with {}",
                  (options.*role->member).native(), path.native(), role->flag);
    }
  }
  if (!context.findings.other_names.empty()) {
    context.findings.notes.push_back(fmt::format("{}: unused files: {}.", directory.native(),
                                                 fmt::join(context.findings.other_names, ", ")));
  }
}

}  // namespace halograph
