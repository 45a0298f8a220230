// Collects the rows of which the whitened optimizer needs statistics; see input_sampler.h.
#pragma once

#include <span>
#include <vector>

#include "model/linear_algebra.h"
#include "model/subgraph_features.h"
#include "model/whitening_layout.h"

namespace halograph {

class SubgraphSampler {
 public:
  // Samples the owned rows that each layer computes in plans.fresh_training. `features` must outlive it.
  SubgraphSampler(const ModelSpec& spec, const SubgraphPlans& plans, const SubgraphFeatures& features);

  // Precedes a pass whose statistics have this size.
  void start_pass(size_t statistic_count);
  // Takes the input of WhiteningLayout::maps[map_index] for a list that starts with the rows of `subgraph`.
  void copy_samples(size_t map_index, size_t subgraph, const LinearInput& input);
  void finish_pass(std::span<float> statistics, ThreadPool& pool);

 private:
  struct Sample {
    std::vector<uint32_t> offsets = {0};  // by subgraph
    std::vector<uint32_t> list_indices;
    std::vector<LocalRowId> rows;
  };

  WhiteningLayout layout_;
  const SubgraphFeatures& features_;
  std::vector<Sample> samples_;  // by graph layer
  // By map and part. They are empty for the features, and for the maps that the pass has no statistics of.
  std::vector<std::vector<DenseMatrix>> inputs_;
};

}  // namespace halograph
