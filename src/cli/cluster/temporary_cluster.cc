#include "cli/cluster/temporary_cluster.h"

#include <algorithm>

#include "cli/notice.h"
#include "common/shutdown_timeout.h"

namespace halograph {
namespace {

constexpr int kMachineCount = 2;
constexpr int kMaxRestartCount = 3;

}  // namespace

TemporaryCluster::TemporaryCluster(const std::filesystem::path& directory, int worker_count,
                                   const std::string& dataset_location)
    : cluster_(directory) {
  cluster_.start_cluster({.layout = ClusterLayout{kMachineCount, std::max(worker_count, kMachineCount), 1},
                          .dataset_roots = {"/", dataset_location},
                          .lifetime = ProcessLifetime::kBoundToParent,
                          .max_restart_count = kMaxRestartCount,
                          .may_change_ports = true});
  client_.emplace(ClientOptions{.cluster_file = cluster_.get_cluster_file(),
                                .check_cluster = [this] { restart_crashed_nodes(); }});
}

TemporaryCluster::~TemporaryCluster() {
  try {
    cluster_.stop_cluster(Duration::zero());
  } catch (const std::exception& error) {
    print_notice("warning: the local cluster did not stop: {}", error.what());
  }
}

void TemporaryCluster::stop_gracefully() { cluster_.stop_cluster(kDefaultShutdownTimeout); }

void TemporaryCluster::restart_crashed_nodes() {
  const std::lock_guard lock(mutex_);
  cluster_.restart_ended_nodes();
}

}  // namespace halograph
