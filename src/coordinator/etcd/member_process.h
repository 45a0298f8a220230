// The etcd child process of a coordinator.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "common/files.h"
#include "common/http_client.h"

namespace halograph {

std::string get_etcd_client_url(const CoordinatorConfig& coordinator);
std::string get_etcd_peer_url(const CoordinatorConfig& coordinator);

// For the ports of the supervised members and of their supervisors.
HttpClientOptions make_member_client_options(const ClusterConfig& cluster);

// Searches PATH. Throws kNotFound.
std::filesystem::path find_etcd_program();

// Runs that program with --version.
bool is_etcd_3_4_or_3_5();

// Throws kNotFound without that program, and kInvalidArgument if it is older than 3.4.
void check_etcd_version();

struct MemberOptions {
  std::filesystem::path credentials_directory;
  std::filesystem::path data_directory;
  CoordinatorConfig coordinator;
  // These two matter only if the data directory is empty.
  std::vector<CoordinatorConfig> initial_members;
  // Nonzero creates a cluster, whose ID it determines. Zero joins an existing one.
  uint64_t new_cluster_token = 0;
  // No election can be lost, so short timeouts cost nothing and speed up the start.
  bool is_sole_member = false;
};

// Client and peer connections need the node certificate. The kernel kills the process when the thread that
// started it ends, and so when the coordinator dies. The destructor kills it too.
class MemberProcess {
 public:
  explicit MemberProcess(const MemberOptions& options);
  MemberProcess(const MemberProcess&) = delete;
  MemberProcess& operator=(const MemberProcess&) = delete;
  ~MemberProcess();

  bool is_running();
  // Once is_running has returned false: whether etcd ended because its member was removed.
  bool was_removed() const { return was_removed_; }

  // Does nothing once is_running has returned false.
  void send_signal(int signal_number) const;

 private:
  // etcd reads the certificate again for each connection.
  const File peer_authorities_;
  const File peer_certificate_;
  pid_t pid_;  // 0 once it has exited
  bool was_removed_ = false;
};

}  // namespace halograph
