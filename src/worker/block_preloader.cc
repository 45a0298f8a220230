#include "worker/block_preloader.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "dataset/partition/block_map.h"
#include "worker/setup_log_service.h"

namespace halograph {

bool BlockPreloader::apply_directive(const proto::Directive& directive) {
  const proto::Assignment& upcoming = directive.upcoming_assignment();
  const std::lock_guard lock(mutex_);
  if (upcoming.setup_log_addresses().empty()) {
    if (directive.has_upcoming_assignment()) {
      shard_loader_.prefetch_shards(upcoming);
    } else {
      shard_loader_.discard_prefetch();
    }
    // The generation has started, and its run is about to take the blocks.
    const bool is_needed = upcoming_assignment_ && upcoming_assignment_->job_id() == directive.job_id() &&
                           upcoming_assignment_->generation() == directive.generation();
    return !is_needed && std::exchange(upcoming_assignment_, nullptr) != nullptr;
  }
  if (upcoming_assignment_ &&
      google::protobuf::util::MessageDifferencer::Equals(*upcoming_assignment_, upcoming)) {
    return false;
  }
  upcoming_assignment_ = std::make_shared<const proto::Assignment>(upcoming);
  return true;
}

void BlockPreloader::fill_heartbeat(proto::Heartbeat& heartbeat) const {
  shard_loader_.fill_heartbeat(heartbeat);
  const std::lock_guard lock(mutex_);
  if (upcoming_assignment_ && prepared_assignment_ == upcoming_assignment_) {
    heartbeat.set_prepared_job_id(upcoming_assignment_->job_id());
    heartbeat.set_prepared_generation(upcoming_assignment_->generation());
  }
}

void BlockPreloader::update_preload(LoadedGraph* graph) {
  std::unique_lock lock(mutex_);
  SharedAssignment upcoming = upcoming_assignment_;
  lock.unlock();
  if (upcoming == started_assignment_) {
    return;
  }
  const bool has_spare_graph = spare_graph_ != nullptr;
  cancel_preload();
  if (has_spare_graph) {
    environment_.release_freed_pages();
  }
  started_assignment_ = std::move(upcoming);
  try {
    if (started_assignment_) {
      start_builder(graph);
    }
  } catch (const std::exception& error) {
    // The run itself reports an invalid assignment.
    spdlog::warn("job {}: cannot load blocks in advance: {}", started_assignment_->job_id(), error.what());
    report_preparation();
  }
}

void BlockPreloader::start_builder(LoadedGraph* member_graph) {
  const proto::Assignment& upcoming = *started_assignment_;
  if (member_graph == nullptr) {
    spare_graph_ = std::make_unique<LoadedGraph>(upcoming);
  }
  LoadedGraph& graph = spare_graph_ ? *spare_graph_ : *member_graph;
  const std::vector<BlockId> blocks = graph.store.list_missing_blocks(
      get_partition_blocks(get_partition_map(upcoming), upcoming.partition()));
  if (blocks.empty()) {
    report_preparation();
  } else if (!graph.can_run_assignment(upcoming) || !graph.store.has_logs()) {
    shard_loader_.prefetch_shards(upcoming);
  } else {
    builder_ = std::make_unique<BlockBuilder>(
        environment_.runtime, graph.store, blocks,
        [this, &graph, blocks](const std::atomic<bool>& is_cancelled) {
          return read_inputs(graph, blocks, is_cancelled);
        },
        [this] { report_preparation(); });
  }
}

BlockInputs BlockPreloader::read_inputs(LoadedGraph& graph, const std::vector<BlockId>& blocks,
                                        const std::atomic<bool>& is_cancelled) {
  const proto::Assignment& upcoming = *started_assignment_;
  // The shards come first, so that they are cached even if no log arrives.
  LoadedShards shards = shard_loader_.load_shards(
      upcoming, blocks, spare_graph_ ? graph.pool.get_thread_count() : 1, is_cancelled);
  if (spare_graph_) {
    graph.dataset = std::move(shards.dataset);
    graph.store.set_inputs(make_trainer_spec(graph.config, graph.dataset, graph.recomputes_activations),
                           graph.dataset, graph.partition_map, graph.pool);
  } else {
    // A worker that is shutting down cannot wait for idle time.
    environment_.make_background_thread(/*has_low_priority=*/false);
  }
  return {std::move(shards.block_shards), fetch_setup_logs(environment_.network, environment_.runtime,
                                                           upcoming, blocks, timeout_, is_cancelled)};
}

void BlockPreloader::report_preparation() {
  {
    const std::lock_guard lock(mutex_);
    prepared_assignment_ = started_assignment_;
  }
  notify_change_();
}

void BlockPreloader::cancel_preload() {
  builder_.reset();
  spare_graph_.reset();
  started_assignment_.reset();
  const std::lock_guard lock(mutex_);
  prepared_assignment_.reset();
}

void BlockPreloader::release_member_graph() {
  if (!spare_graph_) {
    cancel_preload();
  }
}

size_t BlockPreloader::take_blocks(const proto::Assignment& assignment, std::unique_ptr<LoadedGraph>& graph) {
  size_t block_count = 0;
  if (builder_ && started_assignment_->job_id() == assignment.job_id()) {
    LoadedBlocks blocks = builder_->take_blocks();
    block_count = blocks.size();
    if (spare_graph_ && !graph) {
      graph = std::move(spare_graph_);
    }
    if (!spare_graph_) {
      graph->store.add_blocks(std::move(blocks));
    }
  }
  cancel_preload();
  const std::lock_guard lock(mutex_);
  if (upcoming_assignment_ && upcoming_assignment_->job_id() == assignment.job_id() &&
      upcoming_assignment_->generation() <= assignment.generation()) {
    upcoming_assignment_.reset();
  }
  return block_count;
}

}  // namespace halograph
