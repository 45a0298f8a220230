// A request's mark is committed with its change.
#include "tests/coordinator/holder_fixture.h"

namespace halograph {
namespace {

class RequestPersistenceTest : public HolderTest {
 protected:
  // As for a request without a body, whose attempt and mark are in one batch. `name` is the request's key
  // too.
  void mark_request(const std::string& name, const std::string& change_key) {
    proto::RequestRecord request;
    put_request(state_, name, request);
    request.set_is_applied(true);
    put_request(state_, name, request, change_key);
    put_request(state_, name, request);
  }

  // Starts a new leader after each transaction of the pending batch.
  void expect_marks_with_changes(int request_count,
                                 const std::function<bool(const std::string&)>& has_change) {
    const auto transactions = take_pending_writes(state_);
    ASSERT_GT(transactions.size(), 2);
    auto store = store_;
    for (const auto& transaction : transactions) {
      store_ = store;
      commit_transactions({transaction});
      store = store_;
      start_term();
      for (int index = 0; index < request_count; ++index) {
        const std::string name = std::to_string(index);
        ASSERT_EQ(state_.requests[name].is_applied(), has_change(name)) << name;
      }
    }
    EXPECT_TRUE(has_change("0"));
  }
};

TEST_F(RequestPersistenceTest, ChangesOfJobs) {
  start_machines(2);
  for (int index = 0; index < 120; ++index) {
    submit_job(3, {}, std::to_string(index));
  }
  for (auto& [job_id, job] : state_.jobs) {
    finish_job(state_, job, proto::JobRecord::CANCELLED, "");
    mark_request(job_id, get_job_key(job_id));
  }
  expect_marks_with_changes(
      120, [&](const std::string& job_id) { return !is_job_unfinished(state_.jobs.at(job_id)); });
}

TEST_F(RequestPersistenceTest, FullBatchFitsInTheTransactionOfOneJob) {
  start_machines(2);
  submit_job(3);
  for (int index = 0; index < 200; ++index) {
    add_job_event(state_, get_job(), std::string(200, 'x'));
  }
  for (int index = 0; index < 200 && !is_batch_full(state_); ++index) {
    mark_request(std::to_string(index), get_job_key(kJobId));
  }
  const auto transactions = take_pending_writes(state_);
  EXPECT_EQ(transactions.size(), 1);
  commit_transactions(transactions);
}

TEST_F(RequestPersistenceTest, DeletionsOfUsers) {
  start_machines(2);
  for (int index = 0; index < 120; ++index) {
    add_user(std::to_string(index));
  }
  for (const auto& [name, user] : std::map(state_.users)) {
    delete_user(state_, name);
    mark_request(name, get_user_key(name));
  }
  expect_marks_with_changes(120, [&](const std::string& name) { return !state_.users.contains(name); });
}

}  // namespace
}  // namespace halograph
