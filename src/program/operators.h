// The table of operators: for each, its name, type rule, kernel and derivative.
#pragma once

#include <optional>
#include <string_view>

#include "program/operator_kernels.h"
#include "program/value_graph.h"

namespace halograph::program {

// How the rows of a result depend on those of the inputs.
enum class Access : uint8_t {
  kInput,      // The executor's caller provides it.
  kRowWise,    // on the same row
  kGather,     // on other rows, of an input that is stored
  kScatter,    // A node's row reduces those of its edges.
  kRowSum,     // A global value sums over this partition's rows.
  kCollective  // The executor's caller computes it in place, with other partitions or with the labels.
};

struct OperatorTraits {
  // Finite inputs give a finite result and derivative, so it may run on nodes that no edge reads.
  bool is_total = false;
  // An exchange point precedes it if possible, because its input drifts more linearly than its result.
  bool is_activation = false;
  // Storing its result is cheaper than computing it again.
  bool is_expensive = false;
};

// The arguments of a derivative rule.
struct Derivation {
  Term result;
  Term gradient;  // of the result
  size_t input_index = 0;

  Term get_input() const { return result.get_input(input_index); }
};

struct Operator {
  Opcode opcode;
  std::string_view name;
  Access access;
  // Whether the domain, width, inputs and attributes are valid. Null if only the compiler emits the operator.
  bool (*is_well_typed)(const ValueGraph& graph, const Value& value);
  // Null for kInput and kCollective.
  void (*evaluate_tile)(const Operands& operands);
  // Returns the gradient of one input, or no term if that is zero. That of a global input may have rows,
  // which the caller sums. Null if no input has a gradient.
  Term (*derive_gradient)(const Derivation& derivation) = nullptr;
  OperatorTraits traits = {};
};

const Operator& get_operator(Opcode opcode);

inline Access get_access(const Value& value) { return get_operator(value.opcode).access; }

// Whether its kernel can read an edge's endpoint from the node value, without a copy.
bool reads_indexed_rows(const Value& value);

// Whether its kernel can write over an input of its own width.
bool may_overwrite_input(const Value& value);

// Finds only the operators that a program may contain.
std::optional<Opcode> find_opcode(std::string_view name);

}  // namespace halograph::program
