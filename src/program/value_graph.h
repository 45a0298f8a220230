// The intermediate representation of a model: values in static single assignment form.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "common/graph_schema.h"

namespace halograph::program {

// What the rows of a value are.
enum class Domain : uint8_t {
  kGlobal,  // One row, such as a flattened weight. It combines with every row of another domain.
  kNode,    // After place_exchanges, the owned nodes.
  kLocal,   // The owned nodes and the halo. Only the compiler uses it.
  kEdge,
  kNonLoop,  // the edges between different nodes
  kLoop,     // the other edges
};

constexpr bool is_edge_domain(Domain domain) { return domain >= Domain::kEdge; }

// The endpoints of an edge.
constexpr uint32_t kSource = 0;
constexpr uint32_t kDestination = 1;

// Which nodes or edges of a typed graph the rows are. The default is that of an untyped graph.
struct RowType {
  static RowType select_nodes(NodeTypeId type) { return {{type, type}}; }
  RowType select_endpoint(uint32_t endpoint) const { return select_nodes(endpoint_types[endpoint]); }
  // That of the nodes, or of the edges' destinations.
  NodeTypeId get_node_type() const { return endpoint_types[kDestination]; }
  auto operator<=>(const RowType&) const = default;

  std::array<NodeTypeId, 2> endpoint_types = {};  // equal for nodes
  RelationId relation = 0;                        // 0 for nodes
};

struct RowSet {
  // NOLINTNEXTLINE(google-explicit-constructor): in an untyped graph, a domain is the whole set.
  RowSet(Domain row_domain, RowType row_type = {}) : domain(row_domain), type(row_type) {}

  Domain domain;
  RowType type;
};

// The indices of the table in operators.cc, which defines them.
enum class Opcode : uint8_t {
  kTensor,
  kFeatures,
  kLabels,
  kSampleWeights,
  kTrainingShares,
  kSeries,
  kSeriesMask,
  kTimeFeatures,
  kNodeEmbeddings,
  kEdgeFeatures,
  kEdgeWeights,
  kConstant,
  kBroadcast,
  kStopGradient,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kMaximum,
  kGreater,
  kEqual,
  kSelect,
  kExp,
  kLog,
  kSqrt,
  kPower,
  kSin,
  kCos,
  kSigmoid,
  kTanh,
  kLeakyRelu,
  kGelu,
  kTruncate,
  kCheckIndex,
  kCheckInteger,
  kNormalize,
  kDropout,
  kView,
  kSumColumns,
  kMaxColumns,
  kConcatenate,
  kLinear,
  kLookup,
  kGather,
  kSumEdges,
  kMaxEdges,
  kSingleLoop,
  kSumRows,
  kSumOuterProducts,
  kSumWindows,
  // Only the compiler emits the rest.
  kLeakyReluGradient,
  kGeluGradient,
  kNormalizeGradient,
  kReluDropout,
  kReluDropoutGradient,
  kTransposedLinear,
  kSumEntries,
  kAddColumns,
  kScaleGroups,
  kGroupProducts,
  kAggregate,
  kOwnedRows,
  kZeroHalo,
  kFetchHalo,
  kReturnSums,
  kReturnMaxima,
  kSumPartitions,
  kTaskLossGradient,
};

using ValueId = uint32_t;
constexpr ValueId kNoValue = UINT32_MAX;

// An fp32 matrix with `width` columns.
struct Value {
  Opcode opcode = Opcode::kConstant;
  Domain domain = Domain::kGlobal;
  uint32_t width = 1;
  std::vector<ValueId> inputs;
  std::vector<double> attributes;
  // ValueGraph::add_value derives it from the inputs, except for a gather and for rows without any.
  RowType type = {};

  RowSet get_row_set() const { return {domain, type}; }
  uint32_t get_integer(size_t index) const { return static_cast<uint32_t>(attributes[index]); }
  auto operator<=>(const Value&) const = default;
};

// Inputs precede their users, and equal values have one ID. References to values stay valid.
class ValueGraph {
 public:
  static constexpr ValueId kMaxValueCount = 1 << 17;

  // Throws kInvalidArgument beyond kMaxValueCount.
  ValueId add_value(Value value);

  const Value& operator[](ValueId id) const { return values_[id]; }
  ValueId get_value_count() const { return values_.size(); }

  // Whether the value is the same in every pass, because it depends only on constants, the graph and its
  // features. The caller may replace every other input before a pass.
  bool is_static(ValueId id) const { return is_static_[id]; }

  // Whether it may be infinite or NaN in a row that the model does not use, as an inverse degree is. The
  // result of a linear map is not, because such an input row would make the weight's gradient NaN.
  bool may_be_non_finite(ValueId id) const { return may_be_non_finite_[id]; }

  // The ascending IDs of `roots` and of all values on which they depend. Skips kNoValue.
  std::vector<ValueId> list_dependencies(std::span<const ValueId> roots) const;

  // By ID, how often the dependencies of `roots` read the value.
  std::vector<uint32_t> count_uses(std::span<const ValueId> roots) const;

 private:
  std::deque<Value> values_;
  std::vector<bool> is_static_;
  std::vector<bool> may_be_non_finite_;
  std::map<Value, ValueId> ids_;
};

// The type that the value's inputs imply, or else its own.
RowType infer_row_type(const ValueGraph& graph, const Value& value);

// A value with its graph, for building expressions.
struct Term {
  ValueGraph* graph = nullptr;
  ValueId id = kNoValue;

  explicit operator bool() const { return id != kNoValue; }
  const Value& operator*() const { return (*graph)[id]; }
  const Value* operator->() const { return &**this; }
  Term get_input(size_t index = 0) const { return {graph, (*this)->inputs[index]}; }
};

inline Term add_term(ValueGraph& graph, const Value& value) { return {&graph, graph.add_value(value)}; }

// The result has the width of the first input, and the domain of the first that is not global.
Term apply_operator(Opcode opcode, std::initializer_list<Term> inputs, std::vector<double> attributes = {});

// The result has the width of `input`.
Term change_domain(Opcode opcode, Term input, RowSet rows, std::vector<double> attributes = {});

// A strided view of each row. `layout` has the offset, then each dimension's size and stride.
Term make_view(Term input, std::vector<double> layout);

// A global value with the width of `other`.
Term make_constant_like(Term other, double constant);

// One column.
Term make_ones(ValueGraph& graph, RowSet rows);

inline Term gather_endpoint(Term node_rows, RowSet edges, uint32_t endpoint) {
  return change_domain(Opcode::kGather, node_rows, edges, {1.0 * endpoint});
}

inline Term sum_edges(Term edge_rows, uint32_t endpoint = kDestination) {
  return change_domain(Opcode::kSumEdges, edge_rows, Domain::kNode, {1.0 * endpoint});
}

// Multiplies equally wide groups of consecutive columns of `rows`, each by one column of `factors`.
Term scale_columns(Term rows, Term factors);

// An element of 0 stays 0.
Term invert_nonzero_values(Term rows);

inline Term operator+(Term left, Term right) { return apply_operator(Opcode::kAdd, {left, right}); }
inline Term operator-(Term left, Term right) { return apply_operator(Opcode::kSubtract, {left, right}); }
inline Term operator*(Term left, Term right) { return apply_operator(Opcode::kMultiply, {left, right}); }
inline Term operator/(Term left, Term right) { return apply_operator(Opcode::kDivide, {left, right}); }

inline bool is_product(const Value& value) {
  return value.opcode == Opcode::kLinear || value.opcode == Opcode::kTransposedLinear;
}

// Whether the value only repeats a smaller one, so that storing or sending it would be wasteful.
bool is_expansion(const ValueGraph& graph, const Value& value);

// Replaces each of `ids` except kNoValue with its entry in `new_ids`.
void translate_ids(std::span<const ValueId> new_ids, std::span<ValueId> ids);

// Calls rewrite_value(id, value) for the dependencies of `roots` in order. The inputs of `value` are the
// results of earlier calls, and so are `roots` afterwards.
template <typename Rewrite>
void rewrite_values(const ValueGraph& graph, std::span<ValueId> roots, const Rewrite& rewrite_value) {
  std::vector<ValueId> new_ids(graph.get_value_count(), kNoValue);
  for (const ValueId id : graph.list_dependencies(roots)) {
    Value value = graph[id];
    translate_ids(new_ids, value.inputs);
    new_ids[id] = rewrite_value(id, std::move(value));
  }
  translate_ids(new_ids, roots);
}

}  // namespace halograph::program
