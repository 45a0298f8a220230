// Builds the program of a built-in model whose layers or options have no implementation as a Layer.
#pragma once

#include <string_view>

#include "model/model_spec.h"
#include "program/program.h"

namespace halograph {

// Whether the built-in model runs as a program.
bool needs_layer_program(const JobConfig& config);

program::Program build_layer_program(const ModelSpec& spec);

// Adds the values of one layer, in training or in evaluation, to a program that has the model's tensors.
class LayerBuilder {
 public:
  using Term = program::Term;
  using Domain = program::Domain;

  // The methods' tensor names follow `key_prefix`.
  LayerBuilder(const ModelSpec& spec, program::Program& program, int layer_index, bool is_training,
               std::string key_prefix)
      : spec_(spec),
        program_(program),
        layer_index_(layer_index),
        is_training_(is_training),
        key_prefix_(std::move(key_prefix)) {}

  // Makes it the layer of one relation of a typed graph.
  void select_relation(RelationId relation, Term source_rows);

  // `rows` are the layer's input. They are also the sources' in an untyped graph.
  Term get_source_rows(Term rows) const { return source_rows_ ? source_rows_ : rows; }
  program::RowSet get_edges(Domain domain = Domain::kEdge) const { return {domain, edge_type_}; }

  const ModelSpec& get_spec() const { return spec_; }
  int get_layer_index() const { return layer_index_; }

  Term read_tensor(std::string_view name) const;
  Term read_edge_features(Domain edges) const;
  // They are 1 if the model uses none.
  Term read_edge_weights(Domain edges) const;
  // Multiplies each of the edge `rows` by its edge's weight.
  Term apply_edge_weights(Term rows) const;

  // Applies "<name>.weight".
  Term apply_weight(std::string_view name, Term rows) const;
  // Also adds "<name>.bias" if the model has it.
  Term apply_linear_map(std::string_view name, Term rows) const;
  Term apply_layer_norm(std::string_view name, Term rows) const;

  enum class Mask : uint8_t { kInput, kHidden, kEdgeAttention, kLoopAttention, kCount };
  Term apply_dropout(Term rows, Mask mask) const;

 private:
  const program::Tensor* find_tensor(std::string_view name) const;

  const ModelSpec& spec_;
  program::Program& program_;
  int layer_index_;
  bool is_training_;
  std::string key_prefix_;
  program::RowType edge_type_;
  Term source_rows_;
};

}  // namespace halograph
