#include "training/setup_log.h"

#include <gmock/gmock.h>

#include <array>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "net/memory_transport.h"

namespace halograph {
namespace {

// Returns all that the partition receives.
std::vector<Bytes> run_collectives(Transport& transport) {
  std::array sum{static_cast<float>(transport.get_partition())};
  all_reduce(transport, sum, TrafficClass::kSetup);
  std::vector<Bytes> payloads(transport.get_partition_count());
  for (PartitionId peer = 0; peer < payloads.size(); ++peer) {
    payloads[peer] = fmt::format("{} from {} to {}", sum[0], transport.get_partition(), peer);
  }
  return exchange_with_all(transport, std::move(payloads), TrafficClass::kSetup);
}

class SetupLogTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Returns the partitions that had to build.
  std::vector<bool> start_generation(size_t first_log_bytes = kMaxSetupLogBytes) {
    std::vector<std::vector<bool>> decisions(GetParam());
    run_partitions_in_memory(GetParam(), [&](Transport& transport) {
      const PartitionId partition = transport.get_partition();
      std::unique_ptr<SetupLog>& log = logs_[partition];
      const std::vector<bool>& is_building = decisions[partition] =
          agree_on_building_partitions(transport, log.get());
      if (is_building[partition]) {
        log = std::make_unique<SetupLog>(partition == 0 ? first_log_bytes : kMaxSetupLogBytes);
        log->record_setup(transport, is_building,
                          [&](Transport& view) { results_[partition] = run_collectives(view); });
      } else {
        log->resend_messages(transport, is_building);
      }
      // A surplus message of the set-up would be received here.
      EXPECT_EQ(exchange_with_all(transport, std::vector<Bytes>(GetParam(), "step"), TrafficClass::kSetup),
                std::vector<Bytes>(GetParam(), "step"));
    });
    EXPECT_THAT(decisions, testing::Each(decisions[0]));
    return decisions[0];
  }

  std::vector<std::unique_ptr<SetupLog>> logs_{GetParam()};
  std::vector<std::vector<Bytes>> results_{GetParam()};
};

// The larger count relays payloads and sums in a tree.
INSTANTIATE_TEST_SUITE_P(PartitionCounts, SetupLogTest, testing::Values(4, 131));

TEST_P(SetupLogTest, ReplacementsReceiveWhatTheirPredecessorsDid) {
  start_generation();
  const std::vector<std::vector<Bytes>> expected_results = results_;
  for (const std::vector<PartitionId>& lost_partitions : {std::vector<PartitionId>{0, 2}, {1}, {}}) {
    for (const PartitionId partition : lost_partitions) {
      logs_[partition].reset();
      results_[partition].clear();
    }
    EXPECT_EQ(std::ranges::count(start_generation(), true), lost_partitions.size());
    EXPECT_EQ(results_, expected_results);
  }
}

TEST_P(SetupLogTest, AllBuildWithAReplacementIfOneLogWasTooLarge) {
  start_generation(/*first_log_bytes=*/8);
  EXPECT_THAT(start_generation(), testing::Each(false));
  logs_[1].reset();
  EXPECT_THAT(start_generation(), testing::Each(true));
}

}  // namespace
}  // namespace halograph
