// The files of a dataset's series. docs/reference/dataset-format.md specifies them.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/series.h"

namespace halograph {

// Auxiliary files.
constexpr const char* kSensorNodesFileName = "sensor_nodes.bin";
constexpr const char* kChunkKeysFileName = "series_keys.bin";

constexpr int64_t kMaxTimeCount = int64_t{1} << 28;
constexpr uint32_t kMaxChannelCount = 256;
constexpr uint32_t kMaxChunkStepCount = 4096;
constexpr size_t kMaxSeriesFileCount = 8192;

// How the time steps are stored. A file is a sequence of chunks, and a chunk has one block for each shard
// with sensors.
struct SeriesStorage {
  // The time steps of each chunk, except that the last one of a file may have fewer.
  uint32_t chunk_step_count = 1;
  std::vector<int64_t> file_step_counts;
  // The words between a node's input row and its features in nodes.bin.
  uint32_t unused_node_word_count = 0;
};

// Each block ends with compute_block_hash.
constexpr uint64_t kBlockHashBytes = sizeof(uint64_t);

uint64_t compute_block_hash(std::span<const char> readings, uint64_t chunk_key, ShardId shard);

std::string format_series_file_name(size_t index);

uint64_t count_chunks(const SeriesStorage& storage);

// Whether `storage` is within the limits and holds the time steps of `series`.
bool is_valid_storage(const SeriesStorage& storage, const SeriesInfo& series);

void to_json(nlohmann::json& object, const SeriesStorage& storage);
void from_json(const nlohmann::json& object, SeriesStorage& storage);

nlohmann::json format_series_info(const SeriesInfo& series);

// Throws kCorruption for a value out of range.
SeriesInfo parse_series_info(const nlohmann::json& object);

}  // namespace halograph
