// A job that waits says until when, and its wait ends then.
#include <gmock/gmock.h>

#include <random>

#include "coordinator/leader/recovery_cost.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

class JobReasonTest : public LeaderTest {
 protected:
  void start_job(const JobConfig& config) {
    store_.clear();
    heartbeats_.clear();
    start_term();
    start_workers({"a", "b"});
    submit_job(2, config);
    report_step("a", 0);
    report_step("b", 0);
    // They store replicas and the metadata, but their build keeps them from being spares.
    for (const char* name : {"x", "y"}) {
      heartbeats_[name].mutable_worker()->set_build_commit("0123abcd");
      start_workers({name});
    }
  }

  // The reason stays the same until `has_wait_ended`, in the second that it has announced.
  void expect_announced_end(const std::string& action, const std::function<bool()>& has_wait_ended) {
    const nlohmann::json progress = get_progress();
    ASSERT_THAT(progress["reason"].get<std::string>(), HasSubstr(" UTC, " + action));
    for (double seconds = progress["max_wait_seconds"]; seconds > 0; --seconds) {
      ASSERT_FALSE(has_wait_ended());
      ASSERT_EQ(get_progress()["reason"], progress["reason"]);
      advance_seconds(1);
    }
    EXPECT_TRUE(has_wait_ended());
  }
};

TEST_F(JobReasonTest, JobWithoutASpareShrinksAtTheAnnouncedTime) {
  for (int seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    start_job({.steps = 1000, .staleness = random() % 2 == 0 ? 0 : 8});
    edit_run("a").mutable_summary()->set_is_fresh(get_job().config.staleness == 0);
    edit_run("a").mutable_summary()->mutable_applied_settings()->set_steps(1000);
    send_heartbeat("a");
    record_startup(state_, get_job(), 0.25 * static_cast<double>(1 + random() % 40));
    lose_worker("b");
    if (random() % 3 == 0) {
      requeue_job(state_, get_job());
      advance_seconds(1);
    }
    expect_announced_end(get_job().generation.outage ? "the job preempts" : "the job tries fewer",
                         [&] { return get_job().generation.move.has_value(); });
  }
}

TEST_F(JobReasonTest, JobThatCannotShrinkAnnouncesNoTime) {
  start_job({.steps = 1000, .rebalance = false});
  lose_worker("b");
  EXPECT_THAT(get_progress()["reason"].get<std::string>(), HasSubstr("no spare is idle"));
  EXPECT_TRUE(get_progress()["max_wait_seconds"].is_null());
}

TEST_F(JobReasonTest, BackoffEndsAtTheAnnouncedTime) {
  start_job({.steps = 1000, .rebalance = false});
  start_workers({"a", "b", "a"});
  advance_seconds(700);
  start_workers({"a"});
  for (int crash_count = 0; crash_count < 4; ++crash_count) {
    advance_seconds(700);
    start_workers({"a"});
    expect_announced_end("the job may start again", [&] { return get_job().record.is_generation_running(); });
  }
}

TEST_F(JobReasonTest, CachesAreRebuiltAtTheAnnouncedTime) {
  start_job({.steps = 1000});
  save_checkpoint(10);
  start_workers({"c", "d"});
  store_piece("c", edit_stored_job("a").pieces(0));
  for (const char* name : {"a", "b"}) {
    mark_worker_lost(state_, state_.workers.at(name), "power loss");
  }
  commit_changes();
  expect_announced_end("the job rebuilds its caches", [&] { return get_job().record.generation() == 2; });
}

TEST_F(JobReasonTest, UnconfirmedGenerationBlamesNoMember) {
  start_workers({"a", "b"});
  blocked_holders_ = {"b"};
  submit_job(1);
  advance_seconds(3);
  EXPECT_THAT(get_progress()["reason"].get<std::string>(), HasSubstr("holders of the metadata"));
}

}  // namespace
}  // namespace halograph
