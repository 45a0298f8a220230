// The file of a job with --trace-rows: jobs/<job>/trace.generation-<g>.partition-<p>.jsonl.
#pragma once

#include "checkpoint/file_system.h"
#include "control.pb.h"

namespace halograph {

// Lines are not buffered, so a killed worker's trace shows every frame that it sent. A failure, such as a
// full disk, ends the trace with a warning and does not harm the job. Not thread-safe.
class TraceWriter {
 public:
  TraceWriter(FileSystem& file_system, std::filesystem::path worker_directory)
      : file_system_(file_system), worker_directory_(std::move(worker_directory)) {}

  void open_trace(const proto::Assignment& assignment);
  void close_trace() { file_.reset(); }

  // Does nothing without an open trace.
  void write_line(std::string_view line);

 private:
  FileSystem& file_system_;
  std::filesystem::path worker_directory_;
  std::unique_ptr<WritableFile> file_;
};

}  // namespace halograph
