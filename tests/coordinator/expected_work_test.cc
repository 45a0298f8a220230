// The work per partition with which the leader compares its workers' busy times.
#include <gtest/gtest.h>

#include "coordinator/leader/layout_planner.h"
#include "tests/coordinator/leader_fixture.h"
#include "tests/dataset/prepared_graph.h"

namespace halograph {
namespace {

// Four partitions of a grid with 172 classes. A quarter of its nodes are training nodes.
proto::Layout make_grid_layout(int64_t hidden, const std::string& model = "sage") {
  constexpr uint32_t kSide = 64;
  constexpr uint32_t kNodeCount = kSide * kSide;
  const PreparedGraph graph(kNodeCount, make_grid_endpoints(kSide));
  const std::filesystem::path input_directory = graph.get_path().parent_path();
  std::vector<uint32_t> training_nodes(kNodeCount / 4);
  std::iota(training_nodes.begin(), training_nodes.end(), 0);
  std::vector<uint32_t> labels(kNodeCount);
  std::ranges::generate(labels, [node = 0]() mutable { return node++ % 172; });
  write_npy_file(input_directory / "labels.npy", labels);
  write_npy_file(input_directory / "train_index.npy", training_nodes);
  write_npy_file(input_directory / "valid_index.npy", std::vector<uint32_t>{kNodeCount / 2});
  const TemporaryDirectory directory;
  prepare_dataset({.input_path = input_directory, .output_directory = directory.get_path() / "dataset"});
  const std::unique_ptr<Dataset> dataset = open_dataset(directory.get_path() / "dataset");
  return make_layout(*dataset, resolve_job_config({.model = model, .layers = 2, .hidden = hidden}, 1),
                     compute_partition_map(*dataset, 4));
}

class ExpectedWorkTest : public LeaderTest {
 protected:
  ExpectedWorkTest() {
    start_workers({"a", "b", "c", "d"});
    submit_job(4);
    *change_record(state_, get_job()).mutable_layout() = make_grid_layout(/*hidden=*/64);
  }

  // Worker "a" is busy for 3.5 times as long as the others, and `training_worker` has all training nodes.
  bool is_first_worker_named(const std::string& training_worker, float cpu_seconds = 0.35) {
    for (int second = 0; second < 5; ++second) {
      ++step_;
      for (const std::string name : {"a", "b", "c", "d"}) {
        set_step_timing(name, step_, name == "a" ? 0.35 : 0.1)
            .set_cpu_seconds(name == "a" ? cpu_seconds : 0.1F);
        edit_run(name).mutable_recent_steps(0)->set_is_fresh(is_fresh_);
        edit_run(name).set_reference_seconds(name == "a" ? 1e-5F * processor_slowdown_ : 1e-5F);
        edit_run(name).set_training_density(name == training_worker ? 4 : 0);
      }
      advance_seconds(1);
    }
    return format_partitions(state_, get_job())[0]["straggler"];
  }

  Step step_ = 0;
  bool is_fresh_ = false;
  float processor_slowdown_ = 1;  // of worker "a"
};

TEST_F(ExpectedWorkTest, DependsOnWhereTheTrainingNodesAre) {
  EXPECT_FALSE(is_first_worker_named(/*training_worker=*/"a"));
  EXPECT_TRUE(is_first_worker_named(/*training_worker=*/"b"));
}

// A last layer that transforms all rows first makes the training nodes cost less than their estimate.
TEST_F(ExpectedWorkTest, StarvedOwnerOfTheTrainingNodesIsNamed) {
  EXPECT_TRUE(is_first_worker_named(/*training_worker=*/"a", /*cpu_seconds=*/0.12));
}

// In such a fresh step, a healthy owner is 1.4 times as busy.
TEST_F(ExpectedWorkTest, SlowProcessorOfTheOwnerOfTheTrainingNodesIsNamed) {
  *change_record(state_, get_job()).mutable_layout() = make_grid_layout(/*hidden=*/256);
  is_fresh_ = true;
  processor_slowdown_ = 3.5 / 1.4;
  EXPECT_TRUE(is_first_worker_named(/*training_worker=*/"a"));
}

// Both linear maps of its last layer, and its head, skip the other nodes.
TEST_F(ExpectedWorkTest, HealthyOwnerOfTheTrainingNodesIsNotNamedWithGin) {
  *change_record(state_, get_job()).mutable_layout() = make_grid_layout(/*hidden=*/256, "gin");
  EXPECT_FALSE(is_first_worker_named(/*training_worker=*/"a"));
}

}  // namespace
}  // namespace halograph
