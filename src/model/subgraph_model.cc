// Prepares a partition's rows, and connects the passes to the loss.
#include "model/subgraph_model.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "common/exchange_scheme.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/batch_spec.h"
#include "model/input_sampler.h"
#include "model/node_evaluation.h"
#include "model/pair_decoder.h"
#include "model/partition_features.h"
#include "model/row_plan.h"
#include "model/subgraph_batch.h"
#include "model/subgraph_pass.h"

namespace halograph {
namespace {

// The rows of `lists` without their padding.
std::vector<LocalRowId> list_rows(const RowLists& lists) {
  std::vector<LocalRowId> rows;
  for (size_t list = 0; list < lists.get_list_count(); ++list) {
    std::copy_n(lists.rows.data() + lists.offsets[list], lists.counts[list], std::back_inserter(rows));
  }
  return rows;
}

// Discards the sent rows, and receives zeros.
class NullBoundary final : public FreshBoundary {
 public:
  void start_round(const FreshRound& /*round*/) override {}
  void write_rows(std::span<const uint32_t> /*slots*/, const MatrixView& /*rows*/) override {}
  void send_rows() override {}
  void wait_for_rows() override {}
  void read_rows(std::span<const uint32_t> /*slots*/, const MatrixView& rows) override {
    fill_with_zeros(rows);
  }
  void finish_round() override {}
  void sum_over_partitions(std::span<double> /*values*/) override {}
};

class SubgraphModel final : public Model {
 public:
  SubgraphModel(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
      : spec_(spec),
        scheduler_(spec, graph.owned_count, pool),
        owned_tiles_(scheduler_.sort_tiles({0, graph.owned_count}, graph.dataset_positions)),
        loss_masks_(may_use_stale_boundary(spec.config)
                        ? agree_on_read_rows(graph, find_training_rows(graph.targets), exchange)
                        : RowMasks()),
        target_statistics_(compute_target_statistics(spec, graph.targets)) {
    make_network(graph, exchange, pool);
    decoder_ = make_pair_decoder(spec_, graph, exchange, pool);
    if (decoder_ == nullptr) {
      loss_ = make_node_loss(std::move(graph.targets), exchange);
    }
  }

  int get_first_cached_point() const override { return network_->first_cached_point; }

  const RowMasks& get_loss_masks() const override { return loss_masks_; }

  std::optional<uint64_t> count_round_values() const override {
    const std::optional<NetworkPlan>& plan = network_->plans.fresh_training;
    if (!plan || decoder_) {
      return std::nullopt;
    }
    uint64_t value_count = 0;
    uint64_t round_count = 0;
    for (size_t index = 0; index < plan->points.size(); ++index) {
      const PointPlan& point = *plan->points[index];
      const bool has_messages =
          index + 1 == plan->points.size() && uses_messages(spec_, /*is_training=*/true);
      const uint64_t width = has_messages ? spec_.output_count : spec_.config.hidden;
      if (point.shared_outputs) {
        value_count += width * point.shared_outputs->sent_offsets.back();
        round_count += 1;
      } else if (point.has_rounds && !point.computes_halo_rows) {
        value_count += width * (uint64_t{point.get_sent_count()} + point.get_received_count());
        round_count += 2;
      }
    }
    return value_count / std::max<uint64_t>(round_count, 1);
  }

  // Only a real pass touches exactly the pages that the later ones need. Its outputs stand in for their
  // gradient.
  void warm_up_training() override {
    if (!network_->plans.fresh_training || network_->plans.stale_training) {
      return;
    }
    const std::vector<float> weights = make_initial_weights(spec_);
    NullBoundary null_boundary;
    const Boundary boundary = {null_boundary};
    const PassOptions options = {0, select_precision(spec_)};
    SubgraphPass pass(*network_, weights, boundary, options);
    const auto keep_outputs = [](const auto&... /*arguments*/) {};
    pass.run_forward_pass(keep_outputs, keep_outputs);
    std::vector<float> gradient(weights.size());
    pass.run_backward_pass(gradient);
  }

  double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                          std::span<float> gradient, std::span<float> statistics) override {
    std::optional<BatchScope> batch;
    if (batches_) {
      ReceptiveField field = batches_->selector.select_batch(step, loss_.get(), decoder_.get(), boundary);
      batch.emplace(*network_, *batches_, std::move(field), !statistics.empty(), *boundary.batch_exchange);
    }
    const PassOptions options = {step, select_precision(spec_), statistics};
    SubgraphPass pass(*network_, weights, boundary, options);
    const double loss =
        decoder_ ? apply_pair_loss(pass, weights, step, boundary.fresh) : apply_node_loss(pass);
    if (!statistics.empty() && step == 0) {
      std::ranges::copy_backward(target_statistics_, statistics.end());
    }
    pass.run_backward_pass(gradient);
    if (decoder_) {
      decoder_->collect_gradient(gradient);
    }
    return loss;
  }

  std::vector<double> evaluate_nodes(std::span<const float> weights, FreshBoundary& boundary,
                                     NodeOutputs* outputs, RankedScores* ranked_scores) override {
    PassOptions options = {.needs_only_split_outputs = outputs == nullptr && !decoder_};
    if (outputs != nullptr && !decoder_) {
      check_invariant(!outputs->include_embeddings || is_hidden_layer(spec_, 0),
                      "only a model with a hidden layer has embeddings");
      outputs->embeddings.resize(outputs->include_embeddings ? owned_tiles_.rows.end * spec_.config.hidden
                                                             : 0);
      options.embeddings = outputs->include_embeddings ? &outputs->embeddings : nullptr;
    }
    const Boundary fresh_boundary = {boundary};
    SubgraphPass pass(*network_, weights, fresh_boundary, options);
    if (decoder_) {
      compute_embeddings(pass);
      return decoder_->evaluate_pairs(weights, boundary, outputs, ranked_scores);
    }
    pass.run_forward_pass({});
    const LargeVector<uint32_t>& positions = network_->plans.subgraphs.positions;
    return evaluate_scores({spec_, *loss_, scheduler_, owned_tiles_, outputs, ranked_scores},
                           [&](const Tile& tile, const MatrixView& scores) {
                             const RowRange next_rows = tile.get_next_rows();
                             get_prefetch_queue().add_indexed_rows(
                                 pass.get_all_outputs(),
                                 std::span(positions).subspan(next_rows.begin, next_rows.get_row_count()));
                             copy_rows(pass.get_all_outputs(), scores,
                                       {.source_rows = &positions[tile.get_rows().begin]});
                           });
  }

 private:
  void make_network(LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool) {
    const JobConfig& config = spec_.config;
    const PartialMeans means(spec_, graph);
    Matrix features = load_features(graph, means, exchange, scheduler_);
    CsrMatrix in_edges{std::move(graph.edge_offsets), std::move(graph.edge_sources),
                       std::move(graph.edge_weights)};
    if (!config.edge_weights) {
      in_edges.weights = LargeVector<float>();
    }
    AggregationMatrix matrix = get_architecture(spec_).make_matrix(
        std::move(in_edges), {graph.halo_count, means.get_source_scales(), exchange});
    std::array<double, 3> totals = {1.0 * graph.owned_count, 1.0 * graph.halo_count,
                                    static_cast<double>(means.get_halo_rows().size())};
    exchange.sum_over_partitions(totals);
    const auto [owned_count, halo_count, mean_count] = totals;
    // A job without steps, such as that of `predict`, has only its final evaluation. A batch has its own
    // plan.
    const bool has_training = config.steps != 0 && !uses_batches(spec_);
    const PlanInputs inputs = {spec_,
                               graph,
                               matrix,
                               means.get_terms(),
                               means.get_halo_rows(),
                               should_compute_halo_rows(spec_, owned_count, halo_count),
                               halo_count > 0,
                               mean_count > 0,
                               has_training,
                               has_training && may_use_stale_boundary(config),
                               may_share_outputs(spec_),
                               uses_messages(spec_, /*is_training=*/true)};
    network_.emplace(inputs, std::move(features), exchange, pool);
    if (uses_batches(spec_)) {
      batches_.emplace(inputs, std::move(matrix));
    }
  }

  // Its training rows are those of a pass's outputs, and then any copies of other partitions' nodes.
  std::unique_ptr<Loss> make_node_loss(NodeTargets targets, StaticExchange& exchange) const {
    const std::optional<NetworkPlan>& plan = network_->plans.fresh_training;
    std::vector<LocalRowId> training_rows = plan ? list_rows(*plan->outputs) : find_training_rows(targets);
    uint32_t copy_count = 0;
    if (plan && !plan->points.empty() && plan->points.back()->shared_outputs) {
      const SharedOutputs& shared = *plan->points.back()->shared_outputs;
      copy_count = shared.get_copy_count();
      training_rows.resize(training_rows.size() + copy_count);
      std::iota(training_rows.end() - copy_count, training_rows.end(), targets.splits.size());
      append_targets(shared.copy_targets, 0, copy_count, targets);
    }
    return make_loss(spec_, std::move(targets), training_rows, exchange, copy_count);
  }

  static bool may_use_stale_boundary(const JobConfig& config) {
    return select_exchange_scheme(config) == ExchangeScheme::kBackground;
  }

  // Replaces `scores`, which are those of the training rows from `first_row` on, with their gradient.
  double apply_loss(uint32_t first_row, const MatrixView& scores, Arena& scratch) const {
    // Loss::compute_gradient allocates at most a tile of targets, and a few values per row.
    constexpr uint32_t kTileRowCount = 128;
    constexpr uint32_t kScratchValuesPerRow = 4;
    const std::span memory =
        scratch.allocate_bytes(sizeof(float) * kTileRowCount * (scores.column_count + kScratchValuesPerRow));
    double loss = 0;
    for (size_t tile = 0; tile * kTileRowCount < scores.row_count; ++tile) {
      const RowRange rows = get_tile_rows({0, scores.row_count}, kTileRowCount, tile);
      loss += loss_->compute_gradient(Tile({first_row + rows.begin, first_row + rows.end}, {}, 0, memory),
                                      scores.get_rows(rows));
    }
    return loss;
  }

  // Both run the forward pass, replace its outputs with their gradient, and return this partition's share of
  // the loss.
  double apply_node_loss(SubgraphPass& pass) const {
    const std::vector<uint32_t>& counts = pass.get_output_rows().counts;
    std::vector<uint32_t> first_rows(counts.size() + 1);
    std::partial_sum(counts.begin(), counts.end(), first_rows.begin() + 1);
    std::vector<double> losses(counts.size());
    pass.run_forward_pass(
        [&](size_t subgraph, const MatrixView& scores, Arena& scratch) {
          losses[subgraph] = apply_loss(first_rows[subgraph], scores, scratch);
        },
        [&](RowRange copies, const MatrixView& scores, Arena& scratch) {
          apply_loss(first_rows.back() + copies.begin, scores, scratch);
        });
    return std::accumulate(losses.begin(), losses.end(), 0.0);
  }

  double apply_pair_loss(SubgraphPass& pass, std::span<const float> weights, Step step,
                         FreshBoundary& boundary) {
    compute_embeddings(pass);
    const double loss = decoder_->compute_gradient(weights, step, boundary);
    const RowLists& lists = pass.get_output_rows();
    network_->pool.run_tasks(lists.get_list_count(), [&](size_t list, int /*thread_index*/) {
      if (lists.counts[list] > 0) {
        copy_rows(decoder_->get_embedding_gradients(), pass.get_outputs(list),
                  {.source_rows = &lists.get_partition_rows()[lists.offsets[list]]});
      }
    });
    return loss;
  }

  void compute_embeddings(SubgraphPass& pass) const {
    const RowLists& lists = pass.get_output_rows();
    pass.run_forward_pass([&](size_t list, const MatrixView& embeddings, Arena& /*scratch*/) {
      copy_rows(embeddings, decoder_->get_embeddings(),
                {.destination_rows = &lists.get_partition_rows()[lists.offsets[list]]});
    });
  }

  ModelSpec spec_;
  TileScheduler scheduler_;
  TileOrder owned_tiles_;
  RowMasks loss_masks_;
  std::vector<float> target_statistics_;
  std::optional<SubgraphNetwork> network_;
  std::optional<SubgraphBatches> batches_;
  // One of the two is null.
  std::unique_ptr<PairDecoder> decoder_;
  std::unique_ptr<Loss> loss_;
};

}  // namespace

std::unique_ptr<Model> make_subgraph_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                           ThreadPool& pool) {
  return std::make_unique<SubgraphModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
