// Replaces several entries of a directory at once, and leaves its other entries alone.
//
// Each entry is first exchanged with a symbolic link to its new location in STAGING/current, which changes
// nothing that a reader sees. One exchange of that directory then commits all new entries, and each replaces
// its link. On a file system without RENAME_EXCHANGE or symbolic links, such as NFS, the entries move without
// links. The marker then leaves first and arrives last, so a directory that has it is complete.
//
// The caller holds the DirectoryLock of the staging directory.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace halograph {

class EntryReplacement {
 public:
  EntryReplacement(std::filesystem::path directory, std::string marker_name);

  std::filesystem::path get_staging_directory() const;

  // Moves the entries of `source`, a subdirectory of the staging directory, into the directory, and removes
  // `removed_names` from it. The old entries end up in the staging directory.
  void replace_entries(const std::filesystem::path& source, std::vector<std::string> removed_names) const;

  // Whether a replacement has begun and not ended. Needs no lock.
  bool is_unfinished() const;

  // After replace_entries has ended at any point, leaves all old entries or all new ones, and no link. Only
  // then may the staging directory be emptied.
  void finish_replacement() const;

 private:
  std::filesystem::path get_current_directory() const;
  std::filesystem::path get_previous_directory() const;

  std::filesystem::path directory_;
  std::string marker_name_;
};

// Unlike std::filesystem::exists, it is true for a dangling symbolic link.
bool has_directory_entry(const std::filesystem::path& path);

}  // namespace halograph
