#include "model/subgraph_exchange.h"

#include <algorithm>
#include <numeric>

#include "kernels/rows.h"

namespace halograph {
namespace {

// Calls visit_tile(slots, tile_index, scratch) concurrently for the tiles of `slot_count` slots.
template <typename Visitor>
void visit_slot_tiles(uint32_t slot_count, const ExchangeResources& resources, const Visitor& visit_tile) {
  constexpr size_t kTilesPerTask = 8;
  const size_t tile_count = divide_rounding_up(slot_count, kSlotTileRowCount);
  resources.pool.run_tasks(
      divide_rounding_up(tile_count, kTilesPerTask), [&](size_t task, int /*thread_index*/) {
        resources.workspaces.use_workspace([&](ThreadMemory& workspace) {
          for (size_t tile = task * kTilesPerTask; tile < std::min((task + 1) * kTilesPerTask, tile_count);
               ++tile) {
            const ArenaScope scope(workspace.scratch);
            visit_tile(get_tile_rows({0, slot_count}, kSlotTileRowCount, tile), tile, workspace.scratch);
          }
        });
      });
}

std::span<const uint32_t> list_slots(RowRange slots, Arena& scratch) {
  const std::span indices(scratch.allocate_values<uint32_t>(slots.get_row_count()), slots.get_row_count());
  std::iota(indices.begin(), indices.end(), slots.begin);
  return indices;
}

MatrixView allocate_rows(uint32_t row_count, uint32_t width, Arena& scratch) {
  const uint32_t column_count = pad_column_count(width);
  return view_matrix(scratch.allocate_values<float>(size_t{row_count} * column_count), row_count,
                     column_count);
}

// A tile of the slots that this partition sends in that direction.
MatrixView compute_slots(const PointRows& point, bool has_gradients, RowRange slots, size_t tile,
                         Arena& scratch) {
  const PointPlan& plan = point.plan;
  const MatrixView sums = allocate_rows(slots.get_row_count(), point.width, scratch);
  const RowOutput output{sums.get_row(0), sums.column_count};
  if (has_gradients) {
    plan.transposed_edges.multiply_block(plan.sources->get_list_count() + tile, point.gradients, output);
  } else {
    plan.edges.multiply_block(plan.destinations->get_list_count() + tile, point.values, output);
  }
  return sums;
}

std::span<const uint32_t> select_slots(const SlotSelection& selection, RowRange slots) {
  return std::span(selection.round_slots).subspan(slots.begin, slots.get_row_count());
}

// The second half of a round. `selection` is null for all slots.
void receive_rows(const MatrixView& rows, uint32_t width, const SlotSelection* selection,
                  FreshBoundary& boundary, const ExchangeResources& resources) {
  boundary.wait_for_rows();
  visit_slot_tiles(rows.row_count, resources, [&](RowRange slots, size_t /*tile*/, Arena& scratch) {
    if (width < rows.column_count || selection != nullptr) {
      fill_with_zeros(rows.get_rows(slots));
    }
    boundary.read_rows(selection != nullptr ? select_slots(*selection, slots) : list_slots(slots, scratch),
                       rows.get_rows(slots));
  });
  boundary.finish_round();
}

RowTile make_row_tile(LocalRowId first_row, const MatrixView& values) {
  return {{first_row, first_row + values.row_count}, values.get_row(0), values.stride};
}

// Calls visit_run(rows, run_rows) for the subgraph's runs that start below `end_row`, with a copy of those
// rows of `values`.
template <typename Visitor>
void visit_runs(const StaleRounds& rounds, size_t subgraph, const float* values, LocalRowId end_row,
                Arena& scratch, const Visitor& visit_run, bool writes_back = false) {
  const RowRange positions = rounds.subgraphs.rows->get_range(subgraph);
  const MatrixView subgraph_rows =
      view_matrix(values, positions.get_row_count(), pad_column_count(rounds.point.width));
  for (const RowRange run : rounds.subgraphs.runs[subgraph]) {
    if (run.begin < end_row) {
      const ArenaScope scope(scratch);
      const MatrixView run_rows = allocate_rows(run.get_row_count(), rounds.point.width, scratch);
      auto* indices = scratch.allocate_values<uint32_t>(run.get_row_count());
      for (uint32_t index = 0; index < run.get_row_count(); ++index) {
        indices[index] = rounds.subgraphs.positions[run.begin + index] - positions.begin;
      }
      copy_rows(subgraph_rows, run_rows, {.source_rows = indices});
      visit_run(run, run_rows);
      if (writes_back) {
        copy_rows(run_rows, subgraph_rows, {.destination_rows = indices});
      }
    }
  }
}

std::span<uint8_t> select_masks(std::span<uint8_t> masks, RowRange rows, size_t column_count) {
  const size_t row_bytes = column_count / kMaskColumnsPerByte;
  return masks.subspan(rows.begin * row_bytes, rows.get_row_count() * row_bytes);
}

}  // namespace

void send_slots(const PointRows& point, bool has_gradients, FreshBoundary& boundary,
                const ExchangeResources& resources) {
  const PointPlan& plan = point.plan;
  FreshRound round = {point.index, has_gradients, point.width, plan.sent_offsets, plan.received_offsets};
  if (has_gradients) {
    std::swap(round.sent_offsets, round.received_offsets);
  }
  const uint32_t slot_count = round.sent_offsets.back();
  if (point.has_only_evaluated_slots) {
    round.sent_offsets = plan.evaluated_sent_slots.offsets;
    round.received_offsets = plan.evaluated_received_slots.offsets;
  }
  boundary.start_round(round);
  visit_slot_tiles(slot_count, resources, [&](RowRange slots, size_t tile, Arena& scratch) {
    boundary.write_rows(point.has_only_evaluated_slots ? select_slots(plan.evaluated_sent_slots, slots)
                                                       : list_slots(slots, scratch),
                        compute_slots(point, has_gradients, slots, tile, scratch));
  });
  boundary.send_rows();
}

void receive_slots(const PointRows& point, bool has_gradients, FreshBoundary& boundary,
                   const ExchangeResources& resources) {
  receive_rows(point.get_slots(has_gradients), point.width,
               point.has_only_evaluated_slots ? &point.plan.evaluated_received_slots : nullptr, boundary,
               resources);
}

uint32_t OutputRound::count_part_rows(const PointPlan& plan) {
  return plan.get_sent_count() + plan.shared_outputs->received_offsets.back() +
         plan.shared_outputs->get_sum_count() + plan.shared_outputs->get_copy_count();
}

void OutputRound::exchange_parts(const MatrixView& outputs, FreshBoundary& boundary) const {
  const SharedOutputs& shared = *point.plan.shared_outputs;
  const uint32_t mean_count = point.plan.get_sent_count();
  visit_slot_tiles(mean_count, resources, [&](RowRange means, size_t tile, Arena& scratch) {
    copy_rows(compute_slots(point, /*has_gradients=*/false, means, tile, scratch), parts.get_rows(means));
  });
  const RowRange received_parts = {mean_count, mean_count + shared.received_offsets.back()};
  const MatrixView sums = parts.get_rows({received_parts.end, received_parts.end + shared.get_sum_count()});
  if (sums.row_count > 0) {
    fill_with_zeros(sums);
    shared.sum_terms.add_product(0, parts, sums);
  }
  boundary.start_round({.point = point.index,
                        .width = point.width,
                        .sent_offsets = shared.sent_offsets,
                        .received_offsets = shared.received_offsets,
                        .summed_values = {sums.get_row(0), size_t{sums.row_count} * sums.column_count}});
  visit_slot_tiles(shared.sent_offsets.back(), resources,
                   [&](RowRange slots, size_t /*tile*/, Arena& scratch) {
                     const MatrixView rows = allocate_rows(slots.get_row_count(), point.width, scratch);
                     for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
                       const uint32_t row = shared.sent_rows[slot];
                       std::copy_n(row < mean_count ? parts.get_row(row) : outputs.get_row(row - mean_count),
                                   rows.column_count, rows.get_row(slot - slots.begin));
                     }
                     boundary.write_rows(list_slots(slots, scratch), rows);
                   });
  boundary.send_rows();
  receive_rows(parts.get_rows(received_parts), point.width, /*selection=*/nullptr, boundary, resources);
}

void OutputRound::add_remote_parts(uint32_t first_row, const MatrixView& outputs) const {
  point.plan.shared_outputs->output_terms.add_product(first_row, parts, outputs);
}

void OutputRound::compute_mean_gradients(const CopyLoss& apply_loss) const {
  const SharedOutputs& shared = *point.plan.shared_outputs;
  const MatrixView copies = parts.get_rows({parts.row_count - shared.get_copy_count(), parts.row_count});
  visit_slot_tiles(copies.row_count, resources, [&](RowRange rows, size_t /*tile*/, Arena& scratch) {
    fill_with_zeros(copies.get_rows(rows));
    shared.copy_terms.add_product(rows.begin, parts, copies.get_rows(rows));
    apply_loss(rows, copies.get_rows(rows), scratch);
  });
  const MatrixView gradients = point.get_slots(/*has_gradients=*/true);
  visit_slot_tiles(gradients.row_count, resources, [&](RowRange means, size_t /*tile*/, Arena& /*scratch*/) {
    fill_with_zeros(gradients.get_rows(means));
    shared.gradient_terms.add_product(means.begin, copies, gradients.get_rows(means));
  });
}

void StaleRounds::write_subgraph(size_t subgraph, const float* values, Arena& scratch) const {
  visit_runs(*this, subgraph, values,
             boundary.needs_all_owned_rows() ? rows.owned_count : rows.interior_begin, scratch,
             [&](RowRange run, const MatrixView& run_rows) {
               boundary.write_embeddings(point.index, make_row_tile(run.begin, run_rows));
             });
}

void StaleRounds::save_active_masks(size_t subgraph, const float* values, Arena& scratch) const {
  visit_runs(*this, subgraph, values, rows.interior_begin, scratch,
             [&](RowRange run, const MatrixView& run_rows) {
               const std::span masks = select_masks(active_masks, run, run_rows.column_count);
               std::ranges::fill(masks, UINT8_MAX);
               write_row_output(run_rows.get_row(0), run_rows.row_count,
                                {.values = run_rows.get_row(0),
                                 .column_count = run_rows.column_count,
                                 .rectifies = true,
                                 .masks = masks.data()});
             });
}

void StaleRounds::send_embeddings() const {
  visit_slot_tiles(point.plan.get_sent_count(), resources, [&](RowRange means, size_t tile, Arena& scratch) {
    boundary.write_embeddings(
        point.index, make_row_tile(rows.owned_count + means.begin,
                                   compute_slots(point, /*has_gradients=*/false, means, tile, scratch)));
  });
  boundary.send_embeddings(point.index);
}

void StaleRounds::receive_embeddings(const Dropout& dropout) const {
  boundary.wait_for_embeddings(point.index);
  const MatrixView halo = point.get_slots(/*has_gradients=*/false);
  visit_slot_tiles(halo.row_count, resources, [&](RowRange slots, size_t /*tile*/, Arena& /*scratch*/) {
    const MatrixView values = halo.get_rows(slots);
    boundary.read_halo_embeddings(point.index, make_row_tile(rows.owned_count + slots.begin, values));
    apply_relu_and_dropout(values, Dropout(), nullptr, values);
    apply_halo_dropout(dropout, rows.owned_count + slots.begin, values);
  });
}

void StaleRounds::apply_halo_dropout(const Dropout& dropout, LocalRowId first_row,
                                     const MatrixView& values) const {
  const LocalRowId end_row = first_row + values.row_count;
  auto mean_row = std::ranges::lower_bound(rows.mean_halo_rows, first_row);
  for (LocalRowId begin = first_row; begin < end_row && dropout.probability > 0;) {
    const LocalRowId end = mean_row != rows.mean_halo_rows.end() ? std::min(*mean_row++, end_row) : end_row;
    if (begin < end) {
      apply_dropout(values.get_rows({begin - first_row, end - first_row}), dropout,
                    &rows.halo_nodes[begin - rows.owned_count]);
    }
    begin = end + 1;
  }
}

void StaleRounds::send_gradients(const Dropout& dropout) const {
  const std::vector<RowRange> required_rows = boundary.get_required_gradient_rows(point.index);
  visit_slot_tiles(
      point.plan.get_received_count(), resources, [&](RowRange slots, size_t tile, Arena& scratch) {
        const LocalRowId first_row = rows.owned_count + slots.begin;
        MatrixView gradient;
        for (const RowRange required : required_rows) {
          const RowRange sent{std::max(first_row, required.begin),
                              std::min(rows.owned_count + slots.end, required.end)};
          if (sent.begin >= sent.end) {
            continue;
          }
          if (gradient.data == nullptr) {
            gradient = compute_slots(point, /*has_gradients=*/true, slots, tile, scratch);
            // Only the owner knows where the ReLU is active now.
            apply_halo_dropout(dropout, first_row, gradient);
          }
          boundary.write_halo_gradients(
              point.index,
              make_row_tile(sent.begin, gradient.get_rows({sent.begin - first_row, sent.end - first_row})));
        }
      });
  boundary.send_gradients(point.index);
}

void StaleRounds::receive_gradients() const {
  boundary.wait_for_gradients(point.index);
  const MatrixView gradients = point.get_slots(/*has_gradients=*/true);
  visit_slot_tiles(gradients.row_count, resources, [&](RowRange means, size_t /*tile*/, Arena& /*scratch*/) {
    fill_with_zeros(gradients.get_rows(means));
    boundary.add_remote_gradients(
        point.index, make_row_tile(rows.owned_count + means.begin, gradients.get_rows(means)), nullptr);
  });
}

void StaleRounds::add_remote_gradients(size_t subgraph, const MeasuredRows& gradient, Arena& scratch) const {
  visit_runs(
      *this, subgraph, gradient.values, rows.interior_begin, scratch,
      [&](RowRange run, const MatrixView& run_rows) {
        boundary.add_remote_gradients(point.index, make_row_tile(run.begin, run_rows),
                                      select_masks(active_masks, run, run_rows.column_count).data());
        if (gradient.maxima != nullptr) {
          raise_column_maxima(run_rows.get_row(0), run_rows.row_count, run_rows.column_count,
                              gradient.maxima);
        }
      },
      /*writes_back=*/true);
}

}  // namespace halograph
