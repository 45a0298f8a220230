// Runs a coordinator's etcd member, and starts it only in ways that cannot lose a committed write.
//
// An old copy of a directory looks valid, so no directory is trusted after its member has stopped.
// - If the other two members have a quorum, this one is removed and joins again, empty, as a learner. It
//   votes only after it has caught up.
// - Otherwise the supervisors stop their members and compare logs (restart_rules.h). The member with every
//   committed entry starts and invites one other, so it alone can win the election. The third then joins as
//   a learner.
// - If no member has data, all three start together as voters of a new cluster.
#pragma once

#include <memory>
#include <string>

#include "common/cluster_config.h"
#include "common/runtime.h"

namespace halograph {

// The destructor stops the member.
class EtcdSupervisor {
 public:
  virtual ~EtcdSupervisor() = default;

  // Why the member is stopped, or which coordinators it needs for a quorum; otherwise empty. Thread-safe.
  virtual std::string get_wait_reason() = 0;

  // Whether the member waits for the other coordinators, or for space on its disk. Thread-safe.
  virtual bool is_member_waiting() = 0;

  // How often the member has taken part in a restart after a comparison of logs. Thread-safe.
  virtual uint64_t get_cluster_restart_count() = 0;
};

std::unique_ptr<EtcdSupervisor> start_etcd_supervisor(const ClusterConfig& cluster,
                                                      const CoordinatorConfig& coordinator,
                                                      const std::filesystem::path& directory,
                                                      Duration removal_timeout);

}  // namespace halograph
