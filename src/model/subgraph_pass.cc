// The order of a pass's visits and rounds.
#include "model/subgraph_pass.h"

#include <algorithm>
#include <numeric>

#include "common/numa.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

const NetworkPlan& select_plan(const SubgraphPlans& plans, const Boundary& boundary,
                               const PassOptions& options) {
  if (!options.step) {
    return plans.inference;
  }
  const std::optional<NetworkPlan>& plan =
      boundary.stale != nullptr ? plans.stale_training : plans.fresh_training;
  check_invariant(plan.has_value(), "the job's settings allow this kind of training pass");
  return *plan;
}

void write_zero_row(const MatrixView& slots) {
  std::fill_n(slots.get_row(slots.row_count), slots.column_count, 0);
}

std::vector<uint32_t> list_indices(size_t count) {
  std::vector<uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

}  // namespace

SubgraphPass::SubgraphPass(SubgraphNetwork& network, std::span<const float> weights, const Boundary& boundary,
                           const PassOptions& options)
    : network_(network),
      boundary_(boundary),
      options_(options),
      plan_(select_plan(network.plans, boundary, options)),
      has_messages_(boundary.stale == nullptr && uses_messages(network.spec, options.step.has_value())),
      recomputes_(options.step && network.recomputation),
      hidden_column_count_(pad_column_count(network.spec.config.hidden)),
      output_column_count_(network.layers.back().get_output_column_count()) {
  const bool is_training = options.step.has_value();
  for (size_t layer = 0; layer < network.layers.size(); ++layer) {
    if (has_message_input(layer)) {
      network.messages->neighbor_linear.load_weights(weights, is_training, network.pool);
      network.messages->own_linear.load_weights(weights, is_training, network.pool);
    } else {
      network.layers[layer].load_weights(weights, is_training, network.pool);
    }
  }
  const auto prepare_features = [&](const RowLists& lists) {
    network.features.prepare_lists(lists, network.layers[0].get_part_count(), options.precision, network.pool,
                                   *network.workspaces);
  };
  prepare_features(plan_.get_rows(0));
  if (get_last_layer() > 0 && has_private_sources(1)) {
    prepare_features(plan_.points[0]->private_sources->rows);
  }
  for (size_t layer = 0; layer <= get_last_layer(); ++layer) {
    saved_visits_.emplace_back(plan_.get_rows(layer).get_list_count());
    first_outlier_layers_.resize(std::max(first_outlier_layers_.size(), saved_visits_.back().size()),
                                 INT32_MAX);
  }
  assign_buffers();
}

// Neighboring points alternate between two buffers, and so do their gradients. With recomputation, the values
// have further buffers.
void SubgraphPass::assign_buffers() {
  const ModelSpec& spec = network_.spec;
  std::array<size_t, 2> value_counts = {};
  for (size_t point = 0; point < plan_.points.size(); ++point) {
    const PointPlan& plan = *plan_.points[point];
    const int index =
        network_.layers[point].get_index() - (is_cached(point) ? network_.first_cached_point : 0);
    const uint32_t width = has_message_input(point + 1) ? get_node_output_width(spec) : spec.config.hidden;
    const PointRows& rows = points_.emplace_back(PointRows{
        .plan = plan,
        .index = index,
        .width = width,
        .has_only_evaluated_slots = options_.needs_only_split_outputs && point + 1 == plan_.points.size()});
    const size_t row_count =
        std::max(rows.count_listed_rows(/*has_gradients=*/false) + plan.get_received_count(),
                 options_.step ? rows.count_listed_rows(/*has_gradients=*/true) + plan.get_sent_count() : 0);
    value_counts[point % 2] = std::max(value_counts[point % 2], (row_count + 1) * pad_column_count(width));
    if (is_cached(point)) {
      network_.active_masks[point].resize(size_t{network_.stale_rows.interior_begin} * hidden_column_count_ /
                                          kMaskColumnsPerByte);
    }
  }
  buffers_.resize(value_counts.size() + (recomputes_ ? network_.recomputation->activation_buffer_count : 0));
  network_.point_buffers.resize(std::max(network_.point_buffers.size(), buffers_.size()));
  for (size_t index = 0; index < buffers_.size(); ++index) {
    buffers_[index] = network_.point_buffers[index].reserve_rows(
        1, index < value_counts.size() ? value_counts[index] : std::ranges::max(value_counts));
  }
  for (size_t point = 0; point < points_.size(); ++point) {
    points_[point].gradients = buffers_[point % 2];
  }
  outputs_ = network_.outputs.reserve_rows(plan_.outputs->get_row_count(), output_column_count_);
  if (options_.step) {
    own_gradients_ = network_.own_gradients.reserve_rows(network_.plans.subgraphs.rows->get_row_count(),
                                                         hidden_column_count_);
    network_.saved_rows.clear();
  }
}

// `buffer` is that of the recomputation schedule.
void SubgraphPass::assign_values(size_t point, size_t buffer) {
  points_[point].values = buffers_[recomputes_ ? 2 + buffer : point % 2];
  write_zero_row(points_[point].get_slots(/*has_gradients=*/false));
}

MatrixView SubgraphPass::get_outputs(size_t subgraph) const {
  return view_matrix(outputs_ + size_t{plan_.outputs->offsets[subgraph]} * output_column_count_,
                     plan_.outputs->counts[subgraph], output_column_count_);
}

StaleRounds SubgraphPass::make_stale_rounds(size_t point) const {
  return {points_[point],
          *boundary_.stale,
          network_.stale_rows,
          network_.plans.subgraphs,
          network_.active_masks[point],
          {network_.pool, *network_.workspaces}};
}

// The point's rows then lack their dropout until the next layer has computed the rows that it sends.
bool SubgraphPass::defers_dropout(size_t point) const {
  return boundary_.stale != nullptr && boundary_.denoises_rows && point + 1 < points_.size() &&
         network_.layers[point].get_index() >= 0;
}

// A boundary has one round at a time. The lists that neither round involves are shared between the waits for
// both.
void SubgraphPass::run_stage(Stage stage,
                             const std::function<void(std::span<const uint32_t> lists)>& visit_lists) const {
  std::array<std::vector<uint32_t>, 3> groups;
  auto& [before_receiving, before_sending, after_sending] = groups;
  for (uint32_t list = 0; list < stage.is_sent.size(); ++list) {
    const bool is_early =
        stage.is_sent[list] || !stage.send_round ||
        (stage.receive_round && !stage.needs_slots[list] && 2 * list < stage.is_sent.size());
    (!is_early ? after_sending : stage.needs_slots[list] ? before_sending : before_receiving).push_back(list);
  }
  visit_lists(before_receiving);
  if (stage.receive_round) {
    stage.receive_round();
  }
  visit_lists(before_sending);
  if (stage.send_round) {
    stage.send_round();
  }
  visit_lists(after_sending);
}

void SubgraphPass::run_forward_pass(const OutputHandler& handle_outputs,
                                    const OutputRound::CopyLoss& apply_copy_loss) {
  const bool shares_outputs = !plan_.points.empty() && plan_.points.back()->shared_outputs;
  if (!options_.statistics.empty()) {
    check_invariant(network_.sampler.has_value(), "only the whitened optimizer has statistics");
    network_.sampler->start_pass(options_.statistics.size());
  }
  for (size_t layer = 0; layer <= get_last_layer(); ++layer) {
    if (layer < get_last_layer()) {
      assign_values(layer, recomputes_ ? network_.recomputation->forward_tasks[layer].activation_buffer : 0);
    }
    run_forward_stage(layer, shares_outputs ? OutputHandler() : handle_outputs);
    if (layer > 0 && recomputes_ && network_.recomputation->is_restored(static_cast<int>(layer) - 1)) {
      const MatrixView slots = points_[layer - 1].get_slots(/*has_gradients=*/false);
      std::copy(slots.get_row(0), slots.get_row(slots.row_count),
                network_.saved_slots[layer - 1].reserve_rows(slots.row_count, slots.column_count));
    }
  }
  if (shares_outputs) {
    run_output_round(handle_outputs, apply_copy_loss);
  }
  if (!options_.statistics.empty()) {
    network_.sampler->finish_pass(options_.statistics, network_.pool);
  }
}

void SubgraphPass::run_output_round(const OutputHandler& handle_outputs,
                                    const OutputRound::CopyLoss& apply_copy_loss) {
  const uint32_t part_count = OutputRound::count_part_rows(*plan_.points.back());
  const OutputRound round = {points_.back(),
                             view_matrix(network_.output_parts.reserve_rows(part_count, output_column_count_),
                                         part_count, output_column_count_),
                             {network_.pool, *network_.workspaces}};
  round.exchange_parts(get_all_outputs(), boundary_.fresh);
  run_tasks_by_numa_node(
      network_.pool, plan_.outputs->get_list_count(), [&](size_t list, int /*thread_index*/) {
        round.add_remote_parts(plan_.outputs->offsets[list], get_outputs(list));
        network_.workspaces->use_workspace(
            [&](ThreadMemory& workspace) { handle_outputs(list, get_outputs(list), workspace.scratch); });
      });
  round.compute_mean_gradients(apply_copy_loss);
}

void SubgraphPass::run_forward_stage(size_t layer, const OutputHandler& handle_outputs) {
  const size_t list_count = plan_.get_rows(layer).get_list_count();
  const std::vector<bool> all_lists(list_count, true);
  Stage stage{std::vector<bool>(list_count), std::vector<bool>(list_count)};
  if (layer > 0 && defers_dropout(layer - 1)) {
    receive_values(layer - 1);
    const std::vector<int> first_outlier_layers = first_outlier_layers_;
    run_forward_visits(layer, list_indices(list_count), Purpose::kDenoising);
    first_outlier_layers_ = first_outlier_layers;
    apply_deferred_dropout(layer - 1);
  } else if (layer > 0 && plan_.points[layer - 1]->has_rounds) {
    stage.needs_slots = is_cached(layer - 1) ? all_lists : plan_.points[layer - 1]->reads_slots;
    stage.receive_round = [&] { receive_values(layer - 1); };
  }
  if (layer < get_last_layer() && plan_.points[layer]->has_rounds) {
    stage.is_sent = is_cached(layer) ? all_lists : plan_.points[layer]->is_sent;
    stage.send_round = [&] {
      is_cached(layer) ? make_stale_rounds(layer).send_embeddings()
                       : send_slots(points_[layer], /*has_gradients=*/false, boundary_.fresh,
                                    {network_.pool, *network_.workspaces});
    };
  }
  run_stage(std::move(stage), [&](std::span<const uint32_t> lists) {
    run_forward_visits(layer, lists, Purpose::kForward, handle_outputs);
  });
}

void SubgraphPass::run_forward_visits(size_t layer, std::span<const uint32_t> lists, Purpose purpose,
                                      const OutputHandler& handle_outputs) {
  const bool saves_rows = options_.step && purpose == Purpose::kForward && !recomputes_;
  run_tasks_by_numa_node(network_.pool, lists.size(), [&](size_t index, int /*thread_index*/) {
    const size_t list = lists[index];
    if (plan_.get_rows(layer).counts[list] == 0) {
      return;
    }
    network_.workspaces->use_workspace([&](ThreadMemory& workspace) {
      visit_forward(make_visit(layer, list, workspace.scratch, saves_rows ? &network_.saved_rows : nullptr),
                    layer, list, purpose);
      if (layer == get_last_layer() && handle_outputs) {
        handle_outputs(list, get_outputs(list), workspace.scratch);
      }
    });
  });
}

void SubgraphPass::receive_values(size_t point) {
  if (is_cached(point)) {
    make_stale_rounds(point).receive_embeddings(
        defers_dropout(point) ? Dropout() : network_.layers[point].make_dropout(options_.step));
  } else if (plan_.points[point]->has_rounds) {
    receive_slots(points_[point], /*has_gradients=*/false, boundary_.fresh,
                  {network_.pool, *network_.workspaces});
  }
}

// Partial means remain without it.
void SubgraphPass::apply_deferred_dropout(size_t point) {
  const Dropout dropout = network_.layers[point].make_dropout(options_.step);
  const RowLists& lists = plan_.get_rows(point);
  const MatrixView values = view_matrix(points_[point].values, lists.get_row_count(), hidden_column_count_);
  network_.pool.run_tasks(lists.get_list_count(), [&](size_t list, int /*thread_index*/) {
    apply_dropout(values.get_rows(lists.get_range(list)), dropout, lists.nodes.data() + lists.offsets[list]);
  });
  if (is_cached(point)) {
    const StaleRounds rounds = make_stale_rounds(point);
    const MatrixView halo = points_[point].get_slots(/*has_gradients=*/false);
    network_.pool.run_tasks(divide_rounding_up(halo.row_count, kSlotTileRowCount), [&](size_t tile,
                                                                                       int /*thread_index*/) {
      const RowRange rows = get_tile_rows({0, halo.row_count}, kSlotTileRowCount, tile);
      rounds.apply_halo_dropout(dropout, network_.stale_rows.owned_count + rows.begin, halo.get_rows(rows));
    });
  }
}

void SubgraphPass::restore_point(size_t point, size_t buffer) {
  assign_values(point, buffer);
  // The output layer's backward pass does not read messages.
  if (!has_message_input(point + 1)) {
    run_forward_visits(point, list_indices(plan_.get_rows(point).get_list_count()), Purpose::kRestoring);
    const MatrixView slots = points_[point].get_slots(/*has_gradients=*/false);
    std::copy_n(network_.saved_slots[point].reserve_rows(slots.row_count, slots.column_count),
                size_t{slots.row_count} * slots.column_count, slots.get_row(0));
  }
}

void SubgraphPass::run_backward_pass(std::span<float> gradient) {
  std::ranges::fill(network_.gradient_sums, 0);
  if (recomputes_) {
    for (const PointTask& task : network_.recomputation->backward_tasks) {
      task.kind == PointTask::Kind::kRestore ? restore_point(task.point, task.activation_buffer)
                                             : run_backward_stage(task.point + 1);
    }
  }
  for (size_t layer = recomputes_ ? 1 : get_last_layer() + 1; layer-- > 0;) {
    run_backward_stage(layer);
  }
  std::ranges::fill(gradient, 0);
  for (size_t layer = 0; layer < network_.layers.size(); ++layer) {
    if (has_message_input(layer)) {
      network_.messages->neighbor_linear.add_tensor_gradients(network_.gradient_sums, gradient,
                                                              network_.pool);
      network_.messages->own_linear.add_tensor_gradients(network_.gradient_sums, gradient, network_.pool);
    } else {
      network_.layers[layer].add_tensor_gradients(network_.gradient_sums, gradient, network_.pool);
    }
  }
}

void SubgraphPass::run_backward_stage(size_t layer) {
  const ExchangeResources resources = {network_.pool, *network_.workspaces};
  const size_t list_count = plan_.get_rows(layer).get_list_count();
  const std::vector<bool> all_lists(list_count, true);
  Stage stage{std::vector<bool>(list_count), std::vector<bool>(list_count)};
  if (layer < get_last_layer() && plan_.points[layer]->has_rounds) {
    stage.needs_slots = is_cached(layer) ? all_lists : plan_.points[layer]->is_sent;
    stage.receive_round = [&] {
      is_cached(layer) ? make_stale_rounds(layer).receive_gradients()
                       : receive_slots(points_[layer], /*has_gradients=*/true, boundary_.fresh, resources);
    };
  }
  if (layer > 0) {
    write_zero_row(points_[layer - 1].get_slots(/*has_gradients=*/true));
  }
  if (layer > 0 && plan_.points[layer - 1]->has_rounds) {
    stage.is_sent = is_cached(layer - 1) ? all_lists : plan_.points[layer - 1]->reads_slots;
    stage.send_round = [&] {
      is_cached(layer - 1)
          ? make_stale_rounds(layer - 1).send_gradients(
                network_.layers[layer - 1].make_dropout(options_.step))
          : send_slots(points_[layer - 1], /*has_gradients=*/true, boundary_.fresh, resources);
    };
  }
  run_stage(std::move(stage), [&](std::span<const uint32_t> lists) { run_backward_visits(layer, lists); });
}

void SubgraphPass::run_backward_visits(size_t layer, std::span<const uint32_t> lists) {
  std::vector<uint32_t> visited_lists;
  std::ranges::copy_if(lists, std::back_inserter(visited_lists),
                       [&](uint32_t list) { return plan_.get_rows(layer).counts[list] > 0; });
  const size_t first_sum = network_.layers[has_private_sources(layer) ? 0 : layer].get_first_sum();
  const size_t end_sum = has_message_input(layer)       ? first_sum
                         : has_message_input(layer + 1) ? network_.messages->end_sum
                                                        : network_.layers[layer].get_end_sum();
  const auto visit_list = [&](size_t index, std::span<float> sums) {
    network_.workspaces->use_workspace([&](ThreadMemory& workspace) {
      const size_t list = visited_lists[index];
      Visit visit = make_visit(layer, list, workspace.scratch, &workspace.saved);
      if (recomputes_ && !has_message_input(layer)) {
        const ArenaScope scope(workspace.scratch);
        visit_forward(visit, layer, list, Purpose::kRepeating);
      }
      visit.gradient_sums = sums;
      visit.first_sum = first_sum;
      visit_backward(visit, layer, list);
    });
  };
  network_.ordered_sum.add_terms(visited_lists.size(), visit_list,
                                 std::span(network_.gradient_sums).subspan(first_sum, end_sum - first_sum),
                                 network_.pool);
}

}  // namespace halograph
