// Adapts the kernels to the operands of one operator on one tile of rows.
#pragma once

#include <array>
#include <span>

#include "kernels/gemm.h"
#include "kernels/indexing.h"
#include "kernels/sparse_matrix.h"
#include "program/value_graph.h"

namespace halograph::program {

class EntrySums;

// Of a fused linear map.
constexpr size_t kMaxTermCount = 8;

// Consecutive nodes or edges. Each array starts at the first of them.
struct RowBlock {
  RowRange rows = {0, 1};
  // Whether they are halo rows or copied edges (see EdgeList), which need only some instructions.
  bool is_secondary = false;
  const InputNodeId* dropout_keys = nullptr;
  std::array<const LocalRowId*, 2> endpoints = {};
  const uint8_t* source_mask = nullptr;  // 0 where another chunk writes the source's row
  const float* edge_features = nullptr;
  const float* edge_weights = nullptr;
};

struct Operands {
  const ValueGraph& graph;
  const Value& value;
  const RowBlock& block;
  // The block's rows. A global input has a stride of 0. Only an operator with reads_indexed_rows gets
  // indices.
  std::span<const IndexedRows> inputs;
  // The block's rows, or all rows for Access::kScatter, or the chunk's sums for Access::kRowSum.
  MatrixView output;
  uint64_t dropout_seed = 0;
  const Matrix* gathered_rows = nullptr;  // for Access::kGather
  std::span<const PackedWeights> weights;
  const SparseMatrix* adjacency = nullptr;
  EntrySums* entry_sums = nullptr;
  int thread_index = 0;
};

// That of an operator that reduces columns, edges or halo rows.
Reduction get_reduction(const Value& value);

void evaluate_elements(const Operands& operands);
void evaluate_edge_input(const Operands& operands);
void evaluate_constant(const Operands& operands);
void evaluate_normalization(const Operands& operands);
void evaluate_normalization_gradient(const Operands& operands);
void evaluate_dropout(const Operands& operands);
void evaluate_relu_dropout(const Operands& operands);
void evaluate_relu_dropout_gradient(const Operands& operands);
void evaluate_view(const Operands& operands);
void evaluate_column_reduction(const Operands& operands);
void evaluate_column_addition(const Operands& operands);
void evaluate_concatenation(const Operands& operands);
void evaluate_linear_map(const Operands& operands);
void evaluate_gather(const Operands& operands);
// Replaces evaluate_gather where the output is the gathered matrix itself.
void prefetch_gather(const Operands& operands);
void evaluate_edge_reduction(const Operands& operands);
void evaluate_row_sum(const Operands& operands);
void evaluate_outer_products(const Operands& operands);
void evaluate_group_scaling(const Operands& operands);
void evaluate_group_products(const Operands& operands);
void evaluate_aggregation(const Operands& operands);
void evaluate_zero_halo(const Operands& operands);

}  // namespace halograph::program
