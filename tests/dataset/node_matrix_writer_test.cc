#include "dataset/import/node_matrix_writer.h"

#include <gtest/gtest.h>

#include <cmath>

#include "dataset/npy.h"

namespace halograph {
namespace {

constexpr size_t kMatrixRowCount = 300'000;
constexpr size_t kWidth = 9;

class NodeMatrixWriterTest : public testing::Test {
 protected:
  // NaN becomes -1.
  std::vector<float> take_values() const {
    std::vector<float> values = NpyReader(path_).read_all_rows<float>();
    std::filesystem::remove(path_);
    std::ranges::replace_if(values, [](float value) { return std::isnan(value); }, -1);
    return values;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "values.npy";
  ThreadPool pool_{3};
  // The sort needs several buckets within this limit.
  ImportContext context_{directory_.get_path(), pool_, /*memory_limit_bytes=*/uint64_t{50} << 20};
};

TEST_F(NodeMatrixWriterTest, SortsShuffledRowsAfterAnyOrderedOnesAndFillsTheOthers) {
  for (const size_t ordered_count : {size_t{0}, size_t{100'000}, kMatrixRowCount - 1, kMatrixRowCount}) {
    NodeRowWriter writer(path_, kMatrixRowCount, kWidth, context_);
    std::vector<float> expected(kMatrixRowCount * kWidth, -1);
    const size_t other_count = kMatrixRowCount - ordered_count;
    for (size_t index = 0; index < ordered_count + other_count / 2; ++index) {
      const size_t node = index < ordered_count ? index : ordered_count + (index + 1) * 7919 % other_count;
      const std::span values = std::span(expected).subspan(node * kWidth, kWidth);
      values[index % kWidth] = static_cast<float>(index);
      writer.add_row(node, values);
    }
    writer.finish_file();

    EXPECT_EQ(take_values(), expected) << "ordered_count=" << ordered_count;
  }
}

TEST_F(NodeMatrixWriterTest, MergesShuffledEntriesInTheOrderOfTheirPositions) {
  NodeEntryWriter writer(path_, std::vector<uint32_t>(kMatrixRowCount, 2), kWidth, context_);
  std::vector<float> expected(kMatrixRowCount * kWidth, 0);
  for (uint32_t index = 0; index < kMatrixRowCount / 2; ++index) {
    const uint32_t node = index * 7919 % kMatrixRowCount;
    const uint32_t column = index % kWidth;
    writer.add_entry({node, column, 2}, /*position=*/(uint64_t{1} << 44) + index);
    writer.add_entry({node, column, 1}, /*position=*/kMatrixRowCount + index);
    expected[node * kWidth + column] = 12;
  }
  writer.finish_file([](const MatrixEntry& entry, uint64_t /*position*/, float old_value) {
    return old_value * 10 + entry.value;
  });

  EXPECT_EQ(take_values(), expected);
}

}  // namespace
}  // namespace halograph
