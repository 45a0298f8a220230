// Runs the leader's restart rule through seeded histories with users, removals and any number of old or empty
// disks. restart_rule_model_test.cc visits every state of the quorums alone.
#include <random>

#include "tests/coordinator/holder_fixture.h"

namespace halograph {
namespace {

const std::vector<std::string> kMachines = {"a", "b", "c", "d", "e"};

class RestartRuleHistoryTest : public HolderTest {
 protected:
  struct Disk {
    proto::MetadataStatus status;
    std::map<std::string, Bytes> copy;
  };

  void run_history(int seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    random_.seed(seed);
    store_.clear();
    heartbeats_.clear();
    metadata_copies_.clear();
    store_snapshots_ = {{}};
    disk_snapshots_.clear();
    protected_users_.clear();
    running_machines_.clear();
    start_term(/*is_store_continuous=*/false);
    for (const std::string& machine : kMachines | std::views::take(2 + seed % 3)) {
      start_machine(machine);
    }
    for (int step = 0; step < 60 && !HasFailure(); ++step) {
      apply_random_event(fmt::format("user-{}", step));
      while (state_.rollback_guard.is_active && find_later_copy_holder(state_) != nullptr) {
        adopt_later_copy();
        reconnect_running_machines();
      }
      check_protected_users();
    }
  }

  int confirmation_count_ = 0;
  int removal_count_ = 0;
  int refusal_count_ = 0;

 private:
  template <typename Element>
  const Element& draw_element(const std::vector<Element>& elements) {
    return elements[random_() % elements.size()];
  }

  void apply_random_event(const std::string& user) {
    const std::string& machine = draw_element(kMachines);
    switch (random_() % 10) {
      case 0:
      case 1:
        return confirm_user(user);
      case 2:
      case 3:
        return start_machine(machine);
      case 4:
        return stop_machine(machine);
      case 5:
        return take_snapshots();
      case 6:
        return restore_disk(machine);
      case 7:
        restart_on_store(draw_element(store_snapshots_));
        return reconnect_running_machines();
      default:
        return give_up_absent_or_awaited_machine(machine);
    }
  }

  // As the API does, it waits for a further commit.
  void confirm_user(const std::string& user) {
    if (!state_.rollback_guard.is_active && !state_.replication.header.holders().empty() &&
        describe_missing_quorum(state_).empty() && add_user(user)) {
      change_record(state_);
      commit_changes();
      ++confirmation_count_;
      for (const auto& [machine, copy] : metadata_copies_) {
        if (copy.contains(get_user_key(user))) {
          protected_users_[machine].insert(user);
        }
      }
    }
  }

  void start_machine(const std::string& machine) {
    running_machines_.insert(machine);
    start_workers({machine});
  }

  void stop_machine(const std::string& machine) {
    if (running_machines_.erase(machine) > 0) {
      lose_worker(machine);
      advance_seconds(1);
    }
  }

  void take_snapshots() {
    store_snapshots_.push_back(store_);
    for (const auto& [machine, heartbeat] : heartbeats_) {
      disk_snapshots_[machine].push_back({heartbeat.metadata_status(), metadata_copies_[machine]});
    }
  }

  void restore_disk(const std::string& machine) {
    stop_machine(machine);
    disk_snapshots_[machine].emplace_back();
    const Disk& disk = draw_element(disk_snapshots_[machine]);
    *heartbeats_[machine].mutable_metadata_status() = disk.status;
    metadata_copies_[machine] = disk.copy;
    protected_users_.erase(machine);
  }

  void give_up_absent_or_awaited_machine(const std::string& machine) {
    if (does_guard_await_machine(state_, machine) ||
        (state_.workers.contains(machine) && !running_machines_.contains(machine))) {
      removal_count_ += state_.rollback_guard.is_active ? 1 : 0;
      protected_users_.erase(machine);
      remove_machine(machine);
    }
  }

  void reconnect_running_machines() {
    std::vector machines(running_machines_.begin(), running_machines_.end());
    std::ranges::shuffle(machines, random_);
    for (const std::string& machine : machines) {
      send_heartbeat(machine);
    }
    for (auto& [name, worker] : state_.workers) {
      if (worker.status == WorkerStatus::kUnconfirmed) {
        lose_worker(name);
      }
    }
  }

  // Each confirmed user is served, causes status 503, or is only on machines that are down or were given up.
  void check_protected_users() {
    for (const auto& [machine, users] : protected_users_) {
      for (const std::string& user : users) {
        EXPECT_TRUE(metadata_copies_.at(machine).contains(get_user_key(user))) << machine << " lost " << user;
        if (running_machines_.contains(machine) && !state_.users.contains(user)) {
          EXPECT_TRUE(state_.rollback_guard.is_active) << machine << " has " << user;
          ++refusal_count_;
        }
      }
    }
  }

  std::mt19937 random_;
  std::vector<std::map<std::string, Bytes>> store_snapshots_;
  std::map<std::string, std::vector<Disk>> disk_snapshots_;
  std::set<std::string> running_machines_;
  // By machine: the confirmed users on its disk that no administrator has given up.
  std::map<std::string, std::set<std::string>> protected_users_;
};

TEST_F(RestartRuleHistoryTest, OnlyTheRemovalOfAMachineDiscardsItsConfirmedUsers) {
  for (int seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    run_history(seed);
  }
  EXPECT_GT(std::min({confirmation_count_, removal_count_, refusal_count_}), 100);
}

}  // namespace
}  // namespace halograph
