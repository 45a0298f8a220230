// Metrics in the text exposition format of Prometheus. No label needs escaping: a user name has only
// letters, digits and . _ - @.
#include <algorithm>
#include <cmath>

#include "coordinator/api/cluster_views.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/scheduling_state.h"

namespace halograph {
namespace {

// One value per unfinished job.
struct JobMetric {
  std::string_view name;
  std::string_view type;
  std::string_view help;
  double (*get_value)(const Job& job);
  bool needs_step = false;
};

// The format allows no sign before NaN.
std::string format_sample(double value) { return std::isnan(value) ? "NaN" : fmt::format("{}", value); }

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

constexpr std::array<JobMetric, 12> kJobMetrics = {{
    {"step", "gauge", "Updates in the weights.",
     [](const Job& job) -> double { return *compute_job_step(job); }},
    {"planned_steps", "gauge", "Steps that the job is to take.",
     [](const Job& job) -> double { return job.config.steps; }},
    {"saved_step", "gauge", "Latest saved step, or -1.",
     [](const Job& job) -> double { return get_saved_step(job); }},
    {"generation", "gauge", "Raised by each start, recovery and move.",
     [](const Job& job) -> double { return job.record.generation(); }},
    {"loss", "gauge", "Latest training loss.", [](const Job& job) { return job.record.summary().loss(); },
     true},
    {"step_seconds", "gauge", "Median time of a step.",
     [](const Job& job) { return compute_job_statistics(job).step_seconds_median(); }, true},
    {"max_staleness", "gauge", "Largest age of a row in use, in steps.", get_highest_staleness},
    {"stragglers", "gauge", "Partitions that are slow now.", count_stragglers},
    {"recoveries_total", "counter", "Restarts after a fault.",
     [](const Job& job) -> double { return job.record.totals().recovery_count(); }},
    {"rebalances_total", "counter", "Moves of partitions or shards.",
     [](const Job& job) -> double { return job.record.totals().rebalance_count(); }},
    {"preemptions_total", "counter", "Returns to the queue for other jobs.",
     [](const Job& job) -> double { return job.record.scheduling().preemption_count(); }},
    {"workers", "gauge", "Workers that run the job.",
     [](const Job& job) -> double {
       return job.record.is_generation_running() ? job.record.members_size() : 0;
     }},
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

void write_job_info(std::string& text, const ClusterState& state) {
  write_header(text, "job_info", "gauge", "Always 1; the labels describe an unfinished job.");
  for (const std::string& job_id : state.unfinished_job_ids) {
    const Job& job = state.jobs.at(job_id);
    text += fmt::format("halograph_job_info{{job_id=\"{}\",owner=\"{}\",priority=\"{}\",state=\"{}\"}} 1\n",
                        job_id, job.record.owner(), get_priority_name(get_job_priority(job)),
                        get_job_state_name(job));
  }
}

void write_validation_metrics(std::string& text, const ClusterState& state) {
  std::map<std::string, std::string> samples;  // by metric
  for (const std::string& job_id : state.unfinished_job_ids) {
    for (const auto& [key, value] : state.jobs.at(job_id).record.summary().metrics()) {
      // An uploaded checkpoint may have any key.
      if (key.starts_with("validation_") &&
          key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos) {
        samples[key] +=
            fmt::format("halograph_job_{}{{job_id=\"{}\"}} {}\n", key, job_id, format_sample(value));
      }
    }
  }
  for (const auto& [key, lines] : samples) {
    write_header(text, "job_" + key, "gauge", "Of the latest evaluation.");
    text += lines;
  }
}

}  // namespace

ApiResponse handle_get_metrics(ApiCall& call) {
  std::string text;
  write_header(text, "certificate_expiry_timestamp_seconds", "gauge",
               "When the leader's certificate expires, in seconds since the Unix epoch.");
  text += fmt::format("halograph_certificate_expiry_timestamp_seconds {}\n",
                      call.get_options().certificate_expiry_time);
  call.access_state([&](ClusterState& state) {
    write_cluster_metrics(text, state);
    write_job_info(text, state);
    write_validation_metrics(text, state);
    for (const JobMetric& metric : kJobMetrics) {
      write_header(text, fmt::format("job_{}", metric.name), metric.type, metric.help);
      for (const std::string& job_id : state.unfinished_job_ids) {
        if (const Job& job = state.jobs.at(job_id);
            is_progress_confirmed(job) && (!metric.needs_step || has_training_loss(job))) {
          text += fmt::format("halograph_job_{}{{job_id=\"{}\"}} {}\n", metric.name, job_id,
                              format_sample(metric.get_value(job)));
        }
      }
    }
  });
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(text)};
}

}  // namespace halograph
