// The user's own node IDs.
#pragma once

#include <cstdint>
#include <string>

#include "dataset/dataset.h"

namespace halograph {

// Streams the IDs in input order. Where the dataset has none, a node's ID is its row in decimal.
// `dataset` must outlive the reader.
class NodeIdReader {
 public:
  explicit NodeIdReader(const Dataset& dataset) : dataset_(dataset) {}

  // May be called DatasetInfo::node_count times.
  std::string read_next_id();

 private:
  const Dataset& dataset_;
  uint64_t next_row_ = 0;
  uint64_t next_block_index_ = 0;
  std::string block_;
  size_t block_offset_ = 0;
};

}  // namespace halograph
