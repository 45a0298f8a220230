#include "worker/series_loader.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "dataset/byte_source.h"
#include "training/forecast_estimate.h"
#include "worker/shard_loader.h"

namespace halograph {
namespace {

constexpr Duration kSeriesAbortPollInterval = std::chrono::milliseconds(100);

[[noreturn]] void throw_read_error(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kCorruption) {
      throw DamagedDatasetError(error.what());
    }
    throw Error(ErrorCode::kUnavailable, error.what());
  }
}

}  // namespace

// What the readers of one partition share.
struct SeriesLoader::OpenDataset {
  std::string location;
  std::atomic<uint64_t> block_count = 0;
  std::unique_ptr<Dataset> dataset;
};

struct SeriesLoader::FinishedRead {
  LargeVector<float> readings;
  std::exception_ptr exception;
};

struct SeriesLoader::ReadQueue {
  // The first announced ranges, which are read or being read.
  auto list_due_ranges() const {
    const uint64_t step_bytes =
        reader->get_sensors().size() * source->dataset->get_info().series->channel_count * sizeof(float);
    return std::views::take(
        announced_ranges, announced_ranges.empty()
                              ? 0
                              : count_prefetched_windows(step_bytes * announced_ranges[0].get_step_count()));
  }

  void drop_unexpected_reads() {
    std::erase_if(finished_reads,
                  [&](const auto& entry) { return std::ranges::count(list_due_ranges(), entry.first) == 0; });
  }

  std::optional<TimeRange> find_unread_range() const {
    for (const TimeRange range : list_due_ranges()) {
      if (!finished_reads.contains(range)) {
        return range;
      }
    }
    return std::nullopt;
  }

  void run_reads() {
    std::unique_lock lock(mutex);
    std::optional<TimeRange> range;
    while (condition->wait_until(lock, kNoDeadline, [&] {
      return is_closed || (range = find_unread_range());
    }) && !is_closed) {
      FinishedRead read{std::move(spare_buffer)};
      lock.unlock();
      try {
        reader->read_readings(range.value(), read.readings);
      } catch (...) {
        read.exception = std::current_exception();
      }
      lock.lock();
      finished_reads[range.value()] = std::move(read);
      drop_unexpected_reads();
      condition->notify_all();
    }
    finished_reads.clear();
    spare_buffer = LargeVector<float>();
    reader.reset();
    source.reset();
    is_finished = true;
  }

  void close_queue() {
    const std::lock_guard lock(mutex);
    is_closed = true;
    condition->notify_all();
  }

  std::shared_ptr<OpenDataset> source;
  std::unique_ptr<SeriesReader> reader;
  std::unique_ptr<ConditionVariable> condition;
  std::atomic<bool> is_finished = false;
  std::mutex mutex;  // guards the rest
  std::deque<TimeRange> announced_ranges;
  std::map<TimeRange, FinishedRead> finished_reads;
  LargeVector<float> spare_buffer;
  bool is_closed = false;
};

class SeriesLoader::Reader final : public SeriesReader {
 public:
  Reader(SeriesLoader& loader, std::shared_ptr<ReadQueue> queue)
      : loader_(loader), queue_(std::move(queue)) {}
  ~Reader() override { queue_->close_queue(); }

  std::span<const Sensor> get_sensors() const override { return queue_->reader->get_sensors(); }

  void announce_reads(std::span<const TimeRange> ranges) override {
    const std::lock_guard lock(queue_->mutex);
    queue_->announced_ranges.assign(ranges.begin(), ranges.end());
    queue_->drop_unexpected_reads();
    // The cause of an earlier failure may have ended.
    std::erase_if(queue_->finished_reads,
                  [](const auto& entry) { return entry.second.exception != nullptr; });
    queue_->condition->notify_all();
  }

  void read_readings(TimeRange range, LargeVector<float>& readings) override {
    ReadQueue& queue = *queue_;
    std::unique_lock lock(queue.mutex);
    if (queue.announced_ranges.empty() || queue.announced_ranges.front() != range) {
      queue.announced_ranges.push_front(range);
      queue.condition->notify_all();
    }
    if (!queue.finished_reads.contains(range)) {
      check_invariant(loader_.run_ != nullptr, "a series is read within a run");
      loader_.run_->wait_for_input([&] { wait_for_read(lock, range); });
    }
    FinishedRead read = std::move(queue.finished_reads.extract(range).mapped());
    queue.announced_ranges.pop_front();
    queue.spare_buffer = std::exchange(readings, std::move(read.readings));
    queue.condition->notify_all();
    if (read.exception) {
      throw_read_error(read.exception);
    }
  }

 private:
  void wait_for_read(std::unique_lock<std::mutex>& lock, TimeRange range) const {
    const OpenDataset& source = *queue_->source;
    const Duration timeout = is_http_url(source.location) ? loader_.download_timeout_ : loader_.read_timeout_;
    uint64_t seen_block_count = source.block_count;
    // It is counted in intervals, so a pause of this process uses up only one of them.
    Duration blocked_time{};
    while (!queue_->condition->wait_until(lock,
                                          loader_.environment_.runtime.get_time() + kSeriesAbortPollInterval,
                                          [&] { return queue_->finished_reads.contains(range); })) {
      loader_.run_->throw_if_aborted();
      const uint64_t block_count = source.block_count;
      blocked_time = std::exchange(seen_block_count, block_count) == block_count
                         ? blocked_time + kSeriesAbortPollInterval
                         : Duration{};
      if (blocked_time >= timeout) {
        throw_error(ErrorCode::kUnavailable, "read the series of dataset {}: blocked for more than {:.3g} s",
                    source.location, convert_to_seconds(timeout));
      }
    }
  }

  SeriesLoader& loader_;
  std::shared_ptr<ReadQueue> queue_;
};

SeriesLoader::~SeriesLoader() {
  for (const ReadThread& entry : threads_) {
    entry.queue->close_queue();
  }
}

void SeriesLoader::open_readers(const std::string& location, DatasetOptions options,
                                std::span<ShardData> blocks) {
  const auto source = std::make_shared<OpenDataset>(location);
  options.read_block_count = &source->block_count;
  options.is_cancelled = nullptr;
  source->dataset = environment_.open_dataset(location, options);
  for (ShardData& block : blocks) {
    const auto queue = std::make_shared<ReadQueue>(source, source->dataset->open_series(block.shards),
                                                   environment_.runtime.make_condition_variable());
    block.series = std::make_shared<Reader>(*this, queue);
    ReadThread started{queue, environment_.runtime.start_thread("series", [queue] { queue->run_reads(); })};
    std::vector<ReadThread> finished_threads;  // joined after the lock is released
    const std::lock_guard lock(mutex_);
    for (ReadThread& entry : std::exchange(threads_, {})) {
      (entry.queue->is_finished ? finished_threads : threads_).push_back(std::move(entry));
    }
    threads_.push_back(std::move(started));
  }
}

}  // namespace halograph
