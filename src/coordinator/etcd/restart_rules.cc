#include "coordinator/etcd/restart_rules.h"

#include <algorithm>
#include <tuple>

namespace halograph {
namespace {

constexpr size_t kCoordinatorCount = 3;

bool has_usable_log(const SupervisorStatus& status) { return !status.is_damaged && !status.log.is_empty(); }

size_t count_usable_logs(const SupervisorStatuses& statuses, std::optional<uint64_t> cluster_id = {}) {
  return std::ranges::count_if(statuses, [&](const auto& entry) {
    const SupervisorStatus& status = entry.second;
    return has_usable_log(status) && (!cluster_id || status.log.cluster_id == *cluster_id);
  });
}

// A removed member exits as soon as it has a quorum. It is only needed to pass its last term to another log.
LogPosition get_useful_position(const SupervisorStatus& status) {
  return status.is_removed ? LogPosition{status.log.position.term, 0} : status.log.position;
}

// Whether `status` may be that of a learner that replaced the member `recorded_id` and has not caught up. The
// third coordinator is then a voter. Only a voter records members.
bool may_be_later_learner(const SupervisorStatus& status, uint64_t recorded_id) {
  return status.log.member_id != recorded_id && status.member_ids.empty() &&
         (status.is_learner || status.log.member_id != 0);
}

// With two voters every committed entry is in both logs, so the third coordinator is not needed.
bool has_both_of_two_members(const SupervisorStatuses& waiting, const SupervisorStatus& source) {
  const auto is_waiting = [&](const auto& entry) {
    return waiting.contains(entry.first) && !may_be_later_learner(waiting.at(entry.first), entry.second);
  };
  return has_usable_log(source) && source.member_ids.size() == 2 &&
         std::ranges::all_of(source.member_ids, is_waiting) &&
         count_usable_logs(waiting, source.log.cluster_id) == count_usable_logs(waiting);
}

// Whether the third coordinator may have continued, or be continuing, without the recorded member `name`. A
// voter that was replaced keeps its record, so another coordinator must confirm it.
bool may_record_be_outdated(const SupervisorStatuses& statuses, const std::string& name) {
  const auto confirms_record = [&](const auto& entry) {
    const SupervisorStatus& status = entry.second;
    const bool is_third = !statuses.at(name).member_ids.contains(entry.first);
    return entry.first != name && (status.member_ids.empty() ? is_third || !status.log.is_empty()
                                                             : status.member_ids.contains(name));
  };
  // The third stops waiting when it is selected.
  return std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.is_source; }) ||
         std::ranges::none_of(statuses, confirms_record);
}

// If the other two have restarted without it, the log of `name` may be longer than theirs and yet differ.
bool is_omitted_by_both_others(const SupervisorStatuses& waiting, const std::string& name) {
  return std::ranges::count_if(waiting, [&](const auto& entry) {
           const SupervisorStatus& status = entry.second;
           return has_usable_log(status) && status.member_ids.size() == 2 &&
                  !status.member_ids.contains(name);
         }) == 2;
}

}  // namespace

std::optional<std::string> select_restart_source(const SupervisorStatuses& statuses, bool may_omit_third) {
  SupervisorStatuses waiting = statuses;
  std::erase_if(waiting, [](const auto& entry) { return entry.second.wait_id == 0; });
  const bool has_damage =
      std::ranges::any_of(waiting, [](const auto& entry) { return entry.second.is_damaged; });
  // A failure to start may be temporary, so a damaged log is given up only if it is the single loss.
  const auto is_loss = [](const auto& entry) {
    return !has_usable_log(entry.second) && !entry.second.is_learner;
  };
  if (waiting.empty() || (has_damage && std::ranges::count_if(waiting, is_loss) > 1)) {
    return std::nullopt;
  }
  // Only a voter records members, and of two coordinators the source must be a voter.
  const bool omits_third = may_omit_third && statuses.size() == 2 && waiting.size() == 2;
  const auto is_eligible = [&](const SupervisorStatus& status) {
    return has_usable_log(status) && !status.is_learner && !(omits_third && status.member_ids.empty());
  };
  // Positions are comparable only within a cluster; a copy from an earlier cluster is outvoted. A learner's
  // committed entries are in both voters' logs, and a member that has recorded no members may be a learner.
  const auto& [name, source] = *std::ranges::max_element(waiting, {}, [&](const auto& entry) {
    const SupervisorStatus& status = entry.second;
    return std::tuple(is_eligible(status) && !is_omitted_by_both_others(waiting, entry.first),
                      count_usable_logs(waiting, status.log.cluster_id), get_useful_position(status),
                      !status.member_ids.empty(), !status.has_failed_start);
  });
  if (waiting.size() == kCoordinatorCount ||
      (has_both_of_two_members(waiting, source) && !may_record_be_outdated(statuses, name)) ||
      (omits_third && is_eligible(source) && !source.is_removed)) {
    return name;
  }
  return std::nullopt;
}

bool is_preferred_restart_peer(const SupervisorStatus& left, const SupervisorStatus& right) {
  // A peer may fail for a reason that its status does not show. It gets two attempts, because a slow one is
  // no reason to replace a voter.
  const auto get_rank = [](const SupervisorStatus& status) {
    return std::tuple(!status.is_relayed, -(status.invitation_count / 2), !status.has_failed_start,
                      status.is_voter, !status.is_damaged, status.log.position);
  };
  return get_rank(left) > get_rank(right);
}

bool has_active_peer(const SupervisorStatuses& statuses, const std::string& own_name) {
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const uint64_t wait_id = entry.second.wait_id;
    return entry.first != own_name &&
           (wait_id == 0 || statuses.at(own_name).invited_wait_ids.contains(wait_id));
  });
}

}  // namespace halograph
