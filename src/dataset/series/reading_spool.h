// Sorts readings by time in bounded memory: sorted runs in a temporary file, which are merged on each pass.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "common/files.h"
#include "common/series.h"

namespace halograph {

struct ReadingKey {
  Timestamp time = 0;
  uint64_t line_number = 0;
  InputNodeId node = 0;
};

class ReadingSpool {
 public:
  // Creates the file at `path`, and removes its name.
  ReadingSpool(const std::filesystem::path& path, uint32_t channel_count);

  void add_reading(const ReadingKey& key, std::span<const float> channels);

  // Visits all readings in ascending order of time, and those of one time in the order of add_reading.
  void visit_readings(const std::function<void(const ReadingKey&, std::span<const float>)>& visit_reading);

 private:
  struct Run {
    Timestamp first_time = 0;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  void write_run();

  File file_;
  uint32_t channel_count_;
  size_t record_bytes_;
  Bytes records_;  // of the next run
  std::vector<Run> runs_;
};

}  // namespace halograph
