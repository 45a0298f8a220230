#include "model/node_embedding_input.h"

#include <algorithm>
#include <numeric>

namespace halograph {

NodeEmbeddingInput::NodeEmbeddingInput(const ModelSpec& spec, ProgramRunner& runner)
    : program_(*spec.program), runner_(runner), width_(spec.config.node_embeddings) {
  for (size_t type = 0; type < runner.get_typed_rows().get_type_count() && width_ > 0; ++type) {
    const std::span nodes = runner.get_input_node_ids(type);
    const LocalRowId first_row = get_rows().end;
    nodes_.insert(nodes_.end(), nodes.begin(), nodes.end());
    type_rows_.push_back({first_row, get_rows().end});
  }
}

void NodeEmbeddingInput::load_values(std::span<const float> values) {
  check_invariant(values.size() == get_nodes().size() * width_, "each owned node has an embedding");
  for (size_t instance = 0; instance < runner_.get_instance_count(); ++instance) {
    for (size_t type = 0; type < type_rows_.size(); ++type) {
      if (const auto rows = runner_.find_input(program::Opcode::kNodeEmbeddings, instance, type)) {
        runner_.get_scheduler().run_tiles(type_rows_[type], [&](const Tile& tile) {
          for (size_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
            std::copy_n(&values[row * width_], width_, rows->get_row(row - type_rows_[type].begin));
          }
        });
      }
    }
  }
}

void NodeEmbeddingInput::add_gradient(size_t instance_index, bool is_first) {
  // That of a type which the loss does not read stays 0.
  gradient_.resize(get_nodes().size() * width_, 0);
  for (const program::ValueId id : program_.node_embedding_gradients) {
    const MatrixView rows = runner_.get_output(program_.training_schedule, id, instance_index);
    const RowRange type_rows = type_rows_[program_.graph[id].type.get_node_type()];
    runner_.get_scheduler().run_tiles(type_rows, [&](const Tile& tile) {
      for (size_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
        const std::span terms(rows.get_row(row - type_rows.begin), width_);
        float* sums = &gradient_[row * width_];
        if (is_first) {
          std::ranges::copy(terms, sums);
        } else {
          std::transform(terms.begin(), terms.end(), sums, sums, std::plus());
        }
      }
    });
  }
}

void NodeEmbeddingInput::assign_field_gradient(const ProgramRunner& field_runner,
                                               std::span<const LocalRowId> partition_rows) {
  const MatrixView rows =
      field_runner.get_output(program_.training_schedule, program_.node_embedding_gradients[0]);
  gradient_.assign(get_nodes().size() * width_, 0);
  for (size_t row = 0; row < field_runner.get_input_node_ids(/*type=*/0).size(); ++row) {
    std::copy_n(rows.get_row(row), width_, &gradient_[partition_rows[row] * width_]);
  }
}

double NodeEmbeddingInput::divide_gradient(double divisor) {
  TileScheduler& scheduler = runner_.get_scheduler();
  const auto factor = static_cast<float>(1 / divisor);
  std::vector<double> chunk_sums(scheduler.get_chunk_count());
  scheduler.run_tiles(get_rows(), [&](Tile tile) {
    // A sum per column can be vectorized.
    const std::span<float> squares = tile.allocate_values<float>(width_);
    std::ranges::fill(squares, 0);
    for (size_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
      float* values = &gradient_[row * width_];
      for (size_t column = 0; column < squares.size(); ++column) {
        values[column] *= factor;
        squares[column] += values[column] * values[column];
      }
    }
    chunk_sums[tile.get_chunk_index()] += std::accumulate(squares.begin(), squares.end(), 0.0);
  });
  return std::accumulate(chunk_sums.begin(), chunk_sums.end(), 0.0);
}

}  // namespace halograph
