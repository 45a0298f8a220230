#include "model/pair_scorer.h"

#include <array>
#include <utility>

#include "kernels/activated_product.h"
#include "kernels/column_groups.h"
#include "kernels/elementwise.h"
#include "model/pair_spec.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

// The dot product of the two embeddings. With two classes it is the logit of class 1, and that of class 0 is
// 0.
class DotScorer final : public PairScorer {
 public:
  explicit DotScorer(const ModelSpec& spec)
      : columns_{.width = get_node_output_width(spec)}, score_column_(spec.output_count - 1) {}

  MatrixView compute_scores(Tile& tile, PairRows& rows) const override {
    const MatrixView scores = tile.allocate_rows(kFloat32, score_column_ + 1);
    compute_group_products({rows.sources}, {rows.destinations}, columns_, scores);
    swap_score_column(scores);
    return scores;
  }

  void propagate_gradient(Tile /*tile*/, const PairRows& rows, const MatrixView& score_gradient,
                          const MatrixView& source_gradient,
                          const MatrixView& destination_gradient) override {
    swap_score_column(score_gradient);
    scale_groups({rows.destinations}, {score_gradient}, columns_, source_gradient);
    scale_groups({rows.sources}, {score_gradient}, columns_, destination_gradient);
  }

 private:
  // The kernels use column 0.
  void swap_score_column(const MatrixView& scores) const {
    for (uint32_t row = 0; row < scores.row_count && score_column_ > 0; ++row) {
      std::swap(scores.get_row(row)[0], scores.get_row(row)[score_column_]);
    }
  }

  ColumnGroups columns_;
  uint32_t score_column_;
};

// Two linear layers with a ReLU, on both embeddings, their element-wise product and the pair's features.
class MlpScorer final : public PairScorer {
 public:
  MlpScorer(const ModelSpec& spec, ParameterStore& parameters)
      : width_(get_node_output_width(spec)),
        output_count_(spec.output_count),
        input_count_(count_decoder_features(spec) > 0 ? kInputCount : kFeatures),
        hidden_bias_(parameters.get_vector(format_decoder_key("lin_src.bias"))),
        output_weight_(parameters.get_linear(format_decoder_key("lin_out.weight"),
                                             /*needs_input_gradient=*/true)),
        output_bias_(parameters.get_vector(format_decoder_key("lin_out.bias"))) {
    constexpr std::array kNames = {"lin_src.weight", "lin_dst.weight", "lin_product.weight",
                                   "lin_edge.weight"};
    for (size_t input = 0; input < input_count_; ++input) {
      input_weights_[input] = &parameters.get_linear(format_decoder_key(kNames[input]), input != kFeatures);
    }
  }

  MatrixView compute_scores(Tile& tile, PairRows& rows) const override {
    rows.products = tile.allocate_rows(kFloat32, width_);
    rows.hidden = tile.allocate_rows(kFloat32, width_);
    const MatrixView scores = tile.allocate_rows(kFloat32, output_count_);
    multiply_elements(rows.sources, rows.destinations, rows.products);
    std::array<ProductTerm, kInputCount> terms;
    for (size_t input = 0; input < input_count_; ++input) {
      terms[input] = {rows.*kInputRows[input], &input_weights_[input]->get_forward()};
    }
    multiply_and_activate(std::span(terms).first(input_count_), hidden_bias_.values.data(),
                          {.values = Tile(tile).allocate_rows(kFloat32, width_), .rows = rows.hidden});
    multiply_rows(rows.hidden, output_weight_.get_forward(), scores, {.bias = output_bias_.values.data()});
    return scores;
  }

  void propagate_gradient(Tile tile, const PairRows& rows, const MatrixView& score_gradient,
                          const MatrixView& source_gradient,
                          const MatrixView& destination_gradient) override {
    const MatrixView gradient = tile.allocate_rows(kFloat32, width_);
    compute_hidden_gradient(tile, rows.hidden, score_gradient, gradient);
    add_column_sums(gradient, hidden_bias_.get_gradient(tile));
    const PackedMatrix packed_gradient = tile.pack_operand(gradient);
    for (size_t input = 0; input < input_count_; ++input) {
      input_weights_[input]->add_gradient(tile, packed_gradient,
                                          Tile(tile).pack_operand(rows.*kInputRows[input]));
    }
    multiply_rows(gradient, input_weights_[kProducts]->get_backward(), source_gradient);
    multiply_elements(source_gradient, rows.sources, destination_gradient);
    multiply_elements(source_gradient, rows.destinations, source_gradient);
    multiply_rows(gradient, input_weights_[kSources]->get_backward(), source_gradient, {.accumulate = true});
    multiply_rows(gradient, input_weights_[kDestinations]->get_backward(), destination_gradient,
                  {.accumulate = true});
  }

 private:
  enum Input : uint8_t { kSources, kDestinations, kProducts, kFeatures, kInputCount };
  static constexpr std::array kInputRows = {&PairRows::sources, &PairRows::destinations, &PairRows::products,
                                            &PairRows::features};

  void compute_hidden_gradient(Tile tile, const MatrixView& hidden, const MatrixView& score_gradient,
                               const MatrixView& gradient) {
    add_column_sums(score_gradient, output_bias_.get_gradient(tile));
    const PackedMatrix packed_gradient = tile.pack_operand(score_gradient);
    output_weight_.add_gradient(tile, packed_gradient, Tile(tile).pack_operand(hidden));
    multiply_rows(score_gradient, output_weight_.get_backward(), gradient);
    apply_activation_derivative(Dropout(), hidden, gradient);
  }

  uint32_t width_;
  uint32_t output_count_;
  size_t input_count_;
  std::array<LinearParameter*, kInputCount> input_weights_ = {};
  VectorParameter& hidden_bias_;
  LinearParameter& output_weight_;
  VectorParameter& output_bias_;
};

}  // namespace

std::unique_ptr<PairScorer> make_pair_scorer(const ModelSpec& spec, ParameterStore& parameters) {
  if (has_mlp_decoder(spec)) {
    return std::make_unique<MlpScorer>(spec, parameters);
  }
  return std::make_unique<DotScorer>(spec);
}

}  // namespace halograph
