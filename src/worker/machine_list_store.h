// Keeps the leader's latest MachineList across restarts of the worker.
#pragma once

#include <filesystem>
#include <mutex>

#include "checkpoint/file_system.h"
#include "common/background_loop.h"
#include "control.pb.h"

namespace halograph {

// Thread-safe; only the constructor blocks. The list is a piece file in `directory`, which is written in the
// background until that succeeds. The references must outlive the store.
class MachineListStore {
 public:
  MachineListStore(Runtime& runtime, FileSystem& file_system, std::filesystem::path directory);

  void set_list(const proto::MachineList& list);

  // Version 0 without a list.
  proto::MachineList get_list(bool includes_machines) const;

 private:
  Instant write_list();

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  mutable std::mutex mutex_;
  proto::MachineList list_;
  uint64_t change_count_ = 0;
  uint64_t written_change_count_ = 0;  // used by loop_ only
  BackgroundLoop loop_;
};

}  // namespace halograph
