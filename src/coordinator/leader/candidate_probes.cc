#include "coordinator/leader/candidate_probes.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/dataset_comparison.h"
#include "coordinator/leader/link_diagnosis.h"

namespace halograph {
namespace {

constexpr size_t kMaxPeerCount = 5;
// With one peer, either end of the link could be at fault.
constexpr int kMinPeerCount = 2;

// One live worker of each of a few machines, spread over the list of machine names.
std::vector<const Worker*> select_peers(const ClusterState& state) {
  std::map<std::string_view, const Worker*> machines;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status == WorkerStatus::kLive) {
      machines.emplace(worker.info.machine(), &worker);
    }
  }
  std::vector<const Worker*> peers(std::min(kMaxPeerCount, machines.size()));
  for (ptrdiff_t index = 0; index < std::ssize(peers); ++index) {
    peers[index] = std::next(machines.begin(), index * std::ssize(machines) / std::ssize(peers))->second;
  }
  return peers;
}

bool has_failed_attempt(const Job& job) {
  return !job.failures.failed_machines.empty() || job.failures.link_restart_count > 0;
}

void add_machines_that_cannot_save(const Job& job, std::set<std::string>& machines) {
  for (int index = 0; job.record.is_generation_running() && index < job.record.members_size(); ++index) {
    if (job.generation.partitions[index].unexplained_error_time != kNoDeadline) {
      machines.insert(job.record.members(index).member().machine());
    }
  }
}

void add_dataset(const std::string& location, proto::ProbeOrder& order) {
  if (std::ranges::count(order.dataset_locations(), location) == 0) {
    order.add_dataset_locations(location);
  }
}

// The datasets of the jobs that may preempt others, if those have failed or a worker cannot open them.
std::set<std::string> list_suspected_datasets(const ClusterState& state) {
  std::set<std::string> failed_locations;
  for (const auto& [name, worker] : state.workers) {
    for (const auto& [location, error] : worker.probe_errors.dataset_errors()) {
      failed_locations.insert(location);
    }
  }
  std::set<std::string> locations;
  for (const std::string& job_id : state.unfinished_job_ids) {
    const Job& job = state.jobs.at(job_id);
    if ((!job.record.is_generation_running() || job.generation.outage) &&
        (job.failures.failure_count > 0 || failed_locations.contains(job.record.dataset_location()))) {
      locations.insert(job.record.dataset_location());
    }
  }
  return locations;
}

void add_job(const Job& job, proto::ProbeOrder& order) {
  add_dataset(job.record.dataset_location(), order);
  for (const proto::Member& end : job.network_cut.ends) {
    order.add_link_end_addresses(end.address());
  }
  const auto has_silent_peer = [](const PartitionStatus& status) {
    return status.report && !status.report->silent_partitions().empty();
  };
  order.set_is_urgent(order.is_urgent() || has_failed_attempt(job) ||
                      std::ranges::any_of(job.generation.partitions, has_silent_peer));
}

void add_peers(const std::vector<const Worker*>& peers, const Worker& worker, proto::ProbeOrder& order) {
  for (const Worker* peer : peers) {
    if (peer->info.machine() != worker.info.machine()) {
      order.add_peer_addresses(peer->info.address());
    }
  }
  if (order.peer_addresses_size() < kMinPeerCount) {
    order.clear_peer_addresses();
  }
}

}  // namespace

void plan_candidate_probes(ClusterState& state) {
  std::map<std::string, proto::ProbeOrder> orders;  // by Worker::job_id, which is empty for an idle worker
  std::set<std::string> suspected_machines;
  for (const std::string& job_id : state.unfinished_job_ids) {
    const Job& job = state.jobs.at(job_id);
    add_job(job, orders[""]);
    add_machines_that_cannot_save(job, suspected_machines);
    if (has_failed_attempt(job) || (job.generation.outage && !find_broken_links(state, job).empty())) {
      add_job(job, orders[job_id]);
    }
  }
  const std::vector<const Worker*> peers = select_peers(state);
  const std::set<std::string> suspected_locations = list_suspected_datasets(state);
  const std::vector<proto::DatasetVersion> version_requests = list_dataset_version_requests(state);
  for (auto& [name, worker] : state.workers) {
    proto::ProbeOrder order;
    if (const auto entry = orders.find(worker.job_id); entry != orders.end()) {
      order = entry->second;
    }
    const bool is_suspected = suspected_machines.contains(worker.info.machine());
    order.set_is_urgent(order.is_urgent() || is_suspected);
    if (is_suspected || orders.contains(worker.job_id)) {
      add_peers(peers, worker, order);
    }
    for (const std::string& location : suspected_locations) {
      add_dataset(location, order);
    }
    order.mutable_version_requests()->Add(version_requests.begin(), version_requests.end());
    if (!order.dataset_locations().empty() || !version_requests.empty()) {
      order.mutable_dataset_roots()->Assign(state.config.dataset_roots.begin(),
                                            state.config.dataset_roots.end());
    }
    if (order.SerializeAsString() != worker.probe_order.SerializeAsString()) {
      worker.probe_order = std::move(order);
      state.pending.outdated_workers.insert(name);
    }
  }
}

void apply_probe_errors(ClusterState& state, Worker& worker, const proto::ProbeErrors& errors) {
  // After an outage of a shared dataset the workers pass one by one, and a job should wait for the others.
  if (errors.dataset_errors_size() < worker.probe_errors.dataset_errors_size()) {
    worker.status_time = state.now;
  }
  worker.isolation_time = errors.is_isolated() ? std::min(worker.isolation_time, state.now) : kNoDeadline;
  worker.probe_errors = errors;
}

std::string describe_dataset_error(const Worker& worker, const Job& job) {
  const auto& errors = worker.probe_errors.dataset_errors();
  const auto error = errors.find(job.record.dataset_location());
  return error == errors.end() ? ""
                               : fmt::format("worker {} cannot open the dataset: {}", worker.info.name(),
                                             abbreviate_text(error->second, kMaxReasonBytes));
}

}  // namespace halograph
