#include "worker/shard_loader.h"

#include <algorithm>

#include "dataset/byte_source.h"

namespace halograph {
namespace {

bool has_same_shards(const proto::Assignment& left, const proto::Assignment& right) {
  return left.dataset_checksum() == right.dataset_checksum() &&
         get_partition_shards(get_partition_map(left), left.partition()) ==
             get_partition_shards(get_partition_map(right), right.partition());
}

}  // namespace

PartitionMap get_partition_map(const proto::Assignment& assignment) {
  const proto::PartitionMap& map = assignment.partition_map();
  const auto is_in_range = [&](PartitionId partition) { return partition < map.partition_count(); };
  if (!is_in_range(assignment.partition()) || !std::ranges::all_of(map.shard_partitions(), is_in_range)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the assignment of partition {} names a partition outside partition_count={}",
                assignment.partition(), map.partition_count());
  }
  return {map.partition_count(), {map.shard_partitions().begin(), map.shard_partitions().end()}};
}

ShardLoader::ShardLoader(const WorkerEnvironment& environment, std::filesystem::path cache_directory,
                         Duration read_timeout, std::function<void()> notify_change)
    : environment_(environment),
      cache_directory_(std::move(cache_directory)),
      read_timeout_(read_timeout),
      notify_change_(std::move(notify_change)),
      executor_(environment.runtime),
      loop_(environment.runtime, "prefetch") {}

LoadedShards ShardLoader::load_shards(const proto::Assignment& assignment, int thread_count) {
  {
    const std::lock_guard lock(mutex_);
    const std::shared_ptr<Prefetch> prefetch = std::exchange(prefetch_, nullptr);
    if (prefetch && prefetch->shards && has_same_shards(prefetch->assignment, assignment)) {
      return std::move(*prefetch->shards);
    }
  }
  if (is_http_url(assignment.dataset_location())) {
    return read_shards(assignment, thread_count);  // Each request has its own timeout.
  }
  executor_.throw_if_overdue();
  const auto shards = std::make_shared<LoadedShards>();
  executor_.run_operation(
      "read dataset " + assignment.dataset_location(), read_timeout_,
      [=, this] { *shards = read_shards(assignment, thread_count); }, &read_block_count_);
  return std::move(*shards);
}

LoadedShards ShardLoader::read_shards(const proto::Assignment& assignment, int thread_count) {
  ThreadPool pool(thread_count);
  const PartitionMap map = get_partition_map(assignment);
  try {
    const std::unique_ptr<Dataset> dataset = environment_.open_dataset(
        assignment.dataset_location(), {.cache_directory = cache_directory_,
                                        .expected_checksum = assignment.dataset_checksum(),
                                        .read_block_count = &read_block_count_});
    const DatasetInfo& info = dataset->get_info();
    if (map.shard_partitions.size() + 1 != info.shard_offsets.size()) {
      throw_error(ErrorCode::kConflict, "dataset {} has {} shards, but the job's partition map has {}",
                  assignment.dataset_location(), info.shard_offsets.size() - 1, map.shard_partitions.size());
    }
    return {info, dataset->read_shards(get_partition_shards(map, assignment.partition()), pool)};
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kCorruption || error.get_code() == ErrorCode::kConflict) {
      throw DamagedDatasetError(error.what());
    }
    throw;
  }
}

void ShardLoader::prefetch_shards(const proto::Assignment& upcoming) {
  std::unique_lock lock(mutex_);
  if (prefetch_ && prefetch_->assignment.job_id() == upcoming.job_id() &&
      prefetch_->assignment.generation() == upcoming.generation() &&
      has_same_shards(prefetch_->assignment, upcoming)) {
    return;
  }
  prefetch_ = std::make_shared<Prefetch>(Prefetch{upcoming});
  // Most workers never prefetch, and a host may run a thousand, so the thread starts on demand.
  const bool is_first_prefetch = !std::exchange(is_loop_started_, true);
  lock.unlock();
  if (is_first_prefetch) {
    loop_.start_loop([this] { return run_prefetch(); });
  }
  loop_.wake_loop();
}

void ShardLoader::discard_prefetch() {
  const std::lock_guard lock(mutex_);
  prefetch_.reset();
}

Instant ShardLoader::run_prefetch() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Prefetch> prefetch = prefetch_;
  if (!prefetch || std::exchange(prefetch->is_attempted, true)) {
    return kNoDeadline;
  }
  lock.unlock();
  LoadedShards shards = read_shards(prefetch->assignment, /*thread_count=*/1);
  lock.lock();
  prefetch->shards = std::move(shards);
  lock.unlock();
  notify_change_();
  return kNoDeadline;
}

void ShardLoader::fill_heartbeat(proto::Heartbeat& heartbeat) const {
  const std::lock_guard lock(mutex_);
  if (prefetch_ && prefetch_->shards) {
    heartbeat.set_prepared_job_id(prefetch_->assignment.job_id());
    heartbeat.set_prepared_generation(prefetch_->assignment.generation());
  }
}

}  // namespace halograph
