// Coordinators' stores on real etcd processes, for tests.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/files.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/etcd_store.h"
#include "coordinator/etcd/supervised_member.h"

namespace halograph {

constexpr const char* kStoredKey = "halograph/test/data/saved";

// Throws kTimeout after two minutes. An Error from `is_ready` counts as false.
void wait_until(const std::string& description, const std::function<bool()>& is_ready);

// While it exists, a shell script is the first etcd in PATH. No supervisor may run when it begins or ends.
class EtcdScript {
 public:
  explicit EtcdScript(const std::string& commands);
  EtcdScript(const EtcdScript&) = delete;
  EtcdScript& operator=(const EtcdScript&) = delete;
  ~EtcdScript();

 private:
  TemporaryDirectory directory_;
  std::string search_path_;
};

class EtcdTestCluster {
 public:
  explicit EtcdTestCluster(int coordinator_count,
                           Duration member_removal_timeout = EtcdStoreOptions().member_removal_timeout);

  const ClusterConfig& get_config() const { return config_; }
  std::filesystem::path get_directory(int index) const;
  EtcdStoreOptions make_store_options(int index) const;
  // Of coordinator `name`, "a" or "b", of another cluster that uses member 0 as its external etcd.
  EtcdStoreOptions prepare_external_store_options(const std::string& name) const;
  EtcdStore& get_store(int index) { return *stores_.at(index); }

  void start_store(int index);
  void start_all_stores();
  // Starts all three stores, and waits until their members vote.
  void start_three_voters();
  // Stops one of three stores, and waits until the other two have removed its member.
  void remove_voter(int index);
  // Kills the member with SIGKILL.
  void stop_store(int index) { stores_.at(index).reset(); }
  // Kills every member before any supervisor can react.
  void kill_all_stores();

  // For the stores that start later.
  void set_member_removal_timeout(Duration timeout) { member_removal_timeout_ = timeout; }

  MemberOptions make_member_options(int index, bool is_new_cluster) const;
  // An unsupervised member on the coordinator's directory and ports.
  std::unique_ptr<MemberProcess> start_plain_member(int index, bool is_new_cluster);
  // The state of a supervisor whose steps the test runs itself.
  SupervisedMember make_supervised_member(int index) const;
  // Answers on the coordinator's supervisor port.
  std::unique_ptr<HttpServer> serve_fixed_status(int index, const SupervisorReport& report) const;

  // 0 if this process has no such child.
  pid_t find_member_pid(int index) const;
  // Throws if the member does not run, since a signal to process 0 would reach the whole process group.
  void signal_member(int index, int signal_number) const;
  EtcdClient make_client(int index, Duration timeout = std::chrono::seconds(60));
  HttpClient& get_http_client() { return *http_client_; }

  // Returns the index of the leading store.
  int wait_for_leader();
  // Waits until exactly these coordinators vote and have recorded that.
  void wait_for_voters(const std::vector<int>& indices);
  // An empty member joins only if another one has the cluster version, which etcd commits in the background.
  void wait_for_cluster_version(int index);
  int find_raft_leader(int asked_index);

  // Through whichever store leads, with retries.
  void commit_value(const std::string& key, const Bytes& value);
  Bytes read_value(const std::string& key);

  // Copies a directory while its member is paused, and replaces a stopped member's directory with the copy.
  void back_up_directory(int index);
  void restore_directory(int index);

 private:
  Duration member_removal_timeout_;
  TemporaryDirectory root_;
  ClusterConfig config_;
  std::unique_ptr<HttpClient> http_client_;
  std::vector<std::unique_ptr<EtcdStore>> stores_;
};

}  // namespace halograph
