// What a visit of the last hidden layer computes for a MessageLayer.
#include "kernels/prefetch.h"
#include "model/subgraph_pass.h"

namespace halograph {
namespace {

Visit select_messages(Visit visit, const PointPlan& point, size_t list) {
  visit.row_count = point.get_source_rows().get_range(list).get_row_count();
  return visit;
}

const float* select_scales(const LargeVector<float>& scales, RowRange rows) {
  prefetch_values(std::span(scales), rows.begin, rows.get_row_count());
  return scales.data() + rows.begin;
}

}  // namespace

// `rows` are the output of the last hidden layer. The own rows' part of the output layer goes to the outputs.
void SubgraphPass::compute_messages(const Visit& visit, size_t list, const MeasuredRows& rows,
                                    Purpose purpose) {
  const MessageLayer& messages = *network_.messages;
  const PointPlan& point = *plan_.points.back();
  SavedVisit& saved = saved_visits_[get_last_layer() - 1][list];
  const auto select_output = [&](const Visit& output_visit, float* values) {
    return RowOutput{
        purpose == Purpose::kForward ? values : allocate_output(output_visit, output_column_count_).values,
        output_column_count_};
  };
  const LinearInput input = {.parts = {rows},
                             .differences = sample_differences(visit, rows, hidden_column_count_)};
  if (const Visit own_visit = select_list(visit, *plan_.outputs, list, /*list_key=*/0);
      own_visit.row_count > 0) {
    saved.own_messages = messages.own_linear.compute_output(
        own_visit, input, select_output(own_visit, get_outputs(list).get_row(0)));
  }
  const RowRange message_rows = point.get_source_rows().get_range(list);
  const Visit message_visit = select_messages(visit, point, list);
  RowOutput output =
      select_output(message_visit, points_.back().values + size_t{message_rows.begin} * output_column_count_);
  LinearInput message_input = input;
  if (const std::optional<SubgraphSums>& sums = point.subgraph_sums) {
    RowOutput aggregates = allow_codes(message_visit, allocate_output(message_visit, hidden_column_count_));
    aggregates.row_scales = select_scales(sums->row_scales, message_rows);
    output.row_scales = select_scales(sums->message_scales, message_rows);
    const auto accepts_steps = [&](const float* steps) {
      return messages.neighbor_linear.accepts_source_codes(visit, input.differences, steps);
    };
    aggregate_cached_rows(visit, {sums->edges, list, rows, accepts_steps}, aggregates);
    message_input.parts[0] = get_rows(aggregates);
  }
  saved.neighbor_messages = messages.neighbor_linear.compute_output(message_visit, message_input, output);
}

// Passes the gradient of the last hidden layer's rows to `output`, which is from allocate_output.
MeasuredRows SubgraphPass::propagate_messages(const Visit& visit, size_t list, RowOutput output) const {
  const MessageLayer& messages = *network_.messages;
  const PointPlan& point = *plan_.points.back();
  const SavedVisit& saved = saved_visits_[get_last_layer() - 1][list];
  const std::optional<SubgraphSums>& sums = point.subgraph_sums;
  const bool has_codes = sums && saved.neighbor_messages.format &&
                         sums->transposed_edges.accepts_codes(list, hidden_column_count_);
  output = has_codes ? allow_codes(visit, output) : output;
  const ArenaScope scope(visit.scratch);
  MeasuredRows own_gradient;
  if (output.addend_row_count > 0) {
    const Visit own_visit = select_list(visit, *point.destinations, list, /*list_key=*/0);
    RowOutput own_output{output.values, output.column_count};
    own_output = has_codes ? allow_codes(own_visit, own_output) : own_output;
    messages.own_linear.propagate_gradient(
        own_visit, {}, saved.own_messages,
        measure_rows(own_visit, get_outputs(list).get_row(0), output_column_count_),
        {&own_output, messages.own_linear.get_part_count()});
    own_gradient = messages.own_linear.get_part_count() > 0 ? get_rows(own_output) : MeasuredRows();
  }
  const RowRange message_rows = point.get_source_rows().get_range(list);
  const Visit message_visit = select_messages(visit, point, list);
  RowOutput gradient = allocate_output(message_visit, output_column_count_);
  gradient.row_scales = sums ? select_scales(sums->message_scales, message_rows) : nullptr;
  point.transposed_edges.multiply_block(list, points_.back().gradients, gradient);
  RowOutput aggregates = output;
  aggregates.addend = own_gradient.values;
  if (sums) {
    aggregates = allocate_output(message_visit, hidden_column_count_);
    if (has_codes) {
      aggregates = allow_codes(message_visit, aggregates);
      aggregates.code_rows->addend = own_gradient.code_rows;
    }
    aggregates.row_scales = select_scales(sums->row_scales, message_rows);
  }
  messages.neighbor_linear.propagate_gradient(message_visit, {}, saved.neighbor_messages, get_rows(gradient),
                                              {&aggregates, 1});
  if (sums) {
    aggregate_cached_rows(message_visit,
                          {sums->transposed_edges, list, get_rows(aggregates), {}, own_gradient}, output);
  }
  return get_rows(output);
}

}  // namespace halograph
