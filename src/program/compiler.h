// Compiles a program into the schedules of one partition. The result does not depend on the graph.
#pragma once

#include <vector>

#include "program/buffer_plan.h"
#include "program/index_inputs.h"
#include "program/program.h"

namespace halograph::program {

// The IDs in the Program are those of the compiled graph.
struct CompiledProgram : Program {
  // By tensor, one partition's share of its gradient, or kNoValue if it has none.
  std::vector<ValueId> gradients;
  // The whole gradient of the owned nodes' embeddings, for each node type that has one.
  std::vector<ValueId> node_embedding_gradients;

  Schedule setup_schedule;
  Schedule evaluation_schedule;
  Schedule training_schedule;
  BufferPlan evaluation_plan;  // of the first two schedules
  BufferPlan training_plan;    // of all three

  // The width of each exchange point of a training pass, if their rows may be cached. They may not if
  // messages travel against the edges: those partial sums are never cached, so each pass waits for its
  // neighbors anyway.
  std::vector<uint32_t> cached_point_widths;

  std::vector<IndexInput> index_inputs;

  // The width of the input with `opcode`, or 0 if the program does not read it.
  uint32_t get_input_width(Opcode opcode) const;

  // The values of the set-up and of an evaluation, and with `has_training` those of a training pass too.
  std::vector<ValueId> list_used_values(bool has_training) const;
};

// Throws kInvalidArgument for a program beyond the limits. With `exchanges_every_layer`, a partition fetches
// the halo rows of a first layer even if it could compute them from static aggregates.
CompiledProgram compile_program(Program source, bool exchanges_every_layer = false);

}  // namespace halograph::program
