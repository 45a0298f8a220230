#include "model/layer_program.h"

#include <algorithm>

#include "common/error.h"
#include "model/architecture.h"
#include "model/forecast_spec.h"
#include "model/input_projection.h"
#include "model/typed_layers.h"

namespace halograph {
namespace {

using program::Domain;
using program::Opcode;
using program::Term;

Term activate_rows(const LayerBuilder& builder, Term rows, LayerBuilder::Mask mask) {
  return builder.apply_dropout(apply_operator(Opcode::kLeakyRelu, {rows}, {0}), mask);
}

// See count_model_inputs and count_type_inputs.
Term build_input(const ModelSpec& spec, NodeTypeId type, program::ValueGraph& graph) {
  const program::RowSet nodes = {Domain::kNode, program::RowType::select_nodes(type)};
  program::Value input = {Opcode::kConcatenate, Domain::kNode, 0};
  const auto append_input = [&](Opcode opcode, uint32_t width) {
    if (width > 0) {
      input.inputs.push_back(graph.add_value({opcode, Domain::kNode, width, {}, {}, nodes.type}));
      input.width += width;
    }
  };
  append_input(Opcode::kFeatures,
               spec.schema.is_typed() ? spec.schema.node_types[type].feature_count : spec.feature_count);
  append_input(Opcode::kNodeEmbeddings, spec.config.node_embeddings);
  for (const Opcode opcode : {Opcode::kSeries, Opcode::kSeriesMask}) {
    append_input(opcode, type == spec.schema.target_type ? count_window_values(spec) : 0);
  }
  if (const uint32_t width = count_time_features(spec.config); width > 0 && spec.series) {
    const auto step_count = static_cast<uint32_t>(spec.config.window);
    const Term all_steps = add_term(graph, {Opcode::kTimeFeatures, Domain::kGlobal, step_count * width});
    const Term last_step = make_view(all_steps, {1.0 * (step_count - 1) * width, 1.0 * width, 1});
    input.inputs.push_back(change_domain(Opcode::kBroadcast, last_step, nodes).id);
    input.width += width;
  }
  return input.inputs.empty()       ? make_ones(graph, nodes)
         : input.inputs.size() == 1 ? Term{&graph, input.inputs[0]}
                                    : add_term(graph, input);
}

// By node type, the sum of the outputs of the relations that lead to it.
std::vector<Term> apply_graph_layer(const LayerBuilder& layer, std::span<const Term> rows, bool is_training,
                                    program::Program& program) {
  const ModelSpec& spec = layer.get_spec();
  if (!spec.schema.is_typed()) {
    return {get_architecture(spec).build_layer(layer, rows[0])};
  }
  std::vector<Term> sums(rows.size());
  for (size_t relation = 0; relation < spec.schema.relations.size(); ++relation) {
    const auto [source, destination] = spec.schema.relations[relation].endpoint_types;
    LayerBuilder builder(spec, program, layer.get_layer_index(), is_training,
                         format_relation_prefix(spec, layer.get_layer_index(), relation));
    builder.select_relation(relation, rows[source]);
    const Term output = get_architecture(spec).build_layer(builder, rows[destination]);
    sums[destination] = sums[destination] ? sums[destination] + output : output;
  }
  return sums;
}

program::Outputs build_outputs(const ModelSpec& spec, bool is_training, program::Program& program) {
  const LayerBuilder model(spec, program, 0, is_training, "");
  const auto [source_type, target_type] = spec.schema.get_target_types();
  std::vector<Term> rows(std::max<size_t>(spec.schema.node_types.size(), 1));
  for (size_t type = 0; type < rows.size(); ++type) {
    rows[type] = build_input(spec, type, program.graph);
    if (spec.config.input_projection) {
      rows[type] = activate_rows(
          model, model.apply_linear_map(format_module_name(spec, kInputProjectionName, type), rows[type]),
          LayerBuilder::Mask::kInput);
    }
  }
  program::Outputs outputs;
  std::vector<Term> residuals = rows;
  for (int index = 0; index < spec.config.layers; ++index) {
    const LayerBuilder layer(spec, program, index, is_training, format_layer_key(index, ""));
    const std::vector<Term> layer_outputs = apply_graph_layer(layer, rows, is_training, program);
    for (size_t type = 0; type < rows.size(); ++type) {
      Term output = layer_outputs[type];
      if (has_residual(spec, index)) {
        output = output +
                 (has_linear_residual(spec) ? layer.apply_linear_map("res", rows[type]) : residuals[type]);
      }
      rows[type] = output;
      if (has_layer_norm(spec, index)) {
        rows[type] = model.apply_layer_norm(format_module_name(spec, format_norm_name(index), type), output);
      }
      if (is_hidden_layer(spec, index)) {
        rows[type] = activate_rows(layer, rows[type], LayerBuilder::Mask::kHidden);
      }
      residuals[type] = spec.config.pre_norm ? output : rows[type];
    }
    outputs.embeddings = is_hidden_layer(spec, index) ? rows[target_type].id : outputs.embeddings;
  }
  const auto build_scores = [&](NodeTypeId type) {
    return has_linear_head(spec)
               ? model.apply_linear_map(format_module_name(spec, kHeadName, type), rows[type]).id
               : rows[type].id;
  };
  outputs.scores = build_scores(target_type);
  outputs.source_scores = source_type == target_type ? program::kNoValue : build_scores(source_type);
  if (spec.schema.target_relation) {
    outputs.embeddings = program::kNoValue;  // Those of a job are the scores.
  }
  return outputs;
}

}  // namespace

bool needs_layer_program(const JobConfig& config) {
  if (is_captured(config)) {
    return false;
  }
  const Architecture& architecture = get_architecture({config});
  return config.pre_norm || config.window > 0 || config.node_embeddings > 0 ||
         (architecture.make_matrix == nullptr &&
          (architecture.make_factory == nullptr || config.batch_size > 0));
}

program::Program build_layer_program(const ModelSpec& spec) {
  if (spec.schema.is_typed()) {
    validate_typed_layers(spec);
  }
  program::Program program{.schema = spec.schema};
  for (const TensorLayout& layout : get_encoder_layouts(spec)) {
    program.tensors.push_back({.key = layout.key,
                               .shape = layout.shape,
                               .element_count = static_cast<uint32_t>(layout.element_count),
                               .is_trainable = true,
                               .storage_index = static_cast<uint32_t>(program.tensors.size())});
  }
  program.evaluation = build_outputs(spec, /*is_training=*/false, program);
  program.training = build_outputs(spec, /*is_training=*/true, program);
  return program;
}

void LayerBuilder::select_relation(RelationId relation, Term source_rows) {
  edge_type_ = {spec_.schema.relations[relation].endpoint_types, relation};
  source_rows_ = source_rows;
}

const program::Tensor* LayerBuilder::find_tensor(std::string_view name) const {
  const auto tensor =
      std::ranges::find(program_.tensors, key_prefix_ + std::string(name), &program::Tensor::key);
  return tensor == program_.tensors.end() ? nullptr : &*tensor;
}

Term LayerBuilder::read_tensor(std::string_view name) const {
  const program::Tensor* tensor = find_tensor(name);
  check_invariant(tensor != nullptr, "the architecture lists each tensor that it reads");
  return add_term(
      program_.graph,
      {Opcode::kTensor, Domain::kGlobal, tensor->element_count, {}, {1.0 * tensor->storage_index}});
}

Term LayerBuilder::read_edge_features(Domain edges) const {
  return add_term(program_.graph, {Opcode::kEdgeFeatures, edges, spec_.edge_feature_count});
}

Term LayerBuilder::read_edge_weights(Domain edges) const {
  return uses_edge_weights(spec_)
             ? add_term(program_.graph, {.opcode = Opcode::kEdgeWeights, .domain = edges, .type = edge_type_})
             : make_ones(program_.graph, get_edges(edges));
}

Term LayerBuilder::apply_edge_weights(Term rows) const {
  return uses_edge_weights(spec_) ? scale_columns(rows, read_edge_weights(rows->domain)) : rows;
}

Term LayerBuilder::apply_weight(std::string_view name, Term rows) const {
  const Term weight = read_tensor(fmt::format("{}.weight", name));
  return add_term(
      program_.graph,
      {Opcode::kLinear, rows->domain, weight->width / std::max(rows->width, 1U), {rows.id, weight.id}});
}

Term LayerBuilder::apply_linear_map(std::string_view name, Term rows) const {
  const Term product = apply_weight(name, rows);
  const std::string bias_name = fmt::format("{}.bias", name);
  return find_tensor(bias_name) != nullptr ? product + read_tensor(bias_name) : product;
}

Term LayerBuilder::apply_layer_norm(std::string_view name, Term rows) const {
  rows = apply_operator(Opcode::kNormalize, {rows});
  rows = rows * read_tensor(fmt::format("{}.weight", name));
  return rows + read_tensor(fmt::format("{}.bias", name));
}

Term LayerBuilder::apply_dropout(Term rows, Mask mask) const {
  const double mask_index = layer_index_ * static_cast<int>(Mask::kCount) + static_cast<int>(mask);
  return is_training_ && spec_.config.dropout > 0
             ? apply_operator(Opcode::kDropout, {rows}, {spec_.config.dropout, mask_index})
             : rows;
}

}  // namespace halograph
