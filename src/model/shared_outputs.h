// Lets the output layer of a training pass do with one round instead of two (docs/design/exchange.md).
//
// A training node's *participants* are its owner and the partitions that have any of its sources. Each sends
// its part of the node's outputs to all others, and computes the loss's gradient itself, so no gradient
// travels. The owner's part is the node's outputs from local rows. Another participant's part is the mean of
// its messages, and it has a *copy* of the node.
//
// The rows between k such *contributors* are k (k - 1). Where those are many, the node is *summed* instead:
// the round adds up its contributors' parts, and gives every partition the sum.
#pragma once

#include <optional>
#include <vector>

#include "model/cut_edges.h"

namespace halograph {

// A sparse matrix whose rows have about two entries, so that its product is one loop over the entries.
class RowTerms {
 public:
  RowTerms() = default;
  explicit RowTerms(CsrMatrix matrix);

  uint32_t get_row_count() const { return matrix_.get_row_count(); }

  // Adds the product of `sources` and the rows from `first_row` on to `sums`.
  void add_product(uint32_t first_row, const MatrixView& sources, const MatrixView& sums) const;

 private:
  CsrMatrix matrix_;
  LargeVector<uint32_t> entry_rows_;
};

// The columns of the matrices are *parts*: the means that this partition computes, then the received slots,
// then the sums.
struct SharedOutputs {
  uint32_t get_copy_count() const { return copy_terms.get_row_count(); }
  uint32_t get_sum_count() const { return sum_terms.get_row_count(); }

  std::vector<uint32_t> sent_offsets = {0};  // as in FreshRound
  std::vector<uint32_t> received_offsets = {0};
  // By sent slot: a mean, or the mean count plus a row of the outputs.
  std::vector<uint32_t> sent_rows;
  RowTerms output_terms;    // by row of the outputs, what the other participants add
  RowTerms sum_terms;       // by summed node of any partition, what this partition adds
  RowTerms copy_terms;      // by copy, its outputs
  RowTerms gradient_terms;  // by mean, its gradient; these columns are copies
  NodeTargets copy_targets;
};

// Whether the messages that one round saves cost more than its further rows. The counts are sums or means
// over the partitions, and a row has `output_count` values.
bool prefers_one_round(double one_round_row_count, double two_round_row_count, double neighbor_count,
                       uint32_t output_count);

// The summed nodes are numbered by their owners, and then by their rows.
struct SummedNodes {
  uint32_t first_own_index = 0;
  uint32_t total_count = 0;
};

// A collective call. Returns nothing, on all partitions, if the outputs should have two rounds. One round
// also needs all participants of a node that is not summed to be neighbors. `cuts` are those of `row_count`
// outputs.
std::optional<SummedNodes> plan_output_round(std::span<const NeighborCut> cuts, uint32_t row_count,
                                             uint32_t output_count, StaticExchange& exchange);

// The output layer's rows in a training pass.
struct TrainingOutputs {
  std::span<const LocalRowId> rows;
  std::span<const float> row_scales;  // or empty for 1
  SummedNodes summed_nodes;
};

// Appends the targets of `row_count` nodes of `source`, from `first_row` on.
void append_targets(const NodeTargets& source, size_t first_row, size_t row_count, NodeTargets& targets);

// A collective call. `cuts` are those of the edges of `outputs`. `mean_terms` receives one row per mean,
// whose columns are owned rows. `hub_terms` are those of PartialMeans.
SharedOutputs share_outputs(const LocalGraph& graph, const CsrMatrix& hub_terms,
                            std::span<const NeighborCut> cuts, const TrainingOutputs& outputs,
                            CsrMatrix& mean_terms, StaticExchange& exchange, ThreadPool& pool);

}  // namespace halograph
