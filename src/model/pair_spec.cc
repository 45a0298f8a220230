#include "model/pair_spec.h"

#include <algorithm>

#include "common/error.h"
#include "model/dense_layer.h"
#include "model/metrics.h"
#include "model/optimizer.h"
#include "program/compiler.h"

namespace halograph {
namespace {

void validate_captured_encoder(const program::CompiledProgram& program) {
  if (program.training.losses != program::kNoValue) {
    throw_error(ErrorCode::kInvalidArgument,
                "the captured model has its own loss, which applies to nodes, but the dataset's targets are "
                "node pairs; export the model without a loss, and choose one with --loss");
  }
  for (const program::Tensor& tensor : program.tensors) {
    if (tensor.key.starts_with(kDecoderKeyPrefix)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the captured model has the tensor {:?}, but keys that start with {:?} belong to the "
                  "decoder; export the encoder alone",
                  tensor.key, kDecoderKeyPrefix);
    }
  }
}

}  // namespace

bool has_binary_pairs(const ModelSpec& spec) {
  return spec.pairs && spec.task != Task::kRegression &&
         spec.output_count == (spec.task == Task::kMulticlass ? 2 : 1);
}

uint32_t count_decoder_features(const ModelSpec& spec) {
  return has_mlp_decoder(spec) && spec.config.edge_features ? spec.pairs->feature_count : 0;
}

uint32_t count_drawn_negatives(const ModelSpec& spec) {
  if (!has_binary_pairs(spec) || spec.train_count == 0 || count_decoder_features(spec) > 0) {
    return 0;
  }
  if (spec.config.negative_edges == kAutomatic) {
    return spec.pairs->lacks_training_negatives ? 1 : 0;
  }
  return spec.config.negative_edges;
}

// The tensors of the first layer are the column blocks of one torch.nn.Linear, and have its initial values.
std::vector<TensorSpec> list_decoder_tensors(const ModelSpec& spec) {
  std::vector<TensorSpec> tensors;
  if (!has_mlp_decoder(spec)) {
    return tensors;
  }
  const uint32_t width = get_node_output_width(spec);
  const uint32_t feature_count = count_decoder_features(spec);
  const auto append_tensor = [&](std::string_view name, std::vector<int64_t> shape) {
    tensors.push_back(
        make_linear_tensor(format_decoder_key(name), std::move(shape), 3 * width + feature_count));
  };
  append_tensor("lin_src.bias", {width});
  for (const char* name : {"lin_src.weight", "lin_dst.weight", "lin_product.weight"}) {
    append_tensor(name, {width, width});
  }
  if (feature_count > 0) {
    append_tensor("lin_edge.weight", {width, feature_count});
  }
  append_dense_tensors(format_decoder_key("lin_out"), width, spec.output_count, tensors);
  std::ranges::sort(tensors, {}, &TensorSpec::key);
  return tensors;
}

void validate_pair_spec(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  if (config.steps != 0 && config.negative_edges > 0 && !has_binary_pairs(spec)) {
    throw_error(ErrorCode::kInvalidArgument,
                "negative_edges is {}, but the dataset's targets are not node pairs with the labels 0 and 1; "
                "prepare it with --task link-prediction",
                config.negative_edges);
  }
  if (is_link_metric(config.metric) && !has_binary_pairs(spec)) {
    throw_error(ErrorCode::kInvalidArgument,
                "metric is {}, but the dataset's targets are not node pairs with the labels 0 and 1",
                config.metric);
  }
  if (!spec.pairs) {
    if (config.decoder != JobConfig().decoder) {
      throw_error(ErrorCode::kInvalidArgument,
                  "decoder is {}, but the dataset has no node pairs; prepare it with edge labels or with "
                  "--task link-prediction",
                  config.decoder);
    }
    return;
  }
  if (is_whitened(config)) {
    throw_error(ErrorCode::kInvalidArgument,
                "optimizer whitened does not support targets on node pairs; use adam or adamw");
  }
  if (!has_mlp_decoder(spec) && spec.output_count > 1 && !has_binary_pairs(spec)) {
    throw_error(ErrorCode::kInvalidArgument,
                "decoder dot computes one value per pair, but the dataset has {} outputs; pass --decoder mlp",
                spec.output_count);
  }
  const bool needs_negatives = config.negative_edges > 0 || spec.pairs->lacks_training_negatives;
  if (config.steps != 0 && needs_negatives && count_decoder_features(spec) > 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "the job needs negative_edges above 0, but the decoder reads the pairs' features, which a "
                "drawn pair lacks; pass --edge-features off or --decoder dot");
  }
  if (config.steps != 0 && config.negative_edges == 0 && spec.pairs->lacks_training_negatives) {
    throw_error(ErrorCode::kInvalidArgument,
                "negative_edges is 0, but every training pair of the dataset is a link, so the model would "
                "learn a constant");
  }
  if (is_captured(config)) {
    validate_captured_encoder(*spec.program);
  }
}

}  // namespace halograph
