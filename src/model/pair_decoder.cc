#include "model/pair_decoder.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "model/exchange_point.h"
#include "model/metric_sums.h"
#include "model/node_evaluation.h"
#include "model/pair_spec.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

// Spreads short runs of rows evenly over the tasks, because the endpoints of a group are close to each other.
uint32_t assign_task(LocalRowId row, uint32_t task_count) {
  constexpr uint32_t kRunLength = 8;
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  return (row / kRunLength * kGoldenRatio >> 16) * task_count >> 16;
}

void sort_distinct_rows(std::vector<LocalRowId>& rows) {
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
}

}  // namespace

PairDecoder::PairDecoder(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
    : spec_(spec),
      owned_count_(graph.owned_count),
      width_(get_node_output_width(spec)),
      feature_count_(count_decoder_features(spec)),
      pairs_(spec, graph.pairs),
      features_(feature_count_ > 0 ? std::move(graph.pairs.features) : LargeVector<float>()),
      training_pairs_(find_training_rows(graph.pairs.targets)),
      loss_(make_loss(spec, std::move(graph.pairs.targets), training_pairs_, exchange)),
      training_transfer_(graph.pairs.training_neighbors),
      evaluation_transfer_(graph.pairs.neighbors),
      scheduler_(spec, pairs_.get_pair_count(),
                 choose_fixed_chunk_count(pairs_.get_pair_count(), get_chunk_sum_bytes(spec)), pool),
      parameters_(spec, scheduler_),
      scorer_(make_pair_scorer(spec, parameters_)),
      embeddings_(kFloat32, owned_count_ + graph.pairs.halo_count, width_),
      gradients_(kFloat32, owned_count_ + graph.pairs.halo_count, width_),
      group_rows_(2 * kGroupPairsPerThread * pool.get_thread_count() + kIndexLookahead),
      group_gradients_(kFloat32, group_rows_.size(), width_) {
  check_invariant(features_.size() == size_t{pairs_.get_pair_count()} * feature_count_,
                  "every pair has the decoder's features");
  graph.pairs = {};
}

size_t PairDecoder::get_chunk_sum_bytes(const ModelSpec& spec) {
  size_t byte_count = sizeof(double) * MetricLayout(spec).get_sum_count();
  for (const TensorSpec& tensor : list_decoder_tensors(spec)) {
    byte_count += std::transform_reduce(tensor.shape.begin(), tensor.shape.end(), sizeof(float),
                                        std::multiplies(), pad_column_count);
  }
  return byte_count;
}

template <typename GetPair>
PairRows PairDecoder::gather_inputs(Tile& tile, const GetPair& get_pair, std::optional<Step> step,
                                    LocalRowId* endpoint_rows) const {
  const size_t pair_count = tile.get_row_count();
  const PairRows rows = {.sources = tile.allocate_rows(kFloat32, width_),
                         .destinations = tile.allocate_rows(kFloat32, width_),
                         .features = tile.allocate_rows(kFloat32, feature_count_)};
  const std::span indices = tile.allocate_values<LocalRowId>(2 * pair_count + kIndexLookahead);
  std::ranges::fill(indices.last(kIndexLookahead), 0);
  fill_with_zeros(rows.features);
  for (uint32_t index = 0; index < pair_count; ++index) {
    const uint32_t pair = get_pair(tile.get_rows().begin + index);
    const auto [source, destination] = pairs_.get_endpoints(pair, step);
    indices[index] = source;
    indices[pair_count + index] = destination;
    std::copy_n(features_.data() + size_t{pair} * feature_count_, feature_count_,
                rows.features.get_row(index));
  }
  gather_rows(embeddings_.get_view(), indices.data(), rows.sources);
  gather_rows(embeddings_.get_view(), &indices[pair_count], rows.destinations);
  if (endpoint_rows != nullptr) {
    std::ranges::copy(indices.first(2 * pair_count), endpoint_rows);
  }
  return rows;
}

double PairDecoder::train_tile(Tile tile, uint32_t group_begin, Step step) {
  const uint32_t source_entry = 2 * (tile.get_rows().begin - group_begin);
  const uint32_t destination_entry = source_entry + tile.get_row_count();
  PairRows rows = gather_inputs(
      tile, [&](uint32_t index) { return training_pairs_[index]; }, step, &group_rows_[source_entry]);
  const MatrixView scores = scorer_->compute_scores(tile, rows);
  const double loss = loss_->compute_gradient(tile, scores);
  scorer_->propagate_gradient(
      tile, rows, scores, group_gradients_.get_rows({source_entry, destination_entry}),
      group_gradients_.get_rows({destination_entry, destination_entry + tile.get_row_count()}));
  return loss;
}

// One task adds all terms of a row, in the order of the entries, so the sums do not depend on timing.
void PairDecoder::scatter_group(uint32_t pair_count) {
  const MatrixView terms = group_gradients_.get_rows({0, 2 * pair_count});
  ThreadPool& pool = scheduler_.get_pool();
  const uint32_t task_count = pool.get_thread_count();
  pool.run_tasks(task_count, [&](size_t task_index, int /*thread_index*/) {
    std::vector<uint8_t> mask(terms.row_count);
    std::ranges::transform(std::span(group_rows_).first(mask.size()), mask.begin(),
                           [=](LocalRowId row) { return assign_task(row, task_count) == task_index; });
    scatter_rows(Reduction::kSum, {terms}, group_rows_.data(), mask.data(), gradients_.get_view());
  });
}

// Halo row owned_count_ + i is slot i of evaluation_transfer_. A request has indices of the owner's slots.
std::vector<LocalRowId> PairDecoder::select_training_pairs(std::vector<uint32_t> pairs, double scale,
                                                           Step step, StaticExchange& exchange) {
  training_pairs_ = pairs_.append_drawn_pairs(std::move(pairs));
  loss_->select_training_rows(training_pairs_, scale);
  std::vector<LocalRowId>& rows = batch_rows_.emplace();
  for (const uint32_t pair : training_pairs_) {
    const auto [source, destination] = pairs_.get_endpoints(pair, step);
    rows.insert(rows.end(), {source, destination});
  }
  sort_distinct_rows(rows);
  const auto& [halo_slots, boundary_slots] = evaluation_transfer_;
  std::vector<NeighborRows> neighbors(halo_slots.get_neighbor_count());
  std::vector<Bytes> requests(neighbors.size());
  for (size_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    const RowRange slots = halo_slots.get_neighbor_slots(neighbor);
    neighbors[neighbor].halo_rows.assign(std::ranges::lower_bound(rows, owned_count_ + slots.begin),
                                         std::ranges::lower_bound(rows, owned_count_ + slots.end));
    for (const LocalRowId row : neighbors[neighbor].halo_rows) {
      ByteWriter(requests[neighbor]).write_value<uint32_t>(row - owned_count_ - slots.begin);
    }
  }
  requests = exchange.exchange_payloads(std::move(requests));
  for (size_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    const RowRange slots = boundary_slots.get_neighbor_slots(neighbor);
    for (ByteReader reader(requests[neighbor], "request of a batch's endpoints");
         reader.get_remaining_size() > 0;) {
      const auto index = reader.read_value<uint32_t>();
      check_invariant(index < slots.get_row_count(), "a requested endpoint is a slot of its reader");
      rows.push_back(
          neighbors[neighbor].boundary_rows.emplace_back(boundary_slots.rows[slots.begin + index]));
    }
  }
  sort_distinct_rows(rows);
  training_transfer_ = RowTransfer(neighbors);
  return {rows.begin(), std::ranges::lower_bound(rows, owned_count_)};
}

void PairDecoder::clear_gradients() {
  if (!batch_rows_) {
    return scheduler_.run_tiles({0, gradients_.get_view().row_count}, [&](const Tile& tile) {
      fill_with_zeros(gradients_.get_rows(tile.get_rows()));
    });
  }
  for (const LocalRowId row : *batch_rows_) {
    fill_with_zeros(gradients_.get_rows({row, row + 1}));
  }
}

double PairDecoder::compute_gradient(std::span<const float> weights, Step step, FreshBoundary& boundary) {
  parameters_.load_weights(weights, /*is_training=*/true);
  clear_gradients();
  training_transfer_.transfer_rows(kPairPoint, width_, std::nullopt, embeddings_.get_view(), boundary,
                                   scheduler_);
  std::vector<double> chunk_losses(scheduler_.get_chunk_count());
  const RowRange all_pairs = {0, static_cast<uint32_t>(training_pairs_.size())};
  const uint32_t group_size = std::min(kGroupPairsPerThread * scheduler_.get_pool().get_thread_count(),
                                       TileScheduler::kRunRowCount * scheduler_.get_chunk_count());
  for (size_t index = 0; index < divide_rounding_up(all_pairs.end, group_size); ++index) {
    const RowRange group = get_tile_rows(all_pairs, group_size, index);
    scheduler_.run_batch(group, [&](const Tile& tile) {
      chunk_losses[tile.get_chunk_index()] += train_tile(tile, group.begin, step);
    });
    scatter_group(group.get_row_count());
  }
  training_transfer_.transfer_rows(kPairPoint, width_, Reduction::kSum, gradients_.get_view(), boundary,
                                   scheduler_);
  return std::accumulate(chunk_losses.begin(), chunk_losses.end(), 0.0);
}

std::vector<double> PairDecoder::evaluate_pairs(std::span<const float> weights, FreshBoundary& boundary,
                                                NodeOutputs* outputs, RankedScores* ranked_scores) {
  parameters_.load_weights(weights, /*is_training=*/false);
  evaluation_transfer_.transfer_rows(kPairPoint, width_, std::nullopt, embeddings_.get_view(), boundary,
                                     scheduler_);
  std::vector<double> sums = evaluate_scores(
      {spec_, *loss_, scheduler_, TileOrder(RowRange{0, pairs_.get_pair_count()}), outputs, ranked_scores},
      [&](Tile tile, const MatrixView& scores) {
        PairRows rows = gather_inputs(tile, std::identity(), std::nullopt, nullptr);
        copy_rows(scorer_->compute_scores(tile, rows), scores);
      });
  if (outputs == nullptr) {
    return sums;
  }
  outputs->scores.resize(size_t{pairs_.get_stored_count()} * spec_.output_count);
  if (outputs->include_embeddings) {
    outputs->embeddings.resize(size_t{owned_count_} * width_);
    export_rows(get_embeddings(), 0, width_, outputs->embeddings);
  }
  return sums;
}

std::unique_ptr<PairDecoder> make_pair_decoder(const ModelSpec& spec, LocalGraph& graph,
                                               StaticExchange& exchange, ThreadPool& pool) {
  return spec.pairs ? std::make_unique<PairDecoder>(spec, graph, exchange, pool) : nullptr;
}

}  // namespace halograph
