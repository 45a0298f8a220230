#include "dataset/npy.h"

#include <gmock/gmock.h>

#include "dataset/input/edge_input.h"
#include "dataset/permutation.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::ElementsAre;

class NpyTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "edge_index.npy";
};

TEST_F(NpyTest, ReadsRowsOfAFortranArray) {
  NpyWriter<int16_t> writer(path_);
  writer.append_values(std::vector<int16_t>{1, 2, 3, -4, -5, -6});
  writer.finish_file({3, 2}, /*is_fortran_order=*/true);
  std::vector<float> values(4);
  NpyReader(path_).read_rows(1, std::span(values));
  EXPECT_THAT(values, ElementsAre(2, -5, 3, -6));
}

TEST_F(NpyTest, OffsetsBeyond32BitsReachTheEndOfASparseFile) {
  for (const uint64_t edge_count : {(uint64_t{1} << 31) + 1, (uint64_t{1} << 32) + 1}) {
    const NpyWriter<int32_t> writer(path_);
    writer.write_values_at(edge_count - 1, std::vector{7, 8});
    writer.write_values_at(2 * edge_count - 1, std::vector{9});
    writer.finish_file({2, edge_count});

    EXPECT_EQ(EdgeInput(directory_.get_path(), 10, false).get_edge_count(), edge_count);
    std::vector<int64_t> values(3);
    NpyReader(path_).read_elements(edge_count - 1, std::span(values).first(2));
    NpyReader(path_).read_elements(2 * edge_count - 1, std::span(values).last(1));
    EXPECT_THAT(values, ElementsAre(7, 8, 9));
  }
}

TEST_F(NpyTest, RefusesAnUnsignedValueThatWouldTurnNegative) {
  write_npy_file(path_, std::vector<uint64_t>{1, UINT64_MAX});
  EXPECT_THAT([&] { NpyReader(path_).read_all_rows<int64_t>(); },
              throws_error(ErrorCode::kInvalidArgument, "row 1, column 0"));
}

TEST_F(NpyTest, RefusesAShapeWhoseSizeOverflows) {
  write_file_atomically(path_, format_npy_header({get_npy_type<float>(), {uint64_t{1} << 62, 4}}));
  EXPECT_THAT([&] { const NpyReader reader(path_); }, throws_error(ErrorCode::kInvalidArgument, "truncated"));
}

TEST_F(NpyTest, RefusesEveryTruncation) {
  write_npy_file(path_, std::vector<float>{1, 2, 3});
  for (uint64_t size = std::filesystem::file_size(path_); size-- > 0;) {
    std::filesystem::resize_file(path_, size);
    EXPECT_THAT([&] { const NpyReader reader(path_); }, throws_error(ErrorCode::kInvalidArgument, path_))
        << size;
  }
}

TEST(RandomPermutationTest, IsABijectionOfEverySize) {
  for (const uint32_t size : {1, 2, 3, 4, 5, 64, 1000}) {
    const RandomPermutation permutation(size, 7);
    for (uint32_t index = 0; index < size; ++index) {
      ASSERT_LT(permutation.map_index(index), size);
      ASSERT_EQ(permutation.unmap_index(permutation.map_index(index)), index);
    }
  }
}

}  // namespace
}  // namespace halograph
