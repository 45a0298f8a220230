#include "program/row_buffer.h"

#include <algorithm>
#include <utility>

#include "common/arithmetic.h"
#include "kernels/rows.h"

namespace halograph::program {

void RowBuffer::restrict_rows(bool is_halo, RowRange rows, ThreadPool& pool) {
  constexpr size_t kBytesPerTask = size_t{1} << 18;
  const auto rows_per_task = static_cast<uint32_t>(kBytesPerTask / get_view().get_stride_bytes() + 1);
  for (const RowRange range : subtract_rows(std::exchange(written_rows_[is_halo ? 1 : 0], rows), rows)) {
    if (range.begin < range.end) {
      pool.run_tasks(divide_rounding_up(range.get_row_count(), rows_per_task), [&](size_t index, int) {
        fill_with_zeros(matrix_.get_rows(get_tile_rows(range, rows_per_task, index)));
      });
    }
  }
}

std::array<RowRange, 2> subtract_rows(RowRange range, RowRange excluded) {
  return {{{range.begin, std::clamp(excluded.begin, range.begin, range.end)},
           {std::clamp(excluded.end, range.begin, range.end), range.end}}};
}

}  // namespace halograph::program
