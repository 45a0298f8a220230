#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "checkpoint/file_system.h"
#include "cli/export/node_results.h"
#include "cli/export/row_sorter.h"
#include "cli/export/staged_results.h"
#include "common/parallel.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

class RowSorterTest : public testing::Test {
 protected:
  // Row i holds {i, -i}.
  static void add_rows(RowSorter& sorter, const std::vector<uint64_t>& row_indexes) {
    std::vector<float> values;
    for (const uint64_t index : row_indexes) {
      values.insert(values.end(), {static_cast<float>(index), -static_cast<float>(index)});
    }
    sorter.add_rows(row_indexes, view_bytes(values));
  }

  RowSorter make_sorter(uint64_t row_count, uint64_t region_bytes) const {
    return {path_, {get_npy_type<float>(), {row_count, 2}}, region_bytes};
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "rows.npy";
};

TEST_F(RowSorterTest, OrdersShuffledRowsFromConcurrentWriters) {
  constexpr size_t kWriterCount = 7;
  constexpr size_t kRowsPerWriter = 143;
  std::vector<uint64_t> order(kWriterCount * kRowsPerWriter);
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), std::mt19937(1));
  for (const uint64_t region_bytes : {1, 1000, 1000000}) {
    RowSorter sorter = make_sorter(order.size(), region_bytes);
    ThreadPool(4).run_tasks(kWriterCount, [&](size_t writer, int) {
      add_rows(sorter,
               {order.begin() + writer * kRowsPerWriter, order.begin() + (writer + 1) * kRowsPerWriter});
    });
    sorter.finish_file();

    const std::vector<float> values = NpyReader(path_).read_all_rows<float>();
    ASSERT_EQ(values.size(), 2 * order.size());
    for (size_t row = 0; row < order.size(); ++row) {
      ASSERT_EQ(values[2 * row], static_cast<float>(row)) << "region_bytes=" << region_bytes;
      ASSERT_EQ(values[2 * row + 1], -static_cast<float>(row));
    }
  }
}

TEST_F(RowSorterTest, RefusesMissingRepeatedAndForeignRows) {
  const std::pair<std::vector<uint64_t>, const char*> cases[] = {
      {{0, 2}, "only 2 of the 3 rows"}, {{0, 2, 2}, "row 2 twice"}, {{0, 1, 2, 1}, "twice"}, {{3}, "row 3"}};
  for (const auto& test_case : cases) {
    const auto write_file = [&] {
      RowSorter sorter = make_sorter(3, 1000);
      add_rows(sorter, test_case.first);
      sorter.finish_file();
    };
    EXPECT_THAT(write_file, throws_error(ErrorCode::kCorruption, test_case.second));
  }
}

TEST(CsvFieldTest, KeepsUsersTextAsText) {
  EXPECT_EQ(format_csv_field("sensor 7"), "sensor 7");
  EXPECT_EQ(format_csv_field("-12"), "-12");
  EXPECT_EQ(format_csv_field("a,\"b\""), "\"a,\"\"b\"\"\"");
  EXPECT_EQ(format_csv_field("=1+1"), "'=1+1");
  EXPECT_EQ(format_csv_field("-1+A1"), "'-1+A1");
}

TEST(StagedResultsTest, ChangesTheOutputOnlyWhenItPublishes) {
  const TemporaryDirectory output;
  const auto publish_result = [&](const char* digest, bool has_scores) {
    const StagedResults staging(output.get_path(), "job-1", /*overwrites=*/false);
    if (has_scores) {
      write_file_atomically(staging.get_path() / kScoresFileName, digest);
    }
    staging.publish_files({{"job_id", "job-1"}, {"weights_digest", digest}});
  };
  write_file_atomically(output.get_path() / "notes.txt", "old");
  publish_result("old", /*has_scores=*/true);
  write_file_atomically(
      StagedResults(output.get_path(), "job-1", /*overwrites=*/false).get_path() / kSummaryFileName,
      "abandoned");
  EXPECT_EQ(find_result_files(output.get_path()).weights_digest, "old");
  publish_result("new", /*has_scores=*/false);
  EXPECT_EQ(find_result_files(output.get_path()).weights_digest, "new");
  EXPECT_THAT(get_system_file_system().list_directory(output.get_path()),
              testing::ElementsAre("notes.txt", kSummaryFileName));
}

}  // namespace
}  // namespace halograph
