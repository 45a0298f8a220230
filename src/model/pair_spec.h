// The part of a ModelSpec that concerns node pairs. Any model then is an encoder: its outputs are the nodes'
// embeddings, from which a decoder computes the scores of each pair.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/architecture.h"

namespace halograph {

constexpr std::string_view kDecoderKeyPrefix = "pair_decoder.";

inline std::string format_decoder_key(std::string_view name) {
  return std::string(kDecoderKeyPrefix).append(name);
}

inline bool has_mlp_decoder(const ModelSpec& spec) { return spec.pairs && spec.config.decoder == "mlp"; }

// Whether each pair has one of two labels, of which 1 means a link.
bool has_binary_pairs(const ModelSpec& spec);

// The number of a pair's own features that the decoder reads.
uint32_t count_decoder_features(const ModelSpec& spec);

// The negative pairs that each step draws for each positive training pair.
uint32_t count_drawn_negatives(const ModelSpec& spec);

// Empty without a decoder that has weights.
std::vector<TensorSpec> list_decoder_tensors(const ModelSpec& spec);

// Throws kInvalidArgument for settings that do not fit the dataset's pairs, or its lack of them.
void validate_pair_spec(const ModelSpec& spec);

}  // namespace halograph
