// The list of jobs, with filters and pages.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"

namespace halograph {
namespace {

using nlohmann::json;

// The control thread describes at most this many jobs between two batches of heartbeats.
constexpr size_t kBatchJobCount = 200;
constexpr std::string_view kUnfinishedFilter = "unfinished";

// The submission's sequence number and the job ID.
using ListEntry = std::pair<uint64_t, std::string>;

// An empty member matches every job.
struct JobFilter {
  std::string owner;
  std::string state;

  bool matches_job(const Job& job) const {
    return job.record.state() != proto::JobRecord::UPLOADING &&
           (owner.empty() || owner == job.record.owner()) &&
           (state.empty() || state == get_job_state_name(job) ||
            (state == kUnfinishedFilter && is_job_unfinished(job)));
  }
};

JobFilter parse_job_filter(std::map<std::string, std::string> query) {
  JobFilter filter{query["owner"], query["state"]};
  if (!filter.state.empty() && filter.state != kUnfinishedFilter &&
      std::ranges::count(kJobStateNames, filter.state) == 0) {
    throw_error(ErrorCode::kInvalidArgument, "state is {:?}, expected {} or one of {}",
                abbreviate_text(filter.state, 40), kUnfinishedFilter, fmt::join(kJobStateNames, ", "));
  }
  return filter;
}

// The last `limit` of the sorted `entries` below the sequence number `before`. Jobs can share a number after
// a rollback of the store, and no page ends between those.
std::span<const ListEntry> select_page(std::span<const ListEntry> entries, uint64_t before, ptrdiff_t limit) {
  const auto end = std::ranges::lower_bound(entries, before, {}, &ListEntry::first);
  const uint64_t first_number = end - entries.begin() > limit ? (end - limit)->first : 0;
  return {std::ranges::lower_bound(entries, first_number, {}, &ListEntry::first), end};
}

}  // namespace

ApiResponse handle_list_jobs(ApiCall& call) {
  const int64_t limit = call.get_query_number<int64_t>("limit", 1, INT64_MAX).value_or(INT64_MAX);
  const uint64_t before = call.get_query_number<int64_t>("before", 0, INT64_MAX).value_or(INT64_MAX);
  const JobFilter filter = parse_job_filter(call.get_request().query);
  std::vector<ListEntry> entries;
  call.access_state([&](ClusterState& state) {
    for (const auto& [job_id, job] : state.jobs) {
      if (filter.matches_job(job)) {
        entries.emplace_back(job.record.submission_sequence_number(), job_id);
      }
    }
  });
  std::ranges::sort(entries);
  const std::span<const ListEntry> page = select_page(entries, before, limit);
  json jobs = json::array();
  for (size_t offset = 0; offset < page.size(); offset += kBatchJobCount) {
    call.access_state([&](ClusterState& state) {
      for (const ListEntry& entry : page.subspan(offset, std::min(kBatchJobCount, page.size() - offset))) {
        if (const auto job = state.jobs.find(entry.second); job != state.jobs.end()) {
          jobs.push_back(report_job_progress(state, job->second));
        }
      }
    });
  }
  const bool has_older_jobs = !page.empty() && page.front() != entries.front();
  return make_json_response({{"jobs", std::move(jobs)},
                             {"job_count", entries.size()},
                             {"next_before", has_older_jobs ? json(page.front().first) : json()}});
}

}  // namespace halograph
