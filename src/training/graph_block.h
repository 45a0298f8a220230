// One block of a job: its rows, its model, its exchanges and its caches. It keeps no weights, and does not
// know which worker runs it or its neighbors.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "collective/block_collective.h"
#include "exchange/fresh_exchange.h"
#include "exchange/partition_builder.h"
#include "exchange/stale_exchange.h"
#include "model/metrics.h"
#include "model/model.h"

namespace halograph {

// Whether a job with `block_count` blocks can have a step that reads cached rows.
bool uses_stale_rows(const JobConfig& config, uint32_t block_count);

// Per value of a round that a step waits for. The route of the rounds is chosen by it.
uint32_t get_typical_fresh_bits(const JobConfig& config);

// The same for every block.
struct PassInputs {
  std::span<const float> weights;
  Step step = 0;
  bool denoises_rows = false;  // as in Boundary
  bool is_traced = true;
  bool allows_corrections = true;  // if the job has the corrected exchange
};

// One block's share.
struct PassOutputs {
  double loss = 0;
  int64_t max_staleness = 0;
  StalenessEffects effects;
};

// The constructor and every method that is not const are collective calls, as those of BlockCollective.
class GraphBlock {
 public:
  // `spec` and `pool` must outlive the block. `collective` is used only during the call.
  GraphBlock(const ModelSpec& spec, Partition partition, BlockCollective& collective, ThreadPool& pool);

  // See Model::warm_up_training. It is no collective call, and may precede start_generation.
  void warm_up_training() { model_->warm_up_training(); }

  // Precedes every other call that is not const. The block then has no caches. `collective` must outlive its
  // use, and `write_trace_line` may be null.
  void start_generation(BlockCollective& collective, Generation generation,
                        const RowTrace::LineWriter& write_trace_line);
  // Frees the exchanges without communication, also after an exception.
  void end_generation();

  // These two do not communicate. The first is that of the generation, and the second requires
  // config.node_embeddings.
  BlockCollective& get_collective() { return *collective_; }
  NodeEmbeddingInput& get_node_embedding_input() { return *model_->get_node_embedding_input(); }

  // A stale period starts with empty caches, which its first pass fills.
  void create_caches();
  bool has_caches() const { return stale_exchange_ != nullptr; }
  // Also frees the caches of the corrected exchange, whose next pass is then a keyframe.
  void release_caches();

  // Replaces `cache_state` with the caches that the pass of `step` reads. It changes no later result.
  void save_caches(Step step, Bytes& cache_state);
  // Requires has_caches() or the corrected exchange. Returns false, on every block, unless each has the
  // output of save_caches for this step and layout. Throws kCorruption for a malformed one.
  bool restore_caches(Step step, ByteView cache_state);

  // `gradient` and `statistics` are as in Model::compute_gradient.
  PassOutputs compute_gradient(const PassInputs& inputs, std::span<float> gradient,
                               std::span<float> statistics);
  // Whether the last pass was corrected, and whether it was neither that nor used a row of an earlier step.
  bool is_corrected_pass() const { return is_corrected_pass_; }
  bool is_fresh_pass() const {
    return stale_exchange_ ? stale_exchange_->is_fresh_pass() : !is_corrected_pass_;
  }

  // Returns the whole graph's metrics. With `keeps_outputs`, the block keeps its outputs for take_results.
  Metrics evaluate_weights(std::span<const float> weights, Step step, bool keeps_outputs);
  // Returns the kept outputs as a serialized proto::NodeResults. Throws kNumerical if any block has a
  // non-finite score.
  Bytes take_results(Step step);

 private:
  int count_cached_points() const;
  uint64_t estimate_round_bytes() const;

  const ModelSpec& spec_;
  ThreadPool& pool_;
  const HaloLayout layout_;
  const std::vector<InputNodeId> input_node_ids_;
  const LargeVector<InputPairId> input_pair_ids_;
  std::unique_ptr<Model> model_;

  BlockCollective* collective_ = nullptr;
  std::optional<RowTrace> trace_;
  std::optional<FreshExchange> fresh_exchange_;
  std::unique_ptr<StaleExchange> stale_exchange_;  // null without caches
  bool is_corrected_pass_ = false;
  NodeOutputs outputs_;
};

}  // namespace halograph
