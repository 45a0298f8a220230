// The order in which queued jobs start.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace halograph {

// How many later jobs may start ahead of a job that waits for workers. After that, idle workers accumulate
// for it, so a large job waits for a bounded number of other jobs.
constexpr uint32_t kMaxOvertakeCount = 4;

struct QueueEntry {
  std::string job_id;
  std::string owner;
  uint64_t submission_sequence_number = 0;
  uint32_t overtake_count = 0;
};

// Users take turns: the next job is the oldest one of the user whose last start is the longest ago.
// `last_starts` has the sequence number of each user's latest start. Calls `try_start_job` in that order,
// and returns the jobs that remain queued with their new overtake counts.
std::vector<QueueEntry> start_queued_jobs(
    std::vector<QueueEntry> entries, const std::map<std::string, uint64_t>& last_starts,
    const std::function<bool(const std::string& job_id)>& try_start_job);

}  // namespace halograph
