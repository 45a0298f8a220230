#include "cli/export/row_ids.h"

#include <fcntl.h>

#include <algorithm>
#include <numeric>

#include "cli/interruption.h"
#include "dataset/format.h"

namespace halograph {
namespace {

void copy_auxiliary_file(const Dataset& dataset, const std::string& name, ByteView header,
                         const std::filesystem::path& path) {
  const File file(path, O_WRONLY | O_CREAT | O_TRUNC);
  file.write_at(0, header);
  uint64_t offset = header.size();
  for (uint64_t index = 0;; ++index) {
    throw_if_interrupted();
    const Bytes block = dataset.read_auxiliary_block(name, index);
    if (block.empty()) {
      break;
    }
    file.write_at(offset, block);
    offset += block.size();
  }
  file.sync_to_disk();
}

}  // namespace

std::vector<std::string> list_id_file_names(const DatasetInfo& dataset) {
  std::vector<std::string> names(dataset.has_node_ids ? 1 : 0, kNodeIdsFileName);
  if (dataset.pair_count > 0) {
    names.emplace_back(kPairIndexFileName);
  }
  if (dataset.series) {
    names.emplace_back(kSensorIndexFileName);
  }
  return names;
}

void write_id_files(const Dataset& dataset, const std::filesystem::path& directory) {
  const DatasetInfo& info = dataset.get_info();
  if (info.has_node_ids) {
    copy_auxiliary_file(dataset, kNodeIdsFileName, /*header=*/"", directory / kNodeIdsFileName);
  }
  if (info.pair_count > 0) {
    copy_auxiliary_file(
        dataset, kPairNodesFileName,
        format_npy_header({get_npy_type<int32_t>(), {2, info.pair_count}, /*is_fortran_order=*/true}),
        directory / kPairIndexFileName);
  }
  if (info.series) {
    copy_auxiliary_file(dataset, kSensorNodesFileName,
                        format_npy_header({get_npy_type<int32_t>(), {info.series->sensor_count}}),
                        directory / kSensorIndexFileName);
  }
}

RowIdReader::RowIdReader(const DatasetInfo& dataset, const std::filesystem::path& directory)
    : schema_(dataset.schema) {
  if (dataset.pair_count > 0 || dataset.series) {
    row_nodes_.emplace(directory / (dataset.series ? kSensorIndexFileName : kPairIndexFileName));
    nodes_per_row_ = dataset.series ? 1 : 2;
    lines_per_offset_ = 1;
  }
  if (!dataset.has_node_ids) {
    return;
  }
  lines_.open((directory / kNodeIdsFileName).native());
  line_offsets_.reserve(dataset.node_count / lines_per_offset_ + 1);
  for (uint64_t node = 0, offset = 0; node < dataset.node_count; ++node) {
    if (node % lines_per_offset_ == 0) {
      line_offsets_.push_back(offset);
    }
    read_line(offset);
  }
}

std::vector<std::string> RowIdReader::list_column_names() const {
  if (schema_.is_typed()) {
    return nodes_per_row_ == 2
               ? std::vector<std::string>{"source_type", "source", "destination_type", "destination"}
               : std::vector<std::string>{"node_type", "node_id"};
  }
  return nodes_per_row_ == 2 ? std::vector<std::string>{"source", "destination"}
                             : std::vector<std::string>{"node_id"};
}

std::string_view RowIdReader::read_line(uint64_t& offset) const {
  const std::string_view rest(lines_.data() + offset, lines_.size() - offset);
  const size_t length = rest.find('\n');
  if (length == std::string_view::npos) {
    throw_error(ErrorCode::kCorruption, "{} has fewer lines than the dataset has nodes", kNodeIdsFileName);
  }
  offset += length + 1;
  return rest.substr(0, length);
}

std::vector<std::string> RowIdReader::read_ids(uint64_t first_row, uint64_t row_count) const {
  std::vector<int64_t> nodes(nodes_per_row_ * row_count);
  if (row_nodes_) {
    row_nodes_->read_elements(nodes_per_row_ * first_row, std::span(nodes));
  } else {
    std::iota(nodes.begin(), nodes.end(), first_row);
  }
  std::vector<std::string> ids = read_node_ids(nodes);
  if (!schema_.is_typed()) {
    return ids;
  }
  std::vector<std::string> entries;
  for (size_t index = 0; index < nodes.size(); ++index) {
    entries.push_back(schema_.node_types[schema_.get_node_type(nodes[index])].name);
    entries.push_back(std::move(ids[index]));
  }
  return entries;
}

std::vector<std::string> RowIdReader::read_node_ids(std::span<const int64_t> nodes) const {
  std::vector<std::string> ids(nodes.size());
  if (!lines_.is_open()) {
    std::ranges::transform(nodes, ids.begin(), [](int64_t node) { return std::to_string(node); });
  } else if (row_nodes_) {
    // Separate loops let the cache misses overlap.
    std::vector<uint64_t> offsets(nodes.size());
    for (size_t index = 0; index < nodes.size(); ++index) {
      offsets[index] = line_offsets_.at(nodes[index]);
      __builtin_prefetch(lines_.data() + offsets[index]);
    }
    std::ranges::transform(offsets, ids.begin(), [&](uint64_t offset) { return read_line(offset); });
  } else if (!nodes.empty()) {
    const uint64_t first_row = nodes[0];
    uint64_t offset = line_offsets_.at(first_row / lines_per_offset_);
    for (uint64_t index = 0; index < first_row % lines_per_offset_; ++index) {
      read_line(offset);
    }
    std::ranges::generate(ids, [&] { return read_line(offset); });
  }
  return ids;
}

}  // namespace halograph
