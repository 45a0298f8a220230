#include "coordinator/policy/fair_queue.h"

#include <algorithm>
#include <tuple>

namespace halograph {
namespace {

void sort_by_turn(std::vector<QueueEntry>& entries, const std::map<std::string, uint64_t>& last_starts) {
  std::ranges::sort(entries, {}, &QueueEntry::submission_sequence_number);
  std::map<std::string, size_t> owner_job_counts;
  std::map<std::string, std::tuple<bool, size_t, uint64_t>> turns;
  for (const QueueEntry& entry : entries) {
    const auto last_start = last_starts.find(entry.owner);
    turns[entry.job_id] = {entry.overtake_count < kMaxOvertakeCount, owner_job_counts[entry.owner]++,
                           last_start == last_starts.end() ? 0 : last_start->second};
  }
  std::ranges::stable_sort(entries, {}, [&](const QueueEntry& entry) { return turns.at(entry.job_id); });
}

}  // namespace

std::vector<QueueEntry> start_queued_jobs(
    std::vector<QueueEntry> entries, const std::map<std::string, uint64_t>& last_starts,
    const std::function<bool(const std::string& job_id)>& try_start_job) {
  sort_by_turn(entries, last_starts);
  std::vector<QueueEntry> waiting;
  uint32_t highest_overtake_count = 0;
  for (QueueEntry& entry : entries) {
    if (highest_overtake_count >= kMaxOvertakeCount || !try_start_job(entry.job_id)) {
      highest_overtake_count = std::max(highest_overtake_count, entry.overtake_count);
      waiting.push_back(std::move(entry));
    } else if (!waiting.empty()) {
      ++highest_overtake_count;
      for (QueueEntry& overtaken : waiting) {
        ++overtaken.overtake_count;
      }
    }
  }
  return waiting;
}

}  // namespace halograph
