// The auxiliary file of a dataset whose links all join two disjoint sets of nodes: one bit per node.
#pragma once

#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/error.h"

namespace halograph {

constexpr const char* kNodeSidesFileName = "node_sides.bin";

inline Bytes format_node_sides(const std::vector<bool>& sides) {
  Bytes bytes((sides.size() + 7) / 8, '\0');
  for (size_t node = 0; node < sides.size(); ++node) {
    bytes[node / 8] = static_cast<char>(bytes[node / 8] | (sides[node] ? 1 << node % 8 : 0));
  }
  return bytes;
}

inline std::vector<bool> parse_node_sides(ByteView bytes, uint64_t node_count) {
  if (bytes.size() != (node_count + 7) / 8) {
    throw_error(ErrorCode::kCorruption, "{} has {} bytes, expected one bit for each of {} nodes",
                kNodeSidesFileName, bytes.size(), node_count);
  }
  std::vector<bool> sides(node_count);
  for (size_t node = 0; node < node_count; ++node) {
    sides[node] = (bytes[node / 8] >> node % 8 & 1) != 0;
  }
  return sides;
}

}  // namespace halograph
