#include <gtest/gtest.h>

#include "dataset/import/node_matrix_file.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

TEST(NodeRowWriterTest, KeepsTheRowsBetweenShuffledRowsAcrossFlushes) {
  constexpr size_t kNodeCount = 50'000;
  constexpr size_t kWidth = 3;
  for (const uint64_t memory_limit_bytes : {uint64_t{0}, uint64_t{1} << 18, UINT64_MAX}) {
    const TemporaryDirectory directory;
    const NodeMatrixFile file(directory.get_path() / "values.npy", kNodeCount, kWidth);
    file.fill_values(-1);
    NodeRowWriter writer(file, memory_limit_bytes);
    std::vector<float> expected(kNodeCount * kWidth, -1);
    for (size_t index = 0; index < kNodeCount / 2; ++index) {
      const NodeRow row{.node = static_cast<InputNodeId>(index * 7919 % kNodeCount)};
      const std::span values = std::span(expected).subspan(row.node * kWidth, kWidth);
      values[index % kWidth] = static_cast<float>(index);
      writer.add_rows({&row, 1}, values);
    }
    writer.flush_rows();

    EXPECT_EQ(NpyReader(directory.get_path() / "values.npy").read_all_rows<float>(), expected);
  }
}

}  // namespace
}  // namespace halograph
