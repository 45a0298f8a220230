#include "training/step_history.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "common/error.h"
#include "common/heap.h"
#include "training/model_state.h"

namespace halograph {
namespace {

proto::ModelState make_state(int step_count) {
  proto::ModelState state;
  state.set_step(step_count);
  state.set_weights("before the history");
  state.set_release("after the history");
  for (int step = 1; step <= step_count; ++step) {
    proto::StepRecord& record = *state.add_history();
    record.set_step(step);
    record.mutable_metrics()->insert({{"train_loss", 0.5 * step}, {"validation_loss", 2.0 * step}});
  }
  return state;
}

TEST(StepHistoryTest, SerializesLikeTheWholeMessageFromAnyRestoredStep) {
  const proto::ModelState expected = make_state(5);
  for (int restored_step = 0; restored_step <= expected.history_size(); ++restored_step) {
    StepHistory history;
    history.extract_records(serialize_message(make_state(9)));
    proto::ModelState state;
    ASSERT_TRUE(state.ParseFromString(history.extract_records(serialize_message(make_state(restored_step)))));
    EXPECT_EQ(history.serialize_state(state), serialize_message(make_state(restored_step)));
    state.set_step(expected.step());
    proto::ModelState state_with_all_new_records = state;
    state_with_all_new_records.mutable_history()->Add(expected.history().begin() + restored_step,
                                                      expected.history().end());
    EXPECT_EQ(history.serialize_state(state_with_all_new_records), serialize_message(expected));
    for (int index = restored_step; index < expected.history_size(); ++index) {
      history.take_records(state);
      *state.add_history() = expected.history(index);
    }
    EXPECT_EQ(state.history_size(), 1);
    EXPECT_EQ(history.serialize_state(state), serialize_message(expected));
    std::vector<int64_t> steps;
    history.visit_records([&](const proto::StepRecord& record) { steps.push_back(record.step()); });
    EXPECT_EQ(steps, (std::vector<int64_t>{1, 2, 3, 4}));
  }
}

TEST(StepHistoryTest, SerializedStatesDoNotEnlargeTheHeap) {
  constexpr size_t kWeightBytes = size_t{8} << 20;
  retain_freed_pages();
  StepHistory history;
  proto::ModelState state = make_state(1);
  state.mutable_weights()->resize(kWeightBytes);
  const size_t initial_heap_bytes = ::mallinfo2().arena;

  const Bytes snapshot = history.serialize_state(state);
  const Bytes survivor_state = history.serialize_state(state);

  EXPECT_EQ(snapshot, survivor_state);
  EXPECT_LT(::mallinfo2().arena, initial_heap_bytes + kWeightBytes);
}

TEST(StepHistoryTest, RefusesMalformedStates) {
  const Bytes bytes = serialize_message(make_state(3));
  const Bytes malformed_record = "\x32\x01\xff";
  EXPECT_THROW(StepHistory().extract_records(bytes.substr(0, bytes.size() - 1)), Error);
  EXPECT_THROW(StepHistory().extract_records(Bytes(4, '\0')), Error);
  EXPECT_THROW(StepHistory().extract_records(malformed_record + bytes), Error);
}

TEST(StepHistoryTest, SealsAllRecordsButTheLastAndKeepsTheirTotals) {
  StepHistory history;
  proto::ModelState state;
  std::vector<int64_t> first_steps;
  std::vector<int64_t> sealed_steps;
  for (int step = 1; step <= 8; ++step) {
    state.set_step(step);
    history.take_records(state);
    proto::StepRecord& record = *state.add_history();
    record.set_step(step);
    record.set_is_fresh(step % 2 == 0);
    if (step == 2) {
      record.mutable_metrics()->insert({"train_loss", 0.5});
    }
    if (const std::optional<HistorySegment> segment = history.seal_records(/*min_record_count=*/3, state)) {
      first_steps.push_back(segment->first_step);
      visit_step_records(segment->records,
                         [&](const proto::StepRecord& sealed) { sealed_steps.push_back(sealed.step()); });
    }
  }
  EXPECT_EQ(first_steps, (std::vector<int64_t>{1, 4}));
  EXPECT_EQ(sealed_steps, (std::vector<int64_t>{1, 2, 3, 4, 5, 6}));

  proto::ModelState saved_state;
  ASSERT_TRUE(saved_state.ParseFromString(history.serialize_state(state)));
  ASSERT_EQ(saved_state.history_size(), 2);
  EXPECT_EQ(saved_state.history(0).step(), 7);
  EXPECT_EQ(saved_state.sealed_history().fresh_step_count(), 3);
  EXPECT_EQ(saved_state.sealed_history().latest_results().step(), 2);
}

TEST(StepHistoryTest, LargeRecordsDoNotAccumulateInTheModelState) {
  StepHistory history;
  proto::ModelState state;
  for (int step = 1; step <= 1'000; ++step) {
    state.set_step(step);
    history.take_records(state);
    state.add_history()->set_step(step);
    state.mutable_history(0)->mutable_shard_partitions()->Resize(4'000, 1);
    history.seal_records(/*min_record_count=*/8'192, state);
  }
  EXPECT_LT(history.serialize_state(state).size(), 1'100'000);
}

}  // namespace
}  // namespace halograph
