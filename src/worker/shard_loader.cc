#include "worker/shard_loader.h"

#include <algorithm>

#include "common/scope_exit.h"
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
      prefetch_condition_(environment.runtime.make_condition_variable()),
      executor_(environment.runtime),
      loop_(environment.runtime, "prefetch") {}

LoadedShards ShardLoader::load_shards(const proto::Assignment& assignment, int thread_count) {
  if (is_http_url(assignment.dataset_location())) {
    return take_or_read_shards(assignment, thread_count);  // Each request has its own timeout.
  }
  executor_.throw_if_overdue();
  const auto shards = std::make_shared<LoadedShards>();
  executor_.run_operation(
      "read dataset " + assignment.dataset_location(), read_timeout_,
      [=, this] { *shards = take_or_read_shards(assignment, thread_count); }, &read_block_count_);
  return std::move(*shards);
}

LoadedShards ShardLoader::take_or_read_shards(const proto::Assignment& assignment, int thread_count) {
  {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Prefetch> prefetch = std::exchange(prefetch_, nullptr);
    if (prefetch && has_same_shards(prefetch->assignment, assignment)) {
      // A second read would share the link or the disk with the first.
      prefetch_condition_->wait_until(lock, kNoDeadline, [&] { return !prefetch->is_reading; });
      if (prefetch->shards) {
        return std::move(*prefetch->shards);
      }
    }
  }
  return read_shards(assignment, thread_count);
}

LoadedShards ShardLoader::read_shards(const proto::Assignment& assignment, int thread_count) {
  ThreadPool pool(thread_count);
  const PartitionMap map = get_partition_map(assignment);
  try {
    const std::unique_ptr<Dataset> dataset = environment_.open_dataset(
        assignment.dataset_location(),
        {.cache_directory = cache_directory_,
         .expected_checksum = assignment.dataset_checksum(),
         .read_block_count = &read_block_count_,
         .roots = {assignment.dataset_roots().begin(), assignment.dataset_roots().end()}});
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
  prefetch->is_reading = true;
  lock.unlock();
  std::optional<LoadedShards> shards;
  const ScopeExit publish_shards([&] {
    lock.lock();
    prefetch->shards = std::move(shards);
    prefetch->is_reading = false;
    lock.unlock();
    prefetch_condition_->notify_all();
    notify_change_();
  });
  shards = read_shards(prefetch->assignment, /*thread_count=*/1);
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
