// The targets of repeated copy attempts.
#include <gmock/gmock.h>

#include "tests/coordinator/replica_fixture.h"

namespace halograph {
namespace {

TEST_F(RetainedCheckpointTest, RepairTriesAWorkerOfAnotherJobIfTheIdleOneCannotCopy) {
  lose_worker("a");
  state_.workers.at("b").job_id = state_.workers.at("c").job_id = kJobId;
  submit_job(1, {.steps = 100}, "other-job");
  state_.workers.at("b").job_id = state_.workers.at("c").job_id = "";
  ASSERT_EQ(state_.workers.at("d").job_id, "other-job");
  advance_seconds(1);
  EXPECT_THAT(get_directive("d").copy_orders(), testing::IsEmpty());

  for (int second = 0; second < 3600; ++second) {
    advance_seconds(1);
    const proto::Directive directive = get_directive("d");
    for (const proto::CopyOrder& order : directive.copy_orders()) {
      store_piece("d", order.piece());
    }
  }

  EXPECT_THAT(list_replicated_steps({"b", "d"}), testing::ElementsAre(10, 20));
}

}  // namespace
}  // namespace halograph
