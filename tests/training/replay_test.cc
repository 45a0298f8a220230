#include <gmock/gmock.h>

#include "tests/support/error_matchers.h"
#include "training/replay_record.h"

namespace halograph {
namespace {

class ReplayVerifierTest : public testing::Test {
 protected:
  ReplayVerifierTest() {
    append_replay_step("first digest", *state_.mutable_replay_record());
    append_replay_step("second digest", *state_.mutable_replay_record());
  }

  bool verify_step(const Bytes& weights_digest) {
    state_.set_step(state_.step() + 1);
    state_.add_history()->set_weights_digest(weights_digest);
    return ReplayVerifier(state_.replay_record()).verify_step(state_);
  }

  proto::ModelState state_;
};

TEST_F(ReplayVerifierTest, EndsAfterTheLastRecordedStep) {
  EXPECT_FALSE(verify_step("first digest"));
  EXPECT_TRUE(verify_step("second digest"));
  EXPECT_TRUE(state_.replay_record().empty());
  EXPECT_FALSE(verify_step("digest of an extension"));
}

TEST_F(ReplayVerifierTest, NamesTheFirstStepWithOtherWeights) {
  EXPECT_FALSE(verify_step("first digest"));
  EXPECT_THAT([&] { verify_step("other digest"); }, throws_error(ErrorCode::kConflict, "at step 2"));
}

}  // namespace
}  // namespace halograph
