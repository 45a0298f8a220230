#pragma once

#include <vector>

#include "common/ids.h"
#include "common/large_vector.h"
#include "kernels/matrix.h"

namespace halograph {

// Lists of rows of the LocalGraph, each padded to whole strips. Nothing reads the results of the padding,
// which has no edges. The rows of a matrix that belongs to these lists are in the same order.
struct RowLists {
  size_t get_list_count() const { return offsets.size() - 1; }
  RowRange get_range(size_t list) const { return {offsets[list], offsets[list + 1]}; }
  uint32_t get_row_count() const { return offsets.back(); }
  // They differ from `rows` in a ReceptiveField.
  const LargeVector<LocalRowId>& get_partition_rows() const {
    return partition_rows.empty() ? rows : partition_rows;
  }

  std::vector<uint32_t> offsets = {0};  // [list count + 1]
  std::vector<uint32_t> counts;         // without the padding
  LargeVector<LocalRowId> rows;
  LargeVector<InputNodeId> nodes;          // of `rows`
  LargeVector<LocalRowId> partition_rows;  // likewise, if the graph has them
};

}  // namespace halograph
