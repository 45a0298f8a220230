#include "cli/export/row_sorter.h"

#include <fcntl.h>

#include <algorithm>

#include "cli/interruption.h"
#include "common/arithmetic.h"
#include "common/parallel.h"

namespace halograph {
namespace {

constexpr int kMaxSorterThreadCount = 4;

uint64_t compute_row_bytes(NpyHeader header) {
  header.shape.front() = 1;
  return compute_npy_data_bytes(header);
}

}  // namespace

RowSorter::RowSorter(const std::filesystem::path& path, NpyHeader header, uint64_t region_bytes)
    : header_(std::move(header)),
      row_count_(header_.shape.front()),
      row_bytes_(compute_row_bytes(header_)),
      rows_per_region_(std::max<uint64_t>(region_bytes / (row_bytes_ + sizeof(uint64_t)), 1)),
      file_(path, O_RDWR | O_CREAT | O_TRUNC),
      index_file_(path.native() + ".indexes", O_RDWR | O_CREAT | O_TRUNC),
      added_row_counts_(divide_rounding_up(row_count_, rows_per_region_)) {
  std::filesystem::remove(index_file_.get_path());
}

uint64_t RowSorter::get_region_row_count(size_t region_index) const {
  return std::min(rows_per_region_, row_count_ - region_index * rows_per_region_);
}

void RowSorter::add_rows(std::span<const uint64_t> row_indexes, ByteView rows) {
  check_invariant(rows.size() == row_indexes.size() * row_bytes_, "one row per index");
  std::vector<std::vector<uint64_t>> region_indexes(added_row_counts_.size());
  std::vector<Bytes> region_rows(added_row_counts_.size());
  for (size_t position = 0; position < row_indexes.size(); ++position) {
    const uint64_t row_index = row_indexes[position];
    if (row_index >= row_count_) {
      throw_error(ErrorCode::kCorruption, "{} got row {}, expected one below {}", file_.get_path().native(),
                  row_index, row_count_);
    }
    region_indexes[row_index / rows_per_region_].push_back(row_index);
    region_rows[row_index / rows_per_region_] += rows.substr(position * row_bytes_, row_bytes_);
  }
  for (size_t region_index = 0; region_index < region_rows.size(); ++region_index) {
    const uint64_t row_count = region_indexes[region_index].size();
    const uint64_t earlier_row_count = added_row_counts_[region_index].fetch_add(row_count);
    if (earlier_row_count + row_count > get_region_row_count(region_index)) {
      throw_error(ErrorCode::kCorruption, "{} got a row twice", file_.get_path().native());
    }
    const uint64_t first_row = region_index * rows_per_region_ + earlier_row_count;
    index_file_.write_at(first_row * sizeof(uint64_t), view_bytes(region_indexes[region_index]));
    file_.write_at(kNpyHeaderBytes + first_row * row_bytes_, region_rows[region_index]);
  }
}

void RowSorter::sort_region(size_t region_index) const {
  const uint64_t first_row = region_index * rows_per_region_;
  const uint64_t row_count = get_region_row_count(region_index);
  if (added_row_counts_[region_index] != row_count) {
    throw_error(ErrorCode::kCorruption, "{} got only {} of the {} rows from {} on", file_.get_path().native(),
                added_row_counts_[region_index].load(), row_count, first_row);
  }
  std::vector<uint64_t> row_indexes(row_count);
  index_file_.read_at(first_row * sizeof(uint64_t),
                      {reinterpret_cast<char*>(row_indexes.data()), row_count * sizeof(uint64_t)});
  Bytes rows(row_count * row_bytes_, '\0');
  file_.read_at(kNpyHeaderBytes + first_row * row_bytes_, rows);

  Bytes sorted_rows(rows.size(), '\0');
  std::vector<bool> is_present(row_count);
  for (size_t position = 0; position < row_count; ++position) {
    const uint64_t target = row_indexes[position] - first_row;
    if (is_present[target]) {
      throw_error(ErrorCode::kCorruption, "{} got row {} twice", file_.get_path().native(),
                  row_indexes[position]);
    }
    is_present[target] = true;
    rows.copy(&sorted_rows[target * row_bytes_], row_bytes_, position * row_bytes_);
  }
  file_.write_at(kNpyHeaderBytes + first_row * row_bytes_, sorted_rows);
}

void RowSorter::finish_file() {
  ThreadPool(std::min(kMaxSorterThreadCount, get_core_count()))
      .run_tasks(added_row_counts_.size(), [this](size_t region_index, int) {
        throw_if_interrupted();
        sort_region(region_index);
      });
  file_.write_at(0, format_npy_header(header_));
  file_.sync_to_disk();
}

}  // namespace halograph
