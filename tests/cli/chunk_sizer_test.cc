#include "cli/client/chunk_sizer.h"

#include <gtest/gtest.h>

namespace halograph {
namespace {

// Returns the longest duration of a request, in seconds.
double transfer_chunks(ChunkSizer& sizer, int chunk_count, double bytes_per_second) {
  constexpr double kRoundTripSeconds = 0.1;
  double max_seconds = 0;
  for (int index = 0; index < chunk_count; ++index) {
    const double seconds = kRoundTripSeconds + static_cast<double>(sizer.get_chunk_size()) / bytes_per_second;
    sizer.record_transfer(sizer.get_chunk_size(), convert_to_duration(seconds));
    max_seconds = std::max(max_seconds, seconds);
  }
  return max_seconds;
}

TEST(ChunkSizerTest, RequestsMeetTheirTimeoutWhenEightTransfersBeginToShareALink) {
  for (const double bytes_per_second : {3e4, 2e5, 1e6, 1e7, 1e9}) {
    ChunkSizer sizer;
    EXPECT_LT(transfer_chunks(sizer, 10, bytes_per_second), 3);
    EXPECT_LT(transfer_chunks(sizer, 10, bytes_per_second / 8), 20);
  }
}

TEST(ChunkSizerTest, AFastLinkGetsTheLargestChunksAlsoAfterAShortPiece) {
  ChunkSizer sizer;
  transfer_chunks(sizer, 4, 1e8);
  sizer.record_transfer(10, std::chrono::milliseconds(100));
  EXPECT_EQ(sizer.get_chunk_size(), kTransferChunkBytes);
}

}  // namespace
}  // namespace halograph
