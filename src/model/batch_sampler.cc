#include "model/batch_sampler.h"

#include <algorithm>

#include "common/error.h"
#include "dataset/permutation.h"
#include "model/batch_spec.h"
#include "model/node_evaluation.h"

namespace halograph {
namespace {

// No step has this key, so the batches are independent of the dropout masks.
constexpr int64_t kBatchKey = -4;

// Even if the rows of each run were equal, a batch would be as informative as kMinRunCount independent rows.
// Longer runs than kMaxRunLength save less per step than they add steps.
uint64_t choose_run_length(const ModelSpec& spec) {
  constexpr uint64_t kMinRunCount = 1024;
  constexpr uint64_t kMaxRunLength = 16;
  return std::clamp<uint64_t>(count_batch_rows(spec) / kMinRunCount, 1, kMaxRunLength);
}

}  // namespace

BatchSampler::BatchSampler(const ModelSpec& spec, const LocalGraph& graph)
    : seed_(hash_keys(spec.config.seed, kBatchKey)),
      train_count_(spec.train_count),
      batch_count_(count_batches(spec)),
      stratum_size_(batch_count_ * choose_run_length(spec)),
      ranks_(graph.training_ranks),
      training_rows_(find_training_rows(spec.pairs ? graph.pairs.targets : graph.targets)) {
  if (!spec.pairs && !graph.dataset_positions.empty()) {
    std::ranges::inplace_merge(training_rows_, std::ranges::lower_bound(training_rows_, graph.interior_begin),
                               {}, [&](LocalRowId row) { return graph.dataset_positions[row]; });
  }
  size_t rank_count = 0;
  for (const RankRange& range : ranks_) {
    check_invariant(range.end <= train_count_, "every rank is below train_count");
    rank_count += range.end - range.begin;
  }
  check_invariant(rank_count == training_rows_.size(), "training_ranks has one rank per training row");
}

std::vector<uint32_t> BatchSampler::select_rows(Step step) const {
  const uint64_t epoch = step / batch_count_;
  std::vector<uint32_t> rows;
  const uint32_t* range_rows = training_rows_.data();
  for (const auto [begin, end] : ranks_) {
    for (uint64_t stratum = begin / stratum_size_; stratum * stratum_size_ < end; ++stratum) {
      const uint64_t first_rank = stratum * stratum_size_;
      const uint64_t size = std::min(stratum_size_, train_count_ - first_rank);
      const uint64_t run =
          RandomPermutation(batch_count_, hash_keys(seed_, epoch, stratum)).map_index(step % batch_count_);
      const auto find_run_begin = [&](uint64_t index) {
        return range_rows + (std::clamp(first_rank + index * size / batch_count_, begin, end) - begin);
      };
      rows.insert(rows.end(), find_run_begin(run), find_run_begin(run + 1));
    }
    range_rows += end - begin;
  }
  return rows;
}

}  // namespace halograph
