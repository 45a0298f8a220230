#include "coordinator/record_migration.h"

#include "checkpoint/manifest.h"
#include "common/error.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/piece_reader.h"
#include "training/step_summary.h"

namespace halograph {
namespace {

// Null unless the job needs the migration.
const proto::Piece* find_unmigrated_model(const Job& job) {
  const proto::Manifest* manifest = get_saved_manifest(job);
  return job.record.selection_metric().empty() && !is_job_unfinished(job) && manifest != nullptr
             ? find_piece(*manifest, kModelPieceName)
             : nullptr;
}

std::optional<proto::ModelState> try_download_model_state(const CoordinatorEnvironment& environment,
                                                          const PieceSources& sources) {
  try {
    return download_model_state(environment, sources, [](const proto::StepRecord& /*record*/) {});
  } catch (const Error&) {
    return std::nullopt;
  }
}

void migrate_job_record(ClusterState& state, const std::string& job_id, const proto::ModelState& model) {
  // The job may have been deleted or resumed during the download.
  const auto entry = state.jobs.find(job_id);
  if (entry == state.jobs.end() || is_job_unfinished(entry->second) ||
      get_saved_step(entry->second) != model.step()) {
    return;
  }
  proto::JobRecord& record = change_record(state, entry->second);
  const SelectionMetric metric = get_job_metric(entry->second);
  record.set_selection_metric(metric.key);
  record.set_is_higher_metric_better(metric.is_higher_better);
  summarize_model_state(model, *record.mutable_summary());
}

}  // namespace

Instant migrate_job_records(const CoordinatorEnvironment& environment, Leader& leader) {
  std::vector<PieceSources> models;
  Instant retry_time = kNoDeadline;
  try {
    leader.call_with_state([&](const ClusterState& state) {
      for (const auto& [job_id, job] : state.jobs) {
        if (const proto::Piece* piece = find_unmigrated_model(job)) {
          models.push_back(locate_piece(state, job, *piece));
          // The interval grows with the term, because a model may be lost for good.
          retry_time = state.now + get_timeouts(state).failure / 10 +
                       (state.now - state.rollback_guard.start_time) / 4;
        }
      }
    });
    for (const PieceSources& sources : models) {
      if (sources.holders.empty()) {
        continue;
      }
      const std::optional<proto::ModelState> model = try_download_model_state(environment, sources);
      // It is called after a failed download too, so that the loop ends with the term.
      leader.call_with_state([&](ClusterState& state) {
        if (model) {
          migrate_job_record(state, sources.job_id, *model);
        }
      });
    }
  } catch (const Error&) {
    return kNoDeadline;  // The term has ended.
  }
  return retry_time;
}

}  // namespace halograph
