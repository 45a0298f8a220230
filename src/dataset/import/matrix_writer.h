// Concatenates numeric chunks, in text or .npy files, into one .npy matrix.
#pragma once

#include <filesystem>
#include <optional>

#include "dataset/import/import.h"
#include "dataset/npy.h"

namespace halograph {

class MatrixWriter {
 public:
  // Writes `file_name` in context.output_directory. `context` must outlive the writer. Every value must be
  // finite, except for missing labels, and missing features with context.replaces_missing_features.
  MatrixWriter(std::string_view file_name, ImportContext& context);

  // Appends a text file without a header.
  void append_table(const std::filesystem::path& path, std::optional<char> delimiter = std::nullopt);
  void append_array(const std::filesystem::path& path);

  // Throws kInvalidArgument unless the chunks have `expected_row_count` rows, as `count_source` states.
  void finish_file(uint64_t expected_row_count, const std::filesystem::path& count_source) const;

 private:
  void start_chunk(const std::filesystem::path& path, uint64_t column_count);

  bool allows_missing_values_;
  ImportContext& context_;
  NpyWriter<float> writer_;
  uint64_t column_count_ = 0;
  std::filesystem::path last_path_;
};

// Throws kInvalidArgument if the counts differ. `path` is the last of the files that have the rows.
void check_row_count(const std::filesystem::path& path, uint64_t row_count, uint64_t expected_row_count,
                     const std::filesystem::path& count_source);

}  // namespace halograph
