#include "model/negative_pairs.h"

#include <algorithm>

#include "common/error.h"
#include "common/random.h"
#include "model/pair_spec.h"

namespace halograph {
namespace {

// Keys that no step has, so that the draws are independent of the dropout masks.
constexpr int64_t kCandidateKey = -1;
constexpr int64_t kPairKey = -2;

}  // namespace

uint32_t count_negative_candidates(const ModelSpec& spec) {
  return count_drawn_negatives(spec) > 0 ? std::min<uint64_t>(spec.node_count, kMaxNegativeCandidateCount)
                                         : 0;
}

// One node from each of equally long ranges, so that every partition owns its share of the candidates.
std::vector<GlobalNodeId> sample_negative_candidates(const ModelSpec& spec) {
  const uint64_t seed = hash_keys(spec.config.seed, kCandidateKey);
  std::vector<GlobalNodeId> nodes(count_negative_candidates(spec));
  for (size_t index = 0; index < nodes.size(); ++index) {
    const uint64_t begin = index * spec.node_count / nodes.size();
    const uint64_t end = (index + 1) * spec.node_count / nodes.size();
    nodes[index] = begin + convert_to_index(hash_keys(seed, index), end - begin);
  }
  return nodes;
}

PairSequence::PairSequence(const ModelSpec& spec, LocalPairs& pairs)
    : seed_(hash_keys(spec.config.seed, kPairKey)),
      negatives_per_pair_(count_drawn_negatives(spec)),
      sources_(std::move(pairs.sources)),
      destinations_(std::move(pairs.destinations)),
      source_sides_(std::move(pairs.source_sides)),
      destination_sides_(std::move(pairs.destination_sides)) {
  for (size_t index = 0; index < pairs.candidate_rows.size(); ++index) {
    const bool side = !pairs.candidate_sides.empty() && pairs.candidate_sides[index];
    candidate_rows_[side ? 1 : 0].push_back(pairs.candidate_rows[index]);
  }
  const LargeVector<InputPairId> pair_ids = std::move(pairs.input_pair_ids);
  NodeTargets& targets = pairs.targets;
  const bool has_classes = spec.task == Task::kMulticlass;
  for (size_t pair = 0; pair < sources_.size() && negatives_per_pair_ > 0; ++pair) {
    if (targets.splits[pair] == Split::kTrain &&
        (has_classes ? targets.classes[pair] > 0 : targets.values[pair] > 0)) {
      positive_pairs_.push_back(pair);
      positive_pair_ids_.push_back(pair_ids[pair]);
    }
  }
  const size_t pair_count = sources_.size() + positive_pairs_.size() * negatives_per_pair_;
  if (pair_count > INT32_MAX) {
    throw_error(ErrorCode::kInvalidArgument,
                "a partition has {} pairs with the drawn ones, expected at most {}; use more workers",
                pair_count, INT32_MAX);
  }
  targets.splits.resize(pair_count, Split::kTrain);
  has_classes ? targets.classes.resize(pair_count) : targets.values.resize(pair_count * spec.output_count);
  if (std::vector<float>& weights = targets.sample_weights; !weights.empty()) {
    weights.reserve(pair_count);
    for (const uint32_t pair : positive_pairs_) {
      weights.insert(weights.end(), negatives_per_pair_, weights[pair]);
    }
  }
}

std::vector<uint32_t> PairSequence::append_drawn_pairs(std::vector<uint32_t> stored_pairs) const {
  std::vector<uint32_t> pairs = std::move(stored_pairs);
  for (size_t index = 0, stored_count = pairs.size(); index < stored_count; ++index) {
    const auto positive = std::ranges::equal_range(positive_pairs_, pairs[index]);
    const auto positive_index = static_cast<uint32_t>(positive.begin() - positive_pairs_.begin());
    for (uint32_t draw = 0; draw < positive.size() * negatives_per_pair_; ++draw) {
      pairs.push_back(get_stored_count() + positive_index * negatives_per_pair_ + draw);
    }
  }
  return pairs;
}

PairSequence::Endpoints PairSequence::draw_endpoints(uint32_t negative_index, Step step) const {
  const uint32_t positive_index = negative_index / negatives_per_pair_;
  const uint32_t pair = positive_pairs_[positive_index];
  const uint64_t bits =
      hash_keys(seed_, step, positive_pair_ids_[positive_index], negative_index % negatives_per_pair_);
  const auto get_candidates = [&](bool is_source) -> const std::vector<LocalRowId>& {
    const std::vector<bool>& sides = is_source ? source_sides_ : destination_sides_;
    return candidate_rows_[!sides.empty() && sides[pair] ? 1 : 0];
  };
  // The sample may miss a side that has very few of the nodes.
  const bool replaces_source = get_candidates(bits % 2 == 0).empty() ? bits % 2 != 0 : bits % 2 == 0;
  const std::vector<LocalRowId>& candidates = get_candidates(replaces_source);
  const LocalRowId candidate = candidates[convert_to_index(bits, candidates.size())];
  return replaces_source ? Endpoints{candidate, destinations_[pair]} : Endpoints{sources_[pair], candidate};
}

}  // namespace halograph
