#include "model/centered_linear.h"

#include <algorithm>

namespace halograph {
namespace {

class CenteredLayer final : public Layer {
 public:
  CenteredLayer(CenteredLinear& linear, std::unique_ptr<Layer> fp32_layer)
      : linear_(linear), fp32_layer_(std::move(fp32_layer)) {}

  bool is_input_precomputed() const override { return true; }

  void compute_output(Tile tile, const MatrixView& output) override {
    linear_.is_active() ? linear_.compute_output(tile, output) : fp32_layer_->compute_output(tile, output);
  }

  void compute_activations(Tile tile, const ActivationOutput& output) override {
    // The fused kernel of the fp32 layer writes only fp32 rows.
    output.rows.type == ElementType::kInt16 ? Layer::compute_activations(tile, output)
                                            : fp32_layer_->compute_activations(tile, output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    linear_.is_active() ? linear_.add_gradient(tile, gradient)
                        : fp32_layer_->accept_output_gradient(tile, gradient);
  }

  void propagate_gradient(Tile /*tile*/, const SourceGradients& /*gradients*/) override {}

 private:
  CenteredLinear& linear_;
  std::unique_ptr<Layer> fp32_layer_;
};

}  // namespace

CenteredLinear::CenteredLinear(const ModelContext& context, std::vector<Term> terms, VectorParameter& bias)
    : context_(context),
      terms_(std::move(terms)),
      bias_(bias),
      column_count_(terms_.size() * terms_.at(0).input.column_count),
      output_count_(bias.layout.element_count),
      code_weights_(ElementType::kInt16, column_count_, output_count_),
      outlier_weights_(ElementType::kFloat32, column_count_, output_count_),
      sums_({.element_count = size_t{column_count_} * output_count_}, column_count_,
            context.scheduler.get_chunk_count(),
            /*is_transposed=*/true) {
  for (size_t index = 0; index < terms_.size(); ++index) {
    terms_[index].weight->gradient.share_memory(sums_, index);
  }
}

template <typename Visitor>
void CenteredLinear::visit_weights(const Visitor& visit) const {
  for (size_t term = 0; term < terms_.size(); ++term) {
    const auto& [input, weight] = terms_[term];
    const size_t input_count = weight->layout.shape[1];
    for (size_t output = 0; output < output_count_; ++output) {
      for (size_t column = 0; column < input_count; ++column) {
        visit(output, term * input.column_count + column,
              weight->layout.offset + output * input_count + column);
      }
    }
  }
}

void CenteredLinear::load_weights(std::span<const float> weights) {
  std::vector<double> bias(bias_.values.size());
  std::copy_n(&weights[bias_.layout.offset], output_count_, bias.begin());
  std::vector<float> scaled_weights(size_t{output_count_} * column_count_);
  const MatrixView outlier_weights = outlier_weights_.get_view();
  const std::span centers = input_->get_centers();
  const std::span scales = input_->get_scales();
  visit_weights([&](size_t output, size_t column, size_t index) {
    outlier_weights.get_row(column)[output] = weights[index];
    scaled_weights[output * column_count_ + column] = weights[index] * scales[column];
    bias[output] += double{weights[index]} * centers[column];
  });
  code_weights_.assign_values(scaled_weights.data(), 1, column_count_);
  centered_bias_.assign(bias.begin(), bias.end());
}

void CenteredLinear::start_pass(std::span<const float> weights,
                                std::span<const std::span<std::byte>> spare_memory) {
  if (context_.is_int16_pass() && input_ == nullptr) {
    fill_with_zeros(outlier_weights_.get_view());
    std::vector<MatrixView> parts(terms_.size());
    std::ranges::transform(terms_, parts.begin(), &Term::input);
    input_ = std::make_unique<CenteredInput>(std::move(parts), context_.owned_count, spare_memory,
                                             context_.scheduler);
  }
  for (const Term& term : terms_) {
    term.weight->is_replaced = is_active();
  }
  if (!is_active()) {
    is_cache_filled_ = false;
    return;
  }
  if (!is_cache_filled_) {
    input_->fill_cache();
    is_cache_filled_ = true;
  }
  load_weights(weights);
}

void CenteredLinear::compute_output(Tile tile, const MatrixView& output) const {
  multiply_rows(input_->select_codes(tile), code_weights_, output, {.bias = centered_bias_.data()});
  multiply_outliers(input_->select_outliers(tile), tile.get_rows().begin, /*is_transposed=*/false,
                    outlier_weights_.get_view(), output);
}

void CenteredLinear::add_gradient(Tile tile, const MatrixView& output_gradient) {
  add_column_sums(output_gradient, bias_.get_gradient(tile));
  const Int16Operand codes = tile.pack_int16_operand(input_->select_codes(tile));
  const MatrixView sums = sums_.get_sums(tile.get_chunk_index());
  add_int16_transposed_product(codes, output_gradient, sums, input_->get_scales().data());
  multiply_outliers(input_->select_outliers(tile), tile.get_rows().begin, /*is_transposed=*/true,
                    output_gradient, sums);
}

void CenteredLinear::collect_gradient(std::span<float> gradient) {
  std::vector<float> sums(size_t{output_count_} * column_count_);
  sums_.collect_gradient(sums, context_.scheduler.get_pool());
  const std::span centers = input_->get_centers();
  visit_weights([&](size_t output, size_t column, size_t index) {
    gradient[index] =
        sums[output * column_count_ + column] + gradient[bias_.layout.offset + output] * centers[column];
  });
}

std::unique_ptr<Layer> make_centered_layer(CenteredLinear& linear, std::unique_ptr<Layer> fp32_layer) {
  return std::make_unique<CenteredLayer>(linear, std::move(fp32_layer));
}

}  // namespace halograph
