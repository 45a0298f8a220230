// Small whole graphs for the model's tests.
#pragma once

#include <cstdint>
#include <vector>

#include "common/task.h"

namespace halograph {

struct TestEdge {
  uint32_t source = 0;
  uint32_t destination = 0;
  float weight = 1;
  std::vector<float> features;
};

struct TestGraph {
  uint32_t node_count = 0;
  uint32_t feature_count = 0;
  std::vector<TestEdge> edges;
  bool has_edge_weights = false;
  std::vector<float> features;
  NodeTargets targets;
};

struct TestGraphOptions {
  uint32_t node_count = 400;
  uint32_t feature_count = 20;
  uint32_t class_count = 5;
  float training_fraction = 0.3F;
  uint32_t mean_degree = 5;
  bool has_edge_weights = false;
  // Whether about one feature in a hundred is nonzero.
  bool has_sparse_features = false;
  // The other tasks have class_count outputs, and some unlabeled values.
  Task task = Task::kMulticlass;
  uint32_t edge_feature_count = 0;
};

// A directed graph with mostly short edges, a hub in each direction, duplicate edges, self-loops and isolated
// nodes.
TestGraph make_test_graph(const TestGraphOptions& options);

}  // namespace halograph
