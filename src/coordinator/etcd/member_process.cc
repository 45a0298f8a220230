#include "coordinator/etcd/member_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <regex>
#include <sstream>

#include <sys/mman.h>
#include "common/files.h"
#include "common/scope_exit.h"
#include "common/subprocess.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {
namespace {

std::string format_url(const std::string& host, uint16_t port) {
  return "https://" + format_address({host, port});
}

std::string format_initial_cluster(const std::vector<CoordinatorConfig>& members) {
  std::vector<std::string> entries;
  entries.reserve(members.size());
  for (const CoordinatorConfig& member : members) {
    entries.push_back(member.name + "=" + get_etcd_peer_url(member));
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

// It needs no space on the disk, which may be full.
File create_memory_file(ByteView contents) {
  const int descriptor = memfd_create("etcd", MFD_CLOEXEC);
  const ScopeExit close_descriptor([&] { close(descriptor); });
  File file(fmt::format("/proc/self/fd/{}", descriptor), O_RDWR);
  file.write_at(0, contents);
  return file;
}

// It is valid in a child process too.
std::filesystem::path get_descriptor_path(const File& file) {
  return std::filesystem::canonical("/proc/self/fd") / std::to_string(file.get_descriptor());
}

// Empty if the program does not print one.
std::string read_etcd_version() {
  const File output_file = create_memory_file("");
  const std::filesystem::path output_path = get_descriptor_path(output_file);
  const pid_t pid = spawn_process({find_etcd_program(), "--version"}, {.log_path = output_path});
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  const Bytes output = read_file(output_path);
  std::smatch match;
  return std::regex_search(output, match, std::regex(R"(etcd Version: (\S{1,32}))")) ? match.str(1) : "";
}

// etcd maps its whole quota, so it must fit in the address space beside about 2 GiB of Go's reservations.
uint64_t get_quota_bytes() {
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  return std::min<uint64_t>(uint64_t{4} << 30, limit.rlim_cur / 8);
}

std::vector<std::string> make_arguments(const MemberOptions& options, const File& peer_authorities,
                                        const File& peer_certificate) {
  const CoordinatorConfig& self = options.coordinator;
  const std::string listen_host = get_listen_host(self.host);
  const int heartbeat_milliseconds = options.is_sole_member ? 10 : 50;
  std::vector<std::string> arguments = {
      find_etcd_program(),
      "--name=" + self.name,
      "--data-dir=" + options.data_directory.string(),
      "--listen-client-urls=" + format_url(listen_host, self.etcd_client_port),
      "--listen-peer-urls=" + format_url(listen_host, self.etcd_peer_port),
      "--advertise-client-urls=" + get_etcd_client_url(self),
      "--initial-advertise-peer-urls=" + get_etcd_peer_url(self),
      "--initial-cluster=" + format_initial_cluster(options.initial_members),
      fmt::format("--initial-cluster-state={}", options.new_cluster_token != 0 ? "new" : "existing"),
      fmt::format("--initial-cluster-token={}", options.new_cluster_token),
      fmt::format("--heartbeat-interval={}", heartbeat_milliseconds),
      fmt::format("--election-timeout={}", 10 * heartbeat_milliseconds),
      "--pre-vote",
      // The check delays every replacement by 5 s, and the supervisor removes only members that are down.
      "--strict-reconfig-check=false",
      fmt::format("--quota-backend-bytes={}", get_quota_bytes()),
      // With 1,000 workers of the longest names, a job's record and manifest exceed the default of 1.5 MiB.
      "--max-request-bytes=8388608",
      "--snapshot-count=1000",
      "--max-wals=2",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
  if (!options.is_sole_member) {
    // A machine with several interfaces may connect from an address that its certificate does not name.
    // etcd 3.7 refuses the prefix.
    arguments.push_back(
        fmt::format("--{}peer-skip-client-san-verification", is_etcd_3_4_or_3_5() ? "experimental-" : ""));
  }
  const CredentialPaths credentials = get_credential_paths(options.credentials_directory);
  const auto add_tls_flags = [&](const std::string& prefix, const std::string& authorities_path,
                                 const std::string& certificate_path) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + authorities_path);
    arguments.push_back(prefix + "cert-file=" + certificate_path);
    arguments.push_back(prefix + "key-file=" + credentials.node_key.string());
  };
  add_tls_flags("--", credentials.authority_certificate, credentials.node_certificate);
  add_tls_flags("--peer-", get_descriptor_path(peer_authorities), get_descriptor_path(peer_certificate));
  return arguments;
}

}  // namespace

std::string get_etcd_client_url(const CoordinatorConfig& coordinator) {
  return format_url(coordinator.host, coordinator.etcd_client_port);
}

std::string get_etcd_peer_url(const CoordinatorConfig& coordinator) {
  return format_url(coordinator.host, coordinator.etcd_peer_port);
}

HttpClientOptions make_member_client_options(const ClusterConfig& cluster) {
  const CredentialPaths credentials = get_credential_paths(cluster.credentials_directory);
  return {.ca_text = make_peer_authorities(cluster.credentials_directory),
          .client_certificate_file = credentials.node_certificate,
          .client_key_file = credentials.node_key,
          .server_name = kCoordinatorCertificateName,
          // The timeout of each request bounds it.
          .connect_timeout = std::chrono::seconds(30)};
}

std::filesystem::path find_etcd_program() {
  const char* variable = std::getenv("PATH");
  std::istringstream directories(variable != nullptr ? variable : "/usr/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    std::filesystem::path path = std::filesystem::path(directory) / "etcd";
    if (access(path.c_str(), X_OK) == 0 && !std::filesystem::is_directory(path)) {
      return path;
    }
  }
  throw_error(ErrorCode::kNotFound,
              "the program etcd is not in PATH={}; install the package etcd-server, or pass --etcd URL",
              directories.str());
}

bool is_etcd_3_4_or_3_5() {
  const std::string version = read_etcd_version();
  return version.starts_with("3.4.") || version.starts_with("3.5.");
}

void check_etcd_version() {
  static const std::regex kUnsupportedVersion(R"(([0-2]|3\.[0-3])\..*)");
  if (const std::string version = read_etcd_version(); std::regex_match(version, kUnsupportedVersion)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is etcd {}, expected 3.4 or later; put a newer one first in PATH, or pass --etcd URL",
                find_etcd_program().native(), version);
  }
}

// The environment is replaced because ETCD_* and proxy variables of the coordinator must not reach etcd.
// Each of its threads would otherwise reserve a malloc arena of 64 MiB, which counts against RLIMIT_AS.
MemberProcess::MemberProcess(const MemberOptions& options)
    : peer_authorities_(create_memory_file(make_peer_authorities(options.credentials_directory))),
      peer_certificate_(
          create_memory_file(make_peer_certificate(options.credentials_directory, options.coordinator.host))),
      pid_(spawn_process(make_arguments(options, peer_authorities_, peer_certificate_),
                         {.environment = std::vector<std::string>{"GOMAXPROCS=4", "MALLOC_ARENA_MAX=1"}})) {}

MemberProcess::~MemberProcess() {
  if (pid_ != 0) {
    // etcd syncs what it acknowledges, and its graceful shutdown can wait seconds for peers.
    kill(pid_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  }
}

bool MemberProcess::is_running() {
  int status = 0;
  if (pid_ != 0 && waitpid(pid_, &status, WNOHANG) != 0) {
    spdlog::warn("etcd (pid {}) ended with {} {}", pid_, WIFSIGNALED(status) ? "signal" : "exit status",
                 WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
    was_removed_ = WIFEXITED(status) && WEXITSTATUS(status) == 0;
    pid_ = 0;
  }
  return pid_ != 0;
}

void MemberProcess::send_signal(int signal_number) const {
  if (pid_ != 0) {
    kill(pid_, signal_number);
  }
}

}  // namespace halograph
