#include "net/round_trip.h"

#include <gtest/gtest.h>

#include <vector>

namespace halograph {
namespace {

using namespace std::chrono_literals;

double compute_seconds(const std::vector<RoundTripSample>& samples) {
  return convert_to_seconds(compute_typical_round_trip(samples));
}

TEST(RoundTripTest, OnlyTheWorkerWhoseOwnLinkIsSlowReportsIt) {
  EXPECT_NEAR(compute_seconds({{1, 100ms}, {1, 100ms}, {1, 100ms}, {2, 1ms}}), 0.001, 1e-6);
  EXPECT_NEAR(compute_seconds({{0, 100ms}, {0, 1ms}, {0, 100ms}, {2, 100ms}}), 0.1, 1e-6);
  EXPECT_EQ(compute_seconds({}), 0);
}

}  // namespace
}  // namespace halograph
