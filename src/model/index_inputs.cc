#include "model/index_inputs.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "program/compiler.h"

namespace halograph {

void validate_index_inputs(const ModelSpec& spec, const LocalGraph& graph) {
  for (const program::IndexInput& input : spec.program->index_inputs) {
    const bool is_of_nodes = input.opcode == program::Opcode::kFeatures;
    const auto& scalings = is_of_nodes ? spec.standardization.features : spec.standardization.edge_features;
    const bool is_typed = spec.schema.is_typed();
    const NodeType type =
        is_typed ? spec.schema.node_types[input.node_type] : NodeType{.feature_count = spec.feature_count};
    const uint32_t column = type.first_feature + input.column;
    if (!input.selects_entry && std::ranges::none_of(scalings, [&](const ColumnScaling& scaling) {
          return scaling.begin <= column && column < scaling.end;
        })) {
      continue;
    }
    const std::span<const float> values = is_typed      ? graph.type_features[input.node_type]
                                          : is_of_nodes ? graph.features
                                                        : graph.edge_features;
    const size_t width = is_of_nodes ? type.feature_count : spec.edge_feature_count;
    for (size_t offset = input.column; input.column < width && offset < values.size(); offset += width) {
      const float value = values[offset];
      if (value != std::floor(value) || value >= static_cast<float>(input.entry_count)) {
        throw_error(
            ErrorCode::kInvalidArgument,
            "the captured model looks up column {} of {} in a table of {} entries, but it has the value {}; "
            "expected an index that neither --standardize nor --missing-features has changed",
            input.column, is_of_nodes ? "x" : "edge_attr", input.entry_count, value);
      }
      if (value < 0 && input.selects_entry && !input.may_be_masked) {
        throw_error(
            ErrorCode::kInvalidArgument,
            "the captured model looks up column {0} of {1} in a table of {2} entries, but it has the "
            "negative value {3}; to count from the end, index with torch.where(index < 0, index + {2}, "
            "index), and for zeros, multiply the entry by index >= 0",
            input.column, is_of_nodes ? "x" : "edge_attr", input.entry_count, value);
      }
    }
  }
}

}  // namespace halograph
