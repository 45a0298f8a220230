// Loads the blocks of Directive.upcoming_assignment while the present generation trains, so that the next one
// starts without a set-up (docs/design/blocks.md#set-up-logs). Without the logs, it only prefetches shards.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "training/block_builder.h"
#include "worker/loaded_graph.h"
#include "worker/shard_loader.h"

namespace halograph {

// The references must outlive it.
class BlockPreloader {
 public:
  BlockPreloader(const WorkerEnvironment& environment, ShardLoader& shard_loader, Duration timeout,
                 std::function<void()> notify_change)
      : environment_(environment),
        shard_loader_(shard_loader),
        timeout_(timeout),
        notify_change_(std::move(notify_change)) {}

  // These two are thread-safe, and do not block. The first returns whether update_preload has to follow.
  bool apply_directive(const proto::Directive& directive);
  void fill_heartbeat(proto::Heartbeat& heartbeat) const;

  // The others are for the training thread. `graph` is that of the worker's run, or null on a spare. Its
  // store must not be emptied or destroyed before release_member_graph or take_blocks.
  void update_preload(LoadedGraph* graph);
  void release_member_graph();
  // Adds what has been loaded for `assignment` to `graph`, which may be null. Returns the number of blocks.
  size_t take_blocks(const proto::Assignment& assignment, std::unique_ptr<LoadedGraph>& graph);

 private:
  using SharedAssignment = std::shared_ptr<const proto::Assignment>;

  void start_builder(LoadedGraph* member_graph);
  BlockInputs read_inputs(LoadedGraph& graph, const std::vector<BlockId>& blocks,
                          const std::atomic<bool>& is_cancelled);
  void cancel_preload();
  void report_preparation();

  const WorkerEnvironment& environment_;
  ShardLoader& shard_loader_;
  const Duration timeout_;
  const std::function<void()> notify_change_;

  mutable std::mutex mutex_;
  SharedAssignment upcoming_assignment_;
  SharedAssignment prepared_assignment_;

  SharedAssignment started_assignment_;
  std::unique_ptr<LoadedGraph> spare_graph_;
  std::unique_ptr<BlockBuilder> builder_;
};

}  // namespace halograph
