#include "dataset/import/node_matrix_writer.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "dataset/import/table.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

// The high and low half of the position, the column and the value.
using EntryRecord = std::array<uint32_t, 4>;
constexpr size_t kEntryWordCount = std::tuple_size_v<EntryRecord>;

File create_matrix_file(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count) {
  File file = create_npy_file(path);
  const uint64_t byte_count = node_count * column_count * sizeof(float);
  const uint64_t available_bytes = std::filesystem::space(path).available;
  if (byte_count > available_bytes) {
    throw_error(ErrorCode::kResourceExhausted,
                "{} needs {} MiB for {} nodes with {} values each, but its disk has {} MiB available",
                path.native(), byte_count >> 20, node_count, column_count, available_bytes >> 20);
  }
  std::filesystem::resize_file(path, kNpyHeaderBytes + byte_count);
  finish_npy_file(file, {get_npy_type<float>(), {node_count, column_count}});
  return file;
}

Workspace create_workspace(const std::filesystem::path& path, uint64_t node_count,
                           const ImportContext& context) {
  // The callers hold a node or an entry count per row, and a few flags.
  constexpr uint64_t kBytesPerNode = 5;
  const auto report_progress = [report = context.report_progress, name = path.stem().string()](
                                   std::string_view /*phase*/, double /*completed_share*/) {
    if (report) {
      report("sorting " + name, 0);
    }
  };
  return {context.output_directory, context.pool.get_thread_count(), context.memory_limit_bytes,
          Table::estimate_buffer_bytes(context) + context.dictionary_bytes + kBytesPerNode * node_count,
          report_progress};
}

}  // namespace

RowAppender::RowAppender(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count)
    : file_(create_matrix_file(path, node_count, column_count)) {}

void RowAppender::append_row(std::span<const float> values) {
  constexpr size_t kValuesPerWrite = size_t{1} << 18;
  values_.insert(values_.end(), values.begin(), values.end());
  if (values_.size() >= kValuesPerWrite) {
    flush_rows();
  }
}

uint64_t RowAppender::flush_rows() {
  file_.write_at(offset_, view_bytes(values_));
  offset_ += view_bytes(values_).size();
  values_.clear();
  return offset_;
}

UnsortedRowWriter::UnsortedRowWriter(const std::filesystem::path& path, std::filesystem::path nodes_path,
                                     uint64_t node_count, uint64_t column_count)
    : rows_(path, node_count, column_count), nodes_path_(std::move(nodes_path)) {
  nodes_.reserve(node_count);
}

void UnsortedRowWriter::add_row(InputNodeId node, std::span<const float> values) {
  nodes_.push_back(node);
  rows_.append_row(values);
}

void UnsortedRowWriter::finish_file() {
  rows_.flush_rows();
  write_npy_file(nodes_path_, nodes_);
}

NodeRowWriter::NodeRowWriter(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count,
                             const ImportContext& context)
    : ordered_rows_(path, node_count, column_count),
      node_count_(node_count),
      column_count_(column_count),
      workspace_(create_workspace(path, node_count, context)) {}

void NodeRowWriter::create_spool() {
  const uint64_t rows_per_block = kSpoolBlockSize / (column_count_ + 1) + 1;
  BlockLayout layout;
  for (uint64_t node = ordered_row_count_; node < node_count_; node += rows_per_block) {
    layout.max_record_counts.push_back(std::min(rows_per_block, node_count_ - node));
    layout.node_offsets.push_back(layout.node_offsets.back() + layout.max_record_counts.back());
  }
  spool_.emplace(workspace_, std::move(layout), column_count_, /*producer_count=*/1);
}

void NodeRowWriter::add_row(InputNodeId node, std::span<const float> values) {
  if (!spool_ && node == ordered_row_count_) {
    ++ordered_row_count_;
    ordered_rows_.append_row(values);
    return;
  }
  if (!spool_) {
    create_spool();
  }
  std::memcpy(spool_->add_record(/*thread_index=*/0, node - ordered_row_count_), values.data(),
              values.size_bytes());
}

void NodeRowWriter::finish_file() {
  const uint64_t offset = ordered_rows_.flush_rows();
  if (ordered_row_count_ == node_count_) {
    return;
  }
  if (!spool_) {
    create_spool();
  }
  const auto encode_block = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    for (uint32_t index = 0; index < records.get_node_count(); ++index) {
      const uint32_t* row = records.words + records.offsets[index] * column_count_;
      if (records.offsets[index] < records.offsets[index + 1]) {
        append_words({row, column_count_}, output);
      } else {
        output.insert(output.end(), column_count_,
                      std::bit_cast<uint32_t>(std::numeric_limits<float>::quiet_NaN()));
      }
    }
  };
  spool_->write_blocks(ordered_rows_.get_file(), encode_block, offset);
}

// A node's dense row counts as records, so that the spool's memory estimate covers the encoding.
NodeEntryWriter::NodeEntryWriter(const std::filesystem::path& path, std::span<const uint32_t> entry_counts,
                                 uint64_t column_count, const ImportContext& context)
    : file_(create_matrix_file(path, entry_counts.size(), column_count)),
      column_count_(column_count),
      workspace_(create_workspace(path, entry_counts.size(), context)),
      spool_(workspace_,
             make_block_layout(
                 entry_counts.size(),
                 [&](uint32_t node) { return entry_counts[node] + column_count / kEntryWordCount + 1; }),
             kEntryWordCount, /*producer_count=*/1) {}

void NodeEntryWriter::add_entry(const MatrixEntry& entry, uint64_t position) {
  const EntryRecord record = {static_cast<uint32_t>(position >> 32), static_cast<uint32_t>(position),
                              entry.column, std::bit_cast<uint32_t>(entry.value)};
  std::ranges::copy(record, spool_.add_record(/*thread_index=*/0, entry.row));
}

void NodeEntryWriter::finish_file(const MergeEntry& merge_entry) {
  const auto encode_block = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    auto* const first_record = reinterpret_cast<EntryRecord*>(records.words);
    for (uint32_t index = 0; index < records.get_node_count(); ++index) {
      const std::span entries(first_record + records.offsets[index],
                              first_record + records.offsets[index + 1]);
      std::ranges::sort(entries);
      const auto row = output.insert(output.end(), column_count_, 0);
      for (const auto& [position_high, position_low, column, value] : entries) {
        row[column] = std::bit_cast<uint32_t>(
            merge_entry({records.first_node + index, column, std::bit_cast<float>(value)},
                        uint64_t{position_high} << 32 | position_low, std::bit_cast<float>(row[column])));
      }
    }
  };
  spool_.write_blocks(file_, encode_block, kNpyHeaderBytes);
}

}  // namespace halograph
