// The driver: it prepares a partition's rows and connects the layers to the loss.
#include "model/model.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "common/error.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/layer_stack.h"
#include "model/loss.h"
#include "model/node_evaluation.h"
#include "model/pair_decoder.h"
#include "model/partition_features.h"
#include "model/program_model.h"
#include "model/subgraph_model.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

// A job without steps, such as that of `predict`, has only its final evaluation.
bool has_training_passes(const JobConfig& config) { return config.steps != 0; }

TileOrder sort_training_tiles(const LocalGraph& graph, std::span<const LocalRowId> training_rows,
                              const TileScheduler& scheduler) {
  std::vector<uint32_t> positions(graph.dataset_positions.empty() ? 0 : training_rows.size());
  for (size_t index = 0; index < positions.size(); ++index) {
    positions[index] = graph.dataset_positions[training_rows[index]];
  }
  return scheduler.sort_tiles({0, static_cast<LocalRowId>(training_rows.size())}, positions);
}

class TiledModel final : public Model {
 public:
  TiledModel(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
      : spec_(spec),
        scheduler_(spec, graph.owned_count, pool),
        rows_{graph.owned_count,
              graph.halo_count,
              RowGrid(graph, scheduler_),
              std::move(graph.input_node_ids),
              find_training_rows(graph.targets),
              load_features(graph, PartialMeans(spec, graph), exchange, scheduler_),
              std::move(graph.edge_features),
              agree_on_read_rows(graph, rows_.training_rows, exchange),
              make_row_plan(graph.neighbors, &rows_.loss_masks, rows_.grid, scheduler_),
              make_row_plan(graph.neighbors, nullptr, rows_.grid, scheduler_)},
        training_tiles_(sort_training_tiles(graph, rows_.training_rows, scheduler_)),
        target_statistics_(compute_target_statistics(spec, graph.targets)),
        decoder_(make_pair_decoder(spec_, graph, exchange, pool)),
        loss_(decoder_ ? nullptr : make_loss(spec_, std::move(graph.targets), rows_.training_rows, exchange)),
        chunk_losses_(scheduler_.get_chunk_count()) {
    CsrMatrix in_edges{std::move(graph.edge_offsets), std::move(graph.edge_sources),
                       std::move(graph.edge_weights)};
    if (!spec.config.edge_weights) {
      in_edges.weights = LargeVector<float>();
    }
    layers_ = std::make_unique<LayerStack>(spec_, rows_, std::move(in_edges),
                                           !has_training_passes(spec_.config), scheduler_, exchange);
  }

  int get_first_cached_point() const override { return 0; }

  const RowMasks& get_loss_masks() const override { return rows_.loss_masks; }

  void release_fresh_buffers() override { layers_->release_fresh_buffers(); }

  double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                          std::span<float> gradient, std::span<float> statistics) override {
    check_invariant(has_training_passes(spec_.config), "compute_gradient needs config.steps != 0");
    LayerStack& layers = *layers_;
    Layer& output_layer = layers.run_forward_passes(weights, step, boundary, nullptr, statistics);
    const double loss = decoder_ ? apply_pair_loss(output_layer, weights, step, boundary.fresh)
                                 : apply_node_loss(output_layer);
    if (!statistics.empty()) {
      layers.sample_output_layer(statistics);
      if (step == 0) {
        std::ranges::copy_backward(target_statistics_, statistics.end());
      }
    }
    layers.run_backward_passes(boundary, gradient);
    if (decoder_) {
      decoder_->collect_gradient(gradient);
    }
    return loss;
  }

  std::vector<double> evaluate_nodes(std::span<const float> weights, FreshBoundary& boundary,
                                     NodeOutputs* outputs, RankedScores* ranked_scores) override {
    LayerStack& layers = *layers_;
    if (decoder_) {
      Layer& output_layer = layers.run_forward_passes(weights, std::nullopt, {boundary}, nullptr);
      scheduler_.run_tiles(rows_.grid.owned_tiles, [&](const Tile& tile) {
        output_layer.compute_output(tile, decoder_->get_embeddings().get_rows(tile.get_rows()));
      });
      return decoder_->evaluate_pairs(weights, boundary, outputs, ranked_scores);
    }
    const bool includes_embeddings = outputs != nullptr && outputs->include_embeddings;
    check_invariant(!includes_embeddings || is_hidden_layer(spec_, 0),
                    "only a model with a hidden layer has embeddings");
    if (outputs != nullptr) {
      outputs->embeddings.resize(includes_embeddings ? size_t{rows_.owned_count} * spec_.config.hidden : 0);
    }
    Layer& output_layer = layers.run_forward_passes(weights, std::nullopt, {boundary},
                                                    includes_embeddings ? &outputs->embeddings : nullptr);
    return evaluate_scores({spec_, *loss_, scheduler_, rows_.grid.owned_tiles, outputs, ranked_scores},
                           std::bind_front(&Layer::compute_output, &output_layer));
  }

 private:
  // Both run the output layer's passes 2 and 3, and return this partition's share of the loss.
  double apply_node_loss(Layer& output_layer) {
    std::ranges::fill(chunk_losses_, 0);
    scheduler_.run_tiles(training_tiles_, [&](Tile tile) {
      const MatrixView scores = tile.allocate_rows(kFloat32, spec_.output_count);
      output_layer.compute_output(tile, scores);
      chunk_losses_[tile.get_chunk_index()] += loss_->compute_gradient(tile, scores);
      output_layer.accept_output_gradient(tile, scores);
    });
    return std::accumulate(chunk_losses_.begin(), chunk_losses_.end(), 0.0);
  }

  double apply_pair_loss(Layer& output_layer, std::span<const float> weights, Step step,
                         FreshBoundary& boundary) {
    const MatrixView embeddings = decoder_->get_embeddings();
    scheduler_.run_tiles(training_tiles_, [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(kFloat32, embeddings.column_count);
      output_layer.compute_output(tile, values);
      copy_rows(values, embeddings, {.destination_rows = &rows_.training_rows[tile.get_rows().begin]});
    });
    const double loss = decoder_->compute_gradient(weights, step, boundary);
    scheduler_.run_tiles(training_tiles_, [&](Tile tile) {
      const MatrixView gradient = tile.allocate_rows(kFloat32, embeddings.column_count);
      copy_rows(decoder_->get_embedding_gradients(), gradient,
                {.source_rows = &rows_.training_rows[tile.get_rows().begin]});
      output_layer.accept_output_gradient(tile, gradient);
    });
    return loss;
  }

  ModelSpec spec_;
  TileScheduler scheduler_;
  PartitionRows rows_;
  TileOrder training_tiles_;
  std::vector<float> target_statistics_;
  // One of the two is null.
  std::unique_ptr<PairDecoder> decoder_;
  std::unique_ptr<Loss> loss_;
  std::vector<double> chunk_losses_;
  std::unique_ptr<LayerStack> layers_;
};

}  // namespace

std::unique_ptr<Model> make_model(const ModelSpec& spec, LocalGraph graph, StaticExchange& exchange,
                                  ThreadPool& pool) {
  validate_model_spec(spec);
  const size_t owned_count = graph.owned_count;
  if (graph.edge_offsets.empty()) {
    graph.edge_offsets = {0};
  }
  if (uses_edge_features(spec)) {
    check_invariant(graph.edge_features.size() == graph.edge_sources.size() * spec.edge_feature_count,
                    "every edge has edge_feature_count features");
  } else {
    graph.edge_features = LargeVector<float>();
  }
  check_invariant(
      graph.interior_begin <= owned_count && graph.feature_count == spec.feature_count &&
          graph.input_node_ids.size() == owned_count + graph.halo_count &&
          graph.edge_offsets.size() == owned_count + 1 &&
          graph.edge_sources.size() == graph.edge_offsets.back() &&
          graph.features.size() == (spec.schema.is_typed() ? 0 : owned_count * spec.feature_count) &&
          graph.type_features.size() == spec.schema.node_types.size() &&
          graph.targets.splits.size() == owned_count,
      "the arrays of the LocalGraph have the documented sizes");
  if (spec.program) {
    return make_program_model(spec, graph, exchange, pool);
  }
  if (uses_subgraphs(spec)) {
    return make_subgraph_model(spec, graph, exchange, pool);
  }
  return std::make_unique<TiledModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
