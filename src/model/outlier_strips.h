// Finds the few strips of a gradient that are far larger than the others, as those with a hub are. With
// common scales, 8-bit codes would leave the other rows mostly noise (journal/subgraphs.md).
#pragma once

#include <optional>
#include <span>

#include "model/visit_rows.h"

namespace halograph {

struct OutlierStrips {
  // The first rows of `rows` whose strips are all outliers, or all regular.
  RowRange find_run(RowRange rows) const;
  bool has_row(uint32_t row) const { return is_outlier[row / kStripRowCount] != 0; }

  std::span<const uint8_t> is_outlier;  // by strip
  MeasuredRows regular_rows;            // the same rows, with the maxima of the other strips
};

// `gradient` has the visit's rows. The result is in its scratch memory.
std::optional<OutlierStrips> find_outlier_strips(const Visit& visit, const MeasuredRows& gradient,
                                                 uint32_t column_count);

}  // namespace halograph
