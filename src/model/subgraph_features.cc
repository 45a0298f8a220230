#include "model/subgraph_features.h"

#include "kernels/sparse_features.h"
#include "model/architecture.h"
#include "model/optimizer.h"

namespace halograph {
namespace {

void aggregate_features(const AggregationMatrix& matrix, const MatrixView& features, const MatrixView& output,
                        ThreadPool& pool) {
  constexpr uint32_t kBlockRowCount = 1024;
  const RowRange rows = {0, matrix.edges.get_row_count()};
  const RowOutput all_rows{output.get_row(0), output.column_count,
                           matrix.row_scales.empty() ? nullptr : matrix.row_scales.data()};
  // Each block's slices are used once, while they are in the cache.
  pool.run_tasks(divide_rounding_up(rows.end, kBlockRowCount), [&](size_t index, int /*thread_index*/) {
    const EdgeBlock block = {get_tile_rows(rows, kBlockRowCount, index), {0, features.row_count}};
    ThreadPool own_thread(1);
    SlicedEdges(matrix.edges, {&block, 1}, /*has_cached_sources=*/false, own_thread)
        .multiply_block(0, features.get_row(0), all_rows.skip_rows(block.rows.begin));
  });
}

// The columns of `right` follow the `left_column_count` of `left`.
CsrMatrix join_columns(const CsrMatrix& left, uint32_t left_column_count, const CsrMatrix& right) {
  CsrMatrix joined;
  joined.columns.reserve(left.columns.size() + right.columns.size());
  joined.weights.reserve(joined.columns.capacity());
  for (uint32_t row = 0; row < left.get_row_count(); ++row) {
    for (const CsrMatrix* part : {&left, &right}) {
      for (EdgeIndex entry = part->offsets[row]; entry < part->offsets[row + 1]; ++entry) {
        joined.columns.push_back(part->columns[entry] + (part == &right ? left_column_count : 0));
        joined.weights.push_back(part->weights[entry]);
      }
    }
    joined.offsets.push_back(joined.columns.size());
  }
  return joined;
}

}  // namespace

SubgraphFeatures::SubgraphFeatures(const PlanInputs& inputs, Matrix features, StaticExchange& exchange,
                                   ThreadPool& pool) {
  const ModelSpec& spec = inputs.spec;
  if (spec.config.input_projection) {
    parts_[0] = std::move(features);
    sparse_rows_ = compress_if_sparse(get_part(0));
    return;
  }
  const LocalRowId owned_count = inputs.graph.owned_count;
  const RowRange rows = {0, inputs.computes_halo_rows ? features.get_view().row_count : owned_count};
  parts_ = {Matrix(ElementType::kFloat32, rows.end, spec.feature_count), std::move(features)};
  const MatrixView& aggregate = get_part(kAggregatePart);
  aggregate_features(inputs.matrix, get_part(kOwnPart), aggregate, pool);
  if (inputs.computes_halo_rows) {
    exchange.fetch_halo_rows(aggregate.get_rows({0, owned_count}).get_bytes(),
                             aggregate.get_rows({owned_count, rows.end}).get_bytes(),
                             aggregate.get_stride_bytes());
  }
  sparse_rows_ = compress_if_sparse(aggregate);
  if (sparse_rows_ && list_affine_keys(spec, 0)[0].weights.size() > 1) {
    const std::optional<CsrMatrix> own_rows = compress_if_sparse(get_part(kOwnPart).get_rows(rows));
    sparse_rows_ = own_rows ? std::optional(join_columns(*sparse_rows_, aggregate.column_count, *own_rows))
                            : std::nullopt;
  }
  if (sparse_rows_ && !is_whitened(spec.config)) {
    parts_[kAggregatePart] = Matrix();
  }
}

void SubgraphFeatures::prepare_lists(const RowLists& lists, uint32_t part_count, Precision precision,
                                     ThreadPool& pool, WorkspacePool& workspaces) {
  ListInputs& inputs = list_inputs_[&lists];
  inputs.is_of_field = !lists.partition_rows.empty() || lists.rows.empty();
  if (sparse_rows_ && !inputs.sparse_rows) {
    inputs.sparse_rows = select_rows(*sparse_rows_, lists.get_partition_rows());
  }
  const uint32_t column_count = get_part(0).column_count;
  if (sparse_rows_ || precision == Precision::kFloat32 || !inputs.codes.empty() ||
      part_count * column_count > kMaxInt16Depth) {
    return;
  }
  std::vector<FeatureCodes> codes(lists.get_list_count());
  code_memory_.reserve_bytes(
      count_code_bytes(lists.get_row_count(), part_count * column_count, codes.size()));
  pool.run_tasks(codes.size(), [&](size_t list, int /*thread_index*/) {
    workspaces.use_workspace([&](ThreadMemory& workspace) {
      codes[list] = encode_features(select_input(lists, list), part_count, column_count,
                                    lists.get_range(list).get_row_count(), code_memory_, workspace.scratch);
    });
  });
  inputs.codes = std::move(codes);
}

void SubgraphFeatures::release_field_lists() {
  std::erase_if(list_inputs_, [](const auto& entry) { return entry.second.is_of_field; });
  code_memory_.clear();
}

LinearInput SubgraphFeatures::select_input(const RowLists& lists, size_t list) const {
  const ListInputs& inputs = list_inputs_.at(&lists);
  return {.parts = {{{get_part(0).get_row(0)}, {get_part(1).get_row(0)}}},
          .feature_rows = lists.get_partition_rows().data() + lists.offsets[list],
          .codes = inputs.codes.empty() ? FeatureCodes() : inputs.codes[list],
          .sparse_features = inputs.sparse_rows ? &*inputs.sparse_rows : nullptr,
          .first_sparse_row = lists.offsets[list]};
}

}  // namespace halograph
