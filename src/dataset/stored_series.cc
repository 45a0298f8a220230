#include "dataset/stored_series.h"

#include <algorithm>
#include <cstring>

#include "common/arithmetic.h"
#include "common/blocking_tasks.h"
#include "common/error.h"

namespace halograph {
namespace {

struct Block {
  ShardId shard = 0;
  uint32_t sensor_count = 0;
};

// Blocks that are adjacent in every chunk, and are read together.
struct BlockRun {
  // Those of all shards that precede the run.
  uint64_t preceding_sensor_count = 0;
  uint64_t preceding_block_count = 0;
  uint64_t first_sensor = 0;  // among the reader's
  uint64_t sensor_count = 0;
  std::vector<Block> blocks;
};

struct Chunk {
  size_t file_index = 0;
  uint64_t offset = 0;
  TimeRange steps;
  uint64_t key = 0;
};

class StoredSeries final : public SeriesReader {
 public:
  StoredSeries(SeriesAccess access, std::span<const ShardId> shards, std::vector<Sensor> sensors)
      : access_(std::move(access)),
        storage_(access_.manifest.series_storage),
        sensors_(std::move(sensors)),
        channel_count_(access_.manifest.info.series->channel_count),
        chunk_bytes_(
            compute_series_bytes(access_.manifest, access_.shard_sensor_counts, storage_.chunk_step_count)),
        buffers_(access_.source.get_min_concurrency()) {
    if (access_.chunk_keys.size() != count_chunks(storage_) * sizeof(uint64_t)) {
      throw_error(ErrorCode::kCorruption, "{}/{} has {} bytes, expected a key for each of {} chunks",
                  access_.location, kChunkKeysFileName, access_.chunk_keys.size(), count_chunks(storage_));
    }
    for (const int64_t step_count : storage_.file_step_counts) {
      file_first_steps_.push_back(file_first_steps_.back() + step_count);
      file_first_chunks_.push_back(file_first_chunks_.back() +
                                   divide_rounding_up(step_count, storage_.chunk_step_count));
    }
    find_runs(shards);
  }

  std::span<const Sensor> get_sensors() const override { return sensors_; }

  void read_readings(TimeRange range, LargeVector<float>& readings) override {
    check_invariant(range.begin >= 0 && range.end <= file_first_steps_.back(),
                    "the series has the time steps");
    readings.resize(sensors_.size() * range.get_step_count() * channel_count_);
    std::vector<Chunk> chunks;
    for (int64_t step = range.begin; step < range.end; step = chunks.back().steps.end) {
      chunks.push_back(find_chunk(step));
    }
    // The chunks of a run follow each other, so that its part of `readings` stays in the cache.
    run_blocking_tasks(runs_.size() * chunks.size(), static_cast<int>(buffers_.size()),
                       [&](size_t task, int thread_index) {
                         const BlockRun& run = runs_[task / chunks.size()];
                         const Chunk& chunk = chunks[task % chunks.size()];
                         read_run(run, chunk, buffers_[thread_index]);
                         copy_readings(run, chunk, buffers_[thread_index].data(), range, readings);
                       });
  }

 private:
  uint64_t get_sensor_bytes(int64_t step_count) const { return step_count * channel_count_ * sizeof(float); }

  void find_runs(std::span<const ShardId> shards) {
    const uint64_t max_sensor_count =
        access_.source.get_preferred_range_bytes() / get_sensor_bytes(storage_.chunk_step_count);
    BlockRun position;
    for (ShardId shard = 0; shard < access_.shard_sensor_counts.size(); ++shard) {
      const uint64_t sensor_count = access_.shard_sensor_counts[shard];
      if (sensor_count == 0) {
        continue;
      }
      if (std::ranges::binary_search(shards, shard)) {
        if (runs_.empty() || runs_.back().sensor_count + sensor_count > max_sensor_count ||
            runs_.back().preceding_block_count + runs_.back().blocks.size() !=
                position.preceding_block_count) {
          runs_.push_back(position);
        }
        runs_.back().blocks.push_back({shard, static_cast<uint32_t>(sensor_count)});
        runs_.back().sensor_count += sensor_count;
        position.first_sensor += sensor_count;
      }
      position.preceding_sensor_count += sensor_count;
      ++position.preceding_block_count;
    }
  }

  Chunk find_chunk(int64_t step) const {
    const size_t file_index =
        std::ranges::upper_bound(file_first_steps_, step) - file_first_steps_.begin() - 1;
    const int64_t index = (step - file_first_steps_[file_index]) / storage_.chunk_step_count;
    const int64_t begin = file_first_steps_[file_index] + index * storage_.chunk_step_count;
    Chunk chunk{file_index,
                index * chunk_bytes_,
                {begin, std::min(begin + storage_.chunk_step_count, file_first_steps_[file_index + 1])}};
    std::memcpy(&chunk.key, &access_.chunk_keys[(file_first_chunks_[file_index] + index) * sizeof(chunk.key)],
                sizeof(chunk.key));
    return chunk;
  }

  void read_run(const BlockRun& run, const Chunk& chunk, LargeVector<char>& buffer) const {
    const uint64_t sensor_bytes = get_sensor_bytes(chunk.steps.get_step_count());
    const std::string file_name = format_series_file_name(chunk.file_index);
    buffer.resize(run.sensor_count * sensor_bytes + run.blocks.size() * kBlockHashBytes);
    const auto verify_blocks = [&] {
      const char* bytes = buffer.data();
      for (const Block& block : run.blocks) {
        const std::span readings(bytes, block.sensor_count * sensor_bytes);
        const uint64_t hash = compute_block_hash(readings, chunk.key, block.shard);
        if (std::memcmp(bytes + readings.size(), &hash, kBlockHashBytes) != 0) {
          throw_error(
              ErrorCode::kCorruption,
              "{}/{} fails its checksum in the block of shard {} at time step {}: the dataset is damaged "
              "or has changed since it was opened",
              access_.location, file_name, block.shard, chunk.steps.begin);
        }
        bytes += readings.size() + kBlockHashBytes;
      }
    };
    access_.read_range({file_name,
                        chunk.offset + run.preceding_sensor_count * sensor_bytes +
                            run.preceding_block_count * kBlockHashBytes,
                        buffer, fmt::format("{:016x}", chunk.key), verify_blocks});
  }

  void copy_readings(const BlockRun& run, const Chunk& chunk, const char* bytes, TimeRange range,
                     std::span<float> readings) const {
    const TimeRange steps = {std::max(range.begin, chunk.steps.begin), std::min(range.end, chunk.steps.end)};
    const uint64_t stored_bytes = get_sensor_bytes(chunk.steps.get_step_count());
    const uint64_t copied_bytes = get_sensor_bytes(steps.get_step_count());
    const uint64_t output_stride = range.get_step_count() * channel_count_;
    uint64_t output_offset = run.first_sensor * output_stride + (steps.begin - range.begin) * channel_count_;
    const uint64_t skipped_bytes = get_sensor_bytes(steps.begin - chunk.steps.begin);
    for (const Block& block : run.blocks) {
      for (uint32_t sensor = 0; sensor < block.sensor_count; ++sensor) {
        std::memcpy(&readings[output_offset], bytes + skipped_bytes, copied_bytes);
        bytes += stored_bytes;
        output_offset += output_stride;
      }
      bytes += kBlockHashBytes;
    }
  }

  SeriesAccess access_;
  const SeriesStorage& storage_;
  std::vector<Sensor> sensors_;
  uint64_t channel_count_;
  uint64_t chunk_bytes_;  // of a full chunk
  std::vector<BlockRun> runs_;
  // By file, and then the totals.
  std::vector<int64_t> file_first_steps_ = {0};
  std::vector<uint64_t> file_first_chunks_ = {0};
  std::vector<LargeVector<char>> buffers_;  // by thread
};

}  // namespace

std::unique_ptr<SeriesReader> open_stored_series(SeriesAccess access, std::span<const ShardId> shards,
                                                 std::vector<Sensor> sensors) {
  return std::make_unique<StoredSeries>(std::move(access), shards, std::move(sensors));
}

uint64_t compute_series_bytes(const DatasetManifest& manifest, std::span<const uint64_t> shard_sensor_counts,
                              int64_t step_count) {
  const SeriesInfo& series = *manifest.info.series;
  const uint64_t block_count = shard_sensor_counts.size() - std::ranges::count(shard_sensor_counts, 0);
  return uint64_t{series.sensor_count} * series.channel_count * step_count * sizeof(float) +
         divide_rounding_up(step_count, manifest.series_storage.chunk_step_count) * block_count *
             kBlockHashBytes;
}

}  // namespace halograph
