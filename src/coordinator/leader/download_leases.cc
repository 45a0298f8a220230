#include "coordinator/leader/download_leases.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

// They bound the size of the cluster's record, and the disk space that readers of one job can occupy. The
// limits per owner keep one user from blocking the exports of the others.
constexpr int kMaxLeaseCount = 1024;
constexpr int kMaxLeaseCountPerOwner = 64;
constexpr size_t kMaxLeasedStepCountPerOwner = 4;

std::string get_lease_key(const proto::Download& download) {
  return fmt::format("{}/{}/{}", download.job_id(), download.download_id(), download.owner());
}

auto find_lease(const ClusterState& state, const proto::Download& download) {
  return std::ranges::find(state.record.downloads(), get_lease_key(download), get_lease_key);
}

}  // namespace

void add_download_lease(ClusterState& state, const proto::Download& download) {
  remove_download_lease(state, download);
  std::set<Step> steps = {download.checkpoint().step()};
  int own_lease_count = 0;
  for (const proto::Download& other : state.record.downloads()) {
    if (other.owner() == download.owner()) {
      ++own_lease_count;
      if (other.job_id() == download.job_id()) {
        steps.insert(other.checkpoint().step());
      }
    }
  }
  if (state.record.downloads_size() >= kMaxLeaseCount || own_lease_count >= kMaxLeaseCountPerOwner ||
      steps.size() > kMaxLeasedStepCountPerOwner) {
    throw_error(ErrorCode::kUnavailable,
                "{} downloads are in progress (limit {}); user {} has {} (limit {}), of {} other steps of "
                "job {} (limit {}); retry later",
                state.record.downloads_size(), kMaxLeaseCount, download.owner(), own_lease_count,
                kMaxLeaseCountPerOwner, steps.size() - 1, download.job_id(), kMaxLeasedStepCountPerOwner);
  }
  *change_record(state).add_downloads() = download;
}

bool renew_download_lease(ClusterState& state, const proto::Download& download) {
  // The next check for expired leases sets the new deadline.
  state.download_deadlines.erase(get_lease_key(download));
  return find_lease(state, download) != state.record.downloads().end();
}

void remove_download_lease(ClusterState& state, const proto::Download& download) {
  const auto lease = find_lease(state, download);
  if (lease == state.record.downloads().end()) {
    return;
  }
  mark_retention_changed(state, download.job_id());
  state.pending.outdated_job_ids.insert(download.job_id());
  state.download_deadlines.erase(get_lease_key(download));
  change_record(state).mutable_downloads()->erase(lease);
}

void remove_expired_download_leases(ClusterState& state) {
  for (int index = state.record.downloads_size() - 1; index >= 0; --index) {
    const proto::Download& download = state.record.downloads(index);
    const auto entry =
        state.download_deadlines.try_emplace(get_lease_key(download), state.now + get_timeouts(state).lease);
    if (entry.first->second <= state.now) {
      remove_download_lease(state, download);
    }
  }
}

std::vector<proto::CheckpointId> list_retained_checkpoints(const ClusterState& state, const Job& job) {
  std::vector checkpoints(job.record.saved_checkpoints().begin(), job.record.saved_checkpoints().end());
  for (const proto::Download& download : state.record.downloads()) {
    const auto is_leased = [&](const proto::CheckpointId& checkpoint) {
      return checkpoint.step() == download.checkpoint().step() &&
             checkpoint.generation() == download.checkpoint().generation();
    };
    if (download.job_id() == job.record.job_id() && std::ranges::none_of(checkpoints, is_leased)) {
      checkpoints.push_back(download.checkpoint());
    }
  }
  return checkpoints;
}

}  // namespace halograph
