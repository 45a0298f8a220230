#include "dataset/prepare/series_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "common/arithmetic.h"
#include "dataset/prepare/auxiliary_file_writer.h"

namespace halograph {
namespace {

// A window reads whole chunks, so longer ones waste reads. Shorter ones need more requests and hashes.
constexpr uint64_t kPreferredChunkStepCount = 8;
constexpr uint64_t kPreferredChunkValueCount = uint64_t{1} << 22;
// Below the limits of common file systems and object stores.
constexpr uint64_t kPreferredFileBytes = uint64_t{1} << 40;

}  // namespace

SensorLayout::SensorLayout(std::span<const InputNodeId> sensor_nodes,
                           std::span<const GlobalNodeId> global_ids,
                           std::span<const GlobalNodeId> node_shard_offsets) {
  sensors.reserve(sensor_nodes.size());
  for (const InputNodeId node : sensor_nodes) {
    sensors.push_back({node, static_cast<uint32_t>(sensors.size())});
  }
  const auto get_global_id = [&](const Sensor& sensor) { return global_ids[sensor.node]; };
  std::ranges::sort(sensors, {}, get_global_id);
  for (const GlobalNodeId first_node : node_shard_offsets) {
    shard_offsets.push_back(std::ranges::lower_bound(sensors, first_node, {}, get_global_id) -
                            sensors.begin());
  }
}

void write_sensor_files(const SensorLayout& layout, std::span<const InputNodeId> sensor_nodes,
                        const std::filesystem::path& directory, DatasetManifest& manifest) {
  std::vector<RowBlock> blocks;
  for (size_t shard = 0; shard + 1 < layout.shard_offsets.size(); ++shard) {
    const uint64_t count = layout.shard_offsets[shard + 1] - layout.shard_offsets[shard];
    blocks.push_back({count, compute_hash(view_bytes(
                                 std::span(layout.sensors).subspan(layout.shard_offsets[shard], count)))});
  }
  File(directory / kSensorFile.rows, O_WRONLY | O_CREAT | O_EXCL).write_at(0, view_bytes(layout.sensors));
  AuxiliaryFileWriter(directory, kSensorFile.blocks, manifest).finish_file(view_bytes(blocks));
  AuxiliaryFileWriter(directory, kSensorNodesFileName, manifest).finish_file(view_bytes(sensor_nodes));
}

uint32_t choose_chunk_step_count(const SeriesInfo& series) {
  return std::clamp<uint64_t>(kPreferredChunkValueCount / series.sensor_count / series.channel_count, 1,
                              kPreferredChunkStepCount);
}

uint64_t estimate_writer_bytes(const SeriesInfo& series, uint32_t chunk_step_count) {
  return uint64_t{series.sensor_count} *
         (sizeof(Sensor) + uint64_t{2} * chunk_step_count * series.channel_count * sizeof(float));
}

SeriesWriter::SeriesWriter(const SensorLayout& layout, Bytes chunk_keys,
                           const std::filesystem::path& directory, DatasetManifest& manifest,
                           ThreadPool& pool)
    : layout_(layout),
      directory_(directory),
      manifest_(manifest),
      storage_(manifest.series_storage),
      pool_(pool),
      channel_count_(manifest.info.series->channel_count),
      step_value_count_(layout.sensors.size() * channel_count_),
      steps_(storage_.chunk_step_count * step_value_count_),
      chunk_keys_(std::move(chunk_keys)) {
  for (ShardId shard = 0; shard + 1 < layout.shard_offsets.size(); ++shard) {
    if (layout.shard_offsets[shard + 1] > layout.shard_offsets[shard]) {
      block_shards_.push_back(shard);
    }
  }
  chunk_steps_.begin = chunk_steps_.end =
      std::reduce(storage_.file_step_counts.begin(), storage_.file_step_counts.end());
}

std::span<float> SeriesWriter::add_step(int64_t time_index) {
  check_invariant(time_index >= chunk_steps_.end, "the time steps ascend");
  std::span<float> step;
  for (; chunk_steps_.end <= time_index; ++chunk_steps_.end) {
    if (chunk_steps_.get_step_count() == storage_.chunk_step_count) {
      write_chunk();
    }
    step = std::span(steps_).subspan(chunk_steps_.get_step_count() * step_value_count_, step_value_count_);
    std::ranges::fill(step, NAN);
  }
  return step;
}

void SeriesWriter::write_chunk() {
  const size_t step_count = chunk_steps_.get_step_count();
  const size_t sensor_bytes = step_count * channel_count_ * sizeof(float);
  chunk_.resize(layout_.sensors.size() * sensor_bytes + block_shards_.size() * kBlockHashBytes);
  // Calls visit_block(shard, its readings in chunk_) for every block.
  const auto visit_blocks = [&](const auto& visit_block) {
    constexpr size_t kBytesPerTask = size_t{256} << 10;
    const size_t task_count =
        std::min(divide_rounding_up(chunk_.size(), kBytesPerTask), block_shards_.size());
    pool_.run_tasks(task_count, [&](size_t task, int /*thread_index*/) {
      const size_t end = (task + 1) * block_shards_.size() / task_count;
      for (size_t block = task * block_shards_.size() / task_count; block < end; ++block) {
        const ShardId shard = block_shards_[block];
        const uint64_t first_sensor = layout_.shard_offsets[shard];
        visit_block(shard, std::span(chunk_).subspan(
                               first_sensor * sensor_bytes + block * kBlockHashBytes,
                               (layout_.shard_offsets[shard + 1] - first_sensor) * sensor_bytes));
      }
    });
  };
  visit_blocks([&](ShardId shard, std::span<char> readings) {
    char* output = readings.data();
    for (uint64_t sensor = layout_.shard_offsets[shard]; sensor < layout_.shard_offsets[shard + 1];
         ++sensor) {
      const float* channels = &steps_[layout_.sensors[sensor].input_column * channel_count_];
      for (size_t step = 0; step < step_count; ++step) {
        for (size_t channel = 0; channel < channel_count_; ++channel, output += sizeof(float)) {
          std::memcpy(output, &channels[step * step_value_count_ + channel], sizeof(float));
        }
      }
    }
    std::memset(output, 0, kBlockHashBytes);
  });
  const uint64_t key = compute_hash(view_bytes(chunk_), chunk_steps_.begin);
  visit_blocks([&](ShardId shard, std::span<char> readings) {
    const uint64_t hash = compute_block_hash(readings, key, shard);
    std::memcpy(readings.data() + readings.size(), &hash, kBlockHashBytes);
  });

  if (!file_ || file_bytes_ >= kPreferredFileBytes) {
    if (storage_.file_step_counts.size() == kMaxSeriesFileCount) {
      throw_error(ErrorCode::kResourceExhausted,
                  "the series would be in more than {} files; pass all its readings with --series",
                  kMaxSeriesFileCount);
    }
    file_.emplace(directory_ / format_series_file_name(storage_.file_step_counts.size()),
                  O_WRONLY | O_CREAT | O_EXCL);
    storage_.file_step_counts.push_back(0);
    file_bytes_ = 0;
  }
  file_->write_at(file_bytes_, view_bytes(chunk_));
  file_bytes_ += chunk_.size();
  storage_.file_step_counts.back() += chunk_steps_.get_step_count();
  ByteWriter(chunk_keys_).write_value(key);
  chunk_steps_.begin = chunk_steps_.end;
}

void SeriesWriter::finish_files() {
  check_invariant(chunk_steps_.end == manifest_.info.series->time_count, "every time step is written");
  write_chunk();
  AuxiliaryFileWriter(directory_, kChunkKeysFileName, manifest_).finish_file(chunk_keys_);
}

}  // namespace halograph
