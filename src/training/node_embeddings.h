// The node embeddings of the blocks that one worker runs. See journal/node-embeddings.md.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "model/optimizer.h"
#include "training/block_group.h"
#include "training/node_embedding_table.h"

namespace halograph {

// They are always of the step of the trainer's proto::ModelState. Without config.node_embeddings, no method
// does anything. All methods but apply_update are collective calls, which first follow any move of blocks.
class NodeEmbeddings {
 public:
  // The arguments must outlive it.
  NodeEmbeddings(const ModelSpec& spec, BlockGroup& blocks, ThreadPool& pool);

  // The partitions' `payloads` together have each node once, in any pieces. If none has any at step 0, the
  // values are drawn from the seed. Throws kCorruption otherwise.
  void restore_tables(const proto::ModelState& state, std::span<const Bytes> payloads);

  // The payload of each block's piece.
  std::vector<Bytes> encode_tables();

  // Later passes use the embeddings that belong to the weights `model` of `state`.
  void load_values(proto::ResultModel model, const proto::ModelState& state);

  // Applies the gradient of the last passes, before `state` gets their step. `sums` are those of the weights'
  // update, and `average_decay` is that of their average.
  void apply_update(const ReducedSums& sums, float average_decay, const proto::ModelState& state);

 private:
  bool is_enabled() const { return spec_.config.node_embeddings > 0; }
  uint32_t get_width() const { return spec_.config.node_embeddings; }
  void follow_placement();
  // Gives each block that has no table its rows from the tables that all partitions offer.
  void distribute_tables(std::vector<NodeEmbeddingTable> offered, bool may_draw_values);
  std::vector<float> draw_initial_values(std::span<const InputNodeId> nodes) const;
  void update_average(NodeEmbeddingTable& table, float decay) const;

  const ModelSpec& spec_;
  BlockGroup& blocks_;
  ThreadPool& pool_;
  std::unique_ptr<Optimizer> optimizer_;
  std::vector<PartitionId> placement_;  // of the blocks, when the tables last followed them
  std::map<BlockId, NodeEmbeddingTable> tables_;
};

}  // namespace halograph
