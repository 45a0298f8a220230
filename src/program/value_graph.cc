#include "program/value_graph.h"

#include <algorithm>
#include <array>

#include "common/error.h"

namespace halograph::program {

RowType infer_row_type(const ValueGraph& graph, const Value& value) {
  const auto input =
      std::ranges::find_if(value.inputs, [&](ValueId id) { return graph[id].domain != Domain::kGlobal; });
  if (value.domain == Domain::kGlobal) {
    return {};
  }
  if (input == value.inputs.end() || value.opcode == Opcode::kGather || value.opcode == Opcode::kAggregate) {
    return value.type;
  }
  const Value& rows = graph[*input];
  return is_edge_domain(rows.domain) && !is_edge_domain(value.domain) && !value.attributes.empty()
             ? rows.type.select_endpoint(value.attributes[0] == kSource ? kSource : kDestination)
             : rows.type;
}

ValueId ValueGraph::add_value(Value value) {
  value.type = infer_row_type(*this, value);
  if (const auto entry = ids_.find(value); entry != ids_.end()) {
    return entry->second;
  }
  if (values_.size() == kMaxValueCount) {
    throw_error(ErrorCode::kInvalidArgument, "the program needs more than {} values with its gradients",
                kMaxValueCount);
  }
  using enum Opcode;
  constexpr std::array kPassOpcodes = {kTensor,  kLabels,     kSampleWeights,   kTrainingShares,
                                       kSeries,  kSeriesMask, kTimeFeatures,    kNodeEmbeddings,
                                       kDropout, kSumWindows, kTaskLossGradient};
  is_static_.push_back(std::ranges::count(kPassOpcodes, value.opcode) == 0 &&
                       std::ranges::all_of(value.inputs, [&](ValueId input) { return is_static(input); }));
  constexpr std::array kPartialFunctions = {kDivide, kExp,      kLog,        kSqrt,
                                            kPower,  kMaxEdges, kSingleLoop, kSelect};
  may_be_non_finite_.push_back(
      std::ranges::count(kPartialFunctions, value.opcode) > 0 ||
      (value.opcode != kLinear &&
       std::ranges::any_of(value.inputs, [&](ValueId input) { return may_be_non_finite(input); })));
  values_.push_back(value);
  return ids_[value] = values_.size() - 1;
}

std::vector<ValueId> ValueGraph::list_dependencies(std::span<const ValueId> roots) const {
  std::vector<bool> is_needed(values_.size());
  for (const ValueId root : roots) {
    if (root != kNoValue) {
      is_needed[root] = true;
    }
  }
  std::vector<ValueId> ids;
  for (ValueId id = values_.size(); id-- > 0;) {
    if (is_needed[id]) {
      ids.push_back(id);
      for (const ValueId input : values_[id].inputs) {
        is_needed[input] = true;
      }
    }
  }
  std::ranges::reverse(ids);
  return ids;
}

std::vector<uint32_t> ValueGraph::count_uses(std::span<const ValueId> roots) const {
  std::vector<uint32_t> use_counts(values_.size());
  for (const ValueId id : list_dependencies(roots)) {
    for (const ValueId input : values_[id].inputs) {
      ++use_counts[input];
    }
  }
  return use_counts;
}

Term apply_operator(Opcode opcode, std::initializer_list<Term> inputs, std::vector<double> attributes) {
  const Term first = *inputs.begin();
  Value value{opcode, Domain::kGlobal, first->width, {}, std::move(attributes)};
  for (const Term input : inputs) {
    value.inputs.push_back(input.id);
    value.domain = value.domain == Domain::kGlobal ? input->domain : value.domain;
  }
  return add_term(*first.graph, value);
}

Term change_domain(Opcode opcode, Term input, RowSet rows, std::vector<double> attributes) {
  return add_term(*input.graph,
                  {opcode, rows.domain, input->width, {input.id}, std::move(attributes), rows.type});
}

Term make_view(Term input, std::vector<double> layout) {
  Value value{Opcode::kView, input->domain, 1, {input.id}, std::move(layout)};
  for (size_t index = 1; index < value.attributes.size(); index += 2) {
    value.width *= value.get_integer(index);
  }
  return add_term(*input.graph, value);
}

Term make_constant_like(Term other, double constant) {
  return add_term(*other.graph, {Opcode::kConstant, Domain::kGlobal, other->width, {}, {constant}});
}

Term make_ones(ValueGraph& graph, RowSet rows) {
  return change_domain(Opcode::kBroadcast, add_term(graph, {.attributes = {1}}), rows);
}

Term scale_columns(Term rows, Term factors) {
  const double group_count = factors->width;
  return rows * (rows->width == factors->width
                     ? factors
                     : make_view(factors, {0, group_count, 1, rows->width / group_count, 0}));
}

Term invert_nonzero_values(Term rows) {
  return apply_operator(Opcode::kSelect, {rows, make_constant_like(rows, 1) / rows, rows});
}

bool is_expansion(const ValueGraph& graph, const Value& value) {
  return value.opcode == Opcode::kBroadcast ||
         (value.opcode == Opcode::kView && value.width > graph[value.inputs[0]].width);
}

void translate_ids(std::span<const ValueId> new_ids, std::span<ValueId> ids) {
  for (ValueId& id : ids) {
    id = id == kNoValue ? id : new_ids[id];
  }
}

}  // namespace halograph::program
