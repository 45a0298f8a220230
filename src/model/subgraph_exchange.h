// Transfers the slots of a PointPlan through either kind of boundary.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "common/large_vector.h"
#include "model/subgraph_layer.h"
#include "model/subgraph_plan.h"

namespace halograph {

// One point during one pass.
struct PointRows {
  // The rows of a matrix before its slots.
  uint32_t count_listed_rows(bool has_gradients) const {
    return (has_gradients ? *plan.destinations : plan.get_source_rows()).get_row_count();
  }
  // The slots that this partition receives in that direction.
  MatrixView get_slots(bool has_gradients) const {
    const uint32_t column_count = pad_column_count(width);
    return view_matrix(
        (has_gradients ? gradients : values) + size_t{count_listed_rows(has_gradients)} * column_count,
        has_gradients ? plan.get_sent_count() : plan.get_received_count(), column_count);
  }

  const PointPlan& plan;
  int index = 0;  // as the boundary counts
  uint32_t width = 0;
  // The matrices that plan.edges and plan.transposed_edges read.
  float* values = nullptr;
  float* gradients = nullptr;
  bool has_only_evaluated_slots = false;  // The other received slots are then zeros.
};

struct ExchangeResources {
  ThreadPool& pool;
  WorkspacePool& workspaces;
};

// Both halves of a fresh round. The rows travel after ReLU and dropout, so the result is that of one
// partition up to the order of sums.
void send_slots(const PointRows& point, bool has_gradients, FreshBoundary& boundary,
                const ExchangeResources& resources);
void receive_slots(const PointRows& point, bool has_gradients, FreshBoundary& boundary,
                   const ExchangeResources& resources);

// The round of a point with SharedOutputs. Its methods are called in their order.
struct OutputRound {
  // Replaces the outputs of at most kSlotTileRowCount copies with their gradient.
  using CopyLoss = std::function<void(RowRange copies, const MatrixView& outputs, Arena& scratch)>;

  // The rows of `parts`.
  static uint32_t count_part_rows(const PointPlan& plan);

  // `outputs` lack the other participants' parts.
  void exchange_parts(const MatrixView& outputs, FreshBoundary& boundary) const;
  // `outputs` are those from `first_row` on. Calls are concurrent.
  void add_remote_parts(uint32_t first_row, const MatrixView& outputs) const;
  // Writes the gradients of the point's sent slots.
  void compute_mean_gradients(const CopyLoss& apply_loss) const;

  PointRows point;
  MatrixView parts;  // and then the outputs of the copies
  ExchangeResources resources;
};

// The rows of a LocalGraph, which a StaleBoundary uses.
struct StaleRows {
  LocalRowId owned_count = 0;
  LocalRowId interior_begin = 0;
  LargeVector<InputNodeId> halo_nodes;
  std::vector<LocalRowId> mean_halo_rows;
};

// The calls of StaleBoundary for one point, in their order.
struct StaleRounds {
  // `values` are the rows of a subgraph before their ReLU.
  void write_subgraph(size_t subgraph, const float* values, Arena& scratch) const;
  void save_active_masks(size_t subgraph, const float* values, Arena& scratch) const;
  void send_embeddings() const;
  void receive_embeddings(const Dropout& dropout) const;
  void send_gradients(const Dropout& dropout) const;
  void receive_gradients() const;
  // `gradient` is that of a subgraph's rows before their ReLU.
  void add_remote_gradients(size_t subgraph, const MeasuredRows& gradient, Arena& scratch) const;

  // To the halo rows from `first_row` on, except partial means, which have had their dropout.
  void apply_halo_dropout(const Dropout& dropout, LocalRowId first_row, const MatrixView& values) const;

  PointRows point;
  StaleBoundary& boundary;
  const StaleRows& rows;
  const Subgraphs& subgraphs;
  // By boundary row, where its ReLU is active.
  std::span<uint8_t> active_masks;
  ExchangeResources resources;
};

}  // namespace halograph
