// The negative pairs that link prediction draws. Each is a positive training pair with one endpoint replaced
// by a candidate, and is a function of the seed, the step and that pair's InputPairId. In a bipartite graph,
// the candidate is on the side of the endpoint that it replaces.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "model/local_graph.h"
#include "model/model_spec.h"

namespace halograph {

// Every partition receives the embeddings of all candidates in every step (journal/pair-targets.md).
constexpr uint32_t kMaxNegativeCandidateCount = 16384;

uint32_t count_negative_candidates(const ModelSpec& spec);

// A sample that the seed fixes, in ascending order. A small graph has all of its nodes in it.
std::vector<GlobalNodeId> sample_negative_candidates(const ModelSpec& spec);

// A partition's stored pairs, followed by the drawn ones.
class PairSequence {
 public:
  // Takes the endpoints, the IDs and the candidates of `pairs`, and appends the targets of the drawn pairs to
  // its targets. Throws kInvalidArgument if the pairs are too many for one partition.
  PairSequence(const ModelSpec& spec, LocalPairs& pairs);

  uint32_t get_stored_count() const { return sources_.size(); }
  uint32_t get_pair_count() const { return sources_.size() + positive_pairs_.size() * negatives_per_pair_; }

  // Returns `stored_pairs`, followed by the pairs that are drawn for them.
  std::vector<uint32_t> append_drawn_pairs(std::vector<uint32_t> stored_pairs) const;

  struct Endpoints {
    LocalRowId source;
    LocalRowId destination;
  };

  // All evaluations, which have no `step`, draw the same pairs.
  Endpoints get_endpoints(uint32_t pair, std::optional<Step> step) const {
    return pair < sources_.size() ? Endpoints{sources_[pair], destinations_[pair]}
                                  : draw_endpoints(pair - get_stored_count(), step.value_or(-1));
  }

 private:
  Endpoints draw_endpoints(uint32_t negative_index, Step step) const;

  uint64_t seed_;
  uint32_t negatives_per_pair_;
  LargeVector<LocalRowId> sources_;
  LargeVector<LocalRowId> destinations_;
  // By side. Without sides, every node is on the first.
  std::array<std::vector<LocalRowId>, 2> candidate_rows_;
  // By stored pair, or empty.
  std::vector<bool> source_sides_;
  std::vector<bool> destination_sides_;
  // The positive training pairs and their InputPairIds, if any pair is drawn.
  std::vector<uint32_t> positive_pairs_;
  std::vector<InputPairId> positive_pair_ids_;
};

}  // namespace halograph
