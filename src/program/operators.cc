#include "program/operators.h"

#include <algorithm>
#include <array>

#include "program/table_lookup.h"
#include "program/type_rules.h"
#include "program/value_checks.h"

namespace halograph::program {
namespace {

using enum Opcode;

constexpr OperatorTraits kTotal = {.is_total = true};
constexpr OperatorTraits kActivation = {.is_total = true, .is_activation = true};
constexpr OperatorTraits kPartialActivation = {.is_activation = true};
constexpr OperatorTraits kProduct = {.is_total = true, .is_expensive = true};

Term scale_term(Term term, double factor) { return term * make_constant_like(term, factor); }

// Applies `opcode`, with the attributes of `result`, to `term`. That gives the shape of the result's input.
Term apply_transpose(Opcode opcode, Term result, Term term) {
  const Term input = result.get_input();
  return add_term(*term.graph,
                  {opcode, input->domain, input->width, {term.id}, result->attributes, input->type});
}

// The derivative of a linear operator whose transpose is kOpcode.
template <Opcode kOpcode>
Term derive_by_transpose(const Derivation& rule) {
  return apply_transpose(kOpcode, rule.result, rule.gradient);
}

// The derivative of an operator for which kOpcode maps the input and the result's gradient to the input's.
template <Opcode kOpcode>
Term derive_by_operator(const Derivation& rule) {
  return apply_operator(kOpcode, {rule.get_input(), rule.gradient}, rule.result->attributes);
}

// In this and the other maxima, equal candidates share the gradient equally.
Term derive_maximum(const Derivation& rule) {
  const Term other = rule.result.get_input(1 - rule.input_index);
  return rule.gradient * (apply_operator(kGreater, {rule.get_input(), other}) +
                          scale_term(apply_operator(kEqual, {rule.get_input(), other}), 0.5));
}

// kExpand copies a result to its candidates, and kSum is the transpose of that.
template <Opcode kExpand, Opcode kSum>
Term derive_reduced_maximum(const Derivation& rule) {
  const Term result = rule.result;
  const Term is_maximum =
      apply_operator(kEqual, {rule.get_input(), apply_transpose(kExpand, result, result)});
  const Term count =
      add_term(*result.graph, {kSum, result->domain, result->width, {is_maximum.id}, result->attributes});
  return is_maximum * apply_transpose(kExpand, result, rule.gradient / count);
}

// A partition's share is proportional to the number of its edges that have the maximum.
Term derive_returned_maxima(const Derivation& rule) {
  const Term partial = rule.get_input();
  const Term is_partial_maximum =
      apply_operator(kEqual, {partial.get_input(), apply_transpose(kGather, partial, partial)});
  const Term count = change_domain(kSumEdges, is_partial_maximum, Domain::kLocal, partial->attributes) *
                     apply_operator(kEqual, {partial, apply_transpose(kFetchHalo, rule.result, rule.result)});
  const Term total = change_domain(kReturnSums, count, Domain::kNode, rule.result->attributes);
  return count *
         apply_transpose(kFetchHalo, rule.result,
                         rule.gradient / apply_operator(kMaximum, {total, make_constant_like(total, 1)}));
}

Term derive_selection(const Derivation& rule) {
  if (rule.input_index == 0) {
    return {};
  }
  const Term condition = rule.result.get_input(0);
  const Term zero = make_constant_like(condition, 0);
  return rule.input_index == 1 ? apply_operator(kSelect, {condition, rule.gradient, zero})
                               : apply_operator(kSelect, {condition, zero, rule.gradient});
}

Term derive_concatenation(const Derivation& rule) {
  double offset = 0;
  for (size_t index = 0; index < rule.input_index; ++index) {
    offset += rule.result.get_input(index)->width;
  }
  return make_view(rule.gradient, {offset, static_cast<double>(rule.get_input()->width), 1});
}

Term derive_linear_map(const Derivation& rule) {
  const Term input = rule.get_input();
  return add_term(*input.graph, {rule.input_index == 0 ? kTransposedLinear : kSumOuterProducts,
                                 input->domain,
                                 input->width,
                                 {rule.gradient.id, rule.result->inputs[1 - rule.input_index]}});
}

Term derive_lookup(const Derivation& rule) {
  if (rule.input_index == 0) {
    return {};
  }
  return add_term(
      *rule.result.graph,
      {kSumEntries, Domain::kGlobal, rule.get_input()->width, {rule.gradient.id, rule.result->inputs[0]}});
}

Term derive_outer_products(const Derivation& rule) {
  const Term input = rule.get_input();
  return add_term(*input.graph, {rule.input_index == 0 ? kLinear : kTransposedLinear,
                                 input->domain,
                                 input->width,
                                 {rule.result->inputs[1 - rule.input_index], rule.gradient.id}});
}

// docs/reference/program-format.md has the inputs and attributes of the operators with a type rule.
constexpr auto
    kOperators =
        std::to_array<Operator>(
            {
                {kTensor, "tensor", Access::kInput, is_tensor, nullptr},
                {kFeatures, "features", Access::kInput, is_node_input, nullptr},
                {kLabels, "labels", Access::kInput, is_node_input, nullptr},
                {kSampleWeights, "sample_weights", Access::kInput, is_node_input, nullptr},
                {kTrainingShares, "training_shares", Access::kInput, is_node_input, nullptr},
                {kSeries, "series", Access::kInput, is_node_input, nullptr},
                {kSeriesMask, "series_mask", Access::kInput, is_node_input, nullptr},
                {kTimeFeatures, "time_features", Access::kInput, is_global_input, nullptr},
                {kNodeEmbeddings, "node_embeddings", Access::kInput, is_node_input, nullptr},
                {kEdgeFeatures, "edge_features", Access::kRowWise, is_edge_input, evaluate_edge_input},
                {kEdgeWeights, "edge_weights", Access::kRowWise, is_edge_input, evaluate_edge_input},
                {kConstant, "constant", Access::kRowWise, is_constant, evaluate_constant},
                {kBroadcast, "broadcast", Access::kRowWise, is_broadcast, evaluate_elements,
                 [](const Derivation& rule) { return rule.gradient; }},
                {kStopGradient, "stop_gradient", Access::kRowWise, is_elementwise<1>, evaluate_elements},
                {kAdd, "add", Access::kRowWise, is_elementwise<2>, evaluate_elements,
                 [](const Derivation& rule) { return rule.gradient; }, kTotal},
                {kSubtract, "subtract", Access::kRowWise, is_elementwise<2>, evaluate_elements,
                 [](const Derivation& rule) {
                   return rule.input_index == 0 ? rule.gradient : scale_term(rule.gradient, -1);
                 },
                 kTotal},
                {kMultiply, "multiply", Access::kRowWise, is_elementwise<2>, evaluate_elements,
                 [](const Derivation& rule) {
                   return rule.gradient * rule.result.get_input(1 - rule.input_index);
                 },
                 kTotal},
                {kDivide, "divide", Access::kRowWise, is_elementwise<2>, evaluate_elements,
                 [](const Derivation& rule) {
                   const Term quotient = rule.gradient / rule.result.get_input(1);
                   return rule.input_index == 0 ? quotient : scale_term(quotient * rule.result, -1);
                 }},
                {kMaximum, "maximum", Access::kRowWise, is_elementwise<2>, evaluate_elements, derive_maximum,
                 kTotal},
                // Piecewise activations, such as ELU, PReLU and clamp, start with it.
                {kGreater, "greater", Access::kRowWise, is_elementwise<2>, evaluate_elements, nullptr,
                 kPartialActivation},
                {kEqual, "equal", Access::kRowWise, is_elementwise<2>, evaluate_elements},
                {kSelect, "select", Access::kRowWise, is_elementwise<3>, evaluate_elements, derive_selection},
                {kExp, "exp", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) { return rule.gradient * rule.result; }, kPartialActivation},
                {kLog, "log", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) { return rule.gradient / rule.get_input(); }},
                {kSqrt, "sqrt", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) { return rule.gradient / (rule.result + rule.result); }},
                {kPower, "power", Access::kRowWise, is_elementwise<1, 1>, evaluate_elements,
                 [](const Derivation& rule) {
                   const double exponent = rule.result->attributes[0];
                   return rule.gradient *
                          scale_term(apply_operator(kPower, {rule.get_input()}, {exponent - 1}), exponent);
                 }},
                {kSin, "sin", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) {
                   return rule.gradient * apply_operator(kCos, {rule.get_input()});
                 },
                 kActivation},
                {kCos, "cos", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) {
                   return scale_term(rule.gradient * apply_operator(kSin, {rule.get_input()}), -1);
                 },
                 kActivation},
                {kSigmoid, "sigmoid", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) {
                   return rule.gradient * rule.result * (make_constant_like(rule.result, 1) - rule.result);
                 },
                 kActivation},
                {kTanh, "tanh", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 [](const Derivation& rule) {
                   return rule.gradient * (make_constant_like(rule.result, 1) - rule.result * rule.result);
                 },
                 kActivation},
                {kLeakyRelu, "leaky_relu", Access::kRowWise, is_elementwise<1, 1>, evaluate_elements,
                 derive_by_operator<kLeakyReluGradient>, kActivation},
                {kGelu, "gelu", Access::kRowWise, is_elementwise<1>, evaluate_elements,
                 derive_by_operator<kGeluGradient>, kActivation},
                {kTruncate, "truncate", Access::kRowWise, is_elementwise<1>, evaluate_elements},
                {kCheckIndex, "check_index", Access::kRowWise, is_index_check, evaluate_index_check},
                {kCheckInteger, "check_integer", Access::kRowWise, is_elementwise<1, 1>,
                 evaluate_integer_check},
                {kNormalize, "normalize", Access::kRowWise, is_elementwise<1>, evaluate_normalization,
                 derive_by_operator<kNormalizeGradient>, kActivation},
                {kDropout, "dropout", Access::kRowWise, is_dropout, evaluate_dropout,
                 derive_by_transpose<kDropout>, kPartialActivation},
                {kView, "view", Access::kRowWise, is_view, evaluate_view, derive_by_transpose<kSumColumns>,
                 kTotal},
                {kSumColumns, "sum_columns", Access::kRowWise, is_column_reduction, evaluate_column_reduction,
                 derive_by_transpose<kView>, kTotal},
                {kMaxColumns, "max_columns", Access::kRowWise, is_column_reduction, evaluate_column_reduction,
                 derive_reduced_maximum<kView, kSumColumns>},
                {kConcatenate, "concatenate", Access::kRowWise, is_concatenation, evaluate_concatenation,
                 derive_concatenation},
                // The compiler fuses a sum of these or of kTransposedLinear into one, with a pair of inputs
                // for each and optionally a global bias.
                {kLinear, "linear", Access::kRowWise, is_linear_map, evaluate_linear_map, derive_linear_map,
                 kProduct},
                {kLookup, "lookup", Access::kRowWise, is_lookup, evaluate_lookup, derive_lookup},
                {kGather, "gather", Access::kGather, is_gather, evaluate_gather,
                 derive_by_transpose<kSumEdges>},
                // The compiler may fuse a kScaleGroups into it, whose two inputs it then has.
                {kSumEdges, "sum_edges", Access::kScatter, is_edge_reduction, evaluate_edge_reduction,
                 derive_by_transpose<kGather>},
                {kMaxEdges, "max_edges", Access::kScatter, is_edge_reduction, evaluate_edge_reduction,
                 derive_reduced_maximum<kGather, kSumEdges>},
                {kSingleLoop, "single_loop", Access::kScatter, is_single_loop, evaluate_edge_reduction,
                 derive_by_transpose<kGather>},
                {kSumRows, "sum_rows", Access::kRowSum, is_row_sum, evaluate_row_sum,
                 derive_by_transpose<kBroadcast>},
                {kSumOuterProducts, "sum_outer_products", Access::kRowSum, is_outer_product_sum,
                 evaluate_outer_products, derive_outer_products},
                {kSumWindows, "sum_windows", Access::kCollective, is_window_sum, nullptr,
                 derive_by_transpose<kSumWindows>},

                {kLeakyReluGradient, "leaky_relu_gradient", Access::kRowWise, nullptr, evaluate_elements},
                {kGeluGradient, "gelu_gradient", Access::kRowWise, nullptr, evaluate_elements},
                {kNormalizeGradient, "normalize_gradient", Access::kRowWise, nullptr,
                 evaluate_normalization_gradient},
                // kDropout of a ReLU. Its derivative reads the mask from its result, which is the first
                // input.
                {kReluDropout, "relu_dropout", Access::kRowWise, nullptr, evaluate_relu_dropout},
                {kReluDropoutGradient, "relu_dropout_gradient", Access::kRowWise, nullptr,
                 evaluate_relu_dropout_gradient},
                {kTransposedLinear, "transposed_linear", Access::kRowWise, nullptr, evaluate_linear_map,
                 nullptr, kProduct},
                // The gradient of a kLookup's table, from that of its result and from its index.
                {kSumEntries, "sum_entries", Access::kRowSum, nullptr, evaluate_entry_sums},
                // kAdd of a kSumColumns that widens its input, as the gradient of a slice does.
                {kAddColumns, "add_columns", Access::kRowWise, nullptr, evaluate_column_addition},
                // kMultiply by a kView that repeats each column, and the transposed kSumColumns of a
                // kMultiply.
                {kScaleGroups, "scale_groups", Access::kRowWise, nullptr, evaluate_group_scaling},
                {kGroupProducts, "group_products", Access::kRowWise, nullptr, evaluate_group_products},
                // kSumEdges of a kGather from the other endpoint. The second attribute is the Domain of the
                // edges, the third is 1 if their weights scale the terms, and the fourth is their relation.
                {kAggregate, "aggregate", Access::kGather, nullptr, evaluate_aggregation, nullptr, kProduct},
                // From Domain::kLocal to Domain::kNode, and back.
                {kOwnedRows, "owned_rows", Access::kRowWise, nullptr, evaluate_elements,
                 derive_by_transpose<kZeroHalo>},
                {kZeroHalo, "zero_halo", Access::kRowWise, nullptr, evaluate_zero_halo},
                // Copies rows from their owners to the halo. The next two reduce halo rows into their owners'
                // rows. Unless the value is static, the attribute is the exchange point.
                {kFetchHalo, "fetch_halo", Access::kCollective, nullptr, nullptr,
                 derive_by_transpose<kReturnSums>},
                {kReturnSums, "return_sums", Access::kCollective, nullptr, nullptr,
                 derive_by_transpose<kFetchHalo>},
                {kReturnMaxima, "return_maxima", Access::kCollective, nullptr, nullptr,
                 derive_returned_maxima},
                // The gradient of a global value is one partition's share, so this sum is its own transpose.
                {kSumPartitions, "sum_partitions", Access::kCollective, nullptr, nullptr,
                 derive_by_transpose<kSumPartitions>},
                // Maps the scores to their gradient under the job's built-in loss.
                {kTaskLossGradient, "task_loss_gradient", Access::kCollective, nullptr, nullptr},
            });

static_assert(kOperators.size() == static_cast<size_t>(kTaskLossGradient) + 1 &&
              std::ranges::is_sorted(kOperators, {}, &Operator::opcode));

}  // namespace

const Operator& get_operator(Opcode opcode) { return kOperators[static_cast<size_t>(opcode)]; }

bool reads_indexed_rows(const Value& value) {
  return get_operator(value.opcode).evaluate_tile == evaluate_elements ||
         get_access(value) == Access::kScatter || value.opcode == kScaleGroups ||
         value.opcode == kGroupProducts;
}

bool may_overwrite_input(const Value& value) {
  constexpr std::array kOtherOpcodes = {kScaleGroups, kDropout,           kReluDropout, kReluDropoutGradient,
                                        kNormalize,   kNormalizeGradient, kZeroHalo,    kAddColumns};
  return get_operator(value.opcode).evaluate_tile == evaluate_elements ||
         std::ranges::count(kOtherOpcodes, value.opcode) > 0;
}

std::optional<Opcode> find_opcode(std::string_view name) {
  const auto* entry = std::ranges::find(kOperators, name, &Operator::name);
  return entry != kOperators.end() && entry->is_well_typed != nullptr ? std::optional(entry->opcode)
                                                                      : std::nullopt;
}

}  // namespace halograph::program
