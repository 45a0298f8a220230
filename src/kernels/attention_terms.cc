// The parts of kernels/attention.h that need no vector instructions.
#include <algorithm>
#include <cstring>

#include "common/random.h"
#include "kernels/attention.h"
#include "kernels/attention_mask.h"

namespace halograph {
namespace {

uint32_t make_mask_key(AttentionEndpoint endpoint) { return mix_bits(endpoint.seed + endpoint.node); }

}  // namespace

AttentionHeads::AttentionHeads(uint32_t head_count, uint32_t head_width)
    : count(head_count), width(head_width), column_heads(pad_column_count(get_column_count())) {
  for (uint32_t column = 0; column < column_heads.size(); ++column) {
    column_heads[column] = static_cast<int32_t>(std::min(column / width, count - 1));
  }
}

AttentionTerms::AttentionTerms(uint32_t row_count, uint32_t head_count, uint32_t term_count)
    : head_count_(head_count),
      stride_(1 + term_count * head_count_),
      values_(row_count * stride_ + kColumnAlignment) {}

void AttentionTerms::store_term(Term term, uint32_t first_row, const MatrixView& values) {
  float* output = &values_[first_row * stride_ + get_offset(term)];
  for (size_t head = 0; head < head_count_; ++head) {
    for (size_t row = 0; row < values.row_count; ++row) {
      output[row * stride_ + head] = values.get_row(row)[head];
    }
  }
}

void AttentionTerms::store_mask_keys(RowRange rows, const InputNodeId* nodes, uint64_t seed) {
  for (uint32_t row = rows.begin; row < rows.end; ++row) {
    const uint32_t key = make_mask_key({seed, nodes[row - rows.begin]});
    std::memcpy(&values_[row * stride_], &key, sizeof(key));
  }
}

uint64_t make_attention_seed(uint64_t job_seed, Step step, int layer_index, bool is_source) {
  return hash_keys(job_seed, step, layer_index, is_source);
}

bool is_attention_dropped(float probability, AttentionEndpoint source, AttentionEndpoint destination,
                          uint32_t duplicate_index, uint32_t head) {
  const uint32_t edge_hash = hash_edge(make_mask_key(source), make_mask_key(destination), duplicate_index);
  return edge_hash * kHeadMultipliers.at(head) < get_attention_threshold(probability);
}

}  // namespace halograph
