// What an Executor stores, computes and sends, per node and per edge. It does not depend on the graph.
#pragma once

#include "program/compiler.h"

namespace halograph::program {

struct MemoryCost {
  // A term that stops growing with the graph.
  struct CappedCost {
    double bytes_per_row = 0;
    double bytes_per_edge = 0;
    double max_bytes = 0;
  };

  double compute_capped_bytes(double row_count, double edge_count) const;

  double bytes_per_row = 0;  // for each owned node and each halo node
  double bytes_per_edge = 0;
  double fixed_bytes = 0;
  std::vector<CappedCost> capped_costs;
};

// An upper bound.
MemoryCost compute_memory_cost(const CompiledProgram& program, bool has_training, uint32_t thread_count);

// The work for one row. Widths are padded.
struct RowCost {
  double multiply_add_count = 0;
  double computed_value_count = 0;
  double transferred_value_count = 0;  // to or from a buffer
};

struct PassCost {
  RowCost owned_node;
  RowCost halo_node;
  RowCost edge;
  // The sums of the widths of the exchanges from owners to readers, and back.
  double fetched_width = 0;
  double returned_width = 0;
  double max_exchanged_width = 0;
  double exchange_count = 0;
};

// In a typed graph, it is the mean over the nodes and edges of `schema`.
PassCost compute_pass_cost(const ValueGraph& graph, const Schedule& schedule, const GraphSchema& schema = {});

}  // namespace halograph::program
