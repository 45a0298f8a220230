// The comparison of the workers' dataset copies after a submission without a checksum.
#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// The job has saved its final step. Its members have answered, and the idle worker "c" has not.
class DatasetComparisonTest : public RunningJobTest {
 protected:
  DatasetComparisonTest() {
    proto::JobRecord& record = change_record(state_, get_job());
    record.set_dataset_location("/datasets/graph");
    record.set_dataset_checksum("first");
    record.set_awaits_dataset_comparison(true);
    start_workers({"c"});
    advance_seconds(1);
    for (const char* name : {"a", "b"}) {
      send_answer(name, "first");
      proto::RunReport& run = edit_run(name);
      run.mutable_receipt()->set_step(10);
      run.mutable_receipt()->set_is_final(true);
      store_piece(name,
                  *run.mutable_receipt()->add_pieces() = encode_piece(kModelPieceName, 10, 1, "").piece);
    }
    for (const char* name : {"a", "b", "c"}) {
      store_ordered_manifest(name);
    }
    advance_seconds(1);
    EXPECT_EQ(get_progress()["saved_step"], 10);
    EXPECT_EQ(get_progress()["state"], "running");
  }

  void send_answer(const std::string& name, const std::string& checksum, uint64_t request_age = 0,
                   double modification_time = 100) {
    auto& versions = *heartbeats_.at(name).mutable_dataset_versions();
    versions = get_directive(name).probe_order().version_requests();
    versions.at(0).set_checksum(checksum);
    versions.at(0).set_modification_time(modification_time);
    versions.at(0).set_request_number(versions.at(0).request_number() - request_age);
    advance_seconds(1);
  }
};

TEST_F(DatasetComparisonTest, JobFailsIfAnIdleWorkerHasAnotherVersion) {
  send_answer("c", "second");
  send_answer("a", "first");
  EXPECT_EQ(get_progress()["state"], "failed");
  EXPECT_THAT(get_reason(), HasSubstr("checksum second on worker c, expected first"));
}

TEST_F(DatasetComparisonTest, SuccessNeedsNoPeriodicCheck) {
  auto& versions = *heartbeats_.at("c").mutable_dataset_versions();
  versions = get_directive("c").probe_order().version_requests();
  versions.at(0).set_checksum("first");
  send_heartbeat("c");
  state_.pending.outdated_job_ids.insert(get_job().record.job_id());
  commit_changes();
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(DatasetComparisonTest, OlderCopyIsIgnoredIfTheLatestVersionIsRequired) {
  change_record(state_, get_job()).set_dataset_modification_time(100);
  send_answer("c", "second", /*request_age=*/0, /*modification_time=*/99);
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(DatasetComparisonTest, EarliestCopyDatesTheVersionOfTheJob) {
  change_record(state_, get_job()).set_dataset_modification_time(300);
  send_answer("c", "second", /*request_age=*/0, /*modification_time=*/200);
  send_answer("a", "first");
  EXPECT_EQ(get_progress()["state"], "failed");
  EXPECT_THAT(get_reason(), HasSubstr("that worker's copy is not older"));
}

TEST_F(DatasetComparisonTest, AnswerToAnEarlierRequestIsIgnored) {
  send_answer("c", "second", /*request_age=*/1);
  EXPECT_EQ(get_progress()["state"], "running");
  send_answer("c", "first");
  EXPECT_EQ(get_progress()["state"], "succeeded");
  EXPECT_THAT(get_directive("c").probe_order().version_requests(), IsEmpty());
}

TEST_F(DatasetComparisonTest, WorkerWithoutACopyIsNoEvidence) {
  send_answer("c", "");
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(DatasetComparisonTest, UpdateOfAllCopiesBeforeALateAnswerFailsNoJob) {
  for (const char* name : {"c", "a", "b", "c"}) {
    EXPECT_EQ(get_progress()["state"], "running");
    send_answer(name, "second");
  }
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(DatasetComparisonTest, WorkerThatNeverAnswersIsAwaitedForOneFailureTimeout) {
  advance_seconds(6);
  EXPECT_EQ(get_progress()["state"], "running");
  advance_seconds(1);
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(DatasetComparisonTest, LostWorkerIsNotAwaited) {
  lose_worker("c");
  advance_seconds(1);
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(DatasetComparisonTest, NewLeaderContinuesTheComparison) {
  start_term();
  advance_seconds(1);
  for (const char* name : {"a", "b", "c"}) {
    send_heartbeat(name);
  }
  advance_seconds(1);
  send_answer("c", "second");
  send_answer("a", "first");
  EXPECT_EQ(get_progress()["state"], "failed");
}

}  // namespace
}  // namespace halograph
