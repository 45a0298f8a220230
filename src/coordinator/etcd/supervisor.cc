#include "coordinator/etcd/supervisor.h"

#include "coordinator/etcd/member_monitor.h"
#include "coordinator/etcd/member_startup.h"

namespace halograph {
namespace {

// A member of one of three never has a quorum alone, and a sole member admits no other.
void require_same_coordinator_count(const SupervisedMember& member) {
  const size_t member_count = member.directory.read_member_ids().size();
  if (member_count != 0 && (member_count == 1) != member.is_sole_member()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the cluster file has {} coordinators, but the etcd member in {} belongs to a cluster of {}; "
        "restore the cluster file, or empty the coordinator's directory, after which the leader restores "
        "the store from the workers that hold a copy",
        member.cluster.coordinators.size(), member.directory.get_data_path().native(),
        member_count == 1 ? 1 : 3);
  }
}

class Supervisor final : public EtcdSupervisor {
 public:
  Supervisor(ClusterConfig cluster, CoordinatorConfig self, const std::filesystem::path& directory,
             Duration removal_timeout)
      : member_(std::move(cluster), std::move(self), directory, removal_timeout) {
    check_etcd_version();
    require_same_coordinator_count(member_);
    if (!member_.is_sole_member()) {
      status_server_ = serve_supervisor_status(
          member_.cluster, member_.self, std::bind_front(&SupervisedMember::handle_status_request, &member_));
    }
    thread_ = get_system_runtime().start_thread("etcd-supervisor", [this] { supervise_member(); });
  }

  ~Supervisor() override {
    member_.stop_signal.request_stop();
    member_.http_client.abort_requests();
  }

  std::string get_wait_reason() override { return member_.get_wait_reason(); }

  bool is_member_waiting() override { return member_.get_status().wait_id != 0; }

  uint64_t get_cluster_restart_count() override { return member_.cluster_restart_count; }

 private:
  void supervise_member() {
    do {
      member_.record_progress();
      try {
        if (start_member_safely(member_)) {
          monitor_member(member_);
        }
      } catch (const std::exception& error) {
        member_.set_wait_reason(
            fmt::format("the etcd member of {} cannot start: {}", member_.self.name, error.what()));
      }
      member_.update_status([](SupervisorStatus& status) {
        status.wait_id = 0;
        status.is_source = false;
        status.invited_wait_ids.clear();
      });
      member_.process.reset();
      member_.learner_id.reset();
    } while (
        member_.stop_signal.sleep_for(extend_duration(kSupervisorWaitInterval, member_.failed_start_count)));
  }

  SupervisedMember member_;
  std::unique_ptr<HttpServer> status_server_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace

std::unique_ptr<EtcdSupervisor> start_etcd_supervisor(const ClusterConfig& cluster,
                                                      const CoordinatorConfig& coordinator,
                                                      const std::filesystem::path& directory,
                                                      Duration removal_timeout) {
  return std::make_unique<Supervisor>(cluster, coordinator, directory, removal_timeout);
}

}  // namespace halograph
