// Imports files from a temporary directory and reads the resulting NumPy layout.
#pragma once

#include <fstream>
#include <string>
#include <vector>

#include "common/files.h"
#include "dataset/import/import.h"
#include "dataset/npy.h"
#include "tests/support/error_matchers.h"

namespace halograph {

class ImportFixture : public testing::Test {
 protected:
  std::filesystem::path write_input(const std::string& name, std::string_view text) const {
    std::filesystem::path path = input_.get_path() / name;
    std::ofstream(path, std::ios::binary) << text;
    return path;
  }

  void import_files() {
    output_.emplace();
    ImportContext context{output_->get_path(), pool_, memory_limit_bytes_};
    import_input(input_.get_path(), {.tables = options_}, context);
  }

  void expect_error(const std::string& text, ErrorCode code = ErrorCode::kInvalidArgument) {
    EXPECT_THAT([&] { import_files(); }, throws_error(code, text));
  }

  bool has_output(const std::string& name) const {
    return std::filesystem::exists(output_->get_path() / name);
  }

  std::string read_text(const std::string& name) const { return read_file(output_->get_path() / name); }

  // In the file's own order, so edge_index.npy gives (source, destination) pairs.
  std::vector<float> read_values(const std::string& name) const {
    const NpyReader reader(output_->get_path() / name);
    std::vector<float> values(reader.get_row_count() * reader.get_column_count());
    reader.read_elements(0, std::span(values));
    return values;
  }

  TableOptions options_;
  uint64_t memory_limit_bytes_ = UINT64_MAX;

 private:
  TemporaryDirectory input_;
  std::optional<TemporaryDirectory> output_;
  ThreadPool pool_{3};
};

}  // namespace halograph
