#include "model/program_runner.h"

#include <algorithm>
#include <set>

#include "model/architecture.h"
#include "model/index_inputs.h"
#include "model/program_rounds.h"
#include "program/operators.h"

namespace halograph {
namespace {

using program::kNoValue;
using program::Opcode;
using program::ValueId;

program::PartitionGraph take_partition_graph(const ModelSpec& spec, LocalGraph& graph,
                                             const TypedRows& typed_rows,
                                             const program::RowsByDepth& rows_by_depth) {
  validate_index_inputs(spec, graph);
  select_edge_weights(spec, graph);
  return typed_rows.take_partition_graph(spec, graph, rows_by_depth);
}

program::PartitionGraph take_field_graph(const ModelSpec& spec, ReceptiveField& field,
                                         const TypedRows& typed_rows) {
  LocalGraph& graph = field.graph;
  program::RowsByDepth rows_by_depth;
  for (const ReceptiveField::Level& level : field.levels) {
    rows_by_depth.push_back(
        {{{0, level.owned_count}, {graph.owned_count, graph.owned_count + level.halo_count}}});
  }
  // The executor has no limit for such depths.
  rows_by_depth.resize(std::min<size_t>(rows_by_depth.size(), program::kUnlimitedDepth));
  program::PartitionGraph result = typed_rows.take_partition_graph(spec, graph, rows_by_depth);
  result.relations[0].in_edges = std::move(field.edges);
  return result;
}

template <typename Exchange>
void sum_global_value(const program::Value& value, std::span<const MatrixView> rows, Exchange& exchange) {
  std::vector<double> sums;
  for (const MatrixView& row : rows) {
    sums.insert(sums.end(), row.get_row(0), row.get_row(0) + value.width);
  }
  exchange.sum_over_partitions(sums);
  for (size_t index = 0; index < rows.size(); ++index) {
    std::ranges::transform(std::span(sums).subspan(index * value.width, value.width), rows[index].get_row(0),
                           [](double sum) { return static_cast<float>(sum); });
  }
}

void sum_instances(const program::Value& value, std::span<const MatrixView> rows) {
  std::vector<double> sums(value.width);
  for (const MatrixView& row : rows) {
    std::transform(sums.begin(), sums.end(), row.get_row(0), sums.begin(), std::plus());
  }
  for (const MatrixView& row : rows) {
    std::ranges::transform(sums, row.get_row(0), [](double sum) { return static_cast<float>(sum); });
  }
}

}  // namespace

void select_edge_weights(const ModelSpec& spec, LocalGraph& graph) {
  if (!uses_edge_weights(spec)) {
    graph.edge_weights = LargeVector<float>();
  } else if (graph.edge_weights.empty()) {
    graph.edge_weights.assign(graph.edge_sources.size(), 1);  // See Preparation::has_unit_weights.
  }
}

ProgramRunner::ProgramRunner(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                             ThreadPool& pool, const program::RowsByDepth& rows_by_depth)
    : spec_(spec),
      program_(*spec.program),
      layouts_(get_encoder_layouts(spec)),
      owns_first_node_(std::ranges::count(std::span(graph.input_node_ids).first(graph.owned_count), 0) > 0),
      scheduler_(spec, graph.owned_count, pool),
      typed_rows_(spec.schema, graph),
      exchange_(graph, typed_rows_, rows_by_depth, scheduler_),
      loss_masks_(exchange_.make_full_masks()),
      executor_(program_, take_partition_graph(spec, graph, typed_rows_, rows_by_depth),
                spec.config.steps != 0, pool) {
  for (const ValueId id : program_.list_used_values(spec.config.steps != 0)) {
    if (const program::Value& value = program_.graph[id]; get_access(value) == program::Access::kInput) {
      inputs_.push_back(id);
      if (value.domain == program::Domain::kNode) {
        load_node_input(id, graph);
      }
    }
  }
  graph.release_features();
  executor_.run_schedule(program_.setup_schedule, std::array<uint64_t, 1>(),
                         [&](const program::Collective& collective) {
                           collective.value.opcode == Opcode::kSumPartitions
                               ? sum_global_value(collective.value, collective.rows, exchange)
                               : exchange_.exchange_static_rows(collective, exchange);
                         });
}

ProgramRunner::ProgramRunner(const ProgramRunner& partition_runner, ReceptiveField& field)
    : spec_(partition_runner.spec_),
      program_(partition_runner.program_),
      layouts_(partition_runner.layouts_),
      owns_first_node_(partition_runner.owns_first_node_),
      scheduler_(spec_, field.graph.owned_count, partition_runner.scheduler_.get_pool()),
      typed_rows_(GraphSchema(), field.graph),
      exchange_(field, typed_rows_, scheduler_),
      executor_(program_, take_field_graph(spec_, field, typed_rows_), /*has_training=*/true,
                scheduler_.get_pool()),
      inputs_(partition_runner.inputs_) {
  executor_.copy_setup(partition_runner.executor_, field.graph.partition_rows);
}

void ProgramRunner::add_instance() {
  executor_.add_instance();
  ++instance_count_;
}

void ProgramRunner::load_node_input(ValueId id, const LocalGraph& graph) {
  const program::Value& input = program_.graph[id];
  const MatrixView rows = executor_.get_rows(program_.setup_schedule, id);
  const NodeTypeId type = input.type.get_node_type();
  const LargeVector<LocalRowId> feature_rows = typed_rows_.is_typed() && input.opcode == Opcode::kFeatures
                                                   ? typed_rows_.list_feature_rows(type, graph)
                                                   : LargeVector<LocalRowId>();
  scheduler_.run_tiles({0, typed_rows_.get_owned_count(type)}, [&](const Tile& tile) {
    const RowRange range = tile.get_rows();
    fill_with_zeros(rows.get_rows(range));
    for (LocalRowId row = range.begin; input.opcode == Opcode::kFeatures && row < range.end; ++row) {
      std::copy_n(feature_rows.empty() ? graph.get_features(row).data()
                                       : &graph.type_features[type][size_t{feature_rows[row]} * input.width],
                  input.width, rows.get_row(row));
    }
  });
}

std::optional<MatrixView> ProgramRunner::find_input(Opcode opcode, size_t instance_index,
                                                    std::optional<NodeTypeId> type) const {
  const auto id = std::ranges::find_if(inputs_, [&](ValueId input) {
    const program::Value& value = program_.graph[input];
    return value.opcode == opcode && (!type || value.type.get_node_type() == type);
  });
  return id == inputs_.end()
             ? std::nullopt
             : std::optional(executor_.get_rows(program_.setup_schedule, *id, instance_index));
}

void ProgramRunner::load_weights(std::span<const float> weights) {
  for (const ValueId id : inputs_) {
    if (const program::Value& value = program_.graph[id]; value.opcode == Opcode::kTensor) {
      const TensorLayout& layout = layouts_[value.get_integer(0)];
      for (size_t instance = 0; instance < instance_count_; ++instance) {
        std::copy_n(&weights[layout.offset], layout.element_count,
                    executor_.get_rows(program_.setup_schedule, id, instance).get_row(0));
      }
    }
  }
}

void ProgramRunner::run_pass(const program::Schedule& schedule, std::span<const uint64_t> dropout_seeds,
                             const Boundary& boundary, const ApplyLoss& apply_loss) {
  std::set<const program::Value*> exchanged_values;
  ProgramRounds rounds(program_.graph, schedule, boundary.fresh);
  executor_.run_schedule(schedule, dropout_seeds, [&](const program::Collective& collective) {
    const program::Value& value = collective.value;
    if (value.opcode == Opcode::kTaskLossGradient) {
      apply_loss(collective);
    } else if (value.opcode == Opcode::kSumWindows) {
      sum_instances(value, collective.rows);
    } else if (value.opcode == Opcode::kSumPartitions) {
      sum_global_value(value, collective.rows, boundary.fresh);
    } else if (boundary.stale != nullptr && !exchanged_values.insert(&value).second) {
      exchange_.read_cached_rows(collective, *boundary.stale, spec_.config.hidden);
    } else if (boundary.stale != nullptr) {
      exchange_.exchange_cached_rows(collective, *boundary.stale, spec_.config.hidden);
    } else {
      exchange_.exchange_fresh_rows(collective, rounds.select_value(value));
    }
  });
}

void ProgramRunner::visit_gradients(
    const std::function<void(size_t, std::span<const float>, bool)>& visit_tensor,
    size_t instance_index) const {
  for (size_t index = 0; index < layouts_.size(); ++index) {
    // Every partition has the same update, and the sum over them must be exact; see program_optimizer.h.
    const ValueId update = owns_first_node_ ? program_.tensors[index].update : kNoValue;
    if (const ValueId id = update != kNoValue ? update : program_.gradients[index]; id != kNoValue) {
      visit_tensor(layouts_[index].offset,
                   {get_output(program_.training_schedule, id, instance_index).get_row(0),
                    layouts_[index].element_count},
                   update != kNoValue);
    }
  }
}

}  // namespace halograph
