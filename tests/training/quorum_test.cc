#include "training/quorum/quorum.h"

#include <gtest/gtest.h>

#include <future>
#include <set>

#include "collective/all_reduce.h"
#include "common/random.h"
#include "net/memory_transport.h"
#include "tests/support/error_matchers.h"
#include "tests/support/timing_model.h"
#include "training/quorum/replay_record.h"
#include "training/quorum/slice_owners.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Step kStepCount = 60;
constexpr uint32_t kPhaseCount = 8;

using MakeQuorum = std::function<std::unique_ptr<Quorum>(Transport&, const QuorumSettings&)>;

float get_pass_value(PartitionId partition, Step step, size_t index) {
  return convert_to_unit_interval(hash_keys(partition, step, index));
}

double get_training_node_count(PartitionId partition) { return 10 + partition % 3; }

// The settled values are followed by a predicted one, a deferred 1, and one to three discarded 1s.
std::vector<float> make_pass_values(PartitionId partition, Step step, size_t settled_count) {
  std::vector<float> values(settled_count + 3 + step % 3, 1);
  for (size_t index = 0; index <= settled_count; ++index) {
    values[index] = get_pass_value(partition, step, index);
  }
  return values;
}

struct QuorumRun {
  std::vector<ReducedUpdate> updates;
  std::set<std::pair<PartitionId, Step>> computed_passes;
};

// Also checks that all partitions get the same updates. Step 0 is fresh, and the last step is a barrier.
QuorumRun run_quorum(
    uint32_t partition_count, size_t settled_count, const MakeQuorum& make_quorum,
    const std::function<void(PartitionId, Step)>& compute_pass = [](PartitionId, Step) {}) {
  QuorumSettings settings = {{partition_count, kPhaseCount},
                             {settled_count, settled_count + 1, settled_count + 2}};
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    settings.weights.node_counts.push_back(100);
    settings.weights.training_node_counts.push_back(get_training_node_count(partition));
  }
  QuorumRun run;
  std::mutex mutex;
  run_partitions_in_memory(partition_count, [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    const std::unique_ptr<Quorum> quorum = make_quorum(transport, settings);
    std::vector<Step> versions(kPhaseCount);
    for (Step step = 0; step < kStepCount; ++step) {
      const PhaseSet phases =
          quorum->plan_pass(step, {step > 0, step > 0, step == 0 || step + 1 == kStepCount}, versions);
      for (const uint32_t phase : phases) {
        versions[phase] = step;
      }
      if (!phases.is_empty()) {
        compute_pass(partition, step);
        quorum->submit_pass(make_pass_values(partition, step, settled_count), versions);
      }
      const ReducedUpdate update = quorum->wait_for_update();
      const std::lock_guard lock(mutex);
      if (!phases.is_empty()) {
        run.computed_passes.emplace(partition, step);
      }
      if (std::ssize(run.updates) == step) {
        run.updates.push_back(update);
      }
      EXPECT_TRUE(update.sums == run.updates[step].sums);
      EXPECT_EQ(update.participation.record, run.updates[step].participation.record);
    }
  });
  return run;
}

MakeQuorum make_modeled_quorum(GetFinishTime get_finish_time, bool skips_passes = false) {
  return [get_finish_time = std::move(get_finish_time), skips_passes](Transport& transport,
                                                                      const QuorumSettings& settings) {
    TimingModel timing(settings.shape, 0.7, get_finish_time);
    if (skips_passes) {
      timing.enable_skipped_passes();
    }
    return make_replayed_quorum(transport, settings, timing, {});
  };
}

double get_time_with_slow_machines(PartitionId partition, double start_time) {
  return start_time + (partition == 0 ? 2.7 : partition % 7 == 3 ? 1.4 : 1);
}

// The sum of value `index` over all updates if each computed value counts once, and each skipped pass counts
// as the partition's latest value plus its share of the change of its group's partitions on time.
double compute_expected_total(const QuorumRun& run, uint32_t partition_count, size_t index) {
  const SliceOwners groups(partition_count, 0);
  std::vector<std::vector<double>> drifts(partition_count, {0});  // by partition, then by step + 1
  std::vector<Step> latest_steps(partition_count);
  const auto predict_value = [&](PartitionId partition) {
    return get_pass_value(partition, latest_steps[partition], index) + drifts[partition].back() -
           drifts[partition][latest_steps[partition] + 1];
  };
  double total = 0;
  for (const auto& [participation, sums] : run.updates) {
    std::map<size_t, std::pair<double, double>> changes_and_weights;
    for (const JoinedPass& pass : participation.passes) {
      if (auto& [change, weight] = changes_and_weights[groups.find_group_index(pass.partition)];
          pass.step == participation.step) {
        change += pass.step == 0
                      ? 0
                      : get_pass_value(pass.partition, pass.step, index) - predict_value(pass.partition);
        weight += get_training_node_count(pass.partition);
      }
      latest_steps[pass.partition] = pass.step;
    }
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      const auto [change, weight] = changes_and_weights[groups.find_group_index(partition)];
      drifts[partition].push_back(drifts[partition].back() +
                                  change / weight * get_training_node_count(partition));
      total += run.computed_passes.contains({partition, participation.step})
                   ? get_pass_value(partition, participation.step, index)
                   : predict_value(partition);
    }
  }
  return total;
}

void check_run(const QuorumRun& run, uint32_t partition_count, size_t settled_count) {
  std::multiset<std::pair<PartitionId, Step>> joined_passes;
  std::vector versions(partition_count, std::vector<Step>(kPhaseCount));
  for (const auto& [participation, sums] : run.updates) {
    for (const JoinedPass& pass : participation.passes) {
      joined_passes.emplace(pass.partition, pass.step);
      EXPECT_LE(participation.step - pass.step, 3);
      for (const uint32_t phase : pass.phases) {
        versions[pass.partition][phase] = pass.step;
      }
    }
    for (const std::vector<Step>& phase_versions : versions) {
      EXPECT_LE(participation.step + 1 - std::ranges::min(phase_versions), kPhaseCount);
    }
    ASSERT_EQ(sums.size(), settled_count + 3 + participation.step % 3);
    EXPECT_EQ(sums[settled_count + 1], participation.passes.size());
    EXPECT_THAT(std::span(sums).subspan(settled_count + 2),
                testing::Each(partition_count - participation.late_partitions.size()));
  }
  EXPECT_TRUE(std::ranges::equal(joined_passes, run.computed_passes));
  for (const size_t index : {size_t{0}, settled_count - 1}) {
    double total = 0;
    for (const ReducedUpdate& update : run.updates) {
      total += update.sums[index];
    }
    EXPECT_NEAR(total, compute_expected_total(run, partition_count, index), 0.002);
  }
}

struct QuorumSize {
  uint32_t partition_count;
  size_t settled_count;
};

class QuorumTest : public testing::TestWithParam<QuorumSize> {};

// One group, several groups, several slices, and two levels above the groups.
INSTANTIATE_TEST_SUITE_P(Sizes, QuorumTest,
                         testing::Values(QuorumSize{8, 5}, QuorumSize{27, 5}, QuorumSize{17, 50'000},
                                         QuorumSize{260, 5}),
                         [](const auto& info) {
                           return fmt::format("{}Partitions{}Values", info.param.partition_count,
                                              info.param.settled_count);
                         });

TEST_P(QuorumTest, CountsEachComputedValueExactlyOnce) {
  const auto [partition_count, settled_count] = GetParam();
  check_run(run_quorum(partition_count, settled_count, make_modeled_quorum(get_time_with_slow_machines)),
            partition_count, settled_count);
  const QuorumRun run = run_quorum(partition_count, settled_count,
                                   make_modeled_quorum(get_time_with_slow_machines, /*skips_passes=*/true));
  EXPECT_LT(run.computed_passes.size() + 20, partition_count * kStepCount);
  check_run(run, partition_count, settled_count);
}

TEST_P(QuorumTest, HasTheBitsOfLockstepIfNoPassIsLate) {
  const auto [partition_count, settled_count] = GetParam();
  const QuorumRun run =
      run_quorum(partition_count, settled_count,
                 make_modeled_quorum([](PartitionId, double start_time) { return start_time + 1; }));
  const QuorumRun expected =
      run_quorum(partition_count, settled_count, [](Transport& transport, const QuorumSettings& settings) {
        return make_lockstep_quorum(transport, settings.shape);
      });
  EXPECT_TRUE(
      std::ranges::equal(run.updates, expected.updates, {}, &ReducedUpdate::sums, &ReducedUpdate::sums));
}

// The slow partition changes, and is often the one that has just become an owner. The checks hold for any
// timing.
TEST_P(QuorumTest, ARealTimingIsReplayedBitForBit) {
  const auto [partition_count, settled_count] = GetParam();
  const QuorumRun run = run_quorum(
      partition_count, settled_count,
      [](Transport& transport, const QuorumSettings& settings) {
        return make_timed_quorum(transport, settings, 0.7);
      },
      [](PartitionId partition, Step step) {
        get_system_runtime().sleep_for(partition == step / 10 ? 25ms : 10ms);
      });
  check_run(run, partition_count, settled_count);

  Bytes record_bytes;
  for (const ReducedUpdate& update : run.updates) {
    append_replay_step(update.participation.record, {}, record_bytes);
  }
  const ReplayRecord record(record_bytes);
  const QuorumRun replay =
      run_quorum(partition_count, settled_count, [&](Transport& transport, const QuorumSettings& settings) {
        const auto plan_update = [&record, shape = settings.shape](PartitionId partition, Step step,
                                                                   StepRules) {
          return record.plan_update(partition, step, shape);
        };
        return make_replayed_quorum(transport, settings, plan_update, {});
      });
  EXPECT_EQ(replay.computed_passes, run.computed_passes);
  EXPECT_TRUE(
      std::ranges::equal(run.updates, replay.updates, {}, &ReducedUpdate::sums, &ReducedUpdate::sums));
}

// Partition 3 delays update 1, so it has a lead from pass 2 on. Its pass 3 then lasts until update 5 has
// closed.
TEST(TimedQuorumTest, ALatePartitionComputesEveryPass) {
  constexpr uint32_t kPartitionCount = 4;
  std::promise<void> update_closed;
  const QuorumRun run = run_quorum(
      kPartitionCount, 5,
      [](Transport& transport, const QuorumSettings& settings) {
        return make_timed_quorum(transport, settings, 0.5);
      },
      [&](PartitionId partition, Step step) {
        if (partition == 3 && step == 1) {
          get_system_runtime().sleep_for(500ms);
        } else if (partition == 3 && step == 3) {
          update_closed.get_future().wait_for(5s);
        } else if (partition == 0 && step == 6) {
          update_closed.set_value();
        }
      });
  EXPECT_EQ(run.computed_passes.size(), kPartitionCount * kStepCount);
  check_run(run, kPartitionCount, 5);
}

TEST(GroupEstimatorTest, PredictsALateMemberAndSettlesTheDifferenceOnceInParts) {
  GroupEstimator estimator({1, 2, 2}, std::array{2.0, 1.0});
  const auto estimate_sums = [&](Step step, const std::vector<std::tuple<size_t, Step, float>>& arrivals) {
    std::deque<std::array<float, 2>> values;
    std::vector<MemberPass> passes;
    for (const auto& [member_index, pass_step, value] : arrivals) {
      values.push_back({value, value});
      passes.push_back({member_index, pass_step, values.back()});
    }
    return estimator.estimate_sums(step, passes);
  };
  EXPECT_THAT(estimate_sums(0, {{0, 0, 20}, {1, 0, 5}}), testing::ElementsAre(25, 25));
  EXPECT_THAT(estimate_sums(1, {{0, 1, 24}}), testing::ElementsAre(24 + 7, 24 + 7));
  EXPECT_THAT(estimate_sums(2, {{0, 2, 30}, {1, 1, 8}}),
              testing::ElementsAre(30 + 11 + (8 - 7) / 8.0, 30 + 11));
  EXPECT_THAT(estimate_sums(3, {{0, 3, 1}, {1, 3, 2}}), testing::ElementsAre(3 + 7 / 8.0, 3));
  EXPECT_THAT(estimate_sums(4, {{0, 4, 1}, {1, 4, 2}}), testing::ElementsAre(3, 3));
}

TEST(PassCollectorTest, WaitsForAShareOfTheTrainingNodesAndForADeadline) {
  run_partitions_in_memory(5, [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    const QuorumShape shape = {5, kPhaseCount};
    const auto send_pass = [&](Step step, Step deadline) {
      transport.send_message(
          0, Lane::kQuorum, kFirstSliceTag,
          encode_pass({step, shape.make_scheduled_pass(partition, step).phases, deadline}, {}),
          TrafficClass::kAllReduce);
    };
    // Partition 1 has most of the training nodes, the rows of 2 expire, and 4 never sends its second pass.
    send_pass(0, partition == 2 ? 1 : 3);
    if (partition != 4) {
      get_system_runtime().sleep_for(partition % 3 * 30ms);
      send_pass(1, 4);
    }
    if (partition == 0) {
      PassCollector collector(transport, shape, std::array<PartitionId, 5>{0, 1, 2, 3, 4},
                              {{1, 1, 1, 1, 1}, {1, 96, 1, 1, 1}}, 0);
      const Participation first =
          parse_participation(collector.decide_update(0, 0.4, get_system_runtime()), 0, shape);
      for (const JoinedPass& pass : first.passes) {
        collector.take_pass(pass.partition, 0);
      }
      collector.discard_joined_passes(first);
      EXPECT_THAT(parse_participation(collector.decide_update(1, 0.4, get_system_runtime()), 1, shape)
                      .late_partitions,
                  testing::AllOf(testing::Contains(4), testing::IsSubsetOf({3, 4})));
    }
  });
}

TEST(LeadEstimatorTest, HasALargerLeadWhileThePartitionIsLateAndAfterALongDelay) {
  const QuorumShape shape = {4, kPhaseCount};
  LeadEstimator estimator(1, shape, 0);
  estimator.observe_update({.step = 0, .passes = {shape.make_scheduled_pass(1, 0)}});
  EXPECT_EQ(estimator.get_lead(), 0);
  estimator.observe_update({.step = 1});
  EXPECT_EQ(estimator.get_lead(), 3);
  estimator.observe_update(
      {.step = 2, .passes = {shape.make_scheduled_pass(1, 1), shape.make_scheduled_pass(1, 2)}});
  EXPECT_EQ(estimator.get_lead(), 1);
  estimator.observe_update(
      {.step = 3, .passes = {shape.make_scheduled_pass(1, 3)}, .delays = {{1, encode_delay(1.9)}}});
  EXPECT_EQ(estimator.get_lead(), shape.get_max_lag());
}

TEST(SliceOwnersTest, AnOwnerThatIsOftenSlowIsReplacedByTheFastestMember) {
  SliceOwners owners(48, 100);
  EXPECT_THAT(std::vector(owners.get_owners(0).begin(), owners.get_owners(0).end()),
              testing::ElementsAre(0, 16, 32));
  owners.replace_slow_owners({.late_partitions = {0, 17}});
  for (Step step = 1; step <= 3; ++step) {
    owners.replace_slow_owners({.step = step, .late_partitions = {16}, .delays = {{32, 1}}});
  }
  EXPECT_THAT(std::vector(owners.get_owners(0).begin(), owners.get_owners(0).end()),
              testing::ElementsAre(0, 18, 33));
}

TEST(ParticipationTest, RefusesRecordsThatNoJobWrites) {
  for (const PartitionEntry& entry :
       std::vector<PartitionEntry>{{4},
                                   {1, 0, {{1, 6, PhaseSet(1)}}},
                                   {1, 0, {{1, 10, PhaseSet()}}},
                                   {1, 0, {{1, 10, PhaseSet(256)}}},
                                   {1, 0, {{1, 9, PhaseSet(1)}, {1, 9, PhaseSet(2)}}}}) {
    Bytes record;
    append_partition_entry(entry, 10, record);
    EXPECT_THAT([&] { parse_participation(record, 10, {4, kPhaseCount}); },
                throws_error(ErrorCode::kCorruption, "participation record of step=10"));
  }
}

}  // namespace
}  // namespace halograph
