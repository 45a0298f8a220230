// What a pass computes for one list of rows.
#include <algorithm>

#include "common/random.h"
#include "kernels/prefetch.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/subgraph_pass.h"

namespace halograph {
namespace {

float* select_rows(float* matrix, const RowLists& lists, size_t list, size_t column_count) {
  return matrix + lists.offsets[list] * column_count;
}

RowOutput add_activation_derivative(const Visit& visit, uint8_t* masks, const Dropout& dropout,
                                    RowOutput output) {
  const size_t byte_count = size_t{visit.row_count} * output.column_count / kMaskColumnsPerByte;
  prefetch_values(std::span(masks, byte_count), 0, byte_count);
  output.masks = masks;
  output.mask_scale = dropout.get_scale();
  return output;
}

}  // namespace

// No other list of any partition has the same first node and `list_key`, except by chance.
Visit SubgraphPass::select_list(Visit visit, const RowLists& lists, size_t list, uint64_t list_key) const {
  visit.row_count = lists.get_range(list).get_row_count();
  visit.nodes = lists.nodes.data() + lists.offsets[list];
  visit.key = hash_keys(network_.spec.config.seed, options_.step.value_or(0), list_key, list,
                        visit.row_count > 0 ? visit.nodes[0] : 0);
  return visit;
}

Visit SubgraphPass::make_visit(size_t layer, size_t list, Arena& scratch, Arena* saved) {
  constexpr size_t kMaxCachedValueCount = 1 << 18;
  const size_t value_count =
      size_t{network_.plans.subgraphs.rows->get_row_count()} * hidden_column_count_ * get_last_layer();
  const bool bypasses_cache = !recomputes_ && value_count > kMaxCachedValueCount;
  return select_list({scratch, saved, options_.precision, &first_outlier_layers_[list], bypasses_cache},
                     plan_.get_rows(layer), list, /*list_key=*/0);
}

// Those of the next list, which the thread usually visits next. Without locality, they would not fit the
// cache.
PrefetchedRows SubgraphPass::select_next_sources(const Visit& visit, size_t point, size_t list,
                                                 bool has_gradients) const {
  const PointRows& rows = points_[point];
  const std::span sources =
      (has_gradients ? rows.plan.transposed_edges : rows.plan.edges).list_new_sources(list + 1);
  return {{has_gradients ? rows.gradients : rows.values},
          pad_column_count(rows.width) * sizeof(float),
          std::min<size_t>(sources.size(), size_t{2} * visit.row_count),
          sources.data()};
}

float* SubgraphPass::get_own_gradients(size_t subgraph) const {
  return select_rows(own_gradients_, *network_.plans.subgraphs.rows, subgraph, hidden_column_count_);
}

void SubgraphPass::export_embeddings(size_t subgraph, const float* values) const {
  const RowLists& lists = *plan_.outputs;
  const size_t width = network_.spec.config.hidden;
  for (size_t index = 0; index < lists.counts[subgraph]; ++index) {
    std::copy_n(values + index * hidden_column_count_, width,
                &(*options_.embeddings)[lists.rows[lists.offsets[subgraph] + index] * width]);
  }
}

SubgraphLayer::InputObserver SubgraphPass::make_observer(size_t layer, size_t list, Purpose purpose) const {
  if (options_.embeddings != nullptr && layer == get_last_layer() && has_linear_head(network_.spec)) {
    return [=, this](size_t unit_index, const LinearInput& input) {
      if (unit_index + 1 == network_.layers[layer].get_unit_count()) {
        export_embeddings(list, input.parts[0].values);
      }
    };
  }
  if (options_.statistics.empty() || purpose == Purpose::kDenoising) {
    return {};
  }
  // An observed input is decoded and rounded again, which a repeated visit must do too.
  if (purpose != Purpose::kForward) {
    return [](size_t /*unit_index*/, const LinearInput& /*input*/) {};
  }
  size_t first_map = 0;
  for (const SubgraphLayer& earlier_layer : std::span(network_.layers).first(layer)) {
    first_map += earlier_layer.get_unit_count();
  }
  return [=, this](size_t unit_index, const LinearInput& input) {
    network_.sampler->copy_samples(first_map + unit_index, list, input);
  };
}

// For the aggregates of a list, or their gradients: both are multiplied by the row scales.
RowOutput SubgraphPass::make_aggregate_output(size_t layer, size_t list, float* values,
                                              uint32_t column_count) const {
  const PointPlan& point = *plan_.points[layer - 1];
  const RowRange rows = point.destinations->get_range(list);
  prefetch_values(std::span(point.row_scales), rows.begin, rows.get_row_count());
  return {values, column_count, point.row_scales.empty() ? nullptr : point.row_scales.data() + rows.begin};
}

LinearInput SubgraphPass::aggregate_sources(const Visit& visit, size_t layer, size_t list, Purpose purpose) {
  const PointRows& point = points_[layer - 1];
  RowOutput aggregates = allocate_output(visit, hidden_column_count_);
  aggregates = point.plan.has_edges[list] ? aggregates : allow_codes(visit, aggregates);
  RowOutput output = make_aggregate_output(layer, list, aggregates.values, hidden_column_count_);
  output.code_rows = aggregates.code_rows;
  LinearInput input{{get_rows(aggregates)}};
  if (const std::optional<PointPlan::PrivateSources>& sources = point.plan.private_sources) {
    const SubgraphLayer& first_layer = network_.layers[0];
    SavedLayer& saved = saved_visits_[layer][list].private_sources;
    const Visit source_visit = select_list(visit, sources->rows, list, /*list_key=*/1);
    const bool has_dropout = purpose != Purpose::kDenoising;
    RowOutput rows =
        add_activation(source_visit, has_dropout ? first_layer.make_dropout(options_.step) : Dropout(),
                       allocate_output(source_visit, hidden_column_count_));
    rows = sources->edges.accepts_codes(list, hidden_column_count_) ? allow_codes(source_visit, rows) : rows;
    saved.output_masks = rows.masks;
    first_layer.compute_output(source_visit, options_.step,
                               network_.features.select_input(sources->rows, list), rows, saved,
                               make_observer(0, list, purpose));
    input.parts[kOwnPart] = get_rows(rows);
    output.maxima = point.plan.has_edges[list] ? nullptr : aggregates.maxima;
    const auto accepts_steps = [&](const float* steps) {
      return network_.layers[layer].get_first_map().accepts_source_codes(
          source_visit, sample_differences(source_visit, get_rows(rows), hidden_column_count_), steps);
    };
    aggregate_cached_rows(source_visit, {sources->edges, list, get_rows(rows), accepts_steps}, output);
    output.addend = aggregates.values;
    output.addend_row_count = visit.row_count;
  }
  if (point.plan.has_edges[list]) {
    output.maxima = aggregates.maxima;
    point.plan.edges.multiply_block(list, point.values, output);
  }
  if (!point.plan.private_sources && network_.layers[layer].reads_own_rows()) {
    input.parts[kOwnPart] =
        measure_rows(visit, select_rows(point.values, *point.plan.sources, list, hidden_column_count_),
                     hidden_column_count_);
  }
  return input;
}

void SubgraphPass::visit_forward(Visit visit, size_t layer, size_t list, Purpose purpose) {
  const RowLists& lists = plan_.get_rows(layer);
  if (has_message_input(layer)) {
    RowOutput output = make_aggregate_output(layer, list, get_outputs(list).get_row(0), output_column_count_);
    output.addend = output.values;
    output.addend_row_count = visit.row_count;
    return plan_.points.back()->edges.multiply_block(list, points_.back().values, output);
  }
  const SubgraphLayer& row_layer = network_.layers[layer];
  const LinearInput input = layer == 0 ? network_.features.select_input(lists, list)
                                       : aggregate_sources(visit, layer, list, purpose);
  if (layer > 0 && !has_private_sources(layer)) {
    visit.upcoming_rows = select_next_sources(visit, layer - 1, list, /*has_gradients=*/false);
  }
  const bool is_last = layer == get_last_layer();
  RowOutput output{.column_count = row_layer.get_output_column_count()};
  if (purpose == Purpose::kForward && is_last) {
    output.values = get_outputs(list).get_row(0);
  } else if ((purpose == Purpose::kForward || purpose == Purpose::kRestoring) &&
             !has_message_input(layer + 1)) {
    output.values = select_rows(points_[layer].values, lists, list, output.column_count);
  } else {
    output.values = row_layer.allocate_values(visit, input);
    if (has_message_input(layer + 1)) {
      output.maxima = allocate_maxima(visit, output.column_count);
      output = allow_codes(visit, output);
    }
  }
  SavedLayer& saved = saved_visits_[layer][list].layer;
  if (!is_last && purpose != Purpose::kDenoising) {
    output = add_activation(visit, row_layer.make_dropout(options_.step), output);
    saved.output_masks = output.masks;
  }
  if (!is_last && (purpose == Purpose::kForward || purpose == Purpose::kDenoising) &&
      (is_cached(layer) || defers_dropout(layer))) {
    return compute_stale_rows(visit, layer, list, input, output, purpose);
  }
  row_layer.compute_output(visit, options_.step, input, output, saved, make_observer(layer, list, purpose));
  if (options_.embeddings != nullptr && layer + 1 == get_last_layer() && !has_linear_head(network_.spec)) {
    export_embeddings(list, output.values);
  }
  if (has_message_input(layer + 1)) {
    visit.upcoming_rows = {};
    compute_messages(visit, list, get_rows(output), purpose);
  }
}

// A StaleBoundary needs the rows before their ReLU, so `output` applies separately.
void SubgraphPass::compute_stale_rows(const Visit& visit, size_t layer, size_t list, const LinearInput& input,
                                      const RowOutput& output, Purpose purpose) {
  float* values = network_.layers[layer].allocate_values(visit, input);
  network_.layers[layer].compute_output(visit, options_.step, input, {values, output.column_count},
                                        saved_visits_[layer][list].layer,
                                        make_observer(layer, list, purpose));
  if (is_cached(layer)) {
    const StaleRounds rounds = make_stale_rounds(layer);
    if (purpose == Purpose::kDenoising || layer == 0 || !defers_dropout(layer - 1)) {
      rounds.write_subgraph(list, values, visit.scratch);
    }
    if (purpose == Purpose::kDenoising) {
      return;
    }
    rounds.save_active_masks(list, values, visit.scratch);
  }
  RowOutput activations = output;
  if (defers_dropout(layer)) {
    write_row_output(values, visit.row_count,
                     {.values = output.values, .column_count = output.column_count, .rectifies = true});
    // Only their masks are of use.
    activations.values = values;
  }
  write_row_output(values, visit.row_count, activations);
}

// The gradient of a hidden layer's rows before their ReLU.
MeasuredRows SubgraphPass::collect_gradient(const Visit& visit, size_t layer, size_t list) const {
  const PointRows& point = points_[layer];
  const SavedVisit& saved = saved_visits_[layer][list];
  RowOutput output = add_activation_derivative(visit, saved.layer.output_masks,
                                               network_.layers[layer].make_dropout(options_.step),
                                               allocate_output(visit, hidden_column_count_));
  const RowLists& destinations = *point.plan.destinations;
  if (!point.plan.private_sources && list < destinations.get_list_count()) {
    output.addend_row_count = destinations.get_range(list).get_row_count();
  }
  if (has_message_input(layer + 1)) {
    return propagate_messages(visit, list, output);
  }
  if (output.addend_row_count > 0 && network_.layers[layer + 1].reads_own_rows()) {
    output.addend = get_own_gradients(list);
  }
  point.plan.transposed_edges.multiply_block(list, point.gradients, output);
  if (is_cached(layer)) {
    make_stale_rounds(layer).add_remote_gradients(list, {output.values, output.maxima}, visit.scratch);
  }
  return {output.values, output.maxima};
}

void SubgraphPass::visit_backward(Visit visit, size_t layer, size_t list) {
  const RowLists& lists = plan_.get_rows(layer);
  MeasuredRows gradient;
  if (layer == get_last_layer()) {
    const MatrixView outputs = get_outputs(list);
    std::fill(outputs.get_row(outputs.row_count), outputs.get_row(visit.row_count), 0);
    if (has_messages_) {
      return write_row_output(
          outputs.get_row(0), visit.row_count,
          make_aggregate_output(layer, list,
                                select_rows(points_.back().gradients, lists, list, output_column_count_),
                                output_column_count_));
    }
    gradient = measure_rows(visit, outputs.get_row(0), output_column_count_);
  } else {
    gradient = collect_gradient(visit, layer, list);
    visit.upcoming_rows = select_next_sources(visit, layer, list, /*has_gradients=*/true);
  }
  const SubgraphLayer& row_layer = network_.layers[layer];
  const SavedLayer& saved = saved_visits_[layer][list].layer;
  if (layer == 0) {
    return row_layer.propagate_gradient(visit, options_.step, network_.features.select_input(lists, list),
                                        saved, gradient, {});
  }
  if (has_private_sources(layer)) {
    return propagate_to_private_sources(visit, list, gradient);
  }
  const std::array<RowOutput, 2> outputs = {
      make_aggregate_output(layer, list,
                            select_rows(points_[layer - 1].gradients, lists, list, hidden_column_count_),
                            hidden_column_count_),
      {get_own_gradients(list), hidden_column_count_}};
  row_layer.propagate_gradient(visit, options_.step, {}, saved, gradient, outputs);
}

// The backward visit of layer 1, and then that of its sources.
void SubgraphPass::propagate_to_private_sources(Visit visit, size_t list,
                                                const MeasuredRows& gradient) const {
  const PointRows& point = points_[0];
  const PointPlan::PrivateSources& sources = *point.plan.private_sources;
  const SavedVisit& saved = saved_visits_[1][list];
  const Visit source_visit = select_list(visit, sources.rows, list, /*list_key=*/1);
  const RowOutput own_rows = allocate_output(visit, hidden_column_count_);
  // A hidden layer's gradient is in scratch memory, with room for the row of zeros.
  float* aggregates =
      get_last_layer() > 1 ? gradient.values : allocate_output(visit, hidden_column_count_).values;
  std::array<RowOutput, 2> outputs = {make_aggregate_output(1, list, aggregates, hidden_column_count_),
                                      {own_rows.values, hidden_column_count_}};
  RowOutput output = allocate_output(source_visit, hidden_column_count_);
  if (saved.layer.units[0].input.format &&
      sources.transposed_edges.accepts_codes(list, hidden_column_count_)) {
    outputs[0].maxima = allocate_maxima(visit, hidden_column_count_);
    outputs = {allow_codes(visit, outputs[0], gradient.code_rows), allow_codes(visit, outputs[1])};
    outputs[0].code_rows->addend = outputs[kOwnPart].code_rows;
    output = allow_codes(source_visit, output);
  } else {
    outputs[kOwnPart].values = output.values;
  }
  LinearInput features = network_.features.select_input(sources.rows, list);
  if (saved.private_sources.units[0].input.format) {
    visit.upcoming_rows = {{features.codes.strips},
                           network_.layers[0].get_first_map().get_depth() * sizeof(int16_t),
                           features.codes.prefetched_row_count = pad_row_count(source_visit.row_count / 2)};
  }
  network_.layers[1].propagate_gradient(visit, options_.step, {}, saved.layer, gradient, outputs);
  if (point.plan.has_edges[list]) {
    std::copy_n(decode_values(get_rows(outputs[0])), size_t{visit.row_count} * hidden_column_count_,
                select_rows(point.gradients, *point.plan.destinations, list, hidden_column_count_));
  }
  const bool has_addend = network_.layers[1].reads_own_rows();
  output.addend_row_count = has_addend ? visit.row_count : 0;
  const SubgraphLayer& first_layer = network_.layers[0];
  aggregate_cached_rows(visit,
                        {.edges = sources.transposed_edges,
                         .block_index = list,
                         .sources = get_rows(outputs[0]),
                         .addend = has_addend ? get_rows(outputs[kOwnPart]) : MeasuredRows()},
                        add_activation_derivative(source_visit, saved.private_sources.output_masks,
                                                  first_layer.make_dropout(options_.step), output));
  first_layer.propagate_gradient(source_visit, options_.step, features, saved.private_sources,
                                 get_rows(output), {});
}

}  // namespace halograph
