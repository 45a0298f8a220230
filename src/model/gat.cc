// GAT. Per head, with messages z = lin(x): the sum over the in-neighbors j and the node i itself of
// softmax_j(LeakyReLU(att_src . z_j + att_dst . z_i)) * z_j. Hidden layers concatenate their heads, and an
// output layer averages them. Edge features add a term to the scores. kernels/attention.h derives the
// backward pass.
#include <algorithm>
#include <optional>

#include "kernels/attention.h"
#include "kernels/column_groups.h"
#include "kernels/elementwise.h"
#include "kernels/rows.h"
#include "kernels/sparse_features.h"
#include "model/architecture.h"
#include "model/attention_program.h"
#include "model/destinations.h"
#include "model/edge_attention.h"
#include "model/edge_features.h"
#include "model/edges.h"
#include "model/input_sampler.h"
#include "model/source_transform.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

uint32_t get_head_width(const ModelSpec& spec, int layer_index) {
  return is_hidden_layer(spec, layer_index) ? spec.config.hidden / spec.config.heads
                                            : get_node_output_width(spec);
}

std::vector<TensorSpec> list_tensors(const ModelSpec& spec, int layer_index) {
  const int64_t head_count = spec.config.heads;
  const int64_t head_width = get_head_width(spec, layer_index);
  std::vector<TensorSpec> tensors = {
      make_glorot_tensor(format_layer_key(layer_index, "lin.weight"),
                         {head_count * head_width, get_input_width(spec, layer_index)}),
      make_glorot_tensor(format_layer_key(layer_index, "att_src"), {1, head_count, head_width}),
      make_glorot_tensor(format_layer_key(layer_index, "att_dst"), {1, head_count, head_width}),
      {format_layer_key(layer_index, "bias"), {get_output_width(spec, layer_index)}}};
  if (uses_edge_features(spec)) {
    tensors.push_back(make_glorot_tensor(format_layer_key(layer_index, "lin_edge.weight"),
                                         {head_count * head_width, spec.edge_feature_count}));
    tensors.push_back(
        make_glorot_tensor(format_layer_key(layer_index, "att_edge"), {1, head_count, head_width}));
  }
  return tensors;
}

// The constant linear map that adds up the columns of each head, and its transpose.
struct HeadSums {
  explicit HeadSums(const AttentionHeads& heads)
      : forward(kFloat32, heads.get_column_count(), heads.count),
        transpose(kFloat32, heads.count, heads.get_column_count()) {
    std::vector<float> values(size_t{heads.get_column_count()} * heads.count);
    for (size_t column = 0; column < heads.get_column_count(); ++column) {
      values[column * heads.count + heads.column_heads[column]] = 1;
    }
    forward.assign_values(values.data(), heads.count, 1);
    transpose.assign_values(values.data(), 1, heads.count);
  }

  PackedWeights forward;
  PackedWeights transpose;
};

// Overwrites `output` with the mean of the heads of `rows` or, with `is_transposed`, applies the transpose of
// that map.
void average_heads(const AttentionHeads& heads, const MatrixView& rows, const MatrixView& output,
                   bool is_transposed) {
  const float scale = 1 / static_cast<float>(heads.count);
  fill_with_zeros(output);
  for (size_t head = 0; head < heads.count; ++head) {
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      const float* values = rows.get_row(row) + (is_transposed ? 0 : head * heads.width);
      float* sums = output.get_row(row) + (is_transposed ? head * heads.width : 0);
      std::transform(values, values + heads.width, sums, sums,
                     [&](float value, float sum) { return sum + scale * value; });
    }
  }
}

struct AttentionEdges {
  EdgesWithFeatures sources;       // of each destination
  EdgesWithFeatures destinations;  // of each source
};

class AttentionLayer final : public Layer {
 public:
  AttentionLayer(const ModelContext& context, const LayerOptions& options, const AttentionEdges& edges,
                 const CsrMatrix* sparse_features)
      : context_(context),
        layer_index_(options.index),
        edges_(edges),
        destinations_(context, options.computes_training_rows),
        heads_(context.spec.config.heads, get_head_width(context.spec, options.index)),
        width_(heads_.get_column_count()),
        transform_(context, format_layer_key(options.index, "lin.weight"), *options.input, sparse_features),
        source_vector_(context.parameters.get_vector(format_layer_key(options.index, "att_src"))),
        destination_vector_(context.parameters.get_vector(format_layer_key(options.index, "att_dst"))),
        bias_(context.parameters.get_vector(format_layer_key(options.index, "bias"))),
        edge_attention_(context, options.index, heads_),
        head_sums_(heads_),
        averages_heads_(bias_.layout.element_count != width_),
        messages_(kFloat32, context.owned_count + context.halo_count, width_),
        source_terms_(context.owned_count + context.halo_count, heads_.count,
                      AttentionTerms::kSourceTermCount),
        destination_terms_(destinations_.get_count(), heads_.count, AttentionTerms::kDestinationTermCount),
        aggregates_(kFloat32, destinations_.get_count(), width_),
        derivatives_(kFloat32, destinations_.get_count(), width_),
        score_gradients_(kFloat32, destinations_.get_count(), heads_.count) {}

  void compute_messages(Tile tile, const MatrixView& input_rows) override {
    const RowRange rows = tile.get_rows();
    const MatrixView messages = messages_.get_rows(rows);
    tile.prefetch_next_rows(messages_);
    transform_.compute_product(tile, input_rows, messages);
    const MatrixView scores = multiply_heads(tile, messages, repeat_row(source_vector_.values));
    source_terms_.store_term(AttentionTerms::kScore, rows.begin, scores);
    source_terms_.store_mask_keys(rows, &context_.input_node_ids[rows.begin],
                                  make_mask_seed(/*is_source=*/true));
  }

  void compute_output(Tile tile, const MatrixView& output) override {
    const RowRange rows = tile.get_rows();
    store_destination_terms(tile);
    const MatrixView aggregates = averages_heads_ ? tile.allocate_rows(kFloat32, width_) : output;
    std::optional<MatrixView> derivatives;
    if (context_.training_step) {
      derivatives = destinations_.get_saved_rows(tile, derivatives_);
    }
    const AttentionEdgeTerms edge_terms = edge_attention_.make_forward_terms(tile, edges_.sources.features);
    aggregate_attention(get_operands(edges_.sources.edges, messages_, edge_terms), rows, aggregates,
                        derivatives);
    if (derivatives) {
      copy_rows(aggregates, destinations_.get_saved_rows(tile, aggregates_));
    }
    if (averages_heads_) {
      average_heads(heads_, aggregates, output, /*is_transposed=*/false);
    }
    multiply_rows({}, output, {.bias = bias_.values.data(), .accumulate = true});
  }

  // Replaces the stored aggregates with their gradients.
  void accept_output_gradient(Tile tile, const MatrixView& output_gradient) override {
    const RowRange rows = tile.get_rows();
    tile.prefetch_next_rows(aggregates_);
    tile.prefetch_next_rows(derivatives_);
    add_column_sums(output_gradient, bias_.get_gradient(tile));
    MatrixView gradient = output_gradient;
    if (averages_heads_) {
      gradient = tile.allocate_rows(kFloat32, width_);
      average_heads(heads_, output_gradient, gradient, /*is_transposed=*/true);
    }
    const auto multiply_by_gradient = [&](const Matrix& saved) {
      return multiply_heads(tile, gradient, saved.get_rows(rows));
    };
    destination_terms_.store_term(AttentionTerms::kAlignment, rows.begin, multiply_by_gradient(aggregates_));
    copy_rows(multiply_by_gradient(derivatives_), score_gradients_.get_rows(rows));
    copy_rows(gradient, aggregates_.get_rows(rows));
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    const MatrixView message_gradient = tile.allocate_rows(kFloat32, width_);
    collect_message_gradient(tile, message_gradient);
    transform_.propagate_gradient(tile, message_gradient, gradients.input);
  }

 private:
  uint64_t make_mask_seed(bool is_source) const {
    return make_attention_seed(context_.spec.config.seed, context_.training_step.value_or(0), layer_index_,
                               is_source);
  }

  AttentionOperands get_operands(const CsrMatrix& edges, const Matrix& values,
                                 const AttentionEdgeTerms& edge_terms) {
    return {heads_,
            edges,
            values.get_view(),
            source_terms_,
            destination_terms_,
            context_.training_step ? static_cast<float>(context_.spec.config.dropout) : 0,
            edge_terms};
  }

  // The dot product of each head's columns, in scratch memory.
  MatrixView multiply_heads(Tile& tile, const MatrixView& left, const MatrixView& right) const {
    const MatrixView sums = tile.allocate_rows(kFloat32, heads_.count);
    // The product below has kColumnAlignment outputs, whatever the number of heads.
    if (heads_.count == 1) {
      compute_group_products({left}, {right}, {1, width_}, sums);
      return sums;
    }
    const MatrixView products = Tile(tile).allocate_rows(kFloat32, width_);
    multiply_elements(left, right, products);
    multiply_rows(products, head_sums_.forward, sums);
    return sums;
  }

  void store_destination_terms(Tile tile) {
    const MatrixView messages = destinations_.select_rows(tile, messages_);
    const MatrixView scores = multiply_heads(tile, messages, repeat_row(destination_vector_.values));
    destination_terms_.store_term(AttentionTerms::kScore, tile.get_rows().begin, scores);
    destination_terms_.store_mask_keys(tile.get_rows(), destinations_.select_nodes(tile),
                                       make_mask_seed(/*is_source=*/false));
  }

  // A message contributes to aggregates, to its source score and, if it is a destination's, to that score.
  void collect_message_gradient(Tile tile, const MatrixView& message_gradient) {
    tile.prefetch_next_rows(messages_);
    const MatrixView sloped_gradient = tile.allocate_rows(kFloat32, width_);
    const MatrixView offsets = tile.allocate_rows(kFloat32, heads_.count);
    const MatrixView messages = messages_.get_rows(tile.get_rows());
    const AttentionEdgeTerms edge_terms =
        edge_attention_.make_backward_terms(tile, edges_.destinations.features, messages);
    aggregate_attention_gradient(get_operands(edges_.destinations.edges, aggregates_, edge_terms),
                                 tile.get_rows(), message_gradient, sloped_gradient, offsets);
    edge_attention_.add_gradients(tile, edge_terms);
    const MatrixView score_gradient = multiply_heads(tile, messages, sloped_gradient);
    copy_rows(offsets, score_gradient, {.accumulate = true});
    const auto apply_score_derivative = [&](VectorParameter& vector) {
      const MatrixView column_gradient = Tile(tile).allocate_rows(kFloat32, width_);
      multiply_rows(score_gradient, head_sums_.transpose, column_gradient);
      add_column_products(column_gradient, messages, vector.get_gradient(tile));
      multiply_and_add_elements(column_gradient, repeat_row(vector.values), message_gradient,
                                message_gradient);
    };
    apply_score_derivative(source_vector_);
    if (tile.get_rows().begin < context_.owned_count) {
      fill_with_zeros(score_gradient);
      destinations_.add_rows_to_sources(tile, score_gradients_, score_gradient);
      apply_score_derivative(destination_vector_);
    }
  }

  const ModelContext& context_;
  int layer_index_;
  const AttentionEdges& edges_;
  Destinations destinations_;
  AttentionHeads heads_;
  uint32_t width_;  // of a message
  SourceTransform transform_;
  VectorParameter& source_vector_;
  VectorParameter& destination_vector_;
  VectorParameter& bias_;
  EdgeAttention edge_attention_;
  HeadSums head_sums_;
  bool averages_heads_;
  Matrix messages_;
  AttentionTerms source_terms_;
  // The others have one row per destination.
  AttentionTerms destination_terms_;
  Matrix aggregates_;
  Matrix derivatives_;
  Matrix score_gradients_;
};

class AttentionFactory final : public LayerFactory {
 public:
  AttentionFactory(const ModelContext& context, CsrMatrix in_edges)
      : context_(context),
        sparse_features_(has_hidden_input(context.spec, 0)
                             ? std::nullopt
                             : compress_if_sparse(context.features.get_view())) {
    owned_edges_.sources = replace_self_loops(context, std::move(in_edges));
    auto& [edges, features] = owned_edges_.sources;
    if (context.is_inference_only) {
      return;
    }
    if (context.input_sampler != nullptr) {
      // Uniform attention approximates the aggregate.
      context.input_sampler->set_aggregation(edges, compute_inverse_degrees(edges));
    }
    if (context.spec.config.layers > 1) {
      owned_edges_.destinations = transpose_edges(context, edges, features);
    }
    training_edges_.sources = select_training_edges(context, edges, features);
    training_edges_.destinations =
        transpose_edges(context, training_edges_.sources.edges, training_edges_.sources.features);
  }

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    return std::make_unique<AttentionLayer>(context_, options,
                                            options.computes_training_rows ? training_edges_ : owned_edges_,
                                            sparse_features_ ? &*sparse_features_ : nullptr);
  }

 private:
  const ModelContext& context_;
  std::optional<CsrMatrix> sparse_features_;
  AttentionEdges owned_edges_;
  AttentionEdges training_edges_;
};

std::unique_ptr<LayerFactory> make_factory(const ModelContext& context, CsrMatrix in_edges,
                                           StaticExchange& /*exchange*/) {
  return std::make_unique<AttentionFactory>(context, std::move(in_edges));
}

program::Term build_layer(const LayerBuilder& layer, program::Term rows) {
  using program::Domain, program::kDestination, program::kSource, program::Term;
  const auto compute_scores = [&](Term values, std::string_view name) {
    return sum_within_heads(layer, values * layer.read_tensor(name));
  };
  const Term messages = layer.apply_weight("lin", rows);
  const Term sources = gather_endpoint(messages, Domain::kNonLoop, kSource);
  const Term source_scores = compute_scores(messages, "att_src");
  const Term destination_scores = compute_scores(messages, "att_dst");
  Term edge_scores = gather_endpoint(source_scores, Domain::kNonLoop, kSource);
  edge_scores = edge_scores + gather_endpoint(destination_scores, Domain::kNonLoop, kDestination);
  Term loop_scores = source_scores + destination_scores;
  if (uses_edge_features(layer.get_spec())) {
    edge_scores = edge_scores +
                  compute_scores(layer.apply_weight("lin_edge", layer.read_edge_features(Domain::kNonLoop)),
                                 "att_edge");
    loop_scores = loop_scores +
                  compute_scores(layer.apply_weight("lin_edge", compute_loop_features(layer)), "att_edge");
  }
  const auto compute_logits = [](Term scores) {
    return apply_operator(program::Opcode::kLeakyRelu, {scores}, {kAttentionNegativeSlope});
  };
  const Messages edges = {compute_logits(edge_scores), sources};
  const Term output = attend_to_messages(layer, edges, {compute_logits(loop_scores), messages});
  return output + layer.read_tensor("bias");
}

}  // namespace

const Architecture kGatArchitecture = {.name = "gat",
                                       .class_name = "GAT",
                                       .list_tensors = list_tensors,
                                       .make_factory = make_factory,
                                       .build_layer = build_layer,
                                       .keys = {.neighbor_weight = "lin.weight", .bias = "bias"},
                                       .edge_weights = EdgeWeightSupport::kNone,
                                       .edge_features = EdgeFeatureUse::kAttention,
                                       .has_own_residual = true,
                                       .has_own_dropout = true};

}  // namespace halograph
