// Writes the files of a series, one chunk at a time.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "common/files.h"
#include "dataset/format.h"

namespace halograph {

// The sensors in the order of their blocks.
struct SensorLayout {
  // `global_ids` is by input row.
  SensorLayout(std::span<const InputNodeId> sensor_nodes, std::span<const GlobalNodeId> global_ids,
               std::span<const GlobalNodeId> shard_offsets);

  std::vector<Sensor> sensors;
  std::vector<uint64_t> shard_offsets;  // into `sensors`
};

// Writes the files that describe the sensors, and enters them in `manifest`.
void write_sensor_files(const SensorLayout& layout, std::span<const InputNodeId> sensor_nodes,
                        const std::filesystem::path& directory, DatasetManifest& manifest);

// A function of the size of a time step alone, so that the memory limit does not change a dataset.
uint32_t choose_chunk_step_count(const SeriesInfo& series);

// The memory of a SeriesWriter.
uint64_t estimate_writer_bytes(const SeriesInfo& series, uint32_t chunk_step_count);

// Appends files to the series in `manifest`, whose SeriesInfo already counts their time steps.
class SeriesWriter {
 public:
  // `chunk_keys` are those of the earlier files. The references must outlive the writer.
  SeriesWriter(const SensorLayout& layout, Bytes chunk_keys, const std::filesystem::path& directory,
               DatasetManifest& manifest, ThreadPool& pool);

  // Returns the readings of the step at `time_index` as [Sensor::input_column, channel], for the caller to
  // replace. They and those of any skipped steps are missing. Indices ascend.
  std::span<float> add_step(int64_t time_index);

  // Follows the series' last step.
  void finish_files();

 private:
  void write_chunk();

  const SensorLayout& layout_;
  const std::filesystem::path& directory_;
  DatasetManifest& manifest_;
  SeriesStorage& storage_;
  ThreadPool& pool_;
  size_t channel_count_;
  size_t step_value_count_;
  std::vector<ShardId> block_shards_;
  TimeRange chunk_steps_;
  LargeVector<float> steps_;  // of chunk_steps_
  LargeVector<char> chunk_;
  Bytes chunk_keys_;
  std::optional<File> file_;
  uint64_t file_bytes_ = 0;
};

}  // namespace halograph
