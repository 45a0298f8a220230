#include "program/exchange_placement.h"

#include <bitset>
#include <ranges>

#include "common/error.h"
#include "program/operators.h"

namespace halograph::program {
namespace {

using enum Opcode;

// It bounds the time of the placement, which is at worst linear in the program for each.
constexpr uint32_t kMaxSourceValueCount = 4096;

// How a partition obtains the halo rows of a node value.
enum class HaloOrigin : uint8_t { kUnused, kComputed, kFetched };

// What must still be exchanged before a reader can compute a node value.
struct Requirement {
  static constexpr ValueId kSeveralValues = kNoValue - 1;

  ValueId value = kNoValue;
  // Whether such an operator lies between the edge reductions that the reader lacks and the node value.
  bool follows_activation = false;
  bool follows_dropout = false;
  // Whether the node value has a term, without a later activation, that reduces edges after their dropout.
  bool has_edge_masks = false;
};

bool is_source_gather(const Value& value) {
  return value.opcode == kGather && value.get_integer(0) == kSource;
}

// A softmax over edges weights a self-loop by exp(logit - maximum), of which the reader lacks only the
// maximum. That is no activation: as one, it would put the point before the mean of the attention heads.
bool is_activation(const ValueGraph& graph, const Value& value, std::span<const Requirement> requirements) {
  if (value.opcode == kExp) {
    const Value& exponent = graph[value.inputs[0]];
    if (exponent.opcode == kSubtract && requirements[exponent.inputs[0]].value == kNoValue) {
      return false;
    }
  }
  return get_operator(value.opcode).traits.is_activation;
}

Requirement find_requirement(const ValueGraph& graph, ValueId id, std::span<const Requirement> requirements) {
  const Value& value = graph[id];
  const bool has_edge_masks =
      std::ranges::any_of(value.inputs, [&](ValueId input) { return requirements[input].has_edge_masks; });
  if (is_edge_domain(value.domain)) {
    return {.has_edge_masks = value.opcode == kDropout || (has_edge_masks && value.opcode != kGather)};
  }
  // Such rows carry masks anyway, so the dropout of a self-loop's message does not separate it from the
  // others.
  if (get_access(value) == Access::kScatter || get_access(value) == Access::kInput ||
      (has_edge_masks && !is_activation(graph, value, requirements))) {
    return {.value = id, .has_edge_masks = has_edge_masks};
  }
  Requirement result = {kNoValue, is_activation(graph, value, requirements), value.opcode == kDropout};
  for (const ValueId input : value.inputs) {
    if (const Requirement& other = requirements[input]; other.value != kNoValue) {
      result.value =
          result.value == kNoValue || result.value == other.value ? other.value : Requirement::kSeveralValues;
      result.follows_activation |= other.follows_activation;
      result.follows_dropout |= other.follows_dropout;
    }
  }
  // One point replaces several, unless its cached rows would then carry the masks of earlier steps.
  if ((result.value != kNoValue && !result.follows_activation) ||
      (result.value == Requirement::kSeveralValues && !result.follows_dropout)) {
    result.value = id;
  }
  return result;
}

// Chooses the origins of the halo rows of `target` and of the values from which a reader computes them.
// `requirements` keeps those of the first IDs, which no choice has changed since.
void provide_halo_rows(const ValueGraph& graph, ValueId target, const std::vector<bool>& is_withheld,
                       std::vector<HaloOrigin>& origins, std::vector<Requirement>& requirements) {
  const auto is_missing = [&](ValueId id) {
    return graph[id].domain == Domain::kNode && origins[id] == HaloOrigin::kUnused;
  };
  for (ValueId id = requirements.size(); id <= target; ++id) {
    const bool has_requirement = (is_missing(id) || is_edge_domain(graph[id].domain)) && !graph.is_static(id);
    requirements.push_back(has_requirement ? find_requirement(graph, id, requirements)
                                           : Requirement{.value = is_withheld[id] ? id : kNoValue});
  }
  ValueId first_changed_id = requirements.size();
  for (std::vector<ValueId> pending_ids = {target}; !pending_ids.empty();) {
    const ValueId id = pending_ids.back();
    pending_ids.pop_back();
    if (!is_missing(id)) {
      continue;
    }
    first_changed_id = graph.is_static(id) ? first_changed_id : std::min(first_changed_id, id);
    if (graph.is_static(id) ? !is_expansion(graph, graph[id]) : requirements[id].value == id) {
      origins[id] = HaloOrigin::kFetched;
    } else {
      origins[id] = HaloOrigin::kComputed;
      pending_ids.insert(pending_ids.end(), graph[id].inputs.begin(), graph[id].inputs.end());
    }
  }
  requirements.resize(first_changed_id);
}

// By ID, whether the value is a static one of nodes that depends on a reduction of edges.
std::vector<bool> find_static_reductions(const ValueGraph& graph) {
  std::vector<bool> is_reduction(graph.get_value_count());
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    const Value& value = graph[id];
    is_reduction[id] =
        graph.is_static(id) && value.domain == Domain::kNode &&
        (get_access(value) == Access::kScatter ||
         std::ranges::any_of(value.inputs, [&](ValueId input) -> bool { return is_reduction[input]; }));
  }
  return is_reduction;
}

std::vector<HaloOrigin> choose_halo_origins(const ValueGraph& graph, std::span<const ValueId> roots,
                                            bool exchanges_every_layer) {
  // The reader of a non-static value computes nothing from these.
  const std::vector<bool> is_withheld =
      exchanges_every_layer ? find_static_reductions(graph) : std::vector<bool>(graph.get_value_count());
  std::vector<HaloOrigin> origins(graph.get_value_count());
  std::vector<Requirement> requirements;
  uint32_t source_value_count = 0;
  for (const ValueId id : graph.list_dependencies(roots)) {
    if (is_source_gather(graph[id])) {
      if (++source_value_count > kMaxSourceValueCount) {
        throw_error(ErrorCode::kInvalidArgument, "the program gathers more than {} values from source nodes",
                    kMaxSourceValueCount);
      }
      provide_halo_rows(graph, graph[id].inputs[0], is_withheld, origins, requirements);
    }
  }
  return origins;
}

class PointAllocator {
 public:
  // Returns a point of at least `min_point`.
  uint32_t allocate_point(Opcode opcode, const Value& rows, uint32_t min_point) {
    const NodeTypeId type = rows.type.get_node_type();
    auto point = std::find_if(points_.begin() + min_point, points_.end(), [&](const Point& other) {
      return opcode == kFetchHalo && other.opcode == opcode && other.width == rows.width &&
             !other.has_type[type];
    });
    point = point != points_.end() ? point : points_.insert(point, {opcode, rows.width});
    point->has_type[type] = true;
    return point - points_.begin();
  }

 private:
  struct Point {
    Opcode opcode;
    uint32_t width;
    std::bitset<kMaxNodeTypeCount> has_type = {};
  };

  std::vector<Point> points_;
};

}  // namespace

void place_exchanges(const ValueGraph& graph, std::span<ValueId> roots, ValueGraph& result,
                     bool exchanges_every_layer) {
  const std::vector<HaloOrigin> origins = choose_halo_origins(graph, roots, exchanges_every_layer);
  PointAllocator points;
  // By ID, one more than the last point on which the value depends.
  std::vector<uint32_t> point_counts(graph.get_value_count());
  const auto select_owned_rows = [&](ValueId& id) {
    if (id != kNoValue && result[id].domain == Domain::kLocal) {
      id = change_domain(kOwnedRows, {&result, id}, Domain::kNode).id;
    }
  };
  rewrite_values(graph, roots, [&](ValueId id, Value value) {
    for (const ValueId input : graph[id].inputs) {
      point_counts[id] = std::max(point_counts[id], point_counts[input]);
    }
    const auto exchange_rows = [&](Opcode opcode, Term rows, Domain domain) {
      if (result.is_static(rows.id)) {
        return change_domain(opcode, rows, domain);
      }
      point_counts[id] = points.allocate_point(opcode, *rows, point_counts[id]) + 1;
      return change_domain(opcode, rows, domain, {point_counts[id] - 1.0});
    };
    const bool reduces_to_source = get_access(value) == Access::kScatter && value.get_integer(0) == kSource;
    if (origins[id] == HaloOrigin::kComputed || reduces_to_source) {
      value.domain = Domain::kLocal;
    } else if (!is_source_gather(value)) {
      std::ranges::for_each(value.inputs, select_owned_rows);
    }
    Term term = add_term(result, value);
    if (reduces_to_source) {
      term = exchange_rows(value.opcode == kSumEdges ? kReturnSums : kReturnMaxima, term, Domain::kNode);
    } else if (get_access(value) == Access::kRowSum) {
      term = apply_operator(kSumPartitions, {term});
    }
    return origins[id] == HaloOrigin::kFetched ? exchange_rows(kFetchHalo, term, Domain::kLocal).id : term.id;
  });
  std::ranges::for_each(roots, select_owned_rows);
}

}  // namespace halograph::program
