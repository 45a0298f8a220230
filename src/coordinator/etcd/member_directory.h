// What a supervised etcd member has on disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "coordinator/etcd/raft_log.h"

namespace halograph {

// etcd member IDs, of voters and learners, by coordinator name.
using MemberIds = std::map<std::string, uint64_t>;

class MemberDirectory {
 public:
  // Creates `path` if it is missing.
  explicit MemberDirectory(const std::filesystem::path& path);

  // etcd's --data-dir.
  std::filesystem::path get_data_path() const { return current_path_ / "data"; }

  // The member must not be running.
  MemberLog read_log() const { return read_raft_log(get_data_path()); }

  // Empty if none were written, or if the file is damaged.
  MemberIds read_member_ids() const;
  void write_member_ids(const MemberIds& member_ids) const;

  // Whether etcd is about to fail for lack of space, and whether a new member would be well clear of that.
  bool is_disk_full() const;
  bool has_space_for_new_member() const;
  // Whether the disk would not be full with `byte_count` more.
  bool has_space_for_bytes(uint64_t byte_count) const;
  // The error of creating and removing an entry in the directory, if any.
  std::error_code probe_write_access() const;

  // Set from before a learner's contents are discarded until after its promotion. It outlasts
  // discard_contents.
  bool has_learner_mark() const;
  void set_learner_mark(bool is_learner) const;

  // Empties the directory in one atomic step.
  void discard_contents() const;

 private:
  std::filesystem::path current_path_;
};

}  // namespace halograph
