#include "coordinator/bootstrap_marker.h"

#include <gtest/gtest.h>

#include "common/files.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

class BootstrapClaimTest : public testing::Test {
 protected:
  BootstrapClaim claim_marker(size_t coordinator_count) const {
    create_bootstrap_marker(credentials_.get_path());
    return {{.cluster_id = "test",
             .credentials_directory = credentials_.get_path(),
             .coordinators = std::vector<CoordinatorConfig>(coordinator_count)},
            "a",
            state_.get_path()};
  }

  const TemporaryDirectory credentials_;
  const TemporaryDirectory state_;
  const Instant start_time_ = get_system_runtime().get_time();
};

TEST_F(BootstrapClaimTest, MarkerLastsWhileTheStoreHasNotStartedOrIsReadRegularly) {
  BootstrapClaim claim = claim_marker(3);
  for (Instant now = start_time_ + 24h; now < start_time_ + 25h; now += 29s) {
    ASSERT_TRUE(claim.may_bootstrap(now));
    claim.record_unformed_store(now);
  }
}

TEST_F(BootstrapClaimTest, MarkerExpiresForGoodWhileOtherCoordinatorsMayFormTheCluster) {
  BootstrapClaim claim = claim_marker(3);
  claim.record_unformed_store(start_time_);

  EXPECT_FALSE(claim.may_bootstrap(start_time_ + 30s));
  claim.record_unformed_store(start_time_ + 30s);
  EXPECT_FALSE(claim.may_bootstrap(start_time_ + 31s));
  EXPECT_FALSE(claim.is_marker_used());
}

TEST_F(BootstrapClaimTest, MarkerOfASoleCoordinatorDoesNotExpire) {
  BootstrapClaim claim = claim_marker(1);
  claim.record_unformed_store(start_time_);

  EXPECT_TRUE(claim.may_bootstrap(start_time_ + 24h));
}

}  // namespace
}  // namespace halograph
