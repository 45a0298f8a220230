#include <gtest/gtest.h>

#include <fstream>

#include "common/files.h"
#include "dataset/prepare/prepare.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

class PrepareMemoryLimitTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  PrepareOptions options_{.input_path = directory_.get_path() / "edges.csv",
                          .output_directory = directory_.get_path() / "dataset"};
};

TEST_F(PrepareMemoryLimitTest, ACgroupLowersTheLimit) {
  std::ofstream(options_.input_path) << "source,target\n5,6\n";
  options_.cgroup_memory_bytes = 50 << 20;
  EXPECT_THAT([&] { prepare_dataset(options_); },
              throws_error(ErrorCode::kResourceExhausted, "raise the cgroup's limit of 50 MiB"));

  options_.cgroup_memory_bytes = 100 << 20;
  EXPECT_EQ(prepare_dataset(options_).info.node_count, 2);
}

TEST_F(PrepareMemoryLimitTest, TooManyNodesAreRefusedBeforeTheEdgesAreRead) {
  std::ofstream(options_.input_path) << "source,target\n5,-6\n";
  options_.import_options.tables.nodes_file = directory_.get_path() / "nodes.csv";
  std::ofstream nodes(options_.import_options.tables.nodes_file);
  nodes << "id\n";
  for (int node = 0; node < 1'000'000; ++node) {
    nodes << node << '\n';
  }
  nodes.close();
  EXPECT_THAT([&] { prepare_dataset(options_); },
              throws_error(ErrorCode::kInvalidArgument, "unknown node ID"));

  options_.memory_limit_bytes = 68 << 20;
  EXPECT_THAT([&] { prepare_dataset(options_); },
              throws_error(ErrorCode::kResourceExhausted, "memory_limit=68 MiB is too low"));
}

}  // namespace
}  // namespace halograph
