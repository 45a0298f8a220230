// Compares routes for the communication of a training step, between processes on one or many machines. Every
// partition is a neighbor of every other. The variants take turns, because the speed of machines drifts.
// See journal/relays.md.
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <list>
#include <numeric>

#include "bench/micro/emulated_step.h"
#include "collective/gateway_route.h"
#include "common/heap.h"
#include "net/address.h"
#include "net/credentials.h"
#include "net/forwarding_transport.h"
#include "net/peer_mesh.h"
#include "net/tcp_network.h"

namespace halograph {
extern std::atomic<bool> g_inline;
namespace {

// In each turn of a variant. One more step precedes them, and is not counted.
constexpr size_t kStepsPerTurn = 4;

struct Options {
  std::vector<std::string> hosts;
  std::optional<uint32_t> rank;
  uint32_t workers_per_host = 1;
  uint16_t first_port = 12'000;
  std::filesystem::path credentials;
  double seconds = 60;
  double compute_ms = 60;
  bool is_balanced = false;
  std::vector<size_t> frame_bytes = {4'000};
  std::vector<std::string> variant_names;
  StepShape shape;
  size_t bulk_bytes = 0;
};

// Relays only within waits.
class LazyTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  void post_eager_receive(QueueId queue, ReceiveHandler handler) override {
    post_receive(queue, std::move(handler));
  }

  // The handlers of all messages that have arrived precede that of this one.
  void run_ready_handlers() {
    send_message(get_partition(), Lane::kRows, 0, {}, TrafficClass::kSetup);
    receive_message(get_partition(), Lane::kRows, 0);
  }
};

// Its partition i is partition order[i] of `base`.
class RenumberedTransport final : public ForwardingTransport {
 public:
  RenumberedTransport(Transport& base, std::vector<PartitionId> order)
      : ForwardingTransport(base),
        order_(std::move(order)),
        partition_(std::ranges::find(order_, base.get_partition()) - order_.begin()) {}

  PartitionId get_partition() const override { return partition_; }
  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    ForwardingTransport::send_message(order_[peer], lane, tag, std::move(message), traffic);
  }
  void post_receive(QueueId queue, ReceiveHandler handler) override {
    ForwardingTransport::post_receive({order_[queue.peer], queue.lane, queue.tag}, std::move(handler));
  }
  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    ForwardingTransport::wait_for_receives({order_[queue.peer], queue.lane, queue.tag}, is_done);
  }

 private:
  std::vector<PartitionId> order_;
  PartitionId partition_;
};

// Sets the scheduler's slice of this process's threads called `thread_name`; 0 is the default.
void set_thread_slices(std::string_view thread_name, Duration slice) {
  struct {
    uint32_t size = sizeof(*this), policy = 0;
    uint64_t flags = 0;
    uint32_t nice = 0, priority = 0;
    uint64_t runtime = 0, deadline = 0, period = 0;
  } attributes{.runtime = static_cast<uint64_t>(slice.count())};
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    if (std::string name; std::ifstream(task.path() / "comm") >> name && name == thread_name) {
      ::syscall(SYS_sched_setattr, std::stoi(task.path().filename()), &attributes, 0);
    }
  }
}

// One large direct round, in ring order, with at most `window` unacknowledged messages; 0 has no limit.
void run_bulk_round(Transport& transport, size_t message_bytes, size_t window) {
  constexpr uint8_t kDataTag = 40;
  constexpr uint8_t kAcknowledgmentTag = 41;
  const uint32_t count = transport.get_partition_count();
  const auto get_peer = [&](size_t offset) { return static_cast<PartitionId>((transport.get_partition() + offset) % count); };
  std::atomic<size_t> next_offset = 1;
  const auto send_next = [&] {
    if (const size_t offset = next_offset++; offset < count) {
      transport.send_message(get_peer(offset), Lane::kRows, kDataTag, Bytes(message_bytes, 'b'), TrafficClass::kSetup);
    }
  };
  std::vector<std::atomic<int>> arrival_counts(count);
  for (size_t offset = 1; offset < count; ++offset) {
    transport.post_eager_receive({get_peer(offset), Lane::kRows, kDataTag}, [&, offset](const Bytes&) {
      if (window > 0) {
        transport.send_message(get_peer(offset), Lane::kRows, kAcknowledgmentTag, {}, TrafficClass::kSetup);
      }
      arrival_counts[offset] |= 1;
    });
    if (window > 0) {
      transport.post_eager_receive({get_peer(offset), Lane::kRows, kAcknowledgmentTag}, [&, offset](const Bytes&) {
        send_next();
        arrival_counts[offset] |= 2;
      });
    }
  }
  for (size_t index = 0; index < (window > 0 ? window : count); ++index) {
    send_next();
  }
  for (size_t offset = 1; offset < count; ++offset) {
    transport.wait_for_receives({get_peer(offset), Lane::kRows, kDataTag}, [&] { return (arrival_counts[offset] & 1) != 0; });
    transport.wait_for_receives({get_peer(offset), Lane::kRows, kAcknowledgmentTag}, [&] { return window == 0 || (arrival_counts[offset] & 2) != 0; });
  }
}

struct Variant {
  std::string name;
  size_t frame_bytes = 0;
  StepRoutes routes;
  Duration network_slice{};
  Duration training_slice{};
  std::vector<double> step_seconds;
  Counters totals{};
  double tile_seconds = 0;
  std::optional<size_t> bulk_window;
};

class Benchmark {
 public:
  Benchmark(const Options& options, Transport& mesh) : options_(options), mesh_(mesh), lazy_mesh_(mesh) {
    std::iota(partitions_.begin(), partitions_.end(), 0);
    std::ranges::remove_copy(partitions_, std::back_inserter(neighbors_), mesh.get_partition());
  }

  void run_benchmark() {
    synchronize_partitions();
    time_phase("exchange_with_all", [&] {
      exchange_with_all(mesh_, std::vector<Bytes>(partitions_.size(), "x"), TrafficClass::kSetup);
    });
    measure_speeds();
    for (int repetition = 0; repetition < 4 && partitions_.size() >= kMinMeasuredMemberCount; ++repetition) {
      time_phase("measure_network_costs", [&] {
        const NetworkCosts costs = measure_network_costs(mesh_, partitions_, 0);
        print_text(fmt::format("hop_us={:.0f} message_us={:.0f} byte_ns={:.1f} ", 1e6 * costs.hop_seconds,
                               1e6 * costs.message_seconds, 1e9 * costs.byte_seconds));
      });
    }
    for (const size_t frame_bytes : options_.frame_bytes) {
      add_route_variants(frame_bytes);
    }
    add_reduction_variants();
    if (options_.bulk_bytes > 0) {
      variants_.clear();
      for (const size_t window : {0, 2, 4, 8, 16}) {
        variants_.push_back({.name = fmt::format("bulk-{}", window), .frame_bytes = options_.bulk_bytes, .routes = {nullptr, &mesh_}, .bulk_window = window});
      }
    }
    for (Variant& variant : variants_) {
      run_steps(variant, 1);  // opens its connections
    }
    const Instant deadline = mesh_.get_time() + convert_to_duration(options_.seconds);
    for (uint64_t turn = 0; sum_over_partitions(mesh_.get_time() > deadline ? 1 : 0) == 0 || turn == 0;
         ++turn) {
      // The order changes, so that no variant always follows the same one.
      std::vector<size_t> indices(variants_.size());
      std::iota(indices.begin(), indices.end(), 0);
      std::ranges::sort(indices, {}, [&](size_t index) { return hash_keys(turn, index); });
      for (const size_t index : indices) {
        run_steps(variants_[index], kStepsPerTurn + 1);
      }
    }
    print_summary();
    synchronize_partitions();
  }

 private:
  double sum_over_partitions(double value) {
    all_reduce(mesh_, std::span(&value, 1), TrafficClass::kSetup);
    return value;
  }

  void synchronize_partitions() { sum_over_partitions(0); }

  void print_text(std::string_view text) const {
    if (mesh_.get_partition() == 0) {
      fmt::print("{}", text);
      std::fflush(stdout);
    }
  }

  void time_phase(std::string_view name, const std::function<void()>& run_phase) {
    const Instant start_time = mesh_.get_time();
    run_phase();
    synchronize_partitions();
    print_text(fmt::format("{}: {:.0f} ms\n", name, 1e3 * convert_to_seconds(mesh_.get_time() - start_time)));
  }

  void measure_speeds() {
    std::vector<double> tile_seconds(partitions_.size());
    tile_seconds[mesh_.get_partition()] = options_.compute_ms > 0 ? work_.measure_tile_seconds() : 1;
    all_reduce(mesh_, tile_seconds, TrafficClass::kSetup);
    fastest_first_ = partitions_;
    std::ranges::stable_sort(fastest_first_, {},
                             [&](PartitionId partition) { return tile_seconds[partition]; });
    const double median_seconds = tile_seconds[fastest_first_[partitions_.size() / 2]];
    tile_count_ =
        static_cast<size_t>(options_.compute_ms / 1e3 /
                            (options_.is_balanced ? tile_seconds[mesh_.get_partition()] : median_seconds));
    print_text(fmt::format("tile time over the median: {:.2f} to {:.2f}\n",
                           std::ranges::min(tile_seconds) / median_seconds,
                           std::ranges::max(tile_seconds) / median_seconds));
  }

  // Returns null if the options do not select `name`.
  Variant* add_variant(const std::string& name, size_t frame_bytes, Transport& transport,
                       std::optional<RoutePlan> plan) {
    if (!options_.variant_names.empty() && std::ranges::count(options_.variant_names, name) == 0) {
      return nullptr;
    }
    AllToAll* all_to_all = plan ? &all_to_alls_.emplace_back(transport, neighbors_, *plan) : nullptr;
    return &variants_.emplace_back(Variant{name, frame_bytes, {all_to_all, &mesh_}});
  }

  void add_route_variants(size_t frame_bytes) {
    const RoutePlan chosen = AllToAll(mesh_, neighbors_, frame_bytes * neighbors_.size()).get_plan();
    print_text(fmt::format("chosen for {} bytes: hop_count={} max_relayed_bytes={} has_gateways={}\n",
                           frame_bytes, chosen.hop_count, chosen.max_relayed_bytes,
                           !chosen.gateways.empty()));
    const RoutePlan two_hops = {2, UINT64_MAX};
    add_variant("chosen", frame_bytes, mesh_, chosen);
    add_variant("inline-2-hops", frame_bytes, mesh_, two_hops);
    add_variant("inline-direct", frame_bytes, mesh_, RoutePlan{});
    add_variant("direct", frame_bytes, mesh_, RoutePlan{});
    add_variant("2-hops", frame_bytes, mesh_, two_hops);
    add_variant("3-hops", frame_bytes, mesh_, RoutePlan{3, UINT64_MAX});
    add_variant("in-waits", frame_bytes, lazy_mesh_, two_hops);
    if (Variant* variant = add_variant("between-tiles", frame_bytes, lazy_mesh_, two_hops)) {
      variant->routes.poll_between_tiles = [this] { lazy_mesh_.run_ready_handlers(); };
    }
    if (Variant* variant = add_variant("short-slice", frame_bytes, mesh_, two_hops)) {
      variant->network_slice = std::chrono::microseconds(100);
    }
    if (Variant* variant = add_variant("long-slice", frame_bytes, mesh_, two_hops)) {
      variant->training_slice = std::chrono::milliseconds(20);
    }
    std::vector<PartitionId> gateways = partitions_;
    for (size_t index = 0; index < partitions_.size() / 4; ++index) {
      gateways[fastest_first_[partitions_.size() - 1 - index]] = fastest_first_[index];
    }
    add_variant("fast-relays", frame_bytes, mesh_, RoutePlan{2, UINT64_MAX, gateways});
    if (options_.workers_per_host > 1) {
      std::ranges::transform(partitions_, gateways.begin(),
                             [&](PartitionId partition) { return mesh_.get_first_on_host(partition); });
      for (size_t hop_count = 1; hop_count <= kMaxHopCount; ++hop_count) {
        add_variant(fmt::format("hosts-{}", hop_count), frame_bytes, mesh_,
                    RoutePlan{hop_count, UINT64_MAX, gateways});
      }
    }
  }

  // These have no rounds. "reduce-G-S" has groups of G members, and slices of at least S KiB.
  void add_reduction_variants() {
    for (const auto& [group_size, slice_kib] :
         {std::pair<size_t, size_t>(16, 8), {16, 4}, {16, 15}, {16, 64}, {8, 8}, {8, 15}, {4, 15}, {64, 4}}) {
      if (Variant* variant =
              add_variant(fmt::format("reduce-{}-{}", group_size, slice_kib), 0, mesh_, std::nullopt)) {
        variant->routes.reduction_shape = {group_size, slice_kib << 10};
      }
    }
    if (Variant* variant = add_variant("reduce-fast", 0, mesh_, std::nullopt)) {
      // The owners are the first members of each group.
      std::vector<PartitionId> positions = partitions_;
      const size_t group_count = (partitions_.size() + kMaxReductionGroupSize - 1) / kMaxReductionGroupSize;
      std::ranges::stable_sort(positions, {}, [&](size_t position) {
        return ((position + 1) * group_count - 1) % partitions_.size();
      });
      std::vector<PartitionId> order(partitions_.size());
      for (size_t index = 0; index < order.size(); ++index) {
        order[positions[index]] = fastest_first_[index];
      }
      variant->routes.reduction_transport = &renumbered_mesh_.emplace(mesh_, order);
    }
  }

  void run_steps(Variant& variant, size_t step_count) {
    StepShape shape = options_.shape;
    shape.frame_bytes = variant.frame_bytes;
    shape.tile_count = tile_count_;
    set_thread_slices("network", variant.network_slice);
    set_thread_slices("training", variant.training_slice);
    g_inline = variant.name.starts_with("inline");
    const auto run_step = [&] {
      if (variant.bulk_window) {
        run_bulk_round(mesh_, variant.frame_bytes, *variant.bulk_window);
      }
      return step_.run_step(shape, variant.routes);
    };
    if (!variant.bulk_window || step_count == 1) {
      run_step();
    }
    const Counters start_counters = read_counters();
    for (size_t step = 1; step < step_count; ++step) {
      const Instant start_time = mesh_.get_time();
      variant.tile_seconds += run_step();
      variant.step_seconds.push_back(convert_to_seconds(mesh_.get_time() - start_time));
    }
    const Counters end_counters = read_counters();
    for (size_t index = 0; index < kCounterCount && step_count > 1; ++index) {
      variant.totals[index] += end_counters[index] - start_counters[index];
    }
  }

  void print_summary() {
    const size_t workers_per_machine = options_.rank ? options_.workers_per_host : partitions_.size();
    print_text(fmt::format(
        "{} partitions, {} steps each. Per step and worker; times in "
        "ms:\n{:<14}{:>6}{:>7}{:>7}{:>7}{:>7}{:>7}{:>7}{:>7}{:>7}{:>8}{:>7}{:>9}\n",
        partitions_.size(), variants_.at(0).step_seconds.size(), "variant", "bytes", "mean", "median", "p90",
        "tiles", "caller", "net", "others", "stolen", "packets", "resent", "switches"));
    for (Variant& variant : variants_) {
      std::vector<double>& seconds = variant.step_seconds;
      std::ranges::sort(seconds);
      Counters& totals = variant.totals;
      all_reduce(mesh_, totals, TrafficClass::kSetup);
      const double tile_seconds = sum_over_partitions(variant.tile_seconds);
      for (size_t index = kBusySeconds; index < kCounterCount; ++index) {
        totals[index] /= workers_per_machine;
      }
      const double scale = 1.0 / static_cast<double>(seconds.size() * partitions_.size());
      print_text(
          fmt::format("{:<14}{:>6}{:>7.1f}{:>7.1f}{:>7.1f}{:>7.1f}{:>7.2f}{:>7.2f}{:>7.1f}{:>7.1f}{:>8.1f}{:>"
                      "7.2f}{:>9.1f}\n",
                      variant.name, variant.frame_bytes,
                      1e3 * std::reduce(seconds.begin(), seconds.end()) / seconds.size(),
                      1e3 * seconds[seconds.size() / 2], 1e3 * seconds[seconds.size() * 9 / 10],
                      1e3 * scale * tile_seconds, 1e3 * scale * (totals[kThreadSeconds] - tile_seconds),
                      1e3 * scale * (totals[kProcessSeconds] - totals[kThreadSeconds]),
                      1e3 * scale * (totals[kBusySeconds] - totals[kProcessSeconds]),
                      1e3 * scale * totals[kStolenSeconds], scale * totals[kSentSegments],
                      scale * totals[kRetransmittedSegments], scale * totals[kContextSwitches]));
    }
  }

  const Options& options_;
  Transport& mesh_;
  LazyTransport lazy_mesh_;
  std::optional<RenumberedTransport> renumbered_mesh_;
  std::vector<PartitionId> partitions_ = std::vector<PartitionId>(mesh_.get_partition_count());
  std::vector<PartitionId> neighbors_;
  std::vector<PartitionId> fastest_first_;
  TileWork work_;
  EmulatedStep step_{work_};
  size_t tile_count_ = 0;
  std::list<AllToAll> all_to_alls_;
  std::vector<Variant> variants_;
};

void run_partition(const Options& options, PartitionId partition) {
  retain_freed_pages();
  MeshMembership membership{.job_id = "benchmark", .partition = partition};
  for (size_t index = 0; index < options.hosts.size() * options.workers_per_host; ++index) {
    membership.addresses.push_back(format_address({options.hosts[index / options.workers_per_host],
                                                   static_cast<uint16_t>(options.first_port + index)}));
  }
  const auto network =
      make_tcp_network({options.credentials,
                        format_address({"0.0.0.0", parse_address(membership.addresses[partition]).port})});
  ConnectionPool pool(*network);
  const auto mesh = make_peer_mesh(pool, get_system_runtime(), membership);
  get_system_runtime().start_thread("training", [&] { Benchmark(options, *mesh).run_benchmark(); });
  // The peers may still need this partition's last messages.
  get_system_runtime().sleep_for(std::chrono::seconds(1));
}

int run_processes(const Options& options) {
  const size_t first_host = options.rank.value_or(0);
  const size_t end_host = options.rank ? first_host + 1 : options.hosts.size();
  if (end_host > options.hosts.size()) {
    fmt::print(stderr, "--rank={} must be below the number of hosts, {}\n", first_host, options.hosts.size());
    return 2;
  }
  for (PartitionId partition = first_host * options.workers_per_host;
       partition < end_host * options.workers_per_host; ++partition) {
    if (::fork() == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_partition(options, partition);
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
  CLI::App app("Compares routes for the communication of a training step.");
  app.add_option("--credentials", options.credentials,
                 "A directory with the same credentials on every machine")
      ->required();
  app.add_option("--hosts", options.hosts, "Without any, the credentials are created instead")
      ->delimiter(',');
  app.add_option("--rank", options.rank, "This machine's index in --hosts. Without it, all of them run here");
  app.add_option("--workers-per-host", options.workers_per_host)->check(CLI::PositiveNumber);
  app.add_option("--port", options.first_port, "Worker i listens on this port + i");
  app.add_option("--seconds", options.seconds, "No turn of all variants starts later");
  app.add_option("--compute-ms", options.compute_ms, "The arithmetic of a step on the median machine");
  app.add_flag("--balanced", options.is_balanced,
               "Divides the arithmetic by the machines' speeds at the start");
  app.add_option("--rounds", options.shape.round_count, "All-to-all rounds per step");
  app.add_option("--frame-bytes", options.frame_bytes, "Mean bytes per neighbor and round")->delimiter(',');
  app.add_option("--weights", options.shape.weight_count, "Length of the all-reduced vector");
  app.add_option("--bulk-bytes", options.bulk_bytes, "Times large direct rounds instead");
  app.add_option("--variants", options.variant_names, "The default is all")->delimiter(',');
  CLI11_PARSE(app, argument_count, arguments);
  if (options.hosts.empty()) {
    halograph::create_credentials(options.credentials);
    return 0;
  }
  return halograph::run_processes(options);
}
