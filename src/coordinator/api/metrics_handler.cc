// Metrics in the text exposition format of Prometheus. No label holds users' text.
#include <algorithm>

#include "coordinator/api/cluster_views.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/replica_status.h"

namespace halograph {
namespace {

// One value per unfinished job.
struct JobMetric {
  std::string_view name;
  std::string_view type;
  std::string_view help;
  double (*get_value)(const Job& job);
};

double get_highest_staleness(const Job& job) {
  int64_t staleness = 0;
  for (const PartitionStatus& status : job.generation.partitions) {
    staleness = std::max(staleness, status.report ? status.report->max_staleness() : 0);
  }
  return static_cast<double>(staleness);
}

double count_stragglers(const Job& job) {
  double straggler_count = 0;
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    straggler_count +=
        job.generation.straggler_detector.get_cause(partition) != StragglerCause::kNone ? 1 : 0;
  }
  return straggler_count;
}

constexpr std::array<JobMetric, 10> kJobMetrics = {{
    {"step", "gauge", "Updates in the weights.",
     [](const Job& job) -> double { return *compute_job_step(job); }},
    {"planned_steps", "gauge", "Steps that the job is to take.",
     [](const Job& job) -> double { return job.config.steps; }},
    {"saved_step", "gauge", "Latest saved step, or -1.",
     [](const Job& job) -> double { return get_saved_step(job); }},
    {"generation", "gauge", "Raised by each start, recovery and move.",
     [](const Job& job) -> double { return job.record.generation(); }},
    {"loss", "gauge", "Latest training loss.", [](const Job& job) { return job.record.summary().loss(); }},
    {"step_seconds", "gauge", "Median time of a step.",
     [](const Job& job) { return compute_job_statistics(job).step_seconds_median(); }},
    {"max_staleness", "gauge", "Largest age of a row in use, in steps.", get_highest_staleness},
    {"stragglers", "gauge", "Partitions that are slow now.", count_stragglers},
    {"recoveries_total", "counter", "Restarts after a fault.",
     [](const Job& job) -> double { return job.record.totals().recovery_count(); }},
    {"rebalances_total", "counter", "Moves of partitions or shards.",
     [](const Job& job) -> double { return job.record.totals().rebalance_count(); }},
}};

void write_header(std::string& text, std::string_view name, std::string_view type, std::string_view help) {
  text += fmt::format("# HELP halograph_{0} {2}\n# TYPE halograph_{0} {1}\n", name, type, help);
}

void write_cluster_metrics(std::string& text, const ClusterState& state) {
  write_header(text, "workers", "gauge", "Workers by state.");
  for (const std::string_view name : kWorkerStateNames) {
    text += fmt::format("halograph_workers{{state=\"{}\"}} {}\n", name,
                        std::ranges::count_if(state.workers, [&](const auto& item) {
                          return get_worker_state_name(state, item.second) == name;
                        }));
  }
  write_header(text, "jobs", "gauge", "Jobs by state.");
  std::map<std::string_view, size_t> job_counts;
  for (const auto& [job_id, job] : state.jobs) {
    if (job.record.state() != proto::JobRecord::UPLOADING) {
      ++job_counts[get_job_state_name(job)];
    }
  }
  for (const std::string_view name : kJobStateNames) {
    text += fmt::format("halograph_jobs{{state=\"{}\"}} {}\n", name, job_counts[name]);
  }
  write_header(text, "under_replicated_jobs", "gauge", "Jobs with a saved file on too few machines.");
  text += fmt::format("halograph_under_replicated_jobs {}\n",
                      std::ranges::count_if(list_under_replicated_jobs(state), [](const Job* job) {
                        return job->record.state() != proto::JobRecord::UPLOADING;
                      }));
  write_header(text, "leader_term", "gauge", "Rises at each failover.");
  text += fmt::format("halograph_leader_term {}\n", state.record.leader_term());
}

}  // namespace

ApiResponse handle_get_metrics(ApiCall& call) {
  std::string text;
  call.access_state([&](ClusterState& state) {
    write_cluster_metrics(text, state);
    for (const JobMetric& metric : kJobMetrics) {
      write_header(text, fmt::format("job_{}", metric.name), metric.type, metric.help);
      for (const std::string& job_id : state.unfinished_job_ids) {
        if (const Job& job = state.jobs.at(job_id); is_progress_confirmed(job)) {
          text += fmt::format("halograph_job_{}{{job_id=\"{}\"}} {}\n", metric.name, job_id,
                              metric.get_value(job));
        }
      }
    }
  });
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(text)};
}

}  // namespace halograph
