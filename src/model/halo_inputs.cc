#include "model/halo_inputs.h"

#include "model/architecture.h"

namespace halograph {
namespace {

// Up to the hidden width, a halo row's features cost about as much as its exchange would. This limits the
// halo's further feature values, per value of the owned rows in one hidden layer.
constexpr double kMaxExcessInputsPerHiddenValue = 8;

std::span<std::byte> get_row_bytes(const MatrixView& rows) {
  return {static_cast<std::byte*>(rows.data), rows.row_count * rows.get_stride_bytes()};
}

}  // namespace

// The only point of a 2-layer model is its last, where few rows travel anyway.
bool should_compute_halo_outputs(const ModelSpec& spec, double owned_count, double halo_count) {
  const double hidden_width = pad_column_count(spec.config.hidden);
  const double excess_input_count = halo_count * (pad_column_count(spec.feature_count) - hidden_width);
  return is_linear_in_neighbors(spec.config) && spec.config.layers >= 3 &&
         excess_input_count <= kMaxExcessInputsPerHiddenValue * owned_count * hidden_width;
}

void fetch_halo_inputs(const ModelContext& context, StaticExchange& exchange, const Matrix& rows) {
  exchange.fetch_halo_rows(get_row_bytes(rows.get_rows({0, context.owned_count})),
                           get_row_bytes(rows.get_rows({context.owned_count, rows.get_view().row_count})),
                           rows.get_view().get_stride_bytes());
}

}  // namespace halograph
