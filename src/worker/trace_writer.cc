#include "worker/trace_writer.h"

#include <spdlog/spdlog.h>

#include "checkpoint/piece_file.h"

namespace halograph {

void TraceWriter::open_trace(const proto::Assignment& assignment) {
  const std::filesystem::path directory = worker_directory_ / get_job_directory(assignment.job_id());
  try {
    create_durable_directory(file_system_, directory);
    file_ =
        file_system_.create_file(directory / fmt::format("trace.generation-{}.partition-{}.jsonl",
                                                         assignment.generation(), assignment.partition()));
  } catch (const Error& error) {
    spdlog::warn("job {} continues without a row trace: {}", assignment.job_id(), error.what());
  }
}

void TraceWriter::write_line(std::string_view line) {
  if (!file_) {
    return;
  }
  try {
    file_->append_bytes(fmt::format("{}\n", line));
  } catch (const Error& error) {
    spdlog::warn("the row trace ends here: {}", error.what());
    file_.reset();
  }
}

}  // namespace halograph
