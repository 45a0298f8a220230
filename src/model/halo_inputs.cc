#include "model/halo_inputs.h"

#include <array>

#include "model/partial_means.h"

namespace halograph {
namespace {

// The added products grow with the feature count, and the saved bytes do not.
constexpr uint32_t kMaxFeatureCount = 128;

std::span<std::byte> get_row_bytes(const MatrixView& rows) {
  return {static_cast<std::byte*>(rows.data), rows.row_count * rows.get_stride_bytes()};
}

}  // namespace

// Only 8-bit products are cheap enough, and the checkpoints of other precisions hold the first layer's
// caches.
bool can_compute_halo_outputs(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  return config.precision == "int8" && config.model == "sage" && config.layers >= 3 && !config.layer_norm &&
         spec.feature_count <= kMaxFeatureCount;
}

bool agree_on_halo_outputs(const ModelContext& context, StaticExchange& exchange) {
  if (!can_compute_halo_outputs(context.spec)) {
    return false;
  }
  // A partial mean is no node, so it has no inputs.
  const RowRange halo_rows = {context.owned_count, context.owned_count + context.halo_count};
  std::array mean_count = {static_cast<double>(context.partial_means.find_halo_rows(halo_rows).size())};
  exchange.sum_over_partitions(mean_count);
  return mean_count[0] == 0;
}

void fetch_halo_inputs(const ModelContext& context, StaticExchange& exchange, const Matrix& rows) {
  exchange.fetch_halo_rows(get_row_bytes(rows.get_rows({0, context.owned_count})),
                           get_row_bytes(rows.get_rows({context.owned_count, rows.get_view().row_count})),
                           rows.get_view().get_stride_bytes());
}

}  // namespace halograph
