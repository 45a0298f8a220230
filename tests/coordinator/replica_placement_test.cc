#include "coordinator/policy/replica_placement.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::Pair;
using testing::SizeIs;

// Their names are "00", "01" and so on.
std::vector<StorageCandidate> make_candidates(int machine_count, int rack_size = 0) {
  std::vector<StorageCandidate> candidates;
  for (int index = 0; index < machine_count; ++index) {
    const std::string name = fmt::format("{:02}", index);
    candidates.push_back({.worker = name,
                          .machine = name,
                          .rack = rack_size == 0 ? "" : fmt::format("rack{}", index / rack_size)});
  }
  return candidates;
}

TEST(ReplicaPlacementTest, TwoReplicasOfAnIrreplaceableFileSurviveAnyQuarterOfAdjacentNames) {
  const ReplicaPlacement placement(make_candidates(64));
  for (int key = 0; key < 50; ++key) {
    const Holders holders =
        placement.select_holders({kIrreplaceablePolicy, std::to_string(key), {"00", "01"}});
    ASSERT_THAT(holders, SizeIs(5));
    for (int first_index = 0; first_index <= 48; ++first_index) {
      EXPECT_LE(std::distance(holders.lower_bound(fmt::format("{:02}", first_index)),
                              holders.lower_bound(fmt::format("{:02}", first_index + 16))),
                3);
    }
  }
}

TEST(ReplicaPlacementTest, IntendedHoldersNeedNoFurtherChange) {
  for (const int rack_size : {0, 1, 3, 7, 10, 11}) {
    const ReplicaPlacement placement(make_candidates(11, rack_size));
    for (const ReplicaPolicy& policy : {kIrreplaceablePolicy, kRecomputablePolicy}) {
      const Holders holders = placement.select_holders({policy, "file", {"00", "01"}});
      HolderRequest request{.policy = policy, .hash_key = "other", .attempt = 5};
      for (const auto& [worker, machine] : holders) {
        request.holders.push_back(worker);
      }
      EXPECT_EQ(placement.select_holders(request), holders);
    }
  }
}

TEST(ReplicaPlacementTest, OnlyRacksSeparateTheReplicasOfACache) {
  const HolderRequest request{kRecomputablePolicy, "file", {"01", "00"}};
  EXPECT_THAT(ReplicaPlacement(make_candidates(4)).select_holders(request),
              ElementsAre(Key("00"), Key("01")));
  EXPECT_THAT(ReplicaPlacement(make_candidates(4, 3)).select_holders(request),
              ElementsAre(Key("01"), Key("03")));
}

TEST(ReplicaPlacementTest, UnhealthyWorkerGetsOnlyASecondReplica) {
  std::vector<StorageCandidate> candidates = make_candidates(4, 2);
  candidates[2].rank = kExcluded;
  candidates[3].rank = kAbsent;
  const HolderRequest request{kIrreplaceablePolicy, "file", {"00"}};
  EXPECT_THAT(ReplicaPlacement(candidates).select_holders(request), ElementsAre(Key("00"), Key("01")));
  candidates[1].rank = kAbsent;
  EXPECT_THAT(ReplicaPlacement(candidates).select_holders(request), ElementsAre(Key("00"), Key("02")));
}

TEST(ReplicaPlacementTest, ThirdAttemptAlsoCopiesWithinTheRack) {
  const ReplicaPlacement placement(make_candidates(3, 2));
  std::map<uint64_t, int> same_rack_counts;
  for (uint64_t key = 0; key < 60; ++key) {
    const Holders holders =
        placement.select_holders({kRecomputablePolicy, std::to_string(key), {"00"}, key % 3});
    EXPECT_TRUE(holders.contains("02"));
    same_rack_counts[key % 3] += holders.contains("01") ? 1 : 0;
  }
  EXPECT_THAT(same_rack_counts, ElementsAre(Pair(0, 0), Pair(1, 0), Pair(2, testing::Gt(0))));
}

TEST(ReplicaPlacementTest, CopiesSpreadOverOtherMachinesAndAttempts) {
  const ReplicaPlacement placement({{"a0", "a"}, {"a1", "a"}, {"b0", "b"}, {"b1", "b"}});
  const auto select_target = [&](const std::string& hash_key, uint64_t attempt) {
    return placement.select_holders({kRecomputablePolicy, hash_key, {"a0"}, attempt}).rbegin()->first;
  };
  std::map<std::string, int> file_counts;
  std::set<std::string> attempt_targets;
  for (uint64_t index = 0; index < 200; ++index) {
    ++file_counts[select_target(std::to_string(index), 0)];
    attempt_targets.insert(select_target("file", index));
  }
  EXPECT_THAT(file_counts, ElementsAre(Pair("b0", testing::Gt(70)), Pair("b1", testing::Gt(70))));
  EXPECT_THAT(attempt_targets, ElementsAre("b0", "b1"));
  EXPECT_THAT(placement.select_holders({kIrreplaceablePolicy}), SizeIs(2));
}

}  // namespace
}  // namespace halograph
