#include "program/simplification.h"

#include <array>
#include <functional>
#include <numeric>

#include "program/operators.h"

namespace halograph::program {
namespace {

using enum Opcode;

// Makes `rows` finite on the nodes that are the `endpoint` of none of `edges`. Otherwise a function that
// moves from the edges to the nodes would multiply infinity by 0 there.
Term replace_unread_rows(Term rows, RowSet edges, uint32_t endpoint) {
  const Term degree = sum_edges(make_ones(*rows.graph, edges), endpoint);
  const Term condition = rows->width == 1 ? degree : make_view(degree, {0, 1.0 * rows->width, 0});
  return apply_operator(kSelect, {condition, rows, make_constant_like(rows, 1)});
}

// The input of `gather`, with finite unread rows.
Term make_finite_input(Term gather) {
  const Term rows = gather.get_input();
  return gather.graph->may_be_non_finite(rows.id)
             ? replace_unread_rows(rows, gather->get_row_set(), gather->get_integer(0))
             : rows;
}

// Makes a global operand of `edges` finite if there are none, as their mean then is not.
Term make_finite_operand(Term operand, RowSet edges) {
  if (!operand.graph->may_be_non_finite(operand.id)) {
    return operand;
  }
  const Term count = change_domain(kSumRows, make_ones(*operand.graph, edges), Domain::kGlobal);
  return apply_operator(
      kSelect, {make_view(count, {0, 1.0 * operand->width, 0}), operand, make_constant_like(operand, 1)});
}

// Adds `value`, as the gather of a node value if all its rows come from one endpoint.
Term add_hoisted_term(ValueGraph& graph, const Value& value) {
  if (!is_edge_domain(value.domain) || !get_operator(value.opcode).traits.is_total ||
      is_expansion(graph, value)) {
    return add_term(graph, value);
  }
  Value node_value = value;
  node_value.domain = Domain::kNode;
  std::vector<double> endpoint;
  for (ValueId& id : node_value.inputs) {
    if (const Value& input = graph[id]; input.domain != Domain::kGlobal) {
      if (input.opcode != kGather || (!endpoint.empty() && endpoint != input.attributes)) {
        return add_term(graph, value);
      }
      endpoint = input.attributes;
      id = make_finite_input({&graph, id}).id;
    } else {
      id = make_finite_operand({&graph, id}, value.get_row_set()).id;
    }
  }
  return change_domain(kGather, add_term(graph, node_value), value.get_row_set(), endpoint);
}

// A linear map of a concatenation is the sum of one map per part.
Term split_linear_map(Term rows, Term weight, uint32_t width) {
  Term sum;
  double offset = 0;
  for (size_t index = 0; index < rows->inputs.size(); ++index) {
    const Term part = rows.get_input(index);
    const Term columns = make_view(weight, {offset, 1.0 * width, 1.0 * rows->width, 1.0 * part->width, 1});
    const Term product = add_hoisted_term(*rows.graph, {kLinear, rows->domain, width, {part.id, columns.id}});
    sum = sum ? sum + product : product;
    offset += part->width;
  }
  return sum;
}

Term multiply_optional_terms(Term left, Term right) {
  return left && right ? left * right : left ? left : right;
}

// Rewrites one kSumEdges.
class SumFactorizer {
 public:
  SumFactorizer(Term messages, uint32_t endpoint) : messages_(messages), endpoint_(endpoint) {}

  Term build_sum() const {
    const Factors factors = find_factors(messages_, /*depth=*/0);
    const Term gathered = factors[kSender]
                              ? gather_endpoint(factors[kSender], messages_->get_row_set(), 1 - endpoint_)
                              : Term();
    const Term remainder = multiply_optional_terms(factors[kRemainder], gathered);
    return remainder ? multiply_optional_terms(sum_edges(remainder, endpoint_), factors[kReceiver])
                     : sum_edges(messages_, endpoint_);
  }

 private:
  // An edge value is the product of those of these that are present: a value of the node that receives the
  // sum, one of the other endpoint, and an edge value.
  enum FactorIndex : uint8_t { kReceiver, kSender, kRemainder };
  using Factors = std::array<Term, 3>;

  static constexpr int kMaxDepth = 6;

  // NOLINTNEXTLINE(misc-no-recursion): the depth is at most kMaxDepth.
  Factors find_factors(Term term, int depth) const {
    Factors factors;
    if (term->domain == Domain::kGlobal) {
      factors[kReceiver] = make_finite_operand(term, messages_->get_row_set());
    } else if (term->opcode == kGather) {
      factors[term->get_integer(0) == endpoint_ ? kReceiver : kSender] = make_finite_input(term);
    } else if (depth < kMaxDepth && term->opcode == kMultiply) {
      factors = find_factors(term.get_input(0), depth + 1);
      std::ranges::transform(factors, find_factors(term.get_input(1), depth + 1), factors.begin(),
                             multiply_optional_terms);
    } else if (depth < kMaxDepth && term->opcode == kDivide && term.get_input(1)->opcode == kGather &&
               term.get_input(1)->get_integer(0) == endpoint_) {
      factors = find_factors(term.get_input(0), depth + 1);
      const Term divisor =
          replace_unread_rows(term.get_input(1).get_input(), messages_->get_row_set(), endpoint_);
      factors[kReceiver] = (factors[kReceiver] ? factors[kReceiver] : make_constant_like(term, 1)) / divisor;
    } else if (depth < kMaxDepth && term->opcode == kView) {
      std::ranges::transform(find_factors(term.get_input(), depth + 1), factors.begin(), [&](Term factor) {
        return factor ? make_view(factor, term->attributes) : factor;
      });
    } else if (depth < kMaxDepth && term->opcode == kDropout) {
      factors = find_factors(term.get_input(), depth + 1);
      if (!factors[kRemainder]) {
        return {Term(), Term(), term};
      }
      factors[kRemainder] = apply_operator(kDropout, {factors[kRemainder]}, term->attributes);
    } else {
      factors[kRemainder] = term;
    }
    return factors;
  }

  Term messages_;
  uint32_t endpoint_;
};

// The column that `term` repeats, if it is such a view.
Term find_repeated_column(Term term) {
  return term->opcode == kView && term.get_input()->width == 1 ? term.get_input() : Term();
}

// Applies the linear map `value` to the sources of `term` instead of to `term`. Returns no term unless
// `term` consists of sums, gathers and factors per row for which `is_exclusive` holds.
// NOLINTNEXTLINE(misc-no-recursion): `depth` bounds it.
Term project_sources(const Value& value, Term term, const std::function<bool(Term)>& is_exclusive,
                     int depth) {
  ValueGraph& graph = *term.graph;
  if (term->opcode == kGather && term->get_integer(0) == kSource) {
    const Term rows = term.get_input();
    return graph.is_static(rows.id) || graph.may_be_non_finite(rows.id)
               ? Term()
               : gather_endpoint(
                     add_term(graph, {kLinear, rows->domain, value.width, {rows.id, value.inputs[1]}}),
                     term->get_row_set(), kSource);
  }
  if (depth == 0 || !is_exclusive(term)) {
    return {};
  }
  if (term->opcode == kSumEdges && term->get_integer(0) == kDestination) {
    const Term messages = project_sources(value, term.get_input(), is_exclusive, depth - 1);
    return messages ? sum_edges(messages) : Term();
  }
  for (size_t index = 0; index < 2 && term->opcode == kMultiply; ++index) {
    if (const Term factor = find_repeated_column(term.get_input(index))) {
      const Term rows = project_sources(value, term.get_input(1 - index), is_exclusive, depth - 1);
      return rows ? rows * make_view(factor, {0, 1.0 * value.width, 0}) : Term();
    }
  }
  return {};
}

// The terms of a sum of node values.
class SumTerms {
 public:
  void add_operand(Term operand) {
    if (operand->domain == Domain::kGlobal) {
      bias_ = bias_ ? bias_ + operand : operand;
    } else if (operand->opcode == kLinear) {
      Term& weight = weights_[operand->inputs[0]];
      weight = weight ? weight + operand.get_input(1) : operand.get_input(1);
    } else {
      others_.push_back(operand);
    }
  }

  // fuse_operators joins consecutive linear maps with the bias.
  Term build_sum(ValueGraph& graph, const Value& value) const {
    std::vector<Term> operands;
    operands.reserve(weights_.size() + others_.size() + 1);
    for (const auto& [rows, weight] : weights_) {
      operands.push_back(add_term(graph, {kLinear, value.domain, value.width, {rows, weight.id}}));
    }
    operands.insert(operands.end(), others_.begin(), others_.end());
    if (bias_) {
      operands.insert(operands.begin() + 1, bias_);
    }
    return std::accumulate(operands.begin() + 1, operands.end(), operands[0]);
  }

 private:
  std::map<ValueId, Term> weights_;  // by the rows that they map
  Term bias_;
  std::vector<Term> others_;
};

}  // namespace

ValueGraph merge_linear_maps(const ValueGraph& graph, std::span<ValueId> roots) {
  std::vector<uint32_t> use_counts = graph.count_uses(roots);
  for (const ValueId id : roots) {
    if (id != kNoValue) {
      ++use_counts[id];
    }
  }
  const auto is_node_sum = [&](ValueId id) {
    return graph[id].opcode == kAdd && graph[id].domain == Domain::kNode;
  };
  // A sum within a larger one is left to that, which keeps the time linear.
  std::vector<bool> is_inner_sum(graph.get_value_count());
  for (const ValueId id : graph.list_dependencies(roots)) {
    for (const ValueId input : graph[id].inputs) {
      is_inner_sum[input] = is_node_sum(id) && is_node_sum(input) && use_counts[input] == 1;
    }
  }
  ValueGraph result;
  std::vector<ValueId> new_ids(graph.get_value_count(), kNoValue);
  rewrite_values(graph, roots, [&](ValueId id, const Value& value) {
    if (!is_node_sum(id)) {
      return new_ids[id] = result.add_value(value);
    }
    SumTerms terms;
    for (std::vector<ValueId> pending_ids(is_inner_sum[id] ? 0 : 1, id); !pending_ids.empty();) {
      const ValueId sum = pending_ids.back();
      pending_ids.pop_back();
      for (const ValueId input : graph[sum].inputs) {
        is_inner_sum[input] ? pending_ids.push_back(input) : terms.add_operand({&result, new_ids[input]});
      }
    }
    return new_ids[id] = is_inner_sum[id] ? kNoValue : terms.build_sum(result, value).id;
  });
  return result;
}

ValueGraph hoist_edge_values(const ValueGraph& graph, std::span<ValueId> roots) {
  // More parts are usually narrow, and each would be padded.
  constexpr size_t kMaxPartCount = 8;
  ValueGraph result;
  rewrite_values(graph, roots, [&](ValueId /*id*/, const Value& value) {
    const Term input = {&result, value.inputs.empty() ? kNoValue : value.inputs[0]};
    if (value.opcode == kLinear && input->opcode == kConcatenate && input->inputs.size() <= kMaxPartCount) {
      return split_linear_map(input, {&result, value.inputs[1]}, value.width).id;
    }
    return value.opcode == kSumEdges ? SumFactorizer(input, value.get_integer(0)).build_sum().id
                                     : add_hoisted_term(result, value).id;
  });
  return result;
}

ValueGraph narrow_edge_sums(const ValueGraph& graph, std::span<ValueId> roots) {
  constexpr int kMaxDepth = 3;
  const std::vector<uint32_t> use_counts = graph.count_uses(roots);
  std::vector<uint32_t> new_use_counts;
  const auto is_exclusive = [&](Term term) {
    return term.id < new_use_counts.size() && new_use_counts[term.id] == 1;
  };
  ValueGraph result;
  rewrite_values(graph, roots, [&](ValueId id, const Value& value) {
    const Term input = {&result, value.inputs.empty() ? kNoValue : value.inputs[0]};
    Term term;
    if (value.opcode == kLinear && value.domain == Domain::kNode &&
        pad_column_count(value.width) < pad_column_count(input->width)) {
      term = project_sources(value, input, is_exclusive, kMaxDepth);
    } else if (value.opcode == kDivide && input->opcode == kSumEdges && !result.is_static(input.id)) {
      if (const Term divisor = find_repeated_column({&result, value.inputs[1]});
          divisor && result.is_static(divisor.id)) {
        term = input * make_view(make_constant_like(divisor, 1) / divisor, {0, 1.0 * value.width, 0});
      }
    }
    term = term ? term : add_term(result, value);
    new_use_counts.resize(result.get_value_count());
    new_use_counts[term.id] += use_counts[id];
    return term.id;
  });
  return result;
}

}  // namespace halograph::program
