#include "cli/export/entry_replacement.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "checkpoint/file_system.h"
#include "common/files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStagingName = ".halograph-staging";
constexpr const char* kCurrentName = "current";

fs::path get_link_target(const fs::path& name) { return fs::path(kStagingName) / kCurrentName / name; }

bool is_staging_link(const fs::path& path) {
  return fs::is_symlink(path) && fs::read_symlink(path) == get_link_target(path.filename());
}

bool try_exchange_paths(const fs::path& first, const fs::path& second) {
  return ::renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE) == 0;
}

void exchange_paths(const fs::path& first, const fs::path& second) {
  if (!try_exchange_paths(first, second)) {
    throw_system_error("replace", first.native());
  }
}

bool can_exchange_links(const fs::path& scratch_directory) {
  const fs::path first = scratch_directory / "probe-0";
  const fs::path second = scratch_directory / "probe-1";
  return ::symlink("none", first.c_str()) == 0 && ::symlink("none", second.c_str()) == 0 &&
         try_exchange_paths(first, second);
}

// Moves `source` to `destination`, which is absent or a link to it.
void restore_entry(const fs::path& source, const fs::path& destination) {
  if (is_staging_link(destination)) {
    if (try_exchange_paths(source, destination)) {
      return;
    }
    fs::remove(destination);
  }
  if (has_directory_entry(destination)) {
    throw_error(ErrorCode::kConflict,
                "an interrupted command left {}, which belongs at {}; move one of the two away",
                source.native(), destination.native());
  }
  fs::rename(source, destination);
}

}  // namespace

bool has_directory_entry(const fs::path& path) { return fs::exists(fs::symlink_status(path)); }

EntryReplacement::EntryReplacement(fs::path directory, std::string marker_name)
    : directory_(std::move(directory)), marker_name_(std::move(marker_name)) {}

fs::path EntryReplacement::get_staging_directory() const { return directory_ / kStagingName; }

fs::path EntryReplacement::get_current_directory() const { return get_staging_directory() / kCurrentName; }

fs::path EntryReplacement::get_previous_directory() const { return get_staging_directory() / "previous"; }

void EntryReplacement::replace_entries(const fs::path& source, std::vector<std::string> removed_names) const {
  std::vector<std::string> names = std::move(removed_names);
  std::ranges::move(get_system_file_system().list_directory(source), std::back_inserter(names));
  std::ranges::partition(names, [&](const std::string& name) { return name == marker_name_; });

  const fs::path current = get_current_directory();
  const bool uses_links = can_exchange_links(get_staging_directory());
  fs::create_directory(current);
  for (const fs::path& directory : {source, get_staging_directory(), directory_}) {
    sync_directory(directory);
  }
  for (const std::string& name : names) {
    const bool exists = has_directory_entry(directory_ / name);
    if (uses_links && exists) {
      fs::create_symlink(get_link_target(name), current / name);
      exchange_paths(directory_ / name, current / name);
    } else if (uses_links) {
      fs::create_symlink(get_link_target(name), directory_ / name);
    } else if (exists) {
      fs::rename(directory_ / name, current / name);
    }
  }
  sync_directory(current);
  sync_directory(directory_);
  if (uses_links) {
    exchange_paths(current, source);
  } else {
    fs::rename(current, get_previous_directory());
    fs::rename(source, current);
  }
  sync_directory(get_staging_directory());
  finish_replacement();
}

bool EntryReplacement::is_unfinished() const {
  return fs::exists(get_current_directory()) || fs::exists(get_previous_directory());
}

void EntryReplacement::finish_replacement() const {
  if (!is_unfinished()) {
    return;
  }
  const fs::path current = get_current_directory();
  if (!fs::exists(current)) {
    fs::rename(get_previous_directory(), current);
  }
  std::vector<std::string> names = get_system_file_system().list_directory(current);
  std::erase_if(names, [&](const std::string& name) { return is_staging_link(current / name); });
  const bool has_marker = std::erase(names, marker_name_) > 0;
  for (const std::string& name : names) {
    restore_entry(current / name, directory_ / name);
  }
  if (has_marker) {
    sync_directory(directory_);
    restore_entry(current / marker_name_, directory_ / marker_name_);
  }
  for (const std::string& name : get_system_file_system().list_directory(directory_)) {
    if (is_staging_link(directory_ / name)) {
      fs::remove(directory_ / name);
    }
  }
  sync_directory(directory_);
  // In this order, because a previous directory without a current one is restored.
  fs::remove_all(get_previous_directory());
  sync_directory(get_staging_directory());
  fs::remove_all(current);
}

}  // namespace halograph
