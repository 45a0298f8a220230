#include "tests/model/sage_reference.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/architecture.h"

namespace halograph {
namespace {

using Values = std::vector<double>;

struct ReferenceLayer {
  size_t input_width;
  size_t output_width;
  size_t neighbor_offset;
  size_t self_offset;
  size_t bias_offset;
  Values input;
  Values mean;
  Values derivative;  // of ReLU and dropout
};

template <typename Value>
std::vector<Value> round_operand(std::vector<Value> values, ProductFormat format) {
  if (format == ProductFormat::kTf32) {
    for (Value& value : values) {
      value = std::bit_cast<float>((std::bit_cast<uint32_t>(static_cast<float>(value)) + 0x1000) & ~0x1fffU);
    }
  }
  return values;
}

ReferenceLayer describe_layer(const ModelSpec& spec, int index) {
  const std::vector<TensorLayout> layouts = get_tensor_layouts(spec);
  const auto find_offset = [&](const char* name) {
    return std::ranges::find(layouts, "convs." + std::to_string(index) + name, &TensorLayout::key)->offset;
  };
  return {get_input_width(spec, index), get_output_width(spec, index), find_offset(".lin_l.weight"),
          find_offset(".lin_r.weight"), find_offset(".lin_l.bias")};
}

// Adds the mean of the in-neighbors' rows, or the transposed product, to `output`.
void add_neighbor_mean(const TestGraph& graph, const Values& input, bool is_transposed, Values& output) {
  const size_t width = input.size() / graph.node_count;
  const auto get_weight = [&](const TestEdge& edge) { return graph.has_edge_weights ? edge.weight : 1; };
  Values degrees(graph.node_count);
  for (const TestEdge& edge : graph.edges) {
    degrees[edge.destination] += get_weight(edge);
  }
  for (const TestEdge& edge : graph.edges) {
    const size_t from = is_transposed ? edge.destination : edge.source;
    const size_t to = is_transposed ? edge.source : edge.destination;
    for (size_t column = 0; column < width; ++column) {
      output[to * width + column] +=
          input[from * width + column] * get_weight(edge) / degrees[edge.destination];
    }
  }
}

Values run_forward(const TestGraph& graph, std::span<const float> weights, ReferenceLayer& layer,
                   ProductFormat format) {
  layer.mean.assign(layer.input.size(), 0);
  add_neighbor_mean(graph, layer.input, false, layer.mean);
  layer.mean = round_operand(layer.mean, format);
  layer.input = round_operand(layer.input, format);
  Values output(graph.node_count * layer.output_width);
  for (size_t index = 0; index < output.size(); ++index) {
    const size_t node = index / layer.output_width;
    const size_t column = index % layer.output_width;
    output[index] = weights[layer.bias_offset + column];
    for (size_t inner = 0; inner < layer.input_width; ++inner) {
      const size_t weight = column * layer.input_width + inner;
      const size_t value = node * layer.input_width + inner;
      output[index] += weights[layer.neighbor_offset + weight] * layer.mean[value] +
                       weights[layer.self_offset + weight] * layer.input[value];
    }
  }
  return output;
}

// Returns the gradient of the input.
Values run_backward(const TestGraph& graph, std::span<const float> weights, const ReferenceLayer& layer,
                    Values output_gradient, ProductFormat format, Values& weight_gradient) {
  std::ranges::transform(output_gradient, layer.derivative, output_gradient.begin(), std::multiplies());
  const Values operand = round_operand(output_gradient, format);
  Values input_gradient(layer.input.size());
  Values mean_gradient(layer.input.size());
  for (size_t index = 0; index < output_gradient.size(); ++index) {
    const size_t node = index / layer.output_width;
    const size_t column = index % layer.output_width;
    const double gradient = operand[index];
    weight_gradient[layer.bias_offset + column] += output_gradient[index];
    for (size_t inner = 0; inner < layer.input_width; ++inner) {
      const size_t weight = column * layer.input_width + inner;
      const size_t value = node * layer.input_width + inner;
      weight_gradient[layer.neighbor_offset + weight] += gradient * layer.mean[value];
      weight_gradient[layer.self_offset + weight] += gradient * layer.input[value];
      mean_gradient[value] += gradient * weights[layer.neighbor_offset + weight];
      input_gradient[value] += gradient * weights[layer.self_offset + weight];
    }
  }
  add_neighbor_mean(graph, mean_gradient, true, input_gradient);
  return input_gradient;
}

// Returns the mean cross-entropy, or the mean squared error of one regression target, and replaces `scores`
// with its gradient.
double compute_loss(const TestGraph& graph, size_t class_count, Values& scores) {
  const auto training_count = static_cast<double>(std::ranges::count(graph.targets.splits, Split::kTrain));
  double loss = 0;
  for (size_t node = 0; node < graph.node_count; ++node) {
    const std::span<double> row = std::span(scores).subspan(node * class_count, class_count);
    if (graph.targets.splits[node] != Split::kTrain) {
      std::ranges::fill(row, 0);
      continue;
    }
    if (!graph.targets.values.empty()) {
      const double error = row[0] - graph.targets.values[node];
      loss += error * error / training_count;
      row[0] = 2 * error / training_count;
      continue;
    }
    double total = 0;
    const double max_logit = std::ranges::max(row);
    for (double& logit : row) {
      logit -= max_logit;
      total += std::exp(logit);
    }
    loss += (std::log(total) - row[graph.targets.classes[node]]) / training_count;
    for (double& value : row) {
      value = std::exp(value) / total / training_count;
    }
    row[graph.targets.classes[node]] -= 1 / training_count;
  }
  return loss;
}

}  // namespace

SageReference compute_sage_reference(const ModelSpec& spec, const TestGraph& graph,
                                     std::span<const float> weights, std::optional<Step> step,
                                     ProductFormat format) {
  SageReference result{.gradient = Values(weights.size())};
  std::vector<ReferenceLayer> layers;
  std::vector<float> operands = round_operand(std::vector(weights.begin(), weights.end()), format);
  Values values(graph.features.begin(), graph.features.end());
  for (int index = 0; index < spec.config.layers; ++index) {
    ReferenceLayer& layer = layers.emplace_back(describe_layer(spec, index));
    layer.input = values;
    std::copy_n(&weights[layer.bias_offset], layer.output_width, &operands[layer.bias_offset]);
    values = run_forward(graph, operands, layer, format);
    if (index + 1 == spec.config.layers) {
      break;
    }
    const Dropout dropout = step ? make_hidden_dropout(spec, *step, index) : Dropout();
    for (size_t element = 0; element < values.size(); ++element) {
      const bool is_kept = !is_dropped(dropout, element / layer.output_width, element % layer.output_width);
      layer.derivative.push_back(values[element] > 0 && is_kept ? 1 / (1.0 - dropout.probability) : 0);
      values[element] *= layer.derivative.back();
    }
    result.embeddings = values;
  }
  result.scores = values;
  result.loss = compute_loss(graph, spec.output_count, values);
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
    values = run_backward(graph, operands, *layer, values, format, result.gradient);
  }
  return result;
}

}  // namespace halograph
