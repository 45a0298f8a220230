// The driver: it runs the layers over row tiles, applies ReLU and dropout, and calls the Boundary.
#include "model/model.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "common/error.h"
#include "kernels/activation.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/loss.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

RowTile make_row_tile(RowRange rows, const MatrixView& values) {
  return {rows, values.get_row(0), values.stride};
}

// Copies rows without their padding.
void export_rows(const MatrixView& rows, LocalRowId first_row, size_t width, LargeVector<float>& output) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    std::copy_n(rows.get_row(row), width, &output[(first_row + row) * width]);
  }
}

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

// An exchange point during one pass: the output of `producer`, which is the input of `consumer`.
struct Connection {
  int point;
  Boundary& boundary;
  Layer& producer;
  Layer& consumer;
  const Matrix& activations;
  Dropout dropout;
  // The width of the consumer's messages if they are exchanged instead of the activations, otherwise 0.
  uint32_t message_width;
  // Receives the activations unless it is null.
  LargeVector<float>* embeddings = nullptr;
};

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
        interior_begin_(align_to_tile_end(owned_rows_, graph.interior_begin)),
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
    const uint32_t message_width = get_message_width(get_layer(point + 1, /*is_training=*/true, form), form);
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
      run_backward_pass(make_connection(point, boundary));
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
  // The end of the tile of `rows` that holds the row before `row`.
  LocalRowId align_to_tile_end(RowRange rows, LocalRowId row) const {
    const size_t tile_row_count = scheduler_.get_tile_row_count();
    return std::min<size_t>(
        rows.end, rows.begin + divide_rounding_up(row - rows.begin, tile_row_count) * tile_row_count);
  }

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

  uint32_t get_message_width(const Layer& consumer, RowForm form) const {
    const uint32_t width = consumer.get_message_width();
    return form == RowForm::kTransformed && width < hidden_width_ ? width : 0;
  }

  Connection make_connection(int point, Boundary& boundary) const {
    Dropout dropout;
    if (training_step_) {
      dropout = make_hidden_dropout(spec_, *training_step_, point);
    }
    Layer& consumer = get_current_layer(point + 1, boundary);
    return {point,
            boundary,
            *hidden_layers_[point],
            consumer,
            activations_[point],
            dropout,
            get_message_width(consumer, boundary.get_row_form())};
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
      Connection connection = make_connection(point, boundary);
      connection.embeddings = point + 1 == last_index_ ? embeddings : nullptr;
      const auto compute_tile = [&](const Tile& tile) { compute_owned_tile(connection, tile); };
      scheduler_.run_tiles({0, interior_begin_}, compute_tile);
      boundary.send_embeddings(point);
      scheduler_.run_tiles({interior_begin_, owned_rows_.end}, compute_tile);
      boundary.wait_for_embeddings(point);
      scheduler_.run_tiles(halo_rows_, [&](const Tile& tile) { read_halo_tile(connection, tile); });
    }
    return get_current_layer(last_index_, boundary);
  }

  void compute_owned_tile(const Connection& connection, Tile tile) const {
    const RowRange rows = tile.get_rows();
    MatrixView values = tile.allocate_rows(kFloat32, hidden_width_);
    tile.prefetch_next_rows(connection.activations);
    connection.producer.compute_output(tile, values);
    apply_relu_and_dropout(values, connection.dropout, &input_node_ids_[rows.begin],
                           connection.activations.get_rows(rows));
    if (connection.embeddings != nullptr) {
      export_rows(values, rows.begin, hidden_width_, *connection.embeddings);
    }
    connection.consumer.compute_messages(tile);
    if (rows.begin < interior_begin_) {
      if (connection.message_width > 0) {
        values = tile.allocate_rows(kFloat32, connection.message_width);
        copy_rows(connection.consumer.get_messages().get_rows(rows), values);
      }
      connection.boundary.write_embeddings(connection.point, make_row_tile(rows, values),
                                           tile.get_thread_index());
    }
  }

  void read_halo_tile(const Connection& connection, Tile tile) const {
    const RowRange rows = tile.get_rows();
    const bool has_messages = connection.message_width > 0;
    const MatrixView values =
        tile.allocate_rows(kFloat32, has_messages ? connection.message_width : hidden_width_);
    connection.boundary.read_halo_embeddings(connection.point, make_row_tile(rows, values),
                                             tile.get_thread_index());
    if (has_messages) {
      copy_rows(values, connection.consumer.get_messages().get_rows(rows));
    } else {
      apply_dropout(values, connection.dropout, &input_node_ids_[rows.begin],
                    connection.activations.get_rows(rows));
      connection.consumer.compute_messages(tile);
    }
  }

  void run_backward_pass(const Connection& connection) {
    const RowRange required_rows = connection.boundary.get_required_gradient_rows(connection.point);
    RowRange required_tiles{halo_rows_.begin, halo_rows_.begin};
    if (required_rows.begin < required_rows.end) {
      check_invariant(required_rows.begin >= halo_rows_.begin && required_rows.end <= halo_rows_.end,
                      "the required gradient rows are halo rows");
      required_tiles = {
          required_rows.begin - (required_rows.begin - halo_rows_.begin) % scheduler_.get_tile_row_count(),
          align_to_tile_end(halo_rows_, required_rows.end)};
    }
    scheduler_.run_tiles(required_tiles,
                         [&](const Tile& tile) { write_halo_gradient(connection, required_rows, tile); });
    connection.boundary.send_gradients(connection.point);
    if (connection.message_width == 0) {
      // The other halo rows still contribute to the consumer's weight gradients.
      for (const RowRange rows :
           {RowRange{halo_rows_.begin, required_tiles.begin}, RowRange{required_tiles.end, halo_rows_.end}}) {
        scheduler_.run_tiles(rows, [&](const Tile& tile) {
          tile.prefetch_next_rows(connection.activations);
          connection.consumer.propagate_gradient(tile, {});
        });
      }
    }
    const auto propagate_tile = [&](const Tile& tile) { propagate_owned_tile(connection, tile); };
    scheduler_.run_tiles({interior_begin_, owned_rows_.end}, propagate_tile);
    connection.boundary.wait_for_gradients(connection.point);
    scheduler_.run_tiles({0, interior_begin_}, propagate_tile);
  }

  void write_halo_gradient(const Connection& connection, RowRange required_rows, Tile tile) const {
    const RowRange rows = tile.get_rows();
    const bool has_messages = connection.message_width > 0;
    const MatrixView gradient =
        tile.allocate_rows(kFloat32, has_messages ? connection.message_width : hidden_width_);
    if (has_messages) {
      connection.consumer.compute_message_gradient(tile, gradient);
    } else {
      connection.consumer.propagate_gradient(tile, {.input = gradient});
      apply_derivative(Derivative::kDropout, connection.dropout, connection.activations.get_rows(rows),
                       gradient);
    }
    const RowRange sent_rows{std::max(rows.begin, required_rows.begin),
                             std::min(rows.end, required_rows.end)};
    connection.boundary.write_halo_gradients(
        connection.point, {sent_rows, gradient.get_row(sent_rows.begin - rows.begin), gradient.stride},
        tile.get_thread_index());
  }

  void propagate_owned_tile(const Connection& connection, Tile tile) const {
    const RowRange rows = tile.get_rows();
    const auto add_remote_gradients = [&](const MatrixView& values) {
      connection.boundary.add_remote_gradients(connection.point, make_row_tile(rows, values),
                                               tile.get_thread_index());
    };
    const bool has_remote_readers = rows.begin < interior_begin_;
    const MatrixView activations = connection.activations.get_rows(rows);
    const MatrixView gradient = tile.allocate_rows(kFloat32, hidden_width_);
    tile.prefetch_next_rows(connection.activations);
    Layer::SourceGradients gradients{.input = gradient};
    if (has_remote_readers && connection.message_width > 0) {
      gradients.remote_messages = tile.allocate_rows(kFloat32, connection.message_width);
      fill_with_zeros(*gradients.remote_messages);
      add_remote_gradients(*gradients.remote_messages);
    }
    connection.consumer.propagate_gradient(tile, gradients);
    if (has_remote_readers && connection.message_width == 0) {
      // Remote gradients already include the dropout mask.
      apply_derivative(Derivative::kDropout, connection.dropout, activations, gradient);
      add_remote_gradients(gradient);
      apply_derivative(Derivative::kRelu, connection.dropout, activations, gradient);
    } else {
      apply_derivative(Derivative::kReluAndDropout, connection.dropout, activations, gradient);
    }
    connection.producer.accept_output_gradient(tile, gradient);
  }

  ModelSpec spec_;
  ElementType type_;
  int last_index_;
  uint32_t hidden_width_;
  TileScheduler scheduler_;
  ParameterStore parameters_;
  RowRange owned_rows_;
  RowRange halo_rows_;
  LocalRowId interior_begin_;  // at a tile boundary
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
