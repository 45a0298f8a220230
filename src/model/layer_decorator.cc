#include "model/layer_decorator.h"

namespace halograph {
namespace {

class DecoratingFactory final : public LayerFactory {
 public:
  DecoratingFactory(const ModelContext& context, std::unique_ptr<LayerFactory> inner,
                    DecorateLayer decorate_layer)
      : context_(context), inner_(std::move(inner)), decorate_layer_(decorate_layer) {}

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    return decorate_layer_(context_, options, inner_->make_layer(options));
  }

 private:
  const ModelContext& context_;
  std::unique_ptr<LayerFactory> inner_;
  DecorateLayer decorate_layer_;
};

}  // namespace

std::unique_ptr<LayerFactory> decorate_layers(const ModelContext& context,
                                              std::unique_ptr<LayerFactory> factory,
                                              DecorateLayer decorate_layer) {
  return std::make_unique<DecoratingFactory>(context, std::move(factory), decorate_layer);
}

}  // namespace halograph
