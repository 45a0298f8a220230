// The JSON forms of a job.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "coordinator/leader/cluster_state.h"
#include "dataset/dataset.h"
#include "model/metrics.h"

namespace halograph {

constexpr std::array<std::string_view, 8> kJobStateNames = {"queued",  "starting",  "running", "recovering",
                                                            "stalled", "succeeded", "failed",  "cancelled"};

SelectionMetric get_job_metric(const Job& job);

// One of the states of docs/reference/api.md.
std::string_view get_job_state_name(const Job& job);

// Whether this leader knows that the job's step and saved step are at least what any leader reported, or that
// their weights are lost.
bool is_progress_confirmed(const Job& job);

// Whether the summary has the loss of a step.
bool has_training_loss(const Job& job);

// Throws kUnavailable unless is_progress_confirmed.
void require_confirmed_progress(const Job& job);

// The progress without the partitions. It may raise the job's stored minimum step, so that no later leader
// reports less. Throws like require_confirmed_progress.
nlohmann::json report_job_progress(ClusterState& state, Job& job);

nlohmann::json format_partitions(const ClusterState& state, const Job& job);

// The fields of summary.json that the model state does not give.
nlohmann::json format_job_summary(const ClusterState& state, const Job& job);

nlohmann::json format_number_map(const google::protobuf::Map<std::string, double>& numbers);

nlohmann::json format_dataset_info(const DatasetInfo& info);

// Whether the worker runs a partition whose progress shows is_unresponsive.
bool is_worker_unresponsive(const ClusterState& state, const Worker& worker);

}  // namespace halograph
