// A matrix of the owned rows and the halo, which remembers where it may have values other than 0.
#pragma once

#include <array>

#include "common/parallel.h"
#include "kernels/matrix.h"

namespace halograph::program {

class RowBuffer {
 public:
  // `parts` are the owned rows and the halo. The values are uninitialized.
  RowBuffer(std::array<RowRange, 2> parts, uint32_t width)
      : matrix_(ElementType::kFloat32, parts[1].end, width), written_rows_(parts) {}

  const Matrix& get_matrix() const { return matrix_; }
  const MatrixView& get_view() const { return matrix_.get_view(); }

  // Sets the rows of that part outside `rows` to 0. Until the next call, only `rows` may get other values.
  void restrict_rows(bool is_halo, RowRange rows, ThreadPool& pool);

 private:
  Matrix matrix_;
  std::array<RowRange, 2> written_rows_;
};

// The rows of `range` before and after `excluded`. Either may be empty.
std::array<RowRange, 2> subtract_rows(RowRange range, RowRange excluded);

}  // namespace halograph::program
