// A leader whose scripted workers hold copies of its metadata.
#pragma once

#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {

class HolderTest : public LeaderTest {
 protected:
  // The names are "a", "b" and so on.
  void start_machines(int machine_count) {
    for (int index = 0; index < machine_count; ++index) {
      start_workers({std::string(1, static_cast<char>('a' + index))});
    }
  }

  // The concatenated names.
  std::string get_holder_names() const {
    return fmt::format("{}", fmt::join(list_metadata_holders(state_) | std::views::keys, ""));
  }

  // Returns whether the change is confirmed.
  bool add_user(const std::string& name) {
    proto::UserRecord user;
    user.set_name(name);
    user.set_leader_term(state_.record.leader_term());
    put_user(state_, user);
    const uint64_t index = get_pending_index(state_);
    commit_changes();
    return is_index_confirmed(state_, index);
  }

  void reconnect_workers(std::initializer_list<std::string> names) {
    for (const std::string& name : names) {
      send_heartbeat(name);
    }
  }

  void remove_machine(const std::string& name) {
    stop_awaiting_holders(state_, name);
    if (const Worker* worker = find_worker(state_, name);
        worker != nullptr && worker->status != WorkerStatus::kLive) {
      unregister_worker(state_, name);
    }
    commit_changes();
  }

  void expect_current_copy(const std::string& name) {
    std::map<std::string, Bytes> contents = store_;
    contents.erase("header");
    contents.erase("header-checksum");
    EXPECT_TRUE(metadata_copies_[name] == contents) << name;
  }
};

}  // namespace halograph
