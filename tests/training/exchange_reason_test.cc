// The explanation of a job's exchange mode.
#include "training/exchange_reason.h"

#include <gmock/gmock.h>

#include <regex>

#include "tests/training/training_job.h"
#include "training/step_summary.h"

namespace halograph {
namespace {

using testing::HasSubstr;

// Returns the reason after each step, having compared it with the modes in the job's history.
std::vector<std::string> check_reasons(const JobConfig& config, uint32_t partition_count) {
  std::vector<std::string> reasons;
  proto::StepSummary summary;
  const auto record_reason = [&](Trainer& trainer, Transport& transport) {
    if (transport.get_partition() == 0) {
      const proto::ModelState& state = trainer.get_model_state();
      summarize_model_state(state, summary);
      summary.set_is_fresh(state.step() > 0 && state.history().rbegin()->is_fresh());
      reasons.push_back(describe_exchange_reason(config, partition_count, state.step(), summary));
    }
  };
  const auto history =
      run_job(make_memory_graph(300), config, partition_count, record_reason).state.history();
  const std::regex fresh_pattern("^fresh until (step ([0-9]+)|the last step): .");
  for (int step = 1; step < config.steps; ++step) {
    std::smatch match;
    if (!std::regex_search(reasons[step], match, fresh_pattern)) {
      EXPECT_THAT(reasons[step], testing::StartsWith("stale until "));
      EXPECT_FALSE(history[step - 1].is_fresh()) << step;
      continue;
    }
    const auto stale_record =
        std::find_if_not(history.begin() + step, history.end(), std::mem_fn(&proto::StepRecord::is_fresh));
    EXPECT_GE(stale_record - history.begin(), match[2].matched ? std::stoi(match[2]) : config.steps) << step;
  }
  return reasons;
}

TEST(ExchangeReasonTest, FollowsTheSynchronousStart) {
  const auto reasons = check_reasons(
      {.hidden = 16, .steps = 12, .learning_rate = 1e-3, .exchange = "background", .synchronous_steps = 8},
      3);
  EXPECT_EQ(reasons[0], "fresh: no step has filled the caches yet");
  EXPECT_EQ(reasons[1], "fresh until step 9: the job is in its synchronous start");
  EXPECT_EQ(reasons[9], "fresh until step 9: that step fills the caches");
  EXPECT_THAT(reasons[10], testing::StartsWith("stale until the last step"));
}

TEST(ExchangeReasonTest, FollowsTheExactStepsOfACorrectedJob) {
  const auto reasons = check_reasons({.hidden = 16, .steps = 8, .synchronous_steps = 5}, 3);
  EXPECT_EQ(reasons[5], "fresh until step 5: the job is in its synchronous start");
  EXPECT_THAT(reasons[6], HasSubstr("row_tolerance=0.03"));
}

TEST(ExchangeReasonTest, NamesWhatKeepsAJobInItsMode) {
  EXPECT_THAT(check_reasons({.hidden = 16, .steps = 4, .exchange = "exact"}, 3).back(),
              HasSubstr("training rows per update"));
  EXPECT_THAT(check_reasons({.hidden = 16, .steps = 4}, 3).back(), HasSubstr("an earlier release"));
  EXPECT_THAT(check_reasons({.hidden = 16, .steps = 4, .guard = false}, 3).back(),
              HasSubstr("exchange is background"));
  EXPECT_THAT(check_reasons({.hidden = 16, .steps = 4, .guard = false}, 1).back(), HasSubstr("one worker"));
  EXPECT_THAT(check_reasons({.layers = 1, .steps = 4, .guard = false}, 3).back(), HasSubstr("one layer"));
  EXPECT_THAT(check_reasons({.hidden = 16, .steps = 4, .staleness = 3}, 3).back(),
              HasSubstr("staleness is 3"));
}

}  // namespace
}  // namespace halograph
