// Times the communication of a stale step, one all-to-all round and one all-reduce, between processes on
// loopback. Every partition is a neighbor of every other, and nothing is computed.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "common/files.h"
#include "net/address.h"
#include "net/credentials.h"
#include "net/peer_mesh.h"
#include "net/tcp_network.h"

namespace halograph {
namespace {

struct Options {
  uint32_t partition_count = 64;
  size_t step_count = 50;
  size_t weight_count = 5'200;
  size_t round_byte_count = 68'000;
  size_t declared_byte_count = 0;
};

// Shared between the processes.
struct Rendezvous {
  pthread_barrier_t barrier;
  std::array<uint16_t, 4096> ports;
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void run_partition(const Options& options, PartitionId partition, const std::filesystem::path& credentials,
                   Rendezvous& rendezvous) {
  Runtime& runtime = get_system_runtime();
  const auto network = make_tcp_network({credentials});
  rendezvous.ports.at(partition) = parse_address(network->get_address()).port;
  pthread_barrier_wait(&rendezvous.barrier);
  MeshMembership membership{.job_id = "benchmark", .partition = partition};
  std::vector<PartitionId> neighbors;
  for (PartitionId other = 0; other < options.partition_count; ++other) {
    membership.addresses.push_back(format_address({"127.0.0.1", rendezvous.ports[other]}));
    if (other != partition) {
      neighbors.push_back(other);
    }
  }
  const Instant setup_start = runtime.get_time();
  ConnectionPool pool(*network);
  const auto mesh = make_peer_mesh(pool, runtime, membership);
  AllToAll all_to_all(
      *mesh, neighbors,
      options.declared_byte_count > 0 ? options.declared_byte_count : options.round_byte_count);
  const std::vector<Bytes> payloads(neighbors.size(),
                                    Bytes(options.round_byte_count / neighbors.size(), 'r'));
  std::vector<float> gradient(options.weight_count);
  const auto run_step = [&] {
    all_to_all.start_round(0, payloads, TrafficClass::kBoundary);
    all_reduce(*mesh, gradient, TrafficClass::kAllReduce);
    all_to_all.finish_round(0);
  };
  run_step();
  const Instant start = runtime.get_time();
  const double start_cpu_seconds = get_cpu_seconds();
  for (size_t step = 0; step < options.step_count; ++step) {
    run_step();
  }
  if (partition == 0) {
    fmt::print("relayed={} setup_seconds={:.2f} step_ms={:.2f} cpu_ms_per_partition_and_step={:.3f}\n",
               all_to_all.is_relayed(), convert_to_seconds(start - setup_start),
               1e3 * convert_to_seconds(runtime.get_time() - start) / options.step_count,
               1e3 * (get_cpu_seconds() - start_cpu_seconds) / options.step_count);
    std::fflush(stdout);
  }
  pthread_barrier_wait(&rendezvous.barrier);
}

int run_processes(const Options& options) {
  const TemporaryDirectory credentials;
  create_credentials(credentials.get_path());
  auto* rendezvous = static_cast<Rendezvous*>(
      ::mmap(nullptr, sizeof(Rendezvous), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&rendezvous->barrier, &attributes, options.partition_count);
  for (PartitionId partition = 0; partition < options.partition_count; ++partition) {
    if (::fork() == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_partition(options, partition, credentials.get_path(), *rendezvous);
      ::_exit(0);
    }
  }
  for (int status = 0; ::wait(&status) > 0;) {
    if (status != 0) {
      return 1;
    }
  }
  return 0;
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  halograph::Options options;
  CLI::App app("Times the communication of a stale step between processes on loopback.");
  app.add_option("--partitions", options.partition_count)->check(CLI::Range(2, 4096));
  app.add_option("--steps", options.step_count);
  app.add_option("--weights", options.weight_count, "Length of the all-reduced vector");
  app.add_option("--round-bytes", options.round_byte_count, "Bytes that a partition sends per round");
  app.add_option("--declared-bytes", options.declared_byte_count, "Selects the route as if for this size");
  CLI11_PARSE(app, argument_count, arguments);
  return halograph::run_processes(options);
}
