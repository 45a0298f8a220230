// Times what a job does with a dataset before its first step, on one thread.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>

#include "dataset/partition/partition_map.h"

namespace halograph {
namespace {

// Processor time, which other processes disturb less than wall time.
template <typename Operation>
auto run_timed(std::string_view name, const Operation& operation) {
  const std::clock_t start = std::clock();
  auto result = operation();
  fmt::print("{} {:.0f} ms; ", name, 1000.0 * (std::clock() - start) / CLOCKS_PER_SEC);
  return result;
}

void time_job_start(const std::string& location, uint32_t worker_count) {
  fmt::print("{} workers: ", worker_count);
  const auto dataset = run_timed("open", [&] { return open_dataset(location); });
  const PartitionMap map = run_timed("map", [&] { return compute_partition_map(*dataset, worker_count); });
  run_timed("sizes", [&] { return estimate_partition_sizes(*dataset, map); });
  std::vector<PartitionTarget> targets;
  targets.reserve(worker_count);
  for (uint32_t partition = 0; partition < worker_count; ++partition) {
    targets.push_back({partition, partition == 0 ? 1.0 / 3 : 1});
  }
  run_timed("rebalance", [&] { return rebalance_partition_map(*dataset, map, targets); });
  ThreadPool pool(1);
  const ShardData data =
      run_timed("read", [&] { return dataset->read_shards(get_partition_shards(map, 0), pool); });
  fmt::print("{} nodes and {} edges\n", data.input_node_ids.size(), data.edge_sources.size());
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  CLI::App app("Times opening a dataset, computing its partition maps and reading one partition.");
  std::string location;
  std::vector<uint32_t> worker_counts = {16, 48, 64, 256, 1000};
  app.add_option("dataset", location)->required();
  app.add_option("--workers", worker_counts);
  CLI11_PARSE(app, argument_count, arguments);
  for (const uint32_t worker_count : worker_counts) {
    halograph::time_job_start(location, worker_count);
  }
}
