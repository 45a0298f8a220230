#include "coordinator/api/layout_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/dataset/prepared_graph.h"
#include "training/job_map.h"

namespace halograph {
namespace {

class CountingDataset final : public Dataset {
 public:
  explicit CountingDataset(const Dataset& dataset) : dataset_(dataset) {}

  const DatasetInfo& get_info() const override { return dataset_.get_info(); }
  ShardData read_shards(std::span<const ShardId> shards, ThreadPool& pool) const override {
    return dataset_.read_shards(shards, pool);
  }
  std::string read_auxiliary_file(const std::string& name) const override {
    ++read_count_;
    return dataset_.read_auxiliary_file(name);
  }
  std::string read_auxiliary_block(const std::string& name, uint64_t block_index) const override {
    ++read_count_;
    return dataset_.read_auxiliary_block(name, block_index);
  }

  int take_read_count() { return std::exchange(read_count_, 0); }

 private:
  const Dataset& dataset_;
  mutable int read_count_ = 0;
};

TEST(LayoutCacheTest, JobsOfOneShapeShareTheReadsAndGetTheirOwnLayouts) {
  const PreparedGraph graph(32 * 32, make_grid_endpoints(32));
  const std::unique_ptr<Dataset> dataset = open_dataset(graph.get_path(), {});
  CountingDataset counting_dataset(*dataset);
  LayoutCache cache(counting_dataset);
  std::mt19937 random(1);
  std::set<std::tuple<std::string, int64_t, uint32_t>> shapes;
  for (int index = 0; index < 40; ++index) {
    const uint32_t worker_count = 1 + random() % 2;
    const JobConfig config = resolve_job_config({.model = random() % 2 == 0 ? "sage" : "gat",
                                                 .hidden = static_cast<int64_t>(8 + random() % 64),
                                                 .seed = index,
                                                 .blocks = random() % 2 == 0 ? 0 : 4},
                                                /*cores_per_worker=*/1);
    const proto::Layout layout = cache.plan_layout(config, cache.get_default_map(config, worker_count));
    EXPECT_EQ(
        layout.SerializeAsString(),
        make_layout(*dataset, config, compute_job_map(*dataset, config, worker_count)).SerializeAsString());
    const int read_count = counting_dataset.take_read_count();
    if (!shapes.emplace(config.model, config.blocks, worker_count).second) {
      EXPECT_EQ(read_count, 0) << "index=" << index;
    } else if (index == 0) {
      EXPECT_GT(read_count, 0);
    }
  }
}

}  // namespace
}  // namespace halograph
