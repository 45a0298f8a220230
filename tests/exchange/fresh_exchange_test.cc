#include "exchange/fresh_exchange.h"

#include <gmock/gmock.h>

#include <array>

#include "collective/block_router.h"
#include "exchange/round_tags.h"
#include "net/memory_transport.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

constexpr Step kStep = 300;
constexpr uint32_t kWidth = 3;

// It has two rows.
Bytes make_frame(Step step) {
  Bytes frame;
  ByteWriter writer(frame);
  writer.write_varint(step);
  writer.write_value(std::array<float, 6>{1, 2, 3, 4, 5, 6});
  return frame;
}

// Partition 0 sends `frame` to partition 1, which reads the slots 1, kNoSlot and 0 into `rows`.
void receive_frame(const Bytes& frame, const MatrixView& rows) {
  run_partitions_in_memory(2, [&](Transport& transport) {
    BlockRouter router(transport);
    BlockCollective& collective = router.get_collective();
    collective.connect_neighbors(std::array{1 - collective.get_block()}, {});
    if (transport.get_partition() == 0) {
      return collective.start_round(kFreshRowsTag, {frame}, TrafficClass::kBoundary);
    }
    constexpr std::array kSentOffsets = {0U, 0U};
    constexpr std::array kReceivedOffsets = {0U, 2U};
    ThreadPool pool(1);
    FreshExchange exchange(collective, pool);
    exchange.start_pass(kStep, TrafficClass::kBoundary, nullptr);
    exchange.start_round(
        {.width = kWidth, .sent_offsets = kSentOffsets, .received_offsets = kReceivedOffsets});
    exchange.send_rows();
    exchange.wait_for_rows();
    exchange.read_rows(std::array{1U, kNoSlot, 0U}, rows);
    exchange.finish_round();
  });
}

TEST(FreshExchangeTest, WritesOnlyTheColumnsOfRowsThatHaveASlot) {
  std::vector<float> values(size_t{3} * kColumnAlignment, -1);
  std::vector<float> expected_values = values;
  std::ranges::copy(std::array{4.0F, 5.0F, 6.0F}, expected_values.begin());
  std::ranges::copy(std::array{1.0F, 2.0F, 3.0F}, expected_values.end() - kColumnAlignment);
  receive_frame(make_frame(kStep), view_matrix(values.data(), 3, kColumnAlignment));
  EXPECT_EQ(values, expected_values);
}

TEST(FreshExchangeTest, RefusesEveryTruncationTrailingBytesAndAnotherStep) {
  const Bytes valid_frame = make_frame(kStep);
  std::vector<Bytes> frames = {valid_frame + '\0', make_frame(kStep - 1), make_frame(kStep + 1)};
  for (size_t size = 0; size < valid_frame.size(); ++size) {
    frames.push_back(valid_frame.substr(0, size));
  }
  const Matrix rows(ElementType::kFloat32, 3, kWidth);
  for (const Bytes& frame : frames) {
    EXPECT_THAT([&] { receive_frame(frame, rows.get_view()); },
                throws_error(ErrorCode::kCorruption, "block 0 sent a row frame"))
        << "size=" << frame.size();
  }
}

}  // namespace
}  // namespace halograph
