// The IDs of the node, pair or sensor to which each row of the results belongs.
#pragma once

#include <boost/iostreams/device/mapped_file.hpp>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "dataset/dataset.h"
#include "dataset/npy.h"

namespace halograph {

constexpr const char* kPairIndexFileName = "pair_index.npy";
constexpr const char* kSensorIndexFileName = "sensor_index.npy";

// Those of node_ids.txt, pair_index.npy and sensor_index.npy that the results of `dataset` have.
std::vector<std::string> list_id_file_names(const DatasetInfo& dataset);

// Writes and syncs these files.
void write_id_files(const Dataset& dataset, const std::filesystem::path& directory);

// Reads a result of write_id_files. Thread-safe.
class RowIdReader {
 public:
  RowIdReader(const DatasetInfo& dataset, const std::filesystem::path& directory);

  // "node_id", or "source" and "destination". In a typed graph, a column with the node's type precedes each.
  std::vector<std::string> list_column_names() const;

  // Row by row, with one entry per column. Without pairs or sensors, the rows are all nodes.
  std::vector<std::string> read_ids(uint64_t first_row, uint64_t row_count) const;

 private:
  std::vector<std::string> read_node_ids(std::span<const int64_t> nodes) const;
  // Advances `offset` to the next line.
  std::string_view read_line(uint64_t& offset) const;

  GraphSchema schema_;
  // The nodes of each pair or sensor.
  std::optional<NpyReader> row_nodes_;
  uint64_t nodes_per_row_ = 1;
  // Not open if a node's ID is its row.
  boost::iostreams::mapped_file_source lines_;
  // Only pairs and sensors need random access, so for nodes most offsets are left out.
  uint64_t lines_per_offset_ = 4096;
  LargeVector<uint64_t> line_offsets_;
};

}  // namespace halograph
