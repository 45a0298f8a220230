// The work per partition with which the leader compares its workers' busy times.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "coordinator/leader/layout_planner.h"
#include "tests/dataset/prepared_graph.h"

namespace halograph {
namespace {

// The work of four partitions of a grid whose training nodes are its first or its last quarter.
std::vector<float> list_expected_seconds(bool trains_on_first_quarter) {
  constexpr uint32_t kSide = 64;
  constexpr uint32_t kNodeCount = kSide * kSide;
  const PreparedGraph graph(kNodeCount, make_grid_endpoints(kSide));
  const std::filesystem::path input_directory = graph.get_path().parent_path();
  std::vector<uint32_t> training_nodes(kNodeCount / 4);
  std::iota(training_nodes.begin(), training_nodes.end(), trains_on_first_quarter ? 0 : kNodeCount * 3 / 4);
  write_npy_file(input_directory / "train_index.npy", training_nodes);
  write_npy_file(input_directory / "valid_index.npy", std::vector<uint32_t>{kNodeCount / 2});
  const TemporaryDirectory directory;
  prepare_dataset({.input_path = input_directory, .output_directory = directory.get_path() / "dataset"});
  const std::unique_ptr<Dataset> dataset = open_dataset(directory.get_path() / "dataset");
  const proto::Layout layout = make_layout(*dataset, resolve_job_config({.layers = 2, .hidden = 8}, 1),
                                           compute_partition_map(*dataset, 4));
  return {layout.expected_seconds().begin(), layout.expected_seconds().end()};
}

// Expected to fail (docs/known-issues.md): every partition is given the whole graph's share of training
// nodes, so the worker of one that owns them all looks slow.
TEST(ExpectedWorkTest, DependsOnWhereTheTrainingNodesAre) {
  const std::vector<float> first_seconds = list_expected_seconds(/*trains_on_first_quarter=*/true);
  const std::vector<float> last_seconds = list_expected_seconds(/*trains_on_first_quarter=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(first_seconds, last_seconds), "first_seconds");
}

}  // namespace
}  // namespace halograph
