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

constexpr int kMaxMachineCount = 6;
constexpr int kMaxModelHolderCount = 5;
constexpr int kMaxVersionCount = 4;

enum class Defect : uint8_t {
  kNone,
  kSmallReadQuorum,  // W + R = N + 1
  kNoPromise,
  kNoJointQuorum,
  kEarlyAbandonment,  // of an inherited change of holders
  kUnaskedStandbys,   // A restarted leader asks only the holders.
  kSmallStandbyReadQuorum,
};

// Both are empty for no set.
struct ModelSet {
  MachineSet holders = 0;
  MachineSet standbys = 0;

  bool operator==(const ModelSet&) const = default;
};

using SizeFunction = QuorumSizes (*)(size_t holder_count, size_t standby_count);

struct Version {
  uint8_t term = 0;
  uint8_t ancestors = 0;  // a bit per version, including this one
  ModelSet set;
  ModelSet next_set;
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
  RestartModel(int machine_count, std::vector<ModelSet> holder_sets, int version_count, Defect defect,
               SizeFunction get_sizes = get_quorum_sizes)
      : machine_count_(machine_count),
        holder_sets_(std::move(holder_sets)),
        version_count_(version_count),
        defect_(defect),
        get_sizes_(get_sizes) {}

  // Whether any leader serves without a confirmed version.
  bool can_lose_confirmed_change() {
    ModelState initial_state;
    initial_state.versions[0] = {.ancestors = 1, .set = holder_sets_.front()};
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

  QuorumSizes get_sizes(ModelSet set) const {
    return get_sizes_(std::popcount(set.holders), std::popcount(set.standbys));
  }

  bool is_write_quorum(const Version& version, MachineSet machines) const {
    return std::ranges::all_of(std::array{version.set, version.next_set}, [&](ModelSet set) {
      return set.holders == 0 ||
             has_write_quorum(std::popcount<MachineSet>(set.holders & machines),
                              std::popcount<MachineSet>(set.standbys & machines), get_sizes(set));
    });
  }

  // Each machine without an old disk is continuous, which lets the leader serve with the fewest replies.
  bool is_read_quorum(const ModelState& state, ModelSet set, MachineSet machines) const {
    std::array<HolderReply, kMaxMachineCount> replies{};
    size_t count = 0;
    const auto add_reply = [&](int machine) {
      replies[count++] = (machines >> machine & 1) == 0          ? HolderReply::kAbsent
                         : (state.old_disks >> machine & 1) != 0 ? HolderReply::kRestarted
                                                                 : HolderReply::kContinuous;
    };
    visit_machines(set.holders, add_reply);
    visit_machines(defect_ == Defect::kUnaskedStandbys ? 0 : set.standbys, add_reply);
    QuorumSizes sizes = get_sizes(set);
    const size_t missing_count = defect_ == Defect::kSmallReadQuorum ? 1 : 0;
    sizes.holder_count += missing_count;
    sizes.machine_count += defect_ == Defect::kSmallStandbyReadQuorum ? 1 : missing_count;
    return has_read_quorum(std::span(replies).first(count), std::popcount(set.holders), sizes);
  }

  MachineSet select_holders_below_term(const ModelState& state, const Version& version, int term) const {
    MachineSet machines = 0;
    visit_machines(
        version.set.holders | version.set.standbys | version.next_set.holders | version.next_set.standbys,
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
    if (!is_read_quorum(state, head.set, replying_machines) ||
        !is_read_quorum(state, head.next_set, replying_machines)) {
      return;
    }
    has_violation_ |= (head.ancestors >> state.confirmed_version & 1) == 0;
    if (state.version_count == version_count_) {
      return;
    }
    state.may_change_holders = head.next_set.holders == 0 || defect_ == Defect::kEarlyAbandonment;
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
    commit_version(state, head.set, head.next_set);
    if (head.next_set.holders != 0 && head.term == state.term &&
        state.confirmed_version == state.head_version) {
      commit_version(state, head.next_set, {});
    }
    for (const ModelSet set : holder_sets_) {
      if (defect_ == Defect::kNoJointQuorum) {
        commit_version(state, set, {});
      } else if (state.may_change_holders) {
        commit_version(state, head.set, set == head.set ? ModelSet() : set);
      }
    }
  }

  // Any of the holders and standbys store the version, and the leader then continues or stops.
  void commit_version(ModelState state, ModelSet set, ModelSet next_set) {
    const uint8_t index = state.version_count++;
    const Version& version = state.versions[index] = {
        state.term, static_cast<uint8_t>(state.versions[state.head_version].ancestors | 1 << index), set,
        next_set};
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
  const std::vector<ModelSet> holder_sets_;
  const uint8_t version_count_;
  const Defect defect_;
  const SizeFunction get_sizes_;
  std::unordered_set<Bytes> visited_states_;
  std::vector<ModelState> open_states_;
  bool has_violation_ = false;
  bool has_confirmed_last_version_ = false;
};

bool can_fixed_holders_lose_change(int machine_count, Defect defect) {
  const int version_count = machine_count < 5 ? 4 : 3;
  return RestartModel(machine_count, {{static_cast<MachineSet>((1 << machine_count) - 1)}}, version_count,
                      defect)
      .can_lose_confirmed_change();
}

// Of three holders, one is replaced, or two leave while one joins.
bool can_changing_holders_lose_change(Defect defect) {
  return RestartModel(4, {{0b0111}, {0b1110}, {0b1001}}, 4, defect).can_lose_confirmed_change();
}

// The smallest set in which the product's sizes let a standby replace a holder in a quorum.
bool can_fixed_standby_lose_change(Defect defect) {
  return RestartModel(6, {{0b011111, 0b100000}}, 3, defect).can_lose_confirmed_change();
}

// Changes among six machines have too many states. With W = N, three holders have both kinds of quorum.
// The standby replaces two of them.
bool can_changing_standby_lose_change(Defect defect) {
  const SizeFunction get_sizes = [](size_t holder_count, size_t /*standby_count*/) {
    return QuorumSizes{.holder_count = holder_count, .machine_count = holder_count};
  };
  return RestartModel(4, {{0b0111, 0b1000}, {0b1100}}, 4, defect, get_sizes).can_lose_confirmed_change();
}

TEST(RestartRuleModelTest, FixedHoldersLoseNoConfirmedChange) {
  for (int machine_count = 2; machine_count <= kMaxModelHolderCount; ++machine_count) {
    EXPECT_FALSE(can_fixed_holders_lose_change(machine_count, Defect::kNone)) << machine_count;
  }
}

TEST(RestartRuleModelTest, ChangingHoldersLoseNoConfirmedChange) {
  EXPECT_FALSE(can_changing_holders_lose_change(Defect::kNone));
}

TEST(RestartRuleModelTest, QuorumsWithAStandbyLoseNoConfirmedChange) {
  EXPECT_FALSE(can_fixed_standby_lose_change(Defect::kNone));
}

TEST(RestartRuleModelTest, ChangesWithAStandbyLoseNoConfirmedChange) {
  EXPECT_FALSE(can_changing_standby_lose_change(Defect::kNone));
}

TEST(RestartRuleModelTest, EachConditionOnStandbysIsNecessary) {
  for (const Defect defect :
       {Defect::kUnaskedStandbys, Defect::kSmallStandbyReadQuorum, Defect::kNoJointQuorum}) {
    EXPECT_TRUE(can_changing_standby_lose_change(defect)) << static_cast<int>(defect);
  }
}

TEST(RestartRuleModelTest, OneReplyFewerLosesAConfirmedChange) {
  for (int machine_count = 2; machine_count <= kMaxModelHolderCount; ++machine_count) {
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

// After a power cut.
bool can_restart_without(size_t absent_holder_count, size_t absent_standby_count, size_t standby_count) {
  std::vector replies(kMaxHolderMachineCount + standby_count, HolderReply::kRestarted);
  std::fill_n(replies.begin(), absent_holder_count, HolderReply::kAbsent);
  std::fill_n(replies.rbegin(), absent_standby_count, HolderReply::kAbsent);
  return has_read_quorum(replies, kMaxHolderMachineCount,
                         get_quorum_sizes(kMaxHolderMachineCount, standby_count));
}

TEST(RestartRuleTest, AbsentMachinesAndAnOldDiskAreNoWriteQuorumAtAnySize) {
  for (size_t standby_count = 0; standby_count <= kMaxStandbyMachineCount; ++standby_count) {
    const QuorumSizes sizes = get_quorum_sizes(kMaxHolderMachineCount, standby_count);
    for (size_t holders = 0; holders <= kMaxHolderMachineCount; ++holders) {
      for (size_t standbys = 0; standbys <= standby_count; ++standbys) {
        const bool may_hide_change = has_write_quorum(holders + 1, standbys, sizes) ||
                                     has_write_quorum(holders, std::min(standbys + 1, standby_count), sizes);
        const bool can_restart = can_restart_without(holders, standbys, standby_count);
        EXPECT_EQ(can_restart, !may_hide_change) << holders << " " << standbys << " " << standby_count;
        EXPECT_TRUE(can_restart || (holders > 0 && holders + standbys > 3));
      }
    }
  }
}

// The empty holders, one with an old disk and the absent standbys may have stored a change.
TEST(RestartRuleTest, EmptyHoldersDoNotVoteForAbsentStandbys) {
  for (size_t standby_count = 3; standby_count <= kMaxStandbyMachineCount; ++standby_count) {
    const QuorumSizes sizes = get_quorum_sizes(kMaxHolderMachineCount, standby_count);
    for (size_t empty_count = 1; empty_count <= kMaxHolderMachineCount; ++empty_count) {
      const size_t outdated_count = std::min(empty_count + 1, kMaxHolderMachineCount);  // with an old disk
      for (size_t absent_count = 0; absent_count <= standby_count; ++absent_count) {
        std::vector replies(kMaxHolderMachineCount + standby_count, HolderReply::kRestarted);
        std::fill_n(replies.begin(), empty_count, HolderReply::kEmpty);
        std::fill_n(replies.rbegin(), absent_count, HolderReply::kAbsent);
        const bool can_restart = has_read_quorum(replies, kMaxHolderMachineCount, sizes);
        const bool may_hide_change = absent_count > 0 && outdated_count + absent_count >= sizes.machine_count;
        EXPECT_FALSE(can_restart && may_hide_change)
            << empty_count << " " << absent_count << " " << standby_count;
        EXPECT_TRUE(can_restart || absent_count > 0);
      }
    }
  }
}

}  // namespace
}  // namespace halograph
