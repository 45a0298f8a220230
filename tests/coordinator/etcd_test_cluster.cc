#include "tests/coordinator/etcd_test_cluster.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <fstream>

#include "coordinator/etcd/member_directory.h"
#include "coordinator/etcd/member_maintenance.h"
#include "net/credentials.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Of one request within wait_until. On an overloaded host, a TLS handshake alone takes seconds.
constexpr Duration kPollTimeout = 10s;

// A loopback address of this process alone, so that tests in parallel can use the same fixed ports.
std::string get_private_loopback_host() {
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}", 64 + (pid >> 16), (pid >> 8) & 0xff, pid & 0xff);
}

}  // namespace

EtcdScript::EtcdScript(const std::string& commands) {
  write_file_atomically(directory_.get_path() / "etcd", fmt::format("#!/bin/sh\n{}\n", commands));
  fs::permissions(directory_.get_path() / "etcd", fs::perms::owner_all);
  const char* variable = std::getenv("PATH");
  search_path_ = variable != nullptr ? variable : "/usr/bin";
  setenv("PATH", fmt::format("{}:{}", directory_.get_path().native(), search_path_).c_str(), 1);
}

EtcdScript::~EtcdScript() { setenv("PATH", search_path_.c_str(), 1); }

EtcdTestCluster::EtcdTestCluster(int coordinator_count, Duration member_removal_timeout)
    : member_removal_timeout_(member_removal_timeout), stores_(coordinator_count) {
  config_.cluster_id = "test";
  config_.credentials_directory = root_.get_path() / "credentials";
  create_credentials(config_.credentials_directory, {.host_names = {get_private_loopback_host()}});
  for (int index = 0; index < coordinator_count; ++index) {
    config_.coordinators.push_back({.name = fmt::format("coordinator-{}", index),
                                    .host = get_private_loopback_host(),
                                    .etcd_client_port = static_cast<uint16_t>(7100 + index),
                                    .etcd_peer_port = static_cast<uint16_t>(7110 + index),
                                    .etcd_supervisor_port = static_cast<uint16_t>(7120 + index)});
  }
  http_client_ = std::make_unique<HttpClient>(make_member_client_options(config_));
}

fs::path EtcdTestCluster::get_directory(int index) const {
  return root_.get_path() / config_.coordinators.at(index).name;
}

EtcdStoreOptions EtcdTestCluster::make_store_options(int index) const {
  return {config_, config_.coordinators.at(index).name, get_directory(index), {}, member_removal_timeout_};
}

EtcdStoreOptions EtcdTestCluster::prepare_external_store_options(const std::string& name) const {
  const fs::path& directory = config_.credentials_directory;
  const CredentialPaths credentials = get_credential_paths(directory);
  fs::copy(credentials.authority_certificate, directory / "etcd-ca.pem", fs::copy_options::skip_existing);
  fs::copy(credentials.node_certificate, directory / "etcd-client.pem", fs::copy_options::skip_existing);
  fs::copy(credentials.node_key, directory / "etcd-client-key.pem", fs::copy_options::skip_existing);
  return {
      .cluster = {.cluster_id = "other", .credentials_directory = directory, .coordinators = {{"a"}, {"b"}}},
      .coordinator_name = name,
      .external_urls = {get_etcd_client_url(config_.coordinators[0])}};
}

void EtcdTestCluster::start_store(int index) {
  stores_.at(index) = start_etcd_store(make_store_options(index));
}

void EtcdTestCluster::start_all_stores() {
  for (int index = 0; index < std::ssize(stores_); ++index) {
    start_store(index);
  }
}

void EtcdTestCluster::start_three_voters() {
  start_all_stores();
  wait_for_voters({0, 1, 2});
}

void EtcdTestCluster::remove_voter(int index) {
  stop_store(index);
  wait_for_voters({(index + 1) % 3, (index + 2) % 3});
}

void EtcdTestCluster::kill_all_stores() {
  for (int index = 0; index < std::ssize(stores_); ++index) {
    if (const pid_t pid = find_member_pid(index)) {
      kill(pid, SIGSTOP);
    }
  }
  std::ranges::fill(stores_, nullptr);
}

MemberOptions EtcdTestCluster::make_member_options(int index, bool is_new_cluster) const {
  return {.credentials_directory = config_.credentials_directory,
          .data_directory = MemberDirectory(get_directory(index)).get_data_path(),
          .coordinator = config_.coordinators.at(index),
          .initial_members = config_.coordinators,
          .new_cluster_token = is_new_cluster ? 1U : 0U};
}

std::unique_ptr<MemberProcess> EtcdTestCluster::start_plain_member(int index, bool is_new_cluster) {
  return std::make_unique<MemberProcess>(make_member_options(index, is_new_cluster));
}

SupervisedMember EtcdTestCluster::make_supervised_member(int index) const {
  return {config_, config_.coordinators.at(index), get_directory(index), member_removal_timeout_};
}

std::unique_ptr<HttpServer> EtcdTestCluster::serve_fixed_status(int index,
                                                                const SupervisorReport& report) const {
  return serve_supervisor_status(config_, config_.coordinators.at(index),
                                 [report](const SupervisorRequest&) { return report; });
}

pid_t EtcdTestCluster::find_member_pid(int index) const {
  for (const fs::directory_entry& task : fs::directory_iterator("/proc/self/task")) {
    std::ifstream children(task.path() / "children");
    for (pid_t pid = 0; children >> pid;) {
      std::string command;
      std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), command);
      if (command.find(get_directory(index)) != std::string::npos) {
        return pid;
      }
    }
  }
  return 0;
}

void EtcdTestCluster::signal_member(int index, int signal_number) const {
  const pid_t pid = find_member_pid(index);
  check_invariant(pid != 0 && kill(pid, signal_number) == 0, "the member runs");
}

EtcdClient EtcdTestCluster::make_client(int index, Duration timeout) {
  return {*http_client_, {get_etcd_client_url(config_.coordinators.at(index))}, timeout};
}

int EtcdTestCluster::wait_for_leader() {
  auto leader = stores_.end();
  wait_until("a leader", [&] {
    leader = std::ranges::find_if(stores_, [](const auto& store) {
      const auto leadership = store ? store->get_leadership() : std::nullopt;
      return leadership && leadership->is_self && store->confirm_leadership(leadership->term);
    });
    return leader != stores_.end();
  });
  return leader - stores_.begin();
}

void EtcdTestCluster::wait_for_voters(const std::vector<int>& indices) {
  const auto is_settled = [&](int index) {
    MemberIds voter_ids;
    for (const EtcdMember& member : make_client(index, kPollTimeout).list_members()) {
      if (!member.is_learner) {
        voter_ids[find_coordinator(config_, member).name] = member.id;
      }
    }
    return voter_ids.size() == indices.size() &&
           MemberDirectory(get_directory(index)).read_member_ids() == voter_ids;
  };
  wait_until(fmt::format("the voters {}", fmt::join(indices, ", ")),
             [&] { return std::ranges::all_of(indices, is_settled); });
}

void EtcdTestCluster::wait_for_cluster_version(int index) {
  wait_until("the cluster version", [&] {
    const std::string url = get_etcd_peer_url(config_.coordinators.at(index)) + "/version";
    return http_client_->send_request({.url = url}).body.find(R"("etcdcluster":"3.)") != std::string::npos;
  });
}

int EtcdTestCluster::find_raft_leader(int asked_index) {
  int leader_index = -1;
  wait_until("a Raft leader", [&] {
    EtcdClient client = make_client(asked_index, kPollTimeout);
    const std::vector<EtcdMember> members = client.list_members();
    const auto leader = std::ranges::find(members, client.get_member_status().leader_id, &EtcdMember::id);
    if (leader != members.end()) {
      leader_index = std::ranges::find(config_.coordinators, find_coordinator(config_, *leader)) -
                     config_.coordinators.begin();
    }
    return leader_index >= 0;
  });
  return leader_index;
}

void EtcdTestCluster::commit_value(const std::string& key, const Bytes& value) {
  wait_until("a commit", [&] {
    EtcdStore& store = get_store(wait_for_leader());
    return store.commit_writes(store.get_leadership().value_or(Leadership{}).term, {{key, value}});
  });
}

Bytes EtcdTestCluster::read_value(const std::string& key) {
  Bytes value;
  wait_until("a read", [&] {
    value = get_store(wait_for_leader()).read_prefix(key)[key];
    return true;
  });
  return value;
}

void EtcdTestCluster::back_up_directory(int index) {
  // The supervisor is not paused, and records the members through a temporary file.
  wait_until("the recorded members", [&] {
    return !stores_.at(index) || !MemberDirectory(get_directory(index)).read_member_ids().empty();
  });
  signal_member(index, SIGSTOP);
  fs::copy(get_directory(index), get_directory(index) += ".backup", fs::copy_options::recursive);
  signal_member(index, SIGCONT);
}

void EtcdTestCluster::restore_directory(int index) {
  fs::remove_all(get_directory(index));
  fs::rename(get_directory(index) += ".backup", get_directory(index));
}

void wait_until(const std::string& description, const std::function<bool()>& is_ready) {
  Runtime& runtime = get_system_runtime();
  std::string last_error = "none";
  for (const Instant deadline = runtime.get_time() + 2min; runtime.get_time() < deadline;) {
    try {
      if (is_ready()) {
        return;
      }
    } catch (const Error& error) {
      last_error = error.what();
    }
    runtime.sleep_for(10ms);
  }
  throw_error(ErrorCode::kTimeout, "timeout while waiting for {}; last error: {}", description, last_error);
}

}  // namespace halograph
