#include "worker/shard_loader.h"

#include "training/job_map.h"

#include <algorithm>

#include "common/scope_exit.h"
#include "dataset/byte_source.h"

namespace halograph {
namespace {

constexpr Duration kAbortPollInterval = std::chrono::milliseconds(100);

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
  return decode_partition_map(map);
}

ShardLoader::ShardLoader(const WorkerEnvironment& environment, std::filesystem::path cache_directory,
                         Duration read_timeout, std::function<void()> notify_change,
                         Duration download_timeout)
    : environment_(environment),
      cache_directory_(std::move(cache_directory)),
      read_timeout_(read_timeout),
      download_timeout_(download_timeout),
      notify_change_(std::move(notify_change)),
      series_loader_(environment, read_timeout, download_timeout),
      finish_condition_(environment.runtime.make_condition_variable()) {}

ShardLoader::~ShardLoader() {
  for (const ReadThread& entry : threads_) {
    entry.read->is_cancelled = true;
  }
}

LoadedShards ShardLoader::load_shards(const proto::Assignment& assignment, std::vector<BlockId> blocks,
                                      int thread_count, const std::function<void()>& throw_if_aborted) {
  // A second read would share the link or the disk with the first, or block a further thread.
  for (const std::shared_ptr<Read>& earlier : list_unfinished_reads(assignment.dataset_location())) {
    wait_for_read(*earlier, throw_if_aborted);
  }
  const std::shared_ptr<Read> read = start_read(assignment, thread_count, std::move(blocks));
  const ScopeExit end_read([&] { cancel_read(read); });
  wait_for_read(*read, throw_if_aborted);
  const std::lock_guard lock(mutex_);
  if (!read->shards) {
    std::rethrow_exception(read->exception);
  }
  return std::move(*read->shards);
}

std::shared_ptr<ShardLoader::Read> ShardLoader::start_read(const proto::Assignment& assignment,
                                                           int thread_count,
                                                           std::vector<BlockId> kept_blocks) {
  auto read = std::make_shared<Read>(assignment, std::move(kept_blocks));
  std::unique_ptr<Thread> thread = environment_.runtime.start_thread(
      "dataset", [this, read, thread_count] { run_read(*read, thread_count); });
  std::vector<ReadThread> finished_threads;  // joined after the lock is released
  const std::lock_guard lock(mutex_);
  for (ReadThread& entry : std::exchange(threads_, {})) {
    (entry.read->is_finished ? finished_threads : threads_).push_back(std::move(entry));
  }
  threads_.push_back({read, std::move(thread)});
  return read;
}

void ShardLoader::run_read(Read& read, int thread_count) {
  std::optional<LoadedShards> shards;
  std::exception_ptr exception;
  try {
    shards = read_shards(read, thread_count);
  } catch (...) {
    exception = std::current_exception();
  }
  std::unique_lock lock(mutex_);
  if (!read.is_cancelled) {
    read.shards = std::move(shards);
  }
  read.exception = std::move(exception);
  read.is_finished = true;
  lock.unlock();
  finish_condition_->notify_all();
  notify_change_();
}

LoadedShards ShardLoader::read_shards(Read& read, int thread_count) {
  const proto::Assignment& assignment = read.assignment;
  ThreadPool pool(thread_count);
  const PartitionMap map = get_partition_map(assignment);
  try {
    const DatasetOptions options = {
        .cache_directory = cache_directory_,
        .expected_checksum = assignment.dataset_checksum(),
        .read_block_count = &read.block_count,
        .roots = {assignment.dataset_roots().begin(), assignment.dataset_roots().end()},
        .is_cancelled = &read.is_cancelled};
    const std::unique_ptr<Dataset> dataset =
        environment_.open_dataset(assignment.dataset_location(), options);
    const DatasetInfo& info = dataset->get_info();
    if (map.shard_partitions.size() + 1 != info.shard_offsets.size()) {
      throw_error(ErrorCode::kConflict, "dataset {} has {} shards, but the job's partition map has {}",
                  assignment.dataset_location(), info.shard_offsets.size() - 1, map.shard_partitions.size());
    }
    if (!read.kept_blocks.empty()) {
      const PartitionMap block_map = get_block_map(map);
      std::vector<ShardData> blocks;
      blocks.reserve(read.kept_blocks.size());
      for (const BlockId block : read.kept_blocks) {
        blocks.push_back(dataset->read_shards(get_partition_shards(block_map, block), pool));
      }
      if (info.series) {
        series_loader_.open_readers(assignment.dataset_location(), options, blocks);
      }
      return {info, std::move(blocks)};
    }
    dataset->prefetch_shards(get_partition_shards(map, assignment.partition()), pool);
    return {};
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kConflict && assignment.is_dataset_version_assumed()) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}; the machines have different versions of it, so update every copy and submit the job "
                  "again, or select a version with dataset_checksum",
                  error.what());
    }
    if (error.get_code() == ErrorCode::kCorruption || error.get_code() == ErrorCode::kConflict) {
      throw DamagedDatasetError(error.what());
    }
    // The leader has read this dataset, so the cause may be this machine's copy, proxy or certificates.
    throw Error(ErrorCode::kUnavailable, error.what());
  }
}

void ShardLoader::wait_for_read(Read& read, const std::function<void()>& throw_if_aborted) {
  const std::string& location = read.assignment.dataset_location();
  uint64_t seen_block_count = read.block_count;
  // It is counted in intervals, so a pause of this process uses up only one of them.
  Duration blocked_time{};
  while (true) {
    throw_if_aborted();
    std::unique_lock lock(mutex_);
    if (finish_condition_->wait_until(lock, environment_.runtime.get_time() + kAbortPollInterval,
                                      [&] { return read.is_finished; })) {
      return;
    }
    const uint64_t block_count = read.block_count;
    blocked_time = std::exchange(seen_block_count, block_count) == block_count
                       ? blocked_time + kAbortPollInterval
                       : Duration{};
    if (is_http_url(location) && blocked_time >= download_timeout_) {
      throw_error(ErrorCode::kUnavailable, "download dataset {}: no block was completed in {:g} s", location,
                  convert_to_seconds(std::exchange(download_timeout_, 2 * download_timeout_)));
    }
    read.is_overdue |= blocked_time >= read_timeout_ && !is_http_url(location);
    if (read.is_overdue) {
      throw_error(ErrorCode::kUnavailable, "read dataset {}: blocked for more than {:.3g} s", location,
                  convert_to_seconds(read_timeout_));
    }
  }
}

void ShardLoader::cancel_read(const std::shared_ptr<Read>& read) {
  if (read) {
    const std::lock_guard lock(mutex_);
    read->is_cancelled = true;
    read->shards.reset();
  }
}

std::vector<std::shared_ptr<ShardLoader::Read>> ShardLoader::list_unfinished_reads(
    const std::string& location) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Read>> reads;
  for (const ReadThread& entry : threads_) {
    if (!entry.read->is_finished && entry.read->assignment.dataset_location() == location) {
      reads.push_back(entry.read);
    }
  }
  return reads;
}

void ShardLoader::prefetch_shards(const proto::Assignment& upcoming) {
  if (const std::lock_guard lock(mutex_); prefetch_ && prefetch_->assignment.job_id() == upcoming.job_id() &&
                                          prefetch_->assignment.generation() == upcoming.generation() &&
                                          has_same_shards(prefetch_->assignment, upcoming)) {
    return;
  }
  discard_prefetch();
  // A prefetch only saves time, so it does not add to the threads that a blocked dataset holds.
  if (list_unfinished_reads(upcoming.dataset_location()).size() <= 1) {
    std::shared_ptr<Read> read = start_read(upcoming, /*thread_count=*/1, /*kept_blocks=*/{});
    const std::lock_guard lock(mutex_);
    prefetch_ = std::move(read);
  }
}

void ShardLoader::discard_prefetch() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Read> read = std::exchange(prefetch_, nullptr);
  lock.unlock();
  cancel_read(read);
}

void ShardLoader::fill_heartbeat(proto::Heartbeat& heartbeat) const {
  const std::lock_guard lock(mutex_);
  if (prefetch_ && prefetch_->shards) {
    heartbeat.set_prepared_job_id(prefetch_->assignment.job_id());
    heartbeat.set_prepared_generation(prefetch_->assignment.generation());
  }
}

}  // namespace halograph
