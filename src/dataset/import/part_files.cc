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

// Writers invent their own markers, so every hidden name is one unless it is known to be harmless.
bool is_write_marker(const std::string& name) {
  static const std::regex kHarmlessName(
      R"(_SUCCESS.*|_(common_)?metadata|\..*\.(crc|sw[a-p])|\.(_|git|~lock\.).*|\.DS_Store|\.ipynb_checkpoints)");
  static const std::regex kMarkerName(
      R"([._].*|.*\.(tmp|temp|inprogress|pending|partial|crdownload|_COPYING_))", std::regex::icase);
  return std::regex_match(name, kMarkerName) && !std::regex_match(name, kHarmlessName);
}

// The file name with a placeholder for each UUID, hash and number.
std::string mask_part_name(const fs::path& path) {
  static const std::regex kVariablePart(R"([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{16,}|\d+)",
                                        std::regex::icase);
  return std::regex_replace(path.filename().native(), kVariablePart, "/");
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
  for (const fs::path& path : paths) {
    if (const auto [entry, is_new] = paths_by_identity.emplace(get_file_identity(path), path); !is_new) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} and {} are the same file; remove one link, or pass --skip-part-checks to read it twice",
                  entry->second.native(), path.native());
    }
    if (mask_part_name(path) != mask_part_name(paths[0])) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: the names {} and {} differ in more than their numbers, so one may be a copy or another "
          "table; move it out of the directory, or pass --skip-part-checks to read every file",
          directory.native(), paths[0].filename().native(), path.filename().native());
    }
  }
}

}  // namespace

std::vector<fs::path> list_part_files(const fs::path& path) {
  if (!fs::is_directory(path)) {
    return {path};
  }
  std::vector<fs::path> paths(fs::directory_iterator(path), {});
  std::erase_if(paths, [](auto& part) { return part.filename().native().find_first_of("._") == 0; });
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

void check_part_files(std::span<const fs::path> directories,
                      const std::function<bool(const fs::path&)>& has_rows) {
  // A table's partitions share their parent, which is listed only once.
  std::set<fs::path> marker_directories(directories.begin(), directories.end());
  for (const fs::path& directory : directories) {
    for (fs::path path = fs::canonical(directory); path.filename().native().find('=') != std::string::npos;) {
      path = path.parent_path();
      marker_directories.insert(path);
    }
  }
  std::ranges::for_each(marker_directories, check_no_write_marker);
  for (const fs::path& directory : directories) {
    check_no_foreign_file(directory, has_rows);
  }
}

}  // namespace halograph
