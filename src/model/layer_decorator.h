// Layers that add a computation on each destination row to another layer.
#pragma once

#include <memory>

#include "model/destinations.h"
#include "model/layer.h"

namespace halograph {

// Forwards the source passes. A subclass implements passes 2 and 3 around those of `inner_`.
class LayerDecorator : public Layer {
 public:
  LayerDecorator(const ModelContext& context, const LayerOptions& options, std::unique_ptr<Layer> inner)
      : context_(context), destinations_(context, options), inner_(std::move(inner)) {}

  void compute_messages(Tile tile, const MatrixView& input_rows) override {
    inner_->compute_messages(tile, input_rows);
  }
  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    inner_->propagate_gradient(tile, gradients);
  }
  std::vector<const Matrix*> list_dense_inputs() const override { return inner_->list_dense_inputs(); }

 protected:
  const ModelContext& context_;
  Destinations destinations_;
  std::unique_ptr<Layer> inner_;
};

using DecorateLayer = std::unique_ptr<Layer> (*)(const ModelContext& context, const LayerOptions& options,
                                                 std::unique_ptr<Layer> layer);

// Passes every layer of `factory` through `decorate_layer`.
std::unique_ptr<LayerFactory> decorate_layers(const ModelContext& context,
                                              std::unique_ptr<LayerFactory> factory,
                                              DecorateLayer decorate_layer);

}  // namespace halograph
