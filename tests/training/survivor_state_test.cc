#include "training/survivor_state.h"

#include <gtest/gtest.h>

#include "net/forwarding_transport.h"
#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

constexpr uint32_t kSurvivorPartitionCount = 3;

// Throws kAborted instead of sending more than `message_count` messages.
class CrashingTransport final : public ForwardingTransport {
 public:
  CrashingTransport(Transport& base, int message_count)
      : ForwardingTransport(base), message_count_(message_count) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    if (message_count_-- <= 0) {
      throw_error(ErrorCode::kAborted, "partition {} has crashed", get_partition());
    }
    ForwardingTransport::send_message(peer, lane, tag, std::move(message), traffic);
  }

 private:
  int message_count_;
};

class SurvivorStateTest : public testing::Test {
 protected:
  std::unique_ptr<Trainer> build_trainer(const PartitionMap& map, Transport& transport,
                                         ThreadPool& pool) const {
    return make_trainer({resolve_job_config(config_, 1), map}, graph_.get_info(),
                        graph_.read_blocks(map, transport.get_partition()), transport, pool);
  }

  // Sets states_. Returns false if the job ends before partition 0 has sent `message_count` messages.
  bool run_until_crash(int message_count) {
    states_ = {};
    try {
      run_partitions_in_memory(kSurvivorPartitionCount, [&](Transport& transport) {
        const PartitionId partition = transport.get_partition();
        ThreadPool pool(1);
        CrashingTransport crashing_transport(transport, partition == 0 ? message_count : INT32_MAX);
        const auto trainer = build_trainer(map_, transport, pool);
        try {
          trainer->start_generation(crashing_transport, 1, {}, {});
          finish_job(*trainer);
        } catch (const Error&) {
          const std::optional<SurvivorState> state = trainer->get_survivor_state();
          const Step step = trainer->get_model_state().step();
          const bool has_evaluation = step == config_.steps || step % config_.evaluation_interval == 0;
          EXPECT_GE(state ? state->step : 0, has_evaluation ? step - 1 : step);
          states_.at(partition) = partition == 0 ? std::nullopt : state;
          throw;
        }
      });
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kAborted) << error.what();
      return true;
    }
    return false;
  }

  // The generation stays 1, so that the history is that of an undisturbed job.
  Bytes finish_from_survivors(const PartitionMap& map) {
    Bytes final_state;
    run_partitions_in_memory(map.partition_count, [&](Transport& transport) {
      ThreadPool pool(1);
      const auto trainer = build_trainer(map, transport, pool);
      const std::optional<SurvivorState>& offer = states_.at(transport.get_partition());
      const std::optional<Bytes> model_state = agree_on_survivor_state(transport, offer ? &*offer : nullptr);
      trainer->start_generation(transport, 1, model_state.value_or(""), {});
      EXPECT_GE(trainer->get_model_state().step(), offer ? offer->step : 0);
      finish_job(*trainer);
      if (transport.get_partition() == 0) {
        final_state = trainer->serialize_model_state();
      }
    });
    return final_state;
  }

  // Changes from map_ to `map` only where the history of `final_state` does.
  Bytes replay_job(const Bytes& final_state, const PartitionMap& map) const {
    proto::ModelState original;
    original.ParseFromString(final_state);
    const auto& history = original.history();
    const auto move_record =
        std::ranges::find(history, map.partition_count, &proto::StepRecord::partition_count);
    return move_record == history.end()
               ? run_segment(map_, {}, std::nullopt)
               : run_segment(map, run_segment(map_, {}, move_record->step() - 1), std::nullopt);
  }

  // Without `stop_step`, it finishes the job.
  Bytes run_segment(const PartitionMap& map, const Bytes& model_state, std::optional<Step> stop_step) const {
    Bytes last_state;
    run_partitions_in_memory(map.partition_count, [&](Transport& transport) {
      ThreadPool pool(1);
      const auto trainer = build_trainer(map, transport, pool);
      trainer->start_generation(transport, 1, model_state, {});
      while (trainer->get_model_state().step() < stop_step) {
        trainer->run_step({});
      }
      if (!stop_step) {
        finish_job(*trainer);
      }
      if (transport.get_partition() == 0) {
        last_state = trainer->serialize_model_state();
      }
    });
    return last_state;
  }

  void expect_same_replay_after_each_crash() {
    const PartitionMap map = graph_.make_partition_map(kSurvivorPartitionCount - 1);
    int message_count = 0;
    for (; run_until_crash(message_count) && !HasFailure(); ++message_count) {
      const Bytes final_state = finish_from_survivors(map);
      EXPECT_TRUE(replay_job(final_state, map) == final_state) << "message_count=" << message_count;
    }
    EXPECT_GT(message_count, 10);
  }

  static void finish_job(Trainer& trainer) {
    while (!trainer.is_finished()) {
      trainer.run_step({});
    }
    trainer.compute_results();
  }

  void expect_same_state_after_each_crash() {
    const Bytes expected = serialize_message(run_job(graph_, config_, map_).state);
    int message_count = 0;
    for (; run_until_crash(message_count) && !HasFailure(); ++message_count) {
      EXPECT_TRUE(finish_from_survivors(map_) == expected) << "message_count=" << message_count;
    }
    EXPECT_GT(message_count, 10);
  }

  SurvivorState train_state(int64_t step_count) {
    config_.steps = step_count;
    return {step_count, serialize_message(run_job(graph_, config_, map_).state)};
  }

  const MemoryGraph graph_ = make_memory_graph(120);
  const PartitionMap map_ = graph_.make_partition_map(kSurvivorPartitionCount);
  JobConfig config_ = {.hidden = 8, .dropout = 0.1, .steps = 4, .staleness = 0, .evaluation_interval = 25};
  std::array<std::optional<SurvivorState>, kSurvivorPartitionCount> states_;
};

TEST_F(SurvivorStateTest, ACrashAtAnyMessageChangesNoWeightOrMetric) {
  config_.evaluation_interval = 2;
  expect_same_state_after_each_crash();
}

TEST_F(SurvivorStateTest, AnInterruptedEvaluationStillStopsTheJob) {
  config_.evaluation_interval = 2;
  config_.target_metric = 1e-6;
  ASSERT_EQ(run_job(graph_, config_, map_).state.step(), 2);
  expect_same_state_after_each_crash();
}

// Another map rounds an evaluation differently.
TEST_F(SurvivorStateTest, AJobThatShrinksAtAnyMessageEqualsItsReplay) {
  config_.model = "gcn";
  config_.evaluation_interval = 1;
  expect_same_replay_after_each_crash();
}

TEST_F(SurvivorStateTest, AJobThatShrinksAtItsEndEqualsItsReplay) {
  config_.steps = 2;
  expect_same_replay_after_each_crash();
  config_.steps = 4;
  config_.evaluation_interval = 2;
  config_.target_metric = 1e-6;
  expect_same_replay_after_each_crash();
}

TEST_F(SurvivorStateTest, DifferentOffersOfTheHighestStepAreNotUsed) {
  const auto expect_agreement = [](const std::array<SurvivorState, kSurvivorPartitionCount>& offers,
                                   const std::optional<Bytes>& expected_state) {
    run_partitions_in_memory(kSurvivorPartitionCount, [&](Transport& transport) {
      EXPECT_EQ(agree_on_survivor_state(transport, &offers.at(transport.get_partition())), expected_state);
    });
  };
  expect_agreement({{{5, "intact"}, {5, "damaged"}, {5, "intact"}}}, std::nullopt);
  expect_agreement({{{5, "intact"}, {4, "earlier"}, {5, "intact"}}}, "intact");
}

TEST_F(SurvivorStateTest, OnlyLaterStepsOfTheRestoredHistoryAreDescendants) {
  const SurvivorState survivor = train_state(4);
  const Bytes restored_state = train_state(2).model_state;
  EXPECT_TRUE(is_descendant_state(survivor, {}));
  EXPECT_TRUE(is_descendant_state(survivor, restored_state));
  EXPECT_FALSE(is_descendant_state(survivor, survivor.model_state));

  proto::ModelState sealed_fields;
  sealed_fields.mutable_sealed_history()->set_step_count(1);
  EXPECT_FALSE(
      is_descendant_state({4, survivor.model_state + serialize_message(sealed_fields)}, restored_state));

  ++config_.seed;
  EXPECT_FALSE(is_descendant_state(survivor, train_state(2).model_state));
}

}  // namespace
}  // namespace halograph
