// The list of jobs, with filters and pages.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include <ranges>
#include "common/checksum.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/rollback_guard.h"

namespace halograph {
namespace {

using nlohmann::json;

// The control thread describes at most this many jobs between two batches of heartbeats.
constexpr size_t kBatchJobCount = 200;
constexpr size_t kMaxListedSettingBytes = 64;
constexpr std::string_view kUnfinishedFilter = "unfinished";

// The submission's sequence number and the job ID.
using ListEntry = std::pair<uint64_t, std::string>;

// An empty member matches every job.
struct JobFilter {
  std::string owner;
  std::string state;
  std::set<std::string> job_ids;

  bool matches_job(const Job& job) const {
    return job.record.state() != proto::JobRecord::UPLOADING &&
           (job_ids.empty() || job_ids.contains(job.record.job_id()) ||
            (!job.record.sweep_id().empty() && job_ids.contains(job.record.sweep_id()))) &&
           (owner.empty() || owner == job.record.owner()) &&
           (state.empty() || state == get_job_state_name(job) ||
            (state == kUnfinishedFilter && is_job_unfinished(job)));
  }
};

JobFilter parse_job_filter(std::map<std::string, std::string> query) {
  JobFilter filter{query["owner"], query["state"]};
  for (const auto job_id : std::views::split(query["job_ids"], ',')) {
    filter.job_ids.emplace(job_id.begin(), job_id.end());
  }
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

// A setting that the job's first start will choose is left out, and a long one is shown by its checksum.
json format_settings(const Job& job) {
  json settings = format_job_config(job.config);
  for (const char* key : {"threads", "wire_bits"}) {
    if (settings.at(key) == 0) {
      settings.erase(key);
    }
  }
  for (auto&& item : settings.items()) {
    const auto* text = item.value().get_ptr<const std::string*>();
    if (text != nullptr && item.key() != "archive_directory" && text->size() > kMaxListedSettingBytes) {
      item.value() = compute_checksum(*text);
    }
  }
  settings["dataset"] = job.record.dataset_location();
  return settings;
}

// Removes the settings that all `jobs` share. Returns the others' names, those with the most values first.
std::vector<std::string> keep_differing_settings(json& jobs) {
  std::map<std::string, std::set<json>> values;
  for (const json& job : jobs) {
    for (const auto& [key, value] : job.at("settings").items()) {
      values[key].insert(value);
    }
  }
  std::vector<std::string> names;
  for (const auto& [key, distinct_values] : values) {
    if (distinct_values.size() > 1) {
      names.push_back(key);
      continue;
    }
    for (json& job : jobs) {
      job.at("settings").erase(key);
    }
  }
  std::ranges::stable_sort(names, std::greater(), [&](const std::string& key) { return values[key].size(); });
  return names;
}

}  // namespace

ApiResponse handle_list_jobs(ApiCall& call) {
  const int64_t limit = call.get_query_number<int64_t>("limit", 1, INT64_MAX).value_or(INT64_MAX);
  const uint64_t before = call.get_query_number<int64_t>("before", 0, INT64_MAX).value_or(INT64_MAX);
  const JobFilter filter = parse_job_filter(call.get_request().query);
  std::vector<ListEntry> entries;
  call.access_state([&](ClusterState& state) {
    require_initialized_store(state);
    for (const auto& [job_id, job] : state.jobs) {
      if (filter.matches_job(job)) {
        const uint64_t first_number = job.record.first_sequence_number();
        entries.emplace_back(first_number > 0 ? first_number : job.record.submission_sequence_number(),
                             job_id);
      }
    }
  });
  std::ranges::sort(entries);
  const std::span<const ListEntry> page = select_page(entries, before, limit);
  json jobs = json::array();
  for (size_t offset = 0; offset < page.size(); offset += kBatchJobCount) {
    call.access_state([&](ClusterState& state) {
      for (const ListEntry& entry : page.subspan(offset, std::min(kBatchJobCount, page.size() - offset))) {
        if (const auto job = state.jobs.find(entry.second);
            job != state.jobs.end() && filter.matches_job(job->second)) {
          jobs.push_back(report_job_progress(state, job->second));
          jobs.back()["settings"] = format_settings(job->second);
        }
      }
    });
  }
  // A job may have left the selection between the accesses.
  const size_t job_count = entries.size() - page.size() + jobs.size();
  const bool has_older_jobs = !page.empty() && page.front() != entries.front();
  const std::vector<std::string> differing_settings = keep_differing_settings(jobs);
  return make_json_response({{"jobs", std::move(jobs)},
                             {"differing_settings", differing_settings},
                             {"job_count", job_count},
                             {"next_before", has_older_jobs ? json(page.front().first) : json()}});
}

}  // namespace halograph
