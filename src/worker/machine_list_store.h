// Keeps the leader's latest MachineList across restarts of the worker.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "checkpoint/file_system.h"
#include "common/background_loop.h"
#include "control.pb.h"

namespace halograph {

// Of a MachineListStore, in the worker's directory.
constexpr std::string_view kMachineListDirectoryName = "cluster";

// The stored list with the highest version, or one of version 0.
proto::MachineList read_latest_list(FileSystem& file_system, const std::filesystem::path& directory);

// Thread-safe; only the constructor blocks. The list is a piece file in `directory`, which is written in the
// background until that succeeds, and `notify_write` is then called. The references must outlive the store.
class MachineListStore {
 public:
  MachineListStore(
      Runtime& runtime, FileSystem& file_system, std::filesystem::path directory,
      std::function<void()> notify_write = [] {});

  void set_list(const proto::MachineList& list);

  // Version 0 without a list. While its file is unreadable, a list has only the version in the file's name.
  proto::MachineList get_list(bool includes_machines) const;

 private:
  // Throws while the file is unreadable and set_list has not replaced it.
  void retry_failed_read();
  Instant write_list();

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::function<void()> notify_write_;
  mutable std::mutex mutex_;
  proto::MachineList list_;
  uint64_t written_version_ = 0;  // as in proto::MachineList
  bool is_unreadable_ = false;
  uint64_t change_count_ = 0;
  uint64_t written_change_count_ = 0;  // used by loop_ only
  BackgroundLoop loop_;
};

}  // namespace halograph
