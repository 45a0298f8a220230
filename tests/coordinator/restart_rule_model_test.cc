// Visits every state of a small model of the restart rule in docs/design/metadata.md.
//
// A leader may stop at any point, and its store may then return to any version that ever existed. Clocks do
// not raise terms. One holder at a time may return to any earlier version and forget its promise.
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <optional>
#include <unordered_set>
#include <vector>

#include "common/bytes.h"
#include "coordinator/policy/restart_rule.h"

namespace halograph {
namespace {

using MachineSet = uint8_t;  // a bit per machine

constexpr int kMaxMachineCount = 5;
constexpr int kMaxVersionCount = 4;

enum class Defect : uint8_t {
  kNone,
  kSmallReadQuorum,  // W + R = N + 1
  kNoPromise,
  kNoJointQuorum,
  kEarlyAbandonment,  // of an inherited change of holders
};

struct Version {
  uint8_t term = 0;
  uint8_t ancestors = 0;  // a bit per version, including this one
  MachineSet holders = 0;
  MachineSet next_holders = 0;
};

struct ModelState {
  std::array<Version, kMaxVersionCount> versions{};  // in the order of their creation
  uint8_t version_count = 1;
  uint8_t confirmed_version = 0;
  std::array<uint8_t, kMaxMachineCount> copies{};
  std::array<uint8_t, kMaxMachineCount> promised_terms{};
  MachineSet old_disks = 0;
  // Of the leader, once it may write. The term is 0 without one.
  uint8_t term = 0;
  uint8_t head_version = 0;
  bool may_change_holders = false;
};

class RestartModel {
 public:
  // The first of `holder_sets` is the initial one, and the leader may change to any other.
  RestartModel(int machine_count, std::vector<MachineSet> holder_sets, int version_count, Defect defect)
      : machine_count_(machine_count),
        holder_sets_(std::move(holder_sets)),
        version_count_(version_count),
        defect_(defect) {}

  // Whether any leader serves without a confirmed version.
  bool can_lose_confirmed_change() {
    ModelState initial_state;
    initial_state.versions[0] = {.ancestors = 1, .holders = holder_sets_.front()};
    add_state(initial_state);
    while (!open_states_.empty() && !has_violation_) {
      const ModelState state = open_states_.back();
      open_states_.pop_back();
      state.term == 0 ? expand_restarts(state) : expand_commits(state);
    }
    EXPECT_TRUE(has_violation_ || has_confirmed_last_version_) << "the model makes no progress";
    return has_violation_;
  }

 private:
  void add_state(const ModelState& state) {
    if (visited_states_.emplace(view_bytes(std::span(&state, 1))).second) {
      open_states_.push_back(state);
    }
  }

  template <typename Function>
  void visit_machines(MachineSet machines, const Function& visit_machine) const {
    for (int machine = 0; machine < machine_count_; ++machine) {
      if ((machines >> machine & 1) != 0) {
        visit_machine(machine);
      }
    }
  }

  template <typename Function>
  static void visit_subsets(MachineSet machines, const Function& visit_subset) {
    for (MachineSet subset = machines; subset != 0; subset = (subset - 1) & machines) {
      visit_subset(subset);
    }
    visit_subset(0);
  }

  static std::pair<uint8_t, uint8_t> get_order(const ModelState& state, uint8_t version) {
    return {state.versions[version].term, version};
  }

  static bool is_write_quorum(const Version& version, MachineSet machines) {
    return std::ranges::all_of(std::array{version.holders, version.next_holders}, [&](MachineSet holders) {
      return holders == 0 || std::cmp_greater_equal(std::popcount<MachineSet>(holders & machines),
                                                    get_write_quorum_size(std::popcount(holders)));
    });
  }

  // Each holder without an old disk is continuous, which lets the leader serve with the fewest replies.
  bool is_read_quorum(const ModelState& state, MachineSet holders, MachineSet machines) const {
    std::array<HolderReply, kMaxMachineCount> replies{};
    size_t count = 0;
    visit_machines(holders, [&](int machine) {
      replies[count++] = (machines >> machine & 1) == 0          ? HolderReply::kAbsent
                         : (state.old_disks >> machine & 1) != 0 ? HolderReply::kRestarted
                                                                 : HolderReply::kContinuous;
    });
    return has_read_quorum(std::span(replies).first(count),
                           get_write_quorum_size(count) + (defect_ == Defect::kSmallReadQuorum ? 1 : 0));
  }

  MachineSet select_holders_below_term(const ModelState& state, const Version& version, int term) const {
    MachineSet machines = 0;
    visit_machines(version.holders | version.next_holders,
                   [&](int machine) { machines |= state.promised_terms[machine] < term ? 1 << machine : 0; });
    return machines;
  }

  void expand_restarts(const ModelState& state) {
    const MachineSet all_machines = (1 << machine_count_) - 1;
    for (uint8_t version = 0; version < state.version_count; ++version) {
      visit_machines(state.old_disks == 0 ? all_machines : state.old_disks, [&](int machine) {
        if (get_order(state, version) <= get_order(state, state.copies[machine])) {
          ModelState next = state;
          next.copies[machine] = version;
          next.promised_terms[machine] = state.versions[version].term;
          next.old_disks = 1 << machine;
          add_state(next);
        }
      });
      visit_subsets(all_machines, [&](MachineSet machines) { start_leader(state, version, machines); });
    }
  }

  void start_leader(ModelState state, uint8_t store_version, MachineSet replying_machines) {
    state.head_version = store_version;
    state.term = state.versions[store_version].term + 1;
    visit_machines(replying_machines, [&](int machine) {
      state.head_version =
          std::max(get_order(state, state.head_version), get_order(state, state.copies[machine])).second;
      state.term = std::max<uint8_t>(state.term, state.promised_terms[machine] + 1);
    });
    const Version& head = state.versions[state.head_version];
    if (!is_read_quorum(state, head.holders, replying_machines) ||
        !is_read_quorum(state, head.next_holders, replying_machines)) {
      return;
    }
    has_violation_ |= (head.ancestors >> state.confirmed_version & 1) == 0;
    if (state.version_count == version_count_) {
      return;
    }
    state.may_change_holders = head.next_holders == 0 || defect_ == Defect::kEarlyAbandonment;
    visit_subsets(select_holders_below_term(state, head, state.term), [&](MachineSet machines) {
      if (is_write_quorum(head, machines) || defect_ == Defect::kNoPromise) {
        ModelState next = state;
        visit_machines(machines, [&](int machine) { next.promised_terms[machine] = state.term; });
        add_state(next);
      }
    });
  }

  void expand_commits(const ModelState& state) {
    const Version& head = state.versions[state.head_version];
    commit_version(state, head.holders, head.next_holders);
    if (head.next_holders != 0 && head.term == state.term && state.confirmed_version == state.head_version) {
      commit_version(state, head.next_holders, 0);
    }
    for (const MachineSet holders : holder_sets_) {
      if (defect_ == Defect::kNoJointQuorum) {
        commit_version(state, holders, 0);
      } else if (state.may_change_holders) {
        commit_version(state, head.holders, holders == head.holders ? 0 : holders);
      }
    }
  }

  // Any of the holders store the version, and the leader then continues or stops.
  void commit_version(ModelState state, MachineSet holders, MachineSet next_holders) {
    const uint8_t index = state.version_count++;
    const Version& version = state.versions[index] = {
        state.term, static_cast<uint8_t>(state.versions[state.head_version].ancestors | 1 << index), holders,
        next_holders};
    state.head_version = index;
    visit_subsets(select_holders_below_term(state, version, state.term + 1), [&](MachineSet machines) {
      ModelState next = state;
      visit_machines(machines, [&](int machine) {
        next.copies[machine] = index;
        next.promised_terms[machine] = state.term;
      });
      next.old_disks &= ~machines;
      if (is_write_quorum(version, machines)) {
        next.confirmed_version = index;
        next.may_change_holders = true;
        has_confirmed_last_version_ |= next.version_count == version_count_;
      }
      if (next.version_count < version_count_) {
        add_state(next);
      }
      next.term = next.head_version = 0;
      next.may_change_holders = false;
      add_state(next);
    });
  }

  const int machine_count_;
  const std::vector<MachineSet> holder_sets_;
  const uint8_t version_count_;
  const Defect defect_;
  std::unordered_set<Bytes> visited_states_;
  std::vector<ModelState> open_states_;
  bool has_violation_ = false;
  bool has_confirmed_last_version_ = false;
};

bool can_fixed_holders_lose_change(int machine_count, Defect defect) {
  const int version_count = machine_count < 5 ? 4 : 3;
  return RestartModel(machine_count, {static_cast<MachineSet>((1 << machine_count) - 1)}, version_count,
                      defect)
      .can_lose_confirmed_change();
}

// Of three holders, one is replaced, or two leave while one joins.
bool can_changing_holders_lose_change(Defect defect) {
  return RestartModel(4, {0b0111, 0b1110, 0b1001}, 4, defect).can_lose_confirmed_change();
}

TEST(RestartRuleModelTest, FixedHoldersLoseNoConfirmedChange) {
  for (int machine_count = 2; machine_count <= kMaxMachineCount; ++machine_count) {
    EXPECT_FALSE(can_fixed_holders_lose_change(machine_count, Defect::kNone)) << machine_count;
  }
}

TEST(RestartRuleModelTest, ChangingHoldersLoseNoConfirmedChange) {
  EXPECT_FALSE(can_changing_holders_lose_change(Defect::kNone));
}

TEST(RestartRuleModelTest, OneReplyFewerLosesAConfirmedChange) {
  for (int machine_count = 2; machine_count <= kMaxMachineCount; ++machine_count) {
    EXPECT_TRUE(can_fixed_holders_lose_change(machine_count, Defect::kSmallReadQuorum)) << machine_count;
  }
}

TEST(RestartRuleModelTest, EachOtherConditionIsNecessary) {
  EXPECT_TRUE(can_fixed_holders_lose_change(3, Defect::kNoPromise));
  EXPECT_TRUE(can_changing_holders_lose_change(Defect::kNoJointQuorum));
  EXPECT_TRUE(can_changing_holders_lose_change(Defect::kEarlyAbandonment));
}

TEST(RestartRuleTest, ReadQuorumsAfterAPowerCutAreThoseOfTheDocumentation) {
  const std::vector<size_t> expected_reply_counts = {0, 0, 2, 3, 4, 4, 4, 5, 5};  // by N
  for (size_t machine_count = 2; machine_count <= kMaxHolderMachineCount; ++machine_count) {
    std::vector replies(machine_count, HolderReply::kAbsent);
    size_t reply_count = 0;
    while (!has_read_quorum(replies, get_write_quorum_size(machine_count))) {
      replies.at(reply_count++) = HolderReply::kRestarted;
    }
    EXPECT_EQ(reply_count, expected_reply_counts[machine_count]);
    EXPECT_GT(get_write_quorum_size(machine_count) + reply_count, machine_count + 1);
  }
}

}  // namespace
}  // namespace halograph
