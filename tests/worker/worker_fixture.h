// Real workers with real trainers and loopback sockets, under scripted leaders, on disks in memory.
#pragma once

#include <array>
#include <deque>
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "checkpoint/piece_writer.h"
#include "net/address.h"
#include "tests/net/network_fixture.h"
#include "tests/support/memory_dataset.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/wait_until.h"
#include "tests/worker/delaying_mesh.h"
#include "tests/worker/scripted_leader.h"
#include "worker/processor_speed.h"
#include "worker/worker.h"

namespace halograph {

// Workers 0 to 2 are the job's members, and worker 3 is a spare. Each is its own machine.
class WorkerFixture : public NetworkFixture {
 protected:
  static constexpr size_t kMemberCount = 3;
  static constexpr size_t kSpareIndex = 3;
  static constexpr const char* kDirectory = "worker";

  struct WorkerNode {
    MemoryFileSystem file_system;
    std::unique_ptr<Network> network;
    std::unique_ptr<Worker> worker;
  };

  WorkerFixture() {
    for (size_t index = 0; index < leaders_.size(); ++index) {
      leaders_[index] = std::make_shared<ScriptedLeader>();
      leader_networks_[index] = make_network();
      leader_networks_[index]->set_service_handler(Service::kControl, leaders_[index]);
      const HostPort address = parse_address(leader_networks_[index]->get_address());
      options_.cluster.coordinators.push_back({.host = address.host, .control_port = address.port});
    }
    leader_ = leaders_[1].get();
    leader_->set_term(1);
    options_.directory = kDirectory;
    config_ =
        resolve_job_config({.hidden = 8, .dropout = 0.1, .steps = 40, .wire_bits = 4, .guard = false}, 1);
  }

  void start_workers() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      start_worker(index);
    }
  }

  // Also restarts one, after a power loss and at a new address.
  void start_worker(size_t index) {
    WorkerNode& node = nodes_[index];
    node.worker.reset();
    node.file_system.lose_power();
    node.network = make_network();
    WorkerOptions options = options_;
    options.info.set_name(get_name(index));
    options.info.set_machine(get_member(index).machine());
    WorkerEnvironment environment =
        make_worker_environment(get_system_runtime(), *node.network, node.file_system);
    environment.open_dataset = [this](const std::string& /*location*/, const DatasetOptions& /*options*/) {
      ++dataset_open_count_;
      run_open_hook_();
      return std::make_unique<MemoryDataset>(graph_);
    };
    environment.make_peer_mesh = [this](ConnectionPool& pool, Runtime& runtime, MeshMembership membership) {
      return std::make_unique<DelayingMesh>(make_peer_mesh(pool, runtime, std::move(membership)), gate_);
    };
    environment.get_peak_memory_bytes = [this] {
      return is_next_report_failing_.exchange(false) ? throw std::bad_alloc() : uint64_t{0};
    };
    environment.measure_reference_time = measure_reference_time;
    node.worker = std::make_unique<Worker>(options, environment);
    ASSERT_TRUE(
        wait_until([&] { return get_heartbeat(index).worker().address() == node.network->get_address(); }));
  }

  static std::string get_name(size_t index) { return fmt::format("worker-{}", index); }

  proto::Member get_member(size_t index) const {
    proto::Member member;
    member.set_worker(get_name(index));
    member.set_machine(fmt::format("machine-{}", index));
    member.set_address(nodes_[index].network->get_address());
    return member;
  }

  proto::Heartbeat get_heartbeat(size_t index) const { return leader_->get_heartbeat(get_name(index)); }

  proto::Assignment make_assignment(PartitionId partition) const {
    proto::Assignment assignment;
    assignment.set_job_id(job_id_);
    assignment.set_generation(generation_);
    assignment.set_partition(partition);
    assignment.set_config_json(format_job_config(config_).dump());
    const PartitionMap map = graph_.make_partition_map(members_.size());
    assignment.mutable_partition_map()->set_partition_count(map.partition_count);
    assignment.mutable_partition_map()->mutable_shard_partitions()->Add(map.shard_partitions.begin(),
                                                                        map.shard_partitions.end());
    for (const size_t index : members_) {
      *assignment.add_members() = get_member(index);
    }
    return assignment;
  }

  // Starts the next generation on members_. Each member's replica target is the next one.
  void start_generation(const std::optional<proto::Manifest>& manifest = std::nullopt) {
    ++generation_;
    for (PartitionId partition = 0; partition < members_.size(); ++partition) {
      proto::Directive directive;
      directive.set_job_id(job_id_);
      directive.set_generation(generation_);
      directive.set_saved_step(manifest ? manifest->step() : -1);
      directive.set_requested_checkpoint_step(pause_step_);
      directive.set_pause_at_checkpoint(pause_step_ > 0);
      *directive.mutable_replica_target() = get_member(members_[(partition + 1) % members_.size()]);
      proto::Assignment& assignment = *directive.mutable_assignment() = make_assignment(partition);
      if (manifest) {
        *assignment.mutable_restore_manifest() = *manifest;
        assignment.set_restores_same_partition_map(manifest->partition_map().SerializeAsString() ==
                                                   assignment.partition_map().SerializeAsString());
        *assignment.mutable_replica_holders() = assignment.members();
      }
      leader_->update_directive(get_name(members_[partition]),
                                [&](proto::Directive& old) { old = directive; });
    }
  }

  void update_directives(const std::function<void(proto::Directive&)>& update) {
    for (const size_t index : members_) {
      leader_->update_directive(get_name(index), update);
    }
  }

  // Waits until `is_ready` holds for the report of every member in the current generation.
  [[nodiscard]] bool wait_for_reports(const std::function<bool(const proto::RunReport&)>& is_ready) const {
    return wait_until([&] {
      return std::ranges::all_of(members_, [&](size_t index) {
        const proto::RunReport report = get_heartbeat(index).run();
        return report.job_id() == job_id_ && report.generation() == generation_ && is_ready(report);
      });
    });
  }

  // Waits for every member's receipt of `step` and merges them.
  proto::Manifest wait_for_manifest(Step step) const {
    if (!wait_for_reports([&](const proto::RunReport& report) { return report.receipt().step() == step; })) {
      throw_error(ErrorCode::kTimeout, "no receipts of step {}: {}", step,
                  get_heartbeat(0).run().DebugString());
    }
    proto::Manifest manifest;
    manifest.set_job_id(job_id_);
    manifest.set_step(step);
    manifest.set_generation(generation_);
    *manifest.mutable_partition_map() = make_assignment(0).partition_map();
    for (const size_t index : members_) {
      const proto::Receipt receipt = get_heartbeat(index).run().receipt();
      manifest.set_is_final(receipt.is_final());
      for (const proto::Piece& piece : receipt.pieces()) {
        if (const proto::Piece* listed = find_piece(manifest, piece.name())) {
          EXPECT_EQ(listed->checksum(), piece.checksum());
        } else {
          *manifest.add_pieces() = piece;
        }
      }
    }
    return manifest;
  }

  // Runs a first generation that pauses at its checkpoint of `step`.
  proto::Manifest run_until_checkpoint(Step step) {
    pause_step_ = step;
    start_generation();
    pause_step_ = 0;
    return wait_for_manifest(step);
  }

  proto::ModelState wait_for_final_model() {
    const proto::Manifest manifest = wait_for_manifest(config_.steps);
    EXPECT_TRUE(manifest.is_final());
    proto::ModelState state;
    EXPECT_TRUE(state.ParseFromString(read_piece_payload(nodes_[members_[0]].file_system, get_job_path(),
                                                         *find_piece(manifest, kModelPieceName))));
    return state;
  }

  // The final weights of the current settings in a separate job without faults.
  Bytes compute_reference_weights() {
    const std::string job_id = std::exchange(job_id_, fmt::format("reference-{}", reference_count_++));
    start_generation();
    Bytes weights = wait_for_final_model().weights();
    job_id_ = job_id;
    generation_ = 0;
    dataset_open_count_ = 0;
    return weights;
  }

  std::filesystem::path get_job_path() const { return kDirectory / get_job_directory(job_id_); }

  MemoryGraph graph_ = make_memory_graph(300);
  JobConfig config_;
  WorkerOptions options_;
  std::string job_id_ = "job";
  int reference_count_ = 0;
  Generation generation_ = 0;
  Step pause_step_ = 0;
  std::vector<size_t> members_ = {0, 1, 2};
  std::atomic<int> dataset_open_count_ = 0;
  std::atomic<bool> is_next_report_failing_ = false;
  std::function<void()> run_open_hook_ = [] {};
  FrameGate gate_;
  std::array<std::shared_ptr<ScriptedLeader>, 3> leaders_;
  std::array<std::unique_ptr<Network>, 3> leader_networks_;
  ScriptedLeader* leader_;
  std::array<WorkerNode, kMemberCount + 1> nodes_;
};

}  // namespace halograph
