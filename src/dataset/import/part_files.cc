#include "dataset/import/part_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <regex>
#include <set>

#include "common/error.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// A name such as _year=2024 is a partition.
bool is_hidden(const fs::path& path) {
  const std::string name = path.filename();
  return name.starts_with('.') || (name.starts_with('_') && name.find('=') == std::string::npos);
}

// Writers invent their own markers, so every hidden name is one unless it is known to be harmless.
bool is_write_marker(const std::string& name) {
  static const std::regex kHarmlessName(
      R"(_SUCCESS.*|_(common_)?metadata|\.(.*\.(crc|sw[a-p])|(_|git|~lock\.).*|keep|DS_Store|ipynb_checkpoints))");
  static const std::regex kTemporaryName(R"(.*\.(tmp|temp|inprogress|pending|partial|crdownload|_COPYING_))",
                                         std::regex::icase);
  return (is_hidden(name) || std::regex_match(name, kTemporaryName)) &&
         !std::regex_match(name, kHarmlessName);
}

// The file name with a placeholder for each UUID and each hexadecimal or decimal number.
std::string mask_part_name(const fs::path& path) {
  static const std::regex kVariablePart(R"([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{8,}|\d+)",
                                        std::regex::icase);
  return std::regex_replace(path.filename().native(), kVariablePart, "/");
}

// Whether `name` directly follows `previous_name` in a counter of letters, as xba follows xaz for split(1).
bool is_next_letter_name(std::string previous_name, const std::string& name) {
  auto letter = std::ranges::mismatch(previous_name, name).in1;
  if (letter == previous_name.end() || *letter < 'a' || *letter >= 'z') {
    return false;
  }
  ++*letter;
  for (++letter; letter != previous_name.end() && *letter == 'z'; ++letter) {
    *letter = 'a';
  }
  return previous_name == name;
}

// Beam and Hugging Face state the part count in each name, as in train-00001-of-00004.parquet.
void check_stated_part_counts(const fs::path& directory) {
  static const std::regex kShardName(R"((.*\D|)\d+-of-(\d{1,9}).*)");
  // Each file with its stated count, by the text before its number.
  std::map<std::string, std::map<fs::path, size_t>> groups;
  for (const fs::path& path : list_part_files(directory)) {
    const std::string name = path.filename();
    if (std::smatch match; std::regex_match(name, match, kShardName)) {
      groups[match[1]][path] = std::stoul(match[2]);
    }
  }
  for (const auto& [prefix, files] : groups) {
    for (const auto& [path, stated_count] : files) {
      if (stated_count != files.size()) {
        throw_error(ErrorCode::kInvalidArgument,
                    "{} is one of {} parts, but {} exist; write or copy the table again, or pass "
                    "--skip-part-checks if they are exactly its rows",
                    path.native(), stated_count, files.size());
      }
    }
  }
}

std::pair<dev_t, ino_t> get_file_identity(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    throw_system_error("stat", path.native());
  }
  return {status.st_dev, status.st_ino};
}

void check_no_foreign_file(const fs::path& directory, const std::function<bool(const fs::path&)>& has_rows) {
  std::vector<fs::path> paths = list_part_files(directory);
  std::erase_if(paths, [&](const fs::path& path) { return fs::is_directory(path) || !has_rows(path); });
  std::map<std::pair<dev_t, ino_t>, fs::path> paths_by_identity;
  for (size_t index = 0; index < paths.size(); ++index) {
    const fs::path& path = paths[index];
    if (const auto [entry, is_new] = paths_by_identity.emplace(get_file_identity(path), path); !is_new) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} and {} are the same file; remove one link, or pass --skip-part-checks to read it twice",
                  entry->second.native(), path.native());
    }
    if (index > 0 && mask_part_name(path) != mask_part_name(paths[index - 1]) &&
        !is_next_letter_name(paths[index - 1], path)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: the names {} and {} differ in more than their numbers, so one may be a copy or another "
          "table; move it out of the directory, or pass --skip-part-checks to read every file",
          directory.native(), paths[index - 1].filename().native(), path.filename().native());
    }
  }
}

}  // namespace

std::vector<fs::path> list_part_files(const fs::path& path) {
  if (!fs::is_directory(path)) {
    return {path};
  }
  std::vector<fs::path> paths(fs::directory_iterator(path), {});
  std::erase_if(paths, is_hidden);
  std::ranges::sort(paths,
                    [](auto& left, auto& right) { return ::strverscmp(left.c_str(), right.c_str()) < 0; });
  return paths;
}

void check_no_write_marker(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_write_marker(entry.path().filename())) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} may mark an unfinished or replaced write, so the part files may lack rows or hold old "
                  "ones; write the table again, or pass --skip-part-checks if they are exactly its rows",
                  entry.path().native());
    }
  }
}

void check_no_write_markers(std::span<const fs::path> directories) {
  // A table's partitions share their parent, which is listed only once.
  std::set<fs::path> marker_directories(directories.begin(), directories.end());
  for (const fs::path& directory : directories) {
    for (fs::path path = fs::canonical(directory); path.filename().native().find('=') != std::string::npos;) {
      path = path.parent_path();
      marker_directories.insert(path);
    }
  }
  std::ranges::for_each(marker_directories, check_no_write_marker);
}

void check_part_files(std::span<const fs::path> directories,
                      const std::function<bool(const fs::path&)>& has_rows) {
  check_no_write_markers(directories);
  for (const fs::path& directory : directories) {
    check_stated_part_counts(directory);
    check_no_foreign_file(directory, has_rows);
  }
}

}  // namespace halograph
