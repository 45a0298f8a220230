// The driver: it owns the layers and their activations, and runs their passes in order.
#include "model/model.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "common/error.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/exchange_point.h"
#include "model/loss.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

std::vector<LocalRowId> find_training_rows(const NodeTargets& targets) {
  std::vector<LocalRowId> rows;
  for (LocalRowId row = 0; row < targets.splits.size(); ++row) {
    if (targets.splits[row] == Split::kTrain) {
      rows.push_back(row);
    }
  }
  return rows;
}

// Converts the owned rows' features to the element type and fetches the halo rows'.
Matrix load_features(LocalGraph& graph, ElementType type, StaticExchange& exchange,
                     TileScheduler& scheduler) {
  const size_t feature_count = graph.feature_count;
  Matrix features(type, graph.owned_count + graph.halo_count, feature_count);
  scheduler.run_tiles({0, graph.owned_count}, [&](Tile tile) {
    const MatrixView padded = tile.allocate_rows(kFloat32, feature_count);
    fill_with_zeros(padded);
    for (uint32_t row = 0; row < padded.row_count; ++row) {
      std::copy_n(&graph.features[(tile.get_rows().begin + row) * feature_count], feature_count,
                  padded.get_row(row));
    }
    copy_rows(padded, features.get_rows(tile.get_rows()));
  });
  graph.features = LargeVector<float>();
  const size_t row_bytes = features.get_view().get_stride_bytes();
  const std::span bytes(static_cast<std::byte*>(features.get_view().data),
                        features.get_view().row_count * row_bytes);
  exchange.fetch_halo_rows(bytes.first(graph.owned_count * row_bytes),
                           bytes.subspan(graph.owned_count * row_bytes), row_bytes);
  return features;
}

class TiledModel final : public Model {
 public:
  TiledModel(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
      : spec_(spec),
        type_(spec.config.precision == "bf16" ? ElementType::kBfloat16 : kFloat32),
        last_index_(static_cast<int>(spec.config.layers) - 1),
        hidden_width_(spec.config.hidden),
        scheduler_(spec, graph.owned_count, pool),
        parameters_(spec, type_, scheduler_),
        owned_rows_{0, graph.owned_count},
        halo_rows_{graph.owned_count, graph.owned_count + graph.halo_count},
        interior_begin_(graph.interior_begin),
        input_node_ids_(std::move(graph.input_node_ids)),
        training_rows_(find_training_rows(graph.targets)),
        features_(load_features(graph, type_, exchange, scheduler_)),
        context_{spec_,          type_,     graph.owned_count, graph.halo_count, input_node_ids_,
                 training_rows_, features_, training_step_,    scheduler_,       parameters_},
        loss_(make_loss(spec_, std::move(graph.targets), training_rows_, exchange)),
        chunk_losses_(scheduler_.get_chunk_count()) {
    CsrMatrix in_edges{std::move(graph.edge_offsets), std::move(graph.edge_sources),
                       std::move(graph.edge_weights)};
    if (!spec.config.edge_weights) {
      in_edges.weights = LargeVector<float>();
    }
    factory_ = get_architecture(spec).make_factory(context_, std::move(in_edges), exchange);
    make_layers();
  }

  uint32_t get_exchange_width(int point, RowForm form) const override {
    const uint32_t message_width =
        get_exchanged_message_width(spec_, get_layer(point + 1, /*is_training=*/true, form), form);
    return message_width > 0 ? message_width : hidden_width_;
  }

  double compute_gradient(std::span<const float> weights, Step step, Boundary& boundary,
                          std::span<float> gradient) override {
    training_step_ = step;
    parameters_.load_weights(weights, /*is_training=*/true);
    Layer& output_layer = run_hidden_layers(boundary, nullptr);
    std::ranges::fill(chunk_losses_, 0);
    scheduler_.run_tiles({0, static_cast<LocalRowId>(training_rows_.size())}, [&](Tile tile) {
      const MatrixView scores = tile.allocate_rows(kFloat32, spec_.output_count);
      output_layer.compute_output(tile, scores);
      chunk_losses_[tile.get_chunk_index()] += loss_->compute_gradient(tile, scores);
      output_layer.accept_output_gradient(tile, scores);
    });
    for (int point = last_index_ - 1; point >= 0; --point) {
      make_exchange_point(point, boundary).run_backward_pass();
    }
    run_feature_pass(boundary, [](Layer& layer, const Tile& tile) { layer.propagate_gradient(tile, {}); });
    parameters_.collect_gradient(gradient);
    return std::accumulate(chunk_losses_.begin(), chunk_losses_.end(), 0.0);
  }

  std::vector<double> evaluate_nodes(std::span<const float> weights, Boundary& boundary,
                                     NodeOutputs* outputs) override {
    training_step_.reset();
    parameters_.load_weights(weights, /*is_training=*/false);
    const bool includes_embeddings = outputs != nullptr && outputs->include_embeddings;
    check_invariant(!includes_embeddings || last_index_ > 0,
                    "only a model with a hidden layer has embeddings");
    if (outputs != nullptr) {
      outputs->scores.resize(size_t{owned_rows_.end} * spec_.output_count);
      outputs->embeddings.resize(includes_embeddings ? size_t{owned_rows_.end} * hidden_width_ : 0);
    }
    Layer& output_layer = run_hidden_layers(boundary, includes_embeddings ? &outputs->embeddings : nullptr);
    std::vector<std::vector<double>> sums(scheduler_.get_chunk_count(),
                                          std::vector<double>(loss_->get_metric_sum_count()));
    scheduler_.run_tiles(owned_rows_, [&](Tile tile) {
      const MatrixView scores = tile.allocate_rows(kFloat32, spec_.output_count);
      output_layer.compute_output(tile, scores);
      if (outputs != nullptr) {
        export_rows(scores, tile.get_rows().begin, spec_.output_count, outputs->scores);
      }
      loss_->add_metric_sums(tile, scores, sums[tile.get_chunk_index()]);
    });
    for (size_t chunk_index = 1; chunk_index < sums.size(); ++chunk_index) {
      std::ranges::transform(sums[0], sums[chunk_index], sums[0].begin(), std::plus());
    }
    return std::move(sums[0]);
  }

 private:
  void make_layers() {
    activations_.reserve(last_index_);
    LayerOptions options{.input = &features_};
    for (; options.index < last_index_; ++options.index) {
      options.reusable_output = &activations_.emplace_back(type_, halo_rows_.end, hidden_width_);
      hidden_layers_.push_back(factory_->make_layer(options));
      options.input = std::exchange(options.reusable_output, nullptr);
    }
    for (const bool is_training : {false, true}) {
      for (const RowForm form : {RowForm::kHidden, RowForm::kTransformed}) {
        options.computes_training_rows = is_training;
        options.can_exchange_messages = form == RowForm::kTransformed && last_index_ > 0;
        output_layers_[is_training][static_cast<size_t>(form)] = factory_->make_layer(options);
      }
    }
  }

  Layer& get_layer(int index, bool is_training, RowForm form) const {
    return index < last_index_ ? *hidden_layers_[index]
                               : *output_layers_[is_training][static_cast<size_t>(form)];
  }

  Layer& get_current_layer(int index, const Boundary& boundary) const {
    return get_layer(index, training_step_.has_value(), boundary.get_row_form());
  }

  ExchangePoint make_exchange_point(int point, Boundary& boundary) const {
    return {context_,
            point,
            interior_begin_,
            boundary,
            *hidden_layers_[point],
            get_current_layer(point + 1, boundary),
            activations_[point]};
  }

  // A source pass of the first layer. It needs no exchange, because every partition has its halo's features.
  template <typename Body>
  void run_feature_pass(const Boundary& boundary, const Body& body) {
    Layer& layer = get_current_layer(0, boundary);
    if (!layer.is_input_precomputed()) {
      for (const RowRange rows : {owned_rows_, halo_rows_}) {
        scheduler_.run_tiles(rows, [&](const Tile& tile) { body(layer, tile); });
      }
    }
  }

  // Returns the output layer, whose messages are then complete.
  Layer& run_hidden_layers(Boundary& boundary, LargeVector<float>* embeddings) {
    run_feature_pass(boundary, [](Layer& layer, const Tile& tile) { layer.compute_messages(tile); });
    for (int point = 0; point < last_index_; ++point) {
      make_exchange_point(point, boundary).run_forward_pass(point + 1 == last_index_ ? embeddings : nullptr);
    }
    return get_current_layer(last_index_, boundary);
  }

  ModelSpec spec_;
  ElementType type_;
  int last_index_;
  uint32_t hidden_width_;
  TileScheduler scheduler_;
  ParameterStore parameters_;
  RowRange owned_rows_;
  RowRange halo_rows_;
  LocalRowId interior_begin_;
  LargeVector<InputNodeId> input_node_ids_;
  std::vector<LocalRowId> training_rows_;
  Matrix features_;
  std::optional<Step> training_step_;
  ModelContext context_;
  std::unique_ptr<Loss> loss_;
  std::vector<double> chunk_losses_;
  std::vector<Matrix> activations_;  // of each hidden layer, after dropout
  std::unique_ptr<LayerFactory> factory_;
  std::vector<std::unique_ptr<Layer>> hidden_layers_;
  std::array<std::array<std::unique_ptr<Layer>, 2>, 2> output_layers_;  // [is_training][RowForm]
};

}  // namespace

std::unique_ptr<Model> make_model(const ModelSpec& spec, LocalGraph graph, StaticExchange& exchange,
                                  ThreadPool& pool) {
  validate_model_spec(spec);
  const size_t owned_count = graph.owned_count;
  if (graph.edge_offsets.empty()) {
    graph.edge_offsets = {0};
  }
  check_invariant(graph.interior_begin <= owned_count && graph.feature_count == spec.feature_count &&
                      graph.input_node_ids.size() == owned_count + graph.halo_count &&
                      graph.edge_offsets.size() == owned_count + 1 &&
                      graph.edge_sources.size() == graph.edge_offsets.back() &&
                      graph.features.size() == owned_count * spec.feature_count &&
                      graph.targets.splits.size() == owned_count,
                  "the arrays of the LocalGraph have the documented sizes");
  return std::make_unique<TiledModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
