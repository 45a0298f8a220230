#include "tests/model/network_reference.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <valarray>

#include "kernels/attention.h"
#include "model/architecture.h"
#include "model/input_projection.h"

namespace halograph {
namespace {

using Row = std::valarray<double>;
using Rows = std::vector<Row>;

Rows add_rows(Rows left, const Rows& right) {
  for (size_t node = 0; node < left.size(); ++node) {
    left[node] += right[node];
  }
  return left;
}

Rows add_bias(const Rows& rows, const Row& bias) { return add_rows(Rows(rows.size(), bias), rows); }

Rows sum_neighbors(const std::vector<TestEdge>& edges, const Rows& input,
                   const std::vector<double>& source_scales) {
  Rows sums(input.size(), Row(input[0].size()));
  for (const TestEdge& edge : edges) {
    sums[edge.destination] += input[edge.source] * (edge.weight * source_scales[edge.source]);
  }
  return sums;
}

Rows scale_rows(Rows rows, const std::vector<double>& scales) {
  for (size_t node = 0; node < rows.size(); ++node) {
    rows[node] *= scales[node];
  }
  return rows;
}

Rows activate_rows(Rows rows, const Dropout& dropout) {
  for (uint32_t node = 0; node < rows.size(); ++node) {
    for (uint32_t column = 0; column < rows[node].size(); ++column) {
      double& value = rows[node][column];
      value = value < 0 || is_dropped(dropout, node, column) ? 0 : value / (1 - dropout.probability);
    }
  }
  return rows;
}

Rows list_edge_features(const std::vector<TestEdge>& edges) {
  Rows features;
  for (const TestEdge& edge : edges) {
    std::ranges::copy(edge.features, begin(features.emplace_back(edge.features.size())));
  }
  return features;
}

class Network {
 public:
  Network(const ModelSpec& spec, const TestGraph& graph, std::span<const double> weights,
          std::optional<Step> step)
      : spec_(spec), step_(step), edges_(graph.edges), ones_(graph.node_count, 1) {
    for (const TensorLayout& layout : get_tensor_layouts(spec)) {
      tensors_[layout.key] = Row(&weights[layout.offset], layout.element_count);
    }
    std::vector<float> loop_weights(graph.node_count, 1);
    Rows feature_sums(graph.node_count, Row(spec.edge_feature_count));
    std::vector<double> degrees(graph.node_count);
    for (TestEdge& edge : edges_) {
      edge.weight = graph.has_edge_weights && spec.config.edge_weights ? edge.weight : 1;
      if (edge.source == edge.destination) {
        loop_weights[edge.source] = edge.weight;
      } else {
        looped_edges_.push_back(edge);
        feature_sums[edge.destination] += list_edge_features({edge})[0];
        degrees[edge.destination] += 1;
      }
    }
    for (uint32_t node = 0; node < graph.node_count; ++node) {
      const Row mean = feature_sums[node] / std::max(degrees[node], 1.0);
      looped_edges_.push_back({node, node, loop_weights[node], {begin(mean), end(mean)}});
    }
  }

  Rows compute_scores(Rows rows) const {
    const JobConfig& config = spec_.config;
    const bool is_residual_linear = config.linear_residual || (config.residual && config.model == "gat");
    if (config.input_projection) {
      rows = activate_rows(apply_linear(rows, "lin_in"),
                           step_ ? make_hidden_dropout(spec_, *step_, kInputProjectionIndex) : Dropout());
    }
    for (int index = 0; index < config.layers; ++index) {
      Rows output = apply_graph_layer(index, rows);
      if (is_residual_linear) {
        output = add_rows(output, multiply_rows(rows, format_layer_key(index, "res.weight")));
      }
      if (!is_hidden_layer(spec_, index)) {
        return output;
      }
      if (config.residual && !is_residual_linear && (index > 0 || config.input_projection)) {
        output = add_rows(output, rows);
      }
      rows = activate_rows(normalize_rows(output, fmt::format("norms.{}", index)),
                           step_ ? make_hidden_dropout(spec_, *step_, index) : Dropout());
    }
    return apply_linear(rows, "lin");
  }

 private:
  Rows multiply_rows(const Rows& input, const std::string& key) const {
    const Row& weight = tensors_.at(key);
    const size_t input_width = input[0].size();
    Rows output(input.size(), Row(weight.size() / input_width));
    for (size_t node = 0; node < input.size(); ++node) {
      for (size_t column = 0; column < output[node].size(); ++column) {
        output[node][column] =
            std::inner_product(begin(input[node]), end(input[node]), &weight[column * input_width], 0.0);
      }
    }
    return output;
  }

  Rows apply_linear(const Rows& input, const std::string& name) const {
    return add_bias(multiply_rows(input, name + ".weight"), tensors_.at(name + ".bias"));
  }

  Rows normalize_rows(Rows rows, const std::string& name) const {
    for (Row& row : spec_.config.layer_norm ? std::span(rows) : std::span<Row>()) {
      const auto width = static_cast<double>(row.size());
      row -= row.sum() / width;
      row /= std::sqrt(Row(row * row).sum() / width + 1e-5);
      row = row * tensors_.at(name + ".weight") + tensors_.at(name + ".bias");
    }
    return rows;
  }

  // Each node's weighted in-degree to the power of `exponent`, or 0.
  std::vector<double> compute_degree_powers(const std::vector<TestEdge>& edges, double exponent) const {
    std::vector<double> powers(ones_.size());
    for (const TestEdge& edge : edges) {
      powers[edge.destination] += edge.weight;
    }
    std::ranges::transform(powers, powers.begin(),
                           [&](double degree) { return degree > 0 ? std::pow(degree, exponent) : 0; });
    return powers;
  }

  Rows sum_edge_messages(const Rows& input, const std::string& linear_name) const {
    const Rows terms = apply_linear(list_edge_features(edges_), linear_name);
    Rows sums(input.size(), Row(input[0].size()));
    for (size_t index = 0; index < edges_.size(); ++index) {
      const Row message = input[edges_[index].source] + terms[index];
      sums[edges_[index].destination] += message.apply([](double value) { return std::max(value, 0.0); });
    }
    return sums;
  }

  Rows apply_graph_layer(int index, const Rows& input) const {
    const std::string prefix = format_layer_key(index, "");
    if (spec_.config.model == "sage") {
      const Rows means = scale_rows(sum_neighbors(edges_, input, ones_), compute_degree_powers(edges_, -1));
      return add_rows(apply_linear(means, prefix + "lin_l"), multiply_rows(input, prefix + "lin_r.weight"));
    }
    if (spec_.config.model == "gin" || spec_.config.model == "gine") {
      const Rows sums = spec_.config.model == "gin" ? sum_neighbors(edges_, input, ones_)
                                                    : sum_edge_messages(input, prefix + "lin");
      const Rows hidden = apply_linear(add_rows(input, sums), prefix + "nn.lins.0");
      return apply_linear(activate_rows(normalize_rows(hidden, prefix + "nn.norms.0"), {}),
                          prefix + "nn.lins.1");
    }
    const Rows messages = multiply_rows(input, prefix + "lin.weight");
    const Row& bias = tensors_.at(prefix + "bias");
    if (spec_.config.model == "gcn") {
      const std::vector<double> scales = compute_degree_powers(looped_edges_, -0.5);
      return add_bias(scale_rows(sum_neighbors(looped_edges_, messages, scales), scales), bias);
    }
    Rows output(input.size(), bias);
    for (uint32_t head = 0; head < spec_.config.heads; ++head) {
      add_attention_head(index, head, messages, output);
    }
    return output;
  }

  double get_attention_mask(int index, uint32_t head, const TestEdge& edge, uint32_t duplicate_index) const {
    if (!step_) {
      return 1;
    }
    const auto probability = static_cast<float>(spec_.config.dropout);
    const auto make_seed = [&](bool is_source) {
      return make_attention_seed(spec_.config.seed, *step_, index, is_source);
    };
    return is_attention_dropped(probability, {make_seed(true), edge.source},
                                {make_seed(false), edge.destination}, duplicate_index, head)
               ? 0
               : 1 / (1.0 - probability);
  }

  void add_attention_head(int index, uint32_t head, const Rows& messages, Rows& output) const {
    const size_t width = messages[0].size() / spec_.config.heads;
    const auto compute_scores = [&](std::string_view name, const Rows& rows) {
      const double* vector = &tensors_.at(format_layer_key(index, name))[head * width];
      std::vector<double> scores;
      for (const Row& message : rows) {
        scores.push_back(std::inner_product(vector, vector + width, &message[head * width], 0.0));
      }
      return scores;
    };
    const std::vector<double> source_scores = compute_scores("att_src", messages);
    const std::vector<double> destination_scores = compute_scores("att_dst", messages);
    const std::vector<double> edge_scores =
        uses_edge_features(spec_)
            ? compute_scores("att_edge", multiply_rows(list_edge_features(looped_edges_),
                                                       format_layer_key(index, "lin_edge.weight")))
            : std::vector<double>(looped_edges_.size());
    const auto compute_exponential = [&](const TestEdge& edge) {
      const double score = source_scores[edge.source] + destination_scores[edge.destination] +
                           edge_scores[&edge - looped_edges_.data()];
      return std::exp(score > 0 ? score : 0.2 * score);
    };
    std::vector<double> totals(messages.size());
    for (const TestEdge& edge : looped_edges_) {
      totals[edge.destination] += compute_exponential(edge);
    }
    const bool is_concatenated = is_hidden_layer(spec_, index);
    const double head_scale = is_concatenated ? 1 : 1 / static_cast<double>(spec_.config.heads);
    std::map<std::pair<uint32_t, uint32_t>, uint32_t> edge_counts;
    for (const TestEdge& edge : looped_edges_) {
      const uint32_t duplicate_index = edge_counts[{edge.source, edge.destination}]++;
      const double scale = head_scale * get_attention_mask(index, head, edge, duplicate_index) *
                           compute_exponential(edge) / totals[edge.destination];
      for (size_t column = 0; column < width; ++column) {
        output[edge.destination][(is_concatenated ? head * width : 0) + column] +=
            scale * messages[edge.source][head * width + column];
      }
    }
  }

  const ModelSpec& spec_;
  std::optional<Step> step_;
  std::vector<TestEdge> edges_;
  std::vector<TestEdge> looped_edges_;  // with exactly one self-loop per node
  std::vector<double> ones_;
  std::map<std::string, Row> tensors_;
};

// One loss per label of `node`.
void append_losses(Task task, const NodeTargets& targets, size_t node, const Row& scores,
                   std::vector<double>& losses) {
  if (task == Task::kMulticlass) {
    losses.push_back(std::log(Row(std::exp(scores)).sum()) - scores[targets.classes[node]]);
    return;
  }
  for (size_t output = 0; output < scores.size(); ++output) {
    const double score = scores[output];
    if (const double target = targets.values[node * scores.size() + output]; !std::isnan(target)) {
      losses.push_back(task == Task::kRegression ? std::pow(score - target, 2)
                                                 : std::log1p(std::exp(score)) - target * score);
    }
  }
}

}  // namespace

NetworkReference compute_network_reference(const ModelSpec& spec, const TestGraph& graph,
                                           std::span<const double> weights, std::optional<Step> step) {
  Rows features(graph.node_count, Row(graph.feature_count));
  for (size_t node = 0; node < graph.node_count; ++node) {
    std::copy_n(&graph.features[node * graph.feature_count], graph.feature_count, begin(features[node]));
  }
  const Rows scores = Network(spec, graph, weights, step).compute_scores(features);
  NetworkReference reference;
  std::vector<double> losses;
  for (size_t node = 0; node < graph.node_count; ++node) {
    reference.scores.insert(reference.scores.end(), begin(scores[node]), end(scores[node]));
    if (graph.targets.splits[node] == Split::kTrain) {
      append_losses(spec.task, graph.targets, node, scores[node], losses);
    }
  }
  reference.loss = std::accumulate(losses.begin(), losses.end(), 0.0) / static_cast<double>(losses.size());
  return reference;
}

}  // namespace halograph
