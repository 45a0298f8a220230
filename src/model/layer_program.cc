#include "model/layer_program.h"

#include <algorithm>

#include "common/error.h"
#include "model/architecture.h"
#include "model/forecast_spec.h"
#include "model/input_projection.h"

namespace halograph {
namespace {

using program::Domain;
using program::Opcode;
using program::Term;

Term activate_rows(const LayerBuilder& builder, Term rows, LayerBuilder::Mask mask) {
  return builder.apply_dropout(apply_operator(Opcode::kLeakyRelu, {rows}, {0}), mask);
}

// See count_model_inputs.
Term build_input(const ModelSpec& spec, program::ValueGraph& graph) {
  program::Value input = {Opcode::kConcatenate, Domain::kNode, count_model_inputs(spec)};
  for (const auto& [opcode, width] :
       {std::pair(Opcode::kFeatures, spec.feature_count),
        std::pair(Opcode::kNodeEmbeddings, static_cast<uint32_t>(spec.config.node_embeddings)),
        std::pair(Opcode::kSeries, count_window_values(spec)),
        std::pair(Opcode::kSeriesMask, count_window_values(spec))}) {
    if (width > 0) {
      input.inputs.push_back(graph.add_value({opcode, Domain::kNode, width}));
    }
  }
  if (const uint32_t width = count_time_features(spec.config); width > 0) {
    const auto step_count = static_cast<uint32_t>(spec.config.window);
    const Term all_steps = add_term(graph, {Opcode::kTimeFeatures, Domain::kGlobal, step_count * width});
    const Term last_step = make_view(all_steps, {1.0 * (step_count - 1) * width, 1.0 * width, 1});
    input.inputs.push_back(change_domain(Opcode::kBroadcast, last_step, Domain::kNode).id);
  }
  return input.inputs.size() == 1 ? Term{&graph, input.inputs[0]} : add_term(graph, input);
}

program::Outputs build_outputs(const ModelSpec& spec, bool is_training, program::Program& program) {
  const LayerBuilder model(spec, program, 0, is_training, "");
  Term rows = build_input(spec, program.graph);
  if (spec.config.input_projection) {
    rows =
        activate_rows(model, model.apply_linear_map(kInputProjectionName, rows), LayerBuilder::Mask::kInput);
  }
  program::Outputs outputs;
  Term residual = rows;
  for (int index = 0; index < spec.config.layers; ++index) {
    const LayerBuilder layer(spec, program, index, is_training, format_layer_key(index, ""));
    Term output = get_architecture(spec).build_layer(layer, rows);
    if (has_residual(spec, index)) {
      output = output + (has_linear_residual(spec) ? layer.apply_linear_map("res", rows) : residual);
    }
    rows = output;
    if (has_layer_norm(spec, index)) {
      rows = model.apply_layer_norm(format_norm_name(index), rows);
    }
    if (is_hidden_layer(spec, index)) {
      rows = activate_rows(layer, rows, LayerBuilder::Mask::kHidden);
      outputs.embeddings = rows.id;
    }
    residual = spec.config.pre_norm ? output : rows;
  }
  outputs.scores = has_linear_head(spec) ? model.apply_linear_map(kHeadName, rows).id : rows.id;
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
  program::Program program;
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
  return uses_edge_weights(spec_) ? add_term(program_.graph, {Opcode::kEdgeWeights, edges})
                                  : make_ones(program_.graph, edges);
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
