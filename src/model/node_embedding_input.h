// The trained columns of a partition's nodes, as an input of its program and as a gradient.
#pragma once

#include <span>
#include <vector>

#include "common/large_vector.h"
#include "model/program_runner.h"

namespace halograph {

// Each array has config.node_embeddings values for each of get_nodes().
class NodeEmbeddingInput {
 public:
  // The arguments must outlive it.
  NodeEmbeddingInput(const ModelSpec& spec, ProgramRunner& runner);

  // The owned nodes, one type after the other.
  std::span<const InputNodeId> get_nodes() const { return nodes_; }

  // Later passes use these values.
  void load_values(std::span<const float> values);

  // Adds the gradient of the runner's last training pass, or with `is_first` replaces the earlier ones.
  void add_gradient(size_t instance_index, bool is_first);
  // Replaces the gradient with that of a pass on a ReceptiveField, which has these partition_rows.
  void assign_field_gradient(const ProgramRunner& field_runner, std::span<const LocalRowId> partition_rows);
  // Returns the squared norm of the quotient.
  double divide_gradient(double divisor);
  std::span<float> get_gradient() { return gradient_; }

 private:
  RowRange get_rows() const { return {0, static_cast<LocalRowId>(get_nodes().size())}; }

  const program::CompiledProgram& program_;
  ProgramRunner& runner_;
  size_t width_;
  LargeVector<InputNodeId> nodes_;
  std::vector<RowRange> type_rows_;  // by node type, its indices in nodes_
  LargeVector<float> gradient_;
};

}  // namespace halograph
