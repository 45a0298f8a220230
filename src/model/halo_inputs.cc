#include "model/halo_inputs.h"

#include "model/architecture.h"

namespace halograph {
namespace {

// The added products and memory grow with the halo's feature values, and the saved bytes do not. This is
// their limit per value of the owned rows in one hidden layer.
constexpr double kMaxHaloInputsPerHiddenValue = 8;

std::span<std::byte> get_row_bytes(const MatrixView& rows) {
  return {static_cast<std::byte*>(rows.data), rows.row_count * rows.get_stride_bytes()};
}

}  // namespace

// The only point of a 2-layer model is its last, where few rows travel anyway.
bool should_compute_halo_outputs(const ModelSpec& spec, double owned_count, double halo_count) {
  return is_linear_in_neighbors(spec.config) && spec.config.layers >= 3 &&
         halo_count * pad_column_count(spec.feature_count) <=
             kMaxHaloInputsPerHiddenValue * owned_count * pad_column_count(spec.config.hidden);
}

void fetch_halo_inputs(const ModelContext& context, StaticExchange& exchange, const Matrix& rows) {
  exchange.fetch_halo_rows(get_row_bytes(rows.get_rows({0, context.owned_count})),
                           get_row_bytes(rows.get_rows({context.owned_count, rows.get_view().row_count})),
                           rows.get_view().get_stride_bytes());
}

}  // namespace halograph
