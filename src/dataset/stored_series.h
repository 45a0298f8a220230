// Reads the blocks of a dataset's series.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "dataset/byte_source.h"
#include "dataset/format.h"

namespace halograph {

// What a reader needs of its dataset. The references must outlive the reader.
struct SeriesAccess {
  const std::string& location;
  const DatasetManifest& manifest;
  const ByteSource& source;
  // Reads from `source`.
  std::function<void(const RangeRequest& request)> read_range;
  std::span<const uint64_t> shard_sensor_counts;
  Bytes chunk_keys;  // the contents of kChunkKeysFileName
};

// `sensors` are those of `shards`. A read verifies each block, and throws kCorruption on a mismatch.
std::unique_ptr<SeriesReader> open_stored_series(SeriesAccess access, std::span<const ShardId> shards,
                                                 std::vector<Sensor> sensors);

// The size of a chunk with `step_count` time steps, or of a file with that many.
uint64_t compute_series_bytes(const DatasetManifest& manifest, std::span<const uint64_t> shard_sensor_counts,
                              int64_t step_count);

}  // namespace halograph
