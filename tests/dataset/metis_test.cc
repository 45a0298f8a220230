#include "dataset/partition/metis.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <new>

namespace halograph {
namespace {

WeightedGraph make_ring_graph(uint32_t node_count) {
  WeightedGraph graph;
  graph.node_weights.assign(node_count, 1);
  for (uint32_t node = 0; node < node_count; ++node) {
    graph.edges.push_back({(node + 1) % node_count, 1});
    graph.edges.push_back({(node + node_count - 1) % node_count, 1});
    graph.edge_offsets.push_back(graph.edges.size());
  }
  return graph;
}

// Any exception but std::bad_alloc ends the process with another status than 0.
[[noreturn]] void partition_under_rising_memory_limits(const WeightedGraph& graph) {
  rlimit limit{};
  ::getrlimit(RLIMIT_DATA, &limit);
  for (limit.rlim_cur = 1 << 20;; limit.rlim_cur += 1 << 20) {
    ::setrlimit(RLIMIT_DATA, &limit);
    try {
      partition_with_metis(graph, /*part_count=*/4, /*seed=*/1);
      std::_Exit(0);
    } catch (const std::bad_alloc&) {
      continue;
    }
  }
}

TEST(MetisTest, FailedAllocationIsNoErrorOfTheInput) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer cannot run under a memory limit";
#endif
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(partition_under_rising_memory_limits(make_ring_graph(100'000)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace halograph
