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
    give_up_machine(state_, name);
    if (const Worker* worker = find_worker(state_, name);
        worker != nullptr && worker->status != WorkerStatus::kLive) {
      unregister_worker(state_, name);
    }
    commit_changes();
  }

  // As with a wall clock, the term exceeds every lost one.
  void restart_on_store(std::map<std::string, Bytes> store) {
    const uint64_t term = state_.record.leader_term() + 10;
    store_ = std::move(store);
    start_term(/*is_store_continuous=*/false);
    change_record(state_).set_leader_term(term);
    state_.rollback_guard.start_time -= get_timeouts(state_).failure;
  }

  // Each part has one entry.
  void send_copy_part(const std::string& name, size_t index) {
    const std::map<std::string, Bytes>& copy = metadata_copies_.at(name);
    const proto::MetadataStatus& status = heartbeats_.at(name).metadata_status();
    proto::Heartbeat heartbeat;
    heartbeat.set_highest_leader_term(state_.record.leader_term());
    proto::MetadataPart& part = *heartbeat.mutable_metadata_part();
    part.set_index(index);
    *part.mutable_position() = status.position();
    const auto& [key, value] = *std::next(copy.begin(), static_cast<ptrdiff_t>(index));
    part.mutable_update()->add_entries()->set_key(key);
    part.mutable_update()->mutable_entries(0)->set_value(value);
    if (index + 1 == copy.size()) {
      *part.mutable_update()->mutable_header() = status.copy_header();
    }
    apply_metadata_report(state_, state_.workers.at(name), heartbeat);
  }

  // Returns whether the leader has accepted the copy.
  bool send_later_copy() {
    const Worker* holder = find_later_copy_holder(state_);
    check_invariant(holder != nullptr && state_.rollback_guard.is_active, "the guard has found a later copy");
    for (size_t index = 0; index < metadata_copies_.at(holder->info.name()).size(); ++index) {
      send_copy_part(holder->info.name(), index);
    }
    return state_.rollback_guard.later_copy.header.has_value();
  }

  std::vector<std::vector<MetadataWrite>> make_later_copy_writes() {
    check_invariant(send_later_copy(), "the leader has accepted the copy");
    return make_adoption_writes(state_, state_.rollback_guard.later_copy);
  }

  void adopt_later_copy() {
    commit_transactions(make_later_copy_writes());
    restart_on_store(store_);
  }

  void expect_current_copy(const std::string& name) {
    std::map<std::string, Bytes> contents = store_;
    contents.erase("header");
    contents.erase("header-checksum");
    EXPECT_TRUE(metadata_copies_[name] == contents) << name;
  }
};

}  // namespace halograph
