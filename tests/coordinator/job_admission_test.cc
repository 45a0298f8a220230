#include "coordinator/api/job_admission.h"

#include <gmock/gmock.h>

#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

TEST(JobAdmissionTest, RefusesAModelWhoseCheckpointCannotBeStored) {
  DatasetInfo dataset;
  dataset.train_count = dataset.node_count = 100;
  dataset.output_count = 8;
  dataset.feature_count = 280'000;
  validate_job_for_dataset({.hidden = 64}, dataset);
  EXPECT_THAT([&] { validate_job_for_dataset({.hidden = 256}, dataset); },
              throws_error(ErrorCode::kInvalidArgument, "smaller hidden width"));
}

}  // namespace
}  // namespace halograph
