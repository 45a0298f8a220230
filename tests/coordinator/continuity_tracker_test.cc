#include "coordinator/etcd/continuity_tracker.h"

#include <gtest/gtest.h>

namespace halograph {
namespace {

using namespace std::chrono_literals;

// A follower that has first seen commit 5 of term 10.
class ContinuityTrackerTest : public testing::Test {
 protected:
  ContinuityTrackerTest() { observe_commit(5); }

  void observe_commit(uint64_t commit_count, Duration delay = 100ms) {
    tracker_.observe_leader({10, commit_count}, {}, 0, now_ += delay);
  }

  bool is_next_term_continuous(CommitId previous_commit, uint64_t restart_count = 0) {
    tracker_.observe_leader({20, 0}, previous_commit, restart_count, now_ += 100ms);
    return tracker_.get_min_continuous_term() <= 10;
  }

  ContinuityTracker tracker_{/*max_gap=*/10s};
  Instant now_;
};

TEST_F(ContinuityTrackerTest, LeaderKeyThatNeverChangedMayComeFromAnOldCopy) {
  for (int count = 0; count < 100; ++count) {
    observe_commit(5, 3s);
  }
  EXPECT_FALSE(is_next_term_continuous({10, 5}));
}

TEST_F(ContinuityTrackerTest, UnseenLastCommitsAreNoRollback) {
  observe_commit(6);
  EXPECT_TRUE(is_next_term_continuous({10, 8}));
}

TEST_F(ContinuityTrackerTest, LostCommitIsARollback) {
  observe_commit(6);
  EXPECT_FALSE(is_next_term_continuous({10, 5}));
}

TEST_F(ContinuityTrackerTest, RestartOfTheStoreMayHaveLostUnseenCommits) {
  observe_commit(6);
  EXPECT_FALSE(is_next_term_continuous({10, 6}, /*restart_count=*/1));
}

TEST_F(ContinuityTrackerTest, LongGapMayHideARollback) {
  observe_commit(6);
  observe_commit(6, 10s);
  EXPECT_FALSE(is_next_term_continuous({10, 6}));
}

}  // namespace
}  // namespace halograph
