// Prepares a dataset from edges in memory.
#pragma once

#include <numeric>

#include "common/files.h"
#include "dataset/npy.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

// Node i has the feature i and the class i % 2.
class PreparedGraph {
 public:
  // `endpoints` alternates sources and destinations.
  PreparedGraph(uint32_t node_count, const std::vector<uint32_t>& endpoints) {
    NpyWriter<uint32_t> edge_writer(directory_.get_path() / "edge_index.npy");
    edge_writer.append_values(endpoints);
    edge_writer.finish_file({2, endpoints.size() / 2}, /*is_fortran_order=*/true);
    std::vector<uint32_t> values(node_count);
    std::iota(values.begin(), values.end(), 0);
    write_npy_file(directory_.get_path() / "features.npy", values);
    for (uint32_t& value : values) {
      value %= 2;
    }
    write_npy_file(directory_.get_path() / "labels.npy", values);
    prepare_dataset({.input_path = directory_.get_path(), .output_directory = get_path(), .thread_count = 2});
  }

  std::filesystem::path get_path() const { return directory_.get_path() / "dataset"; }

 private:
  TemporaryDirectory directory_;
};

// Both directions of the edges between horizontal and vertical neighbors.
inline std::vector<uint32_t> make_grid_endpoints(uint32_t side) {
  std::vector<uint32_t> endpoints;
  for (uint32_t node = 0; node < side * side; ++node) {
    if (node % side + 1 < side) {
      endpoints.insert(endpoints.end(), {node, node + 1, node + 1, node});
    }
    if (node / side + 1 < side) {
      endpoints.insert(endpoints.end(), {node, node + side, node + side, node});
    }
  }
  return endpoints;
}

}  // namespace halograph
