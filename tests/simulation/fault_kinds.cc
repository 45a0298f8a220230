// What each fault does. fault_injector.cc has when they are injected.
#include <spdlog/spdlog.h>

#include "checkpoint/piece_file.h"
#include "checkpoint/piece_reader.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/outcome.h"
#include "worker/metadata_holder.h"

namespace halograph::simulation {
namespace {

constexpr Duration kRestartDelay = 300ms;

std::vector<Node*> select_workers(std::vector<Node*> nodes) {
  std::erase_if(nodes, [](const Node* node) { return node->is_coordinator; });
  return nodes;
}

std::string join_names(const std::vector<Node*>& nodes) {
  std::string names;
  for (const Node* node : nodes) {
    names += (names.empty() ? "" : ", ") + node->name;
  }
  return names;
}

void replace_files(Node& worker, MemoryFileSystem&& source) { worker.disk.get_files().copy_from(source); }

bool lacks_holder_list(MemoryFileSystem& files) {
  return std::ranges::none_of(
      files.list_directory(std::filesystem::path(kWorkerDirectory) / kMetadataDirectoryName),
      [](const std::string& name) { return parse_piece_file_name(name).has_value(); });
}

bool has_metadata_copy(Node* worker) {
  const auto path = std::filesystem::path(kWorkerDirectory) / kMetadataDirectoryName / kMetadataFileName;
  return worker->disk.get_files().get_file_size(path).has_value();
}

proto::MetadataHeader read_list_header(MemoryFileSystem& files) {
  return read_holder_list(files, std::filesystem::path(kWorkerDirectory) / kMetadataDirectoryName)
      .value_or(proto::HolderList())
      .header();
}

// After a restart, the documented read quorum of up to four machines is all of them.
bool may_need_all_holders(MemoryFileSystem& files) {
  const auto is_small_set = [](const auto& holders) {
    std::set<std::string> machines;
    std::ranges::transform(holders, std::inserter(machines, machines.end()), &proto::Member::machine);
    return machines.size() <= 4;
  };
  try {
    const proto::MetadataHeader header = read_list_header(files);
    return is_small_set(header.holders()) ||
           (!header.next_holders().empty() && is_small_set(header.next_holders()));
  } catch (const Error&) {
    return true;
  }
}

}  // namespace

const std::vector<FaultInjector::FaultKind>& FaultInjector::get_fault_kinds() {
  using enum FaultMix;
  static const std::vector<FaultKind> kinds = {
      {"SIGKILL of a worker", &FaultInjector::kill_worker, 6, {kLasting}},
      {"SIGKILL of a coordinator", &FaultInjector::kill_coordinator, 5, {kBrief, kControlPlane, kLasting}},
      {"power loss of a machine", &FaultInjector::cut_machine_power, 5, {kLasting}},
      {"power loss of all machines", &FaultInjector::cut_all_power, 1},
      {"permanent loss of a machine", &FaultInjector::destroy_machine, 1},
      {"SIGTERM of a worker", &FaultInjector::terminate_worker, 2, {kPlanned}},
      {"SIGTERM of all workers", &FaultInjector::terminate_all_workers, 1, {kPlanned}},
      {"pause of a worker", &FaultInjector::pause_worker, 4, {kBrief, kLasting}},
      {"pause of a coordinator", &FaultInjector::pause_coordinator, 3, {kBrief, kControlPlane, kLasting}},
      {"slow worker", &FaultInjector::slow_down_worker, 3},
      {"hung training thread", &FaultInjector::hang_training_thread, 3, {kBrief, kLasting}},
      {"isolated machine", &FaultInjector::isolate_machine, 2, {kBrief, kLasting}},
      {"minority with the leader", &FaultInjector::isolate_minority, 2, {kBrief}},
      {"one-way cut", &FaultInjector::cut_one_direction, 2, {kBrief, kLasting}},
      {"cut of a single link", &FaultInjector::cut_single_link, 3, {kBrief, kLasting}},
      {"unreachable coordinator", &FaultInjector::block_coordinator_port, 2, {kBrief, kLasting}},
      {"connection resets", &FaultInjector::reset_connections, 3, {kBrief}},
      {"empty directory", &FaultInjector::empty_directory, 3},
      {"old directory", &FaultInjector::restore_old_directory, 3},
      {"damaged replica", &FaultInjector::damage_replica, 4},
      {"loss of a cache piece", &FaultInjector::damage_all_cache_replicas, 3},
      {"full disk", &FaultInjector::fill_disk, 2, {kBrief, kLasting}},
      {"failed syncs", &FaultInjector::fail_syncs, 2, {kBrief, kLasting}},
      {"full disks of two machines", &FaultInjector::fill_several_disks, 1, {kBrief, kLasting}},
      {"blocked disk", &FaultInjector::block_disk, 3, {kBrief, kLasting}},
      {"damaged copy of the dataset", &FaultInjector::damage_dataset_copy, 2, {kLasting}},
      {"blocked reads of the dataset", &FaultInjector::block_dataset_reads, 1, {kLasting}},
      {"flapping worker", &FaultInjector::flap_worker, 2, {kLasting}},
      {"slow disk", &FaultInjector::slow_down_disk, 2},
      {"store outage", &FaultInjector::interrupt_store, 1, {kBrief, kControlPlane}},
      {"ambiguous commit", &FaultInjector::make_commit_ambiguous, 3, {kControlPlane}},
      {"store rollback", &FaultInjector::roll_back_store, 3},
      {"clock jump", &FaultInjector::shift_clock, 1, {kControlPlane}},
      {"drained machine", &FaultInjector::drain_machine, 2, {kLasting, kPlanned}},
      {"checkpoint request", &FaultInjector::request_checkpoint, 1},
      {"cancellation and resumption", &FaultInjector::cancel_job, 1, {kPlanned}},
      {"read errors", &FaultInjector::fail_reads, 8, {}, kFirstStorageSeed},
      {"one corrupt read", &FaultInjector::corrupt_one_read, 4, {}, kFirstStorageSeed},
      {"unreadable files", &FaultInjector::make_files_unreadable, 8, {}, kFirstStorageSeed},
      {"drain of a stopped machine", &FaultInjector::drain_stopped_machine, 12, {}, kFirstStorageSeed},
      {"store rollback with a lost disk",
       &FaultInjector::roll_back_shared_disk,
       30,
       {},
       kFirstSharedDiskSeed},
      {"outage of four holders", &FaultInjector::interrupt_metadata_holders, 30, {}, kFirstStandbySeed},
      // Only for a scenario that names it.
      {"loss of every copy of the metadata", &FaultInjector::lose_every_metadata_copy, 1, {}, UINT64_MAX},
      {"loss of every cache", &FaultInjector::damage_every_cache, 1, {}, UINT64_MAX},
      {"outage of a cache's holders", &FaultInjector::interrupt_cache_holders, 1, {}, UINT64_MAX},
      {"blocked exit of a cache's holders",
       &FaultInjector::terminate_blocked_cache_holders,
       1,
       {},
       UINT64_MAX},
      {"loss of an unsaved commit", &FaultInjector::lose_unsaved_commit, 1, {}, UINT64_MAX},
  };
  return kinds;
}

FaultInjector::Nodes FaultInjector::get_machine_nodes(const std::string& machine) {
  return cluster_.select_nodes([&](const Node& node) { return node.machine == machine; });
}

FaultInjector::Nodes FaultInjector::get_other_nodes(const Nodes& nodes) {
  return cluster_.select_nodes([&](const Node& node) { return std::ranges::count(nodes, &node) == 0; });
}

// Usually the leader.
Node& FaultInjector::draw_coordinator() {
  Node* leader = cluster_.find_node(cluster_.get_etcd().get_leader_name());
  return leader != nullptr && random_.draw_chance(0.8)
             ? *leader
             : *random_.draw_element(cluster_.select_nodes(&Node::is_coordinator));
}

void FaultInjector::stop_temporarily(const Nodes& nodes, bool loses_power) {
  spdlog::warn("stopping {}", join_names(nodes));
  std::map<std::string, Nodes> machines;
  for (Node* node : nodes) {
    cluster_.stop_node(*node, loses_power);
    unwritable_nodes_.insert(node);
    machines[node->machine].push_back(node);
  }
  for (const auto& entry : machines) {
    undo_later([this, machine_nodes = entry.second, loses_power] {
      for (Node* node : machine_nodes) {
        cluster_.release_node(*node, loses_power);
      }
    });
  }
}

void FaultInjector::restart_worker(Node& worker) {
  cluster_.stop_node(worker, /*loses_power=*/false);
  scheduler_.schedule_action(kRestartDelay, nullptr,
                             [this, &worker] { cluster_.release_node(worker, /*has_lost_power=*/false); });
}

void FaultInjector::crash_repeatedly(Node& worker, Duration uptime,
                                     const std::shared_ptr<bool>& is_repaired) {
  if (!*is_repaired) {
    restart_worker(worker);
    scheduler_.schedule_action(kRestartDelay + uptime, nullptr,
                               [=, this, &worker] { crash_repeatedly(worker, uptime, is_repaired); });
  }
}

// It affects the whole machine. The restart makes `worker` read its shards again.
void FaultInjector::impair_dataset_temporarily(Node& worker, int Node::* fault_count) {
  const auto add_faults = [fault_count, nodes = get_machine_nodes(worker.machine)](int count) {
    for (Node* node : nodes) {
      node->*fault_count += count;
    }
  };
  add_faults(1);
  restart_worker(worker);
  undo_later([add_faults] { add_faults(-1); });
}

bool FaultInjector::pause_temporarily(Node& node) {
  Process* process = node.process;
  if (process != nullptr) {
    spdlog::warn("pausing {}", node.name);
    process->pause_process();
    unwritable_nodes_.insert(&node);
    undo_later([process] { process->resume_process(); },
               may_separate_members({&node}, get_other_nodes({&node})));
  }
  return process != nullptr;
}

void FaultInjector::cut_temporarily(const Nodes& sources, const Nodes& destinations, bool is_two_way) {
  spdlog::warn("cutting [{}] {} [{}]", join_names(sources), is_two_way ? "<->" : "->",
               join_names(destinations));
  const auto change_links = [=, &fabric = cluster_.get_fabric()](auto change_link) {
    for (const Node* source : sources) {
      for (const Node* destination : destinations) {
        (fabric.*change_link)(source->name, destination->name);
        if (is_two_way) {
          (fabric.*change_link)(destination->name, source->name);
        }
      }
    }
  };
  change_links(&Fabric::cut_link);
  const bool is_single_link = sources.size() == 1 && destinations.size() == 1;
  undo_later([=] { change_links(&Fabric::heal_link); },
             !is_single_link && may_separate_members(sources, destinations));
}

// The promises cover no further loss of files during a rollback of the store.
bool FaultInjector::permit_loss_of_directories(const Nodes& workers) {
  std::vector<StoredPiece> pieces;
  for (Node* worker : workers) {
    std::ranges::move(worker->disk.list_durable_pieces(), std::back_inserter(pieces));
  }
  return workload_.has_recovered_from_rollback() && durability_checker_.permit_destruction(workers, pieces);
}

bool FaultInjector::damage_piece(const Nodes& workers, const StoredPiece& stored) {
  if (!workload_.has_recovered_from_rollback() ||
      !durability_checker_.permit_destruction(workers, {stored})) {
    return false;
  }
  const std::filesystem::path path = SimulatedDisk::get_path(stored);
  for (Node* worker : workers) {
    MemoryFileSystem& files = worker->disk.get_files();
    if (!worker->disk.has_durable_piece(stored) || !files.get_file_size(path)) {
      continue;
    }
    Bytes contents = files.read_durable_file(path).value();
    const int offset = random_.draw_integer(0, static_cast<int>(contents.size()) - 1);
    if (random_.draw_chance(0.7)) {
      contents[offset] = static_cast<char>(contents[offset] ^ (1 << random_.draw_integer(0, 7)));
    } else {
      contents.resize(offset);
    }
    spdlog::warn("damaging {} of {}", path.native(), worker->name);
    files.overwrite_file(path, contents);
  }
  return true;
}

bool FaultInjector::kill_worker(Node& worker) {
  stop_temporarily({&worker}, /*loses_power=*/false);
  return true;
}

bool FaultInjector::kill_coordinator(Node& /*worker*/) { return kill_worker(draw_coordinator()); }

bool FaultInjector::cut_machine_power(Node& worker) {
  stop_temporarily(get_machine_nodes(worker.machine), /*loses_power=*/true);
  return true;
}

bool FaultInjector::cut_all_power(Node& /*worker*/) {
  stop_temporarily(get_other_nodes({}), /*loses_power=*/true);
  return true;
}

bool FaultInjector::destroy_machine(Node& worker) {
  const Nodes nodes = get_machine_nodes(worker.machine);
  const Nodes workers = select_workers(nodes);
  const auto can_continue = [&](const JobScenario& job) {
    return job.worker_count + std::ssize(workers) <= scenario_.worker_count ||
           (job.config.rebalance && scenario_.jobs.size() == 1 && workload_.have_all_jobs_saved());
  };
  const bool has_sole_coordinator = scenario_.coordinator_count == 1 && nodes.size() > workers.size();
  if (has_destroyed_machine_ || has_sole_coordinator || scenario_.machine_count < 3 ||
      !std::ranges::all_of(scenario_.jobs, can_continue) || !permit_loss_of_directories(workers)) {
    return false;
  }
  for (Node* node : nodes) {
    cluster_.stop_node(*node, /*loses_power=*/true);
    replace_files(*node, {});
  }
  workload_.handle_permanent_loss(worker.machine, static_cast<int>(workers.size()),
                                  may_be_one_of_two_holders(nodes),
                                  [this, nodes] { return may_other_disk_be_lost(nodes); });
  has_destroyed_machine_ = true;
  return true;
}

// A restarted leader may then have to wait for `destroyed_nodes`: it sees the same if another holder has an
// old disk while they are only down, and hold the last copy of a confirmed change.
bool FaultInjector::may_other_disk_be_lost(const Nodes& destroyed_nodes) {
  const Nodes workers = select_workers(get_other_nodes(destroyed_nodes));
  // The leader may not have updated a process that a fault has cut off since its start.
  const auto is_new_process = [&](const Node* node) {
    return node->start_time + (kMaxFaultTimeouts + 1) * scenario_.failure_timeout >
           workload_.get_last_reply_time();
  };
  return std::ranges::any_of(workers, [](Node* node) { return lacks_holder_list(node->disk.get_files()); }) ||
         (std::ranges::any_of(workers, is_new_process) && std::ranges::any_of(workers, [](Node* node) {
            return may_need_all_holders(node->disk.get_files());
          }));
}

// The leader must then wait for `destroyed_nodes`, because an old disk of the other holder would hide their
// replacement. It takes a recent drain of every further machine, or one that has no copy yet.
bool FaultInjector::may_be_one_of_two_holders(const Nodes& destroyed_nodes) {
  std::set<std::string> machines;
  for (Node* node : select_workers(get_other_nodes(destroyed_nodes))) {
    if (!recently_drained_machines_.contains(node->machine) && has_metadata_copy(node)) {
      machines.insert(node->machine);
    }
  }
  return machines.size() < 2;
}

void FaultInjector::request_shutdown(const Nodes& workers) {
  std::set<std::string> running_machines;
  for (const Node* worker : cluster_.get_workers()) {
    if (worker->process != nullptr && !worker->is_shutdown_requested) {
      running_machines.insert(worker->machine);
    }
  }
  for (Node* worker : workers) {
    if (!std::exchange(worker->is_shutdown_requested, true) && worker->process != nullptr &&
        running_machines.size() < 2) {
      record_event("SIGTERM on the last machine");
      workload_.handle_stop_of_last_machine();
    }
  }
}

bool FaultInjector::terminate_worker(Node& worker) {
  request_shutdown({&worker});
  return worker.process != nullptr;
}

bool FaultInjector::terminate_all_workers(Node& /*worker*/) {
  request_shutdown(cluster_.get_workers());
  return true;
}

bool FaultInjector::pause_worker(Node& worker) { return pause_temporarily(worker); }

bool FaultInjector::pause_coordinator(Node& /*worker*/) { return pause_temporarily(draw_coordinator()); }

bool FaultInjector::slow_down_worker(Node& worker) {
  worker.slowdown = random_.draw_integer(2, 8);
  if (random_.draw_chance(0.7)) {
    undo_later([&worker] { worker.slowdown = 1; });
  }
  return true;
}

bool FaultInjector::hang_training_thread(Node& worker) {
  ++worker.hang_count;
  undo_later([&worker] { --worker.hang_count; });
  return true;
}

bool FaultInjector::isolate_machine(Node& worker) {
  const Nodes nodes = get_machine_nodes(worker.machine);
  cut_temporarily(nodes, get_other_nodes(nodes), /*is_two_way=*/true);
  return true;
}

bool FaultInjector::isolate_minority(Node& /*worker*/) {
  Nodes minority = cluster_.select_nodes(
      [&](const Node& node) { return !node.is_coordinator && random_.draw_chance(0.4); });
  minority.push_back(&draw_coordinator());
  cut_temporarily(minority, get_other_nodes(minority), /*is_two_way=*/true);
  return true;
}

bool FaultInjector::cut_one_direction(Node& worker) {
  Nodes sources = {random_.draw_chance(0.7) ? &worker : &draw_coordinator()};
  Nodes destinations = get_other_nodes(sources);
  if (random_.draw_chance(0.5)) {
    std::swap(sources, destinations);
  }
  cut_temporarily(sources, destinations, /*is_two_way=*/false);
  return true;
}

bool FaultInjector::cut_single_link(Node& worker) {
  Node* peer = random_.draw_element(get_other_nodes({&worker}));
  cut_temporarily({&worker}, {peer}, /*is_two_way=*/random_.draw_chance(0.7));
  return true;
}

// The coordinator still reaches the store and every node, and the workers of its own machine may reach it.
bool FaultInjector::block_coordinator_port(Node& /*worker*/) {
  const Node& coordinator = draw_coordinator();
  const Nodes sources =
      get_other_nodes(random_.draw_chance(0.5) ? get_machine_nodes(coordinator.machine) : Nodes{});
  Fabric& fabric = cluster_.get_fabric();
  for (const Node* source : sources) {
    fabric.block_connections(source->name, coordinator.name);
  }
  fabric.reset_connections(coordinator.name, 1);
  undo_later([&fabric, &coordinator, sources] {
    for (const Node* source : sources) {
      fabric.unblock_connections(source->name, coordinator.name);
    }
  });
  return true;
}

bool FaultInjector::reset_connections(Node& worker) {
  const Node& node = random_.draw_chance(0.7) ? worker : draw_coordinator();
  for (int index = random_.draw_integer(0, 5); index >= 0; --index) {
    scheduler_.schedule_action(index * random_.draw_duration(1ms, 300ms), nullptr,
                               [this, &node] { cluster_.get_fabric().reset_connections(node.name, 0.6); });
  }
  return true;
}

bool FaultInjector::empty_directory(Node& worker) {
  const Nodes workers =
      random_.draw_chance(0.5) ? Nodes{&worker} : select_workers(get_machine_nodes(worker.machine));
  if (!permit_loss_of_directories(workers)) {
    return false;
  }
  stop_temporarily(workers, /*loses_power=*/false);
  for (Node* target_node : workers) {
    replace_files(*target_node, {});
  }
  return true;
}

bool FaultInjector::restore_old_directory(Node& worker) {
  if (!backups_.contains(worker.name) || worker.power_loss_count > 0 ||
      !permit_loss_of_directories({&worker})) {
    return false;
  }
  stop_temporarily({&worker}, /*loses_power=*/false);
  worker.disk.get_files().copy_from(backups_.at(worker.name));
  return true;
}

bool FaultInjector::damage_replica(Node& worker) {
  const std::vector<StoredPiece> pieces = worker.disk.list_durable_pieces();
  if (pieces.empty() || !damage_piece({&worker}, random_.draw_element(pieces))) {
    return false;
  }
  // A recovery then reads the file before a scrub has found the damage.
  return random_.draw_chance(0.5) || kill_worker(*random_.draw_element(cluster_.get_workers()));
}

bool FaultInjector::damage_all_cache_replicas(Node& worker) {
  const std::vector<StoredPiece> pieces = worker.disk.list_durable_pieces("cache-");
  return scenario_.may_lose_caches && !pieces.empty() &&
         damage_piece(cluster_.get_workers(), random_.draw_element(pieces)) && kill_worker(worker);
}

// The crash precedes the next checkpoint, so the job recovers from a damaged one.
bool FaultInjector::damage_every_cache(Node& /*worker*/) {
  const Nodes workers = cluster_.get_workers();
  for (Node* worker : workers) {
    for (const StoredPiece& stored : worker->disk.list_durable_pieces("cache-")) {
      damage_piece({worker}, stored);
    }
  }
  stop_temporarily(workers, /*loses_power=*/false);
  return true;
}

// They leave at once, so that no repair intervenes, and each returns at its own time.
FaultInjector::Nodes FaultInjector::draw_cache_holders(Node& worker) {
  const std::vector<StoredPiece> pieces = worker.disk.list_durable_pieces("cache-");
  if (pieces.empty()) {
    return {};
  }
  const StoredPiece stored = random_.draw_element(pieces);
  Nodes holders = cluster_.get_workers();
  std::erase_if(holders, [&](Node* holder) { return !holder->disk.has_durable_piece(stored); });
  return holders;
}

bool FaultInjector::interrupt_cache_holders(Node& worker) {
  const Nodes holders = draw_cache_holders(worker);
  for (Node* holder : holders) {
    const auto inject =
        random_.draw_element<Injection>({&FaultInjector::kill_worker, &FaultInjector::kill_worker,
                                         &FaultInjector::pause_worker, &FaultInjector::isolate_machine});
    (this->*inject)(*holder);
  }
  return !holders.empty();
}

// They are those in the list of `worker`, and run no member of the first job.
bool FaultInjector::interrupt_metadata_holders(Node& worker) {
  constexpr size_t kMachineCount = 4;
  std::set<std::string> machines;
  try {
    const proto::MetadataHeader header = read_list_header(worker.disk.get_files());
    std::ranges::transform(header.holders(), std::inserter(machines, machines.end()),
                           &proto::Member::machine);
  } catch (const Error&) {
    return false;
  }
  for (const Node* node : cluster_.get_workers()) {
    if (workload_.may_be_member(node->name)) {
      machines.erase(node->machine);
    }
  }
  if (machines.size() < kMachineCount) {
    return false;
  }
  machines.erase(std::next(machines.begin(), kMachineCount), machines.end());
  const Nodes workers = cluster_.select_nodes(
      [&](const Node& node) { return !node.is_coordinator && machines.contains(node.machine); });
  random_.draw_chance(0.5) ? stop_temporarily(workers, /*loses_power=*/true)
                           : cut_temporarily(workers, get_other_nodes(workers), /*is_two_way=*/true);
  return true;
}

bool FaultInjector::terminate_blocked_cache_holders(Node& worker) {
  const Nodes holders = draw_cache_holders(worker);
  for (Node* holder : holders) {
    block_disk(*holder);
  }
  request_shutdown(holders);
  return !holders.empty();
}

// Of a checkpoint that the store has as committed, and whose manifest fewer than two machines have.
std::optional<StoredPiece> FaultInjector::find_unsaved_model() {
  std::vector<std::pair<std::string, StoredPiece>> files;  // with the machine
  for (Node* worker : cluster_.get_workers()) {
    MemoryFileSystem& disk = worker->disk.get_files();
    const auto jobs_path = std::filesystem::path(kWorkerDirectory) / kJobsDirectoryName;
    for (const std::string& job_id : disk.list_directory(jobs_path)) {
      for (const proto::Piece& piece : list_piece_files(disk, jobs_path / job_id)) {
        files.emplace_back(worker->machine, StoredPiece{job_id, piece});
      }
    }
  }
  for (const auto& [machine, model] : files) {
    const std::pair version(model.piece.step(), model.piece.generation());
    if (model.piece.name() != kModelPieceName ||
        !cluster_.get_etcd().has_manifest(model.job_id, version.first, version.second)) {
      continue;
    }
    std::set<std::string> manifest_machines;
    for (const auto& [other_machine, stored] : files) {
      if (stored.job_id == model.job_id && stored.piece.name() == kManifestPieceName &&
          std::pair(stored.piece.step(), stored.piece.generation()) >= version) {
        manifest_machines.insert(other_machine);
      }
    }
    if (manifest_machines.size() < 2) {
      return model;
    }
  }
  return std::nullopt;
}

// Between the next commit and its save, all workers crash and lose one piece of that checkpoint. The
// durability checker is not told, because the step is not saved yet, so no promise may rely on that piece.
bool FaultInjector::lose_unsaved_commit(Node& worker) {
  const Nodes workers = cluster_.get_workers();
  const std::optional<StoredPiece> model =
      std::ranges::any_of(workers, &Node::stop_count) ? std::nullopt : find_unsaved_model();
  if (!model) {
    ++pending_undo_count_;
    scheduler_.schedule_action(random_.draw_duration(1ms, 50ms), nullptr, [this, &worker] {
      --pending_undo_count_;
      if (!workload_.have_all_jobs_succeeded()) {
        lose_unsaved_commit(worker);
      }
    });
    return true;
  }
  stop_temporarily(workers, /*loses_power=*/false);
  const auto prefix =
      random_.draw_element<std::string>({"model", "model", "cache-0", "results-0", "history"});
  for (Node* holder : workers) {
    for (const StoredPiece& stored : holder->disk.list_durable_pieces(prefix)) {
      if (stored.job_id == model->job_id && stored.piece.step() == model->piece.step() &&
          stored.piece.generation() == model->piece.generation()) {
        spdlog::warn("removing {} of {}", get_piece_file_name(stored.piece), holder->name);
        const std::filesystem::path path = SimulatedDisk::get_path(stored);
        holder->disk.get_files().remove_path(path);
        holder->disk.get_files().sync_directory(path.parent_path());
        record_event("unsaved commit lost its " + prefix);
      }
    }
  }
  return true;
}

bool FaultInjector::fill_disk(Node& worker) {
  constexpr uint64_t kMaxSubmissionBytes = 4096;
  MemoryFileSystem& files = worker.disk.get_files();
  const uint64_t capacity =
      random_.draw_chance(0.5) ? 0 : files.get_used_byte_count() + random_.draw_integer(0, 20'000);
  if (capacity < files.get_used_byte_count() + kMaxSubmissionBytes) {
    unwritable_nodes_.insert(&worker);
  }
  files.set_capacity(capacity);
  undo_later([&files] { files.set_capacity(UINT64_MAX); });
  return true;
}

bool FaultInjector::fill_several_disks(Node& worker) {
  faulty_machine_count_ = 2;
  return fill_disk(worker) &&
         fill_disk(*random_.draw_element(select_workers(get_other_nodes(get_machine_nodes(worker.machine)))));
}

bool FaultInjector::block_disk(Node& worker) {
  unwritable_nodes_.insert(&worker);
  const int read_count = random_.draw_integer(0, 1);
  worker.disk.add_blockages(1, read_count);
  undo_later([&worker, read_count] { worker.disk.add_blockages(-1, -read_count); });
  return true;
}

// Only one machine per seed, because damage on several shows that the dataset itself is damaged.
bool FaultInjector::damage_dataset_copy(Node& worker) {
  if (!damaged_dataset_machine_.empty() && damaged_dataset_machine_ != worker.machine) {
    return false;
  }
  damaged_dataset_machine_ = worker.machine;
  impair_dataset_temporarily(worker, &Node::dataset_damage_count);
  return true;
}

bool FaultInjector::block_dataset_reads(Node& worker) {
  impair_dataset_temporarily(worker, &Node::dataset_blockage_count);
  return true;
}

bool FaultInjector::flap_worker(Node& worker) {
  const auto is_repaired = std::make_shared<bool>(false);
  crash_repeatedly(worker, random_.draw_duration(500ms, 3 * scenario_.failure_timeout), is_repaired);
  undo_later([is_repaired] { *is_repaired = true; });
  return true;
}

bool FaultInjector::fail_syncs(Node& worker) {
  unwritable_nodes_.insert(&worker);
  const int selection = random_.draw_integer(1, 3);
  worker.disk.get_files().set_sync_failures((selection & 1) != 0, (selection & 2) != 0);
  undo_later([&worker] { worker.disk.get_files().set_sync_failures(false, false); });
  return true;
}

bool FaultInjector::slow_down_disk(Node& worker) {
  worker.disk.set_max_sync_time(random_.draw_duration(1s, 2 * scenario_.failure_timeout));
  undo_later([this, &worker] { worker.disk.set_max_sync_time(scenario_.max_sync_time); });
  return true;
}

bool FaultInjector::interrupt_store(Node& /*worker*/) {
  cluster_.get_etcd().add_outages(1);
  undo_later([this] { cluster_.get_etcd().add_outages(-1); });
  return true;
}

bool FaultInjector::make_commit_ambiguous(Node& /*worker*/) {
  cluster_.get_etcd().make_next_commit_ambiguous();
  return true;
}

bool FaultInjector::roll_back_store(Node& /*worker*/) {
  if (!durability_checker_.are_manifests_replicated()) {
    return false;
  }
  stop_temporarily(cluster_.select_nodes(&Node::is_coordinator), /*loses_power=*/false);
  const bool is_emptied = random_.draw_chance(0.3);
  cluster_.get_etcd().roll_back(is_emptied, /*keeps_terms_rising=*/random_.draw_chance(0.7));
  workload_.handle_store_rollback();
  if (scenario_.defect == Defect::kLostManifests) {
    stop_temporarily(cluster_.get_workers(), /*loses_power=*/false);
    for (Node* worker : cluster_.get_workers()) {
      replace_files(*worker, {});
    }
  }
  return true;
}

bool FaultInjector::shift_clock(Node& /*worker*/) {
  cluster_.shift_wall_clock(random_.draw_integer(-1'000'000, 1'000'000));
  return true;
}

bool FaultInjector::drain_machine(Node& worker) {
  workload_.set_draining(worker.machine, true);
  recently_drained_machines_.insert(worker.machine);
  undo_later([this, &worker] { workload_.set_draining(worker.machine, false); });
  return true;
}

bool FaultInjector::request_checkpoint(Node& /*worker*/) {
  workload_.request_job_action(random_.draw_bits() % scenario_.jobs.size(), "checkpoint");
  return true;
}

bool FaultInjector::cancel_job(Node& /*worker*/) {
  workload_.request_job_action(random_.draw_bits() % scenario_.jobs.size(), "cancel");
  return true;
}

bool FaultInjector::fail_reads(Node& worker) {
  worker.disk.add_read_failures(1);
  undo_later([&worker] { worker.disk.add_read_failures(-1); });
  return true;
}

bool FaultInjector::corrupt_one_read(Node& worker) {
  scheduler_.schedule_action(0s, nullptr, [&worker] { worker.disk.corrupt_next_read(); });
  return true;
}

bool FaultInjector::make_files_unreadable(Node& worker) {
  if (!permit_loss_of_directories({&worker})) {
    return false;
  }
  for (const StoredPiece& stored : worker.disk.list_durable_pieces()) {
    worker.disk.add_bad_block(stored);
  }
  return true;
}

bool FaultInjector::drain_stopped_machine(Node& worker) {
  stop_temporarily(select_workers(get_machine_nodes(worker.machine)), /*loses_power=*/false);
  return drain_machine(worker);
}

// The machine of `worker` may hold the only other copy of the latest manifest, and returns late.
bool FaultInjector::roll_back_shared_disk(Node& worker) {
  const Nodes workers = select_workers(get_machine_nodes(draw_coordinator().machine));
  if (scenario_.coordinator_count > 1) {
    for (const Node* node : workers) {
      backups_.erase(node->name);
    }
  }
  // The other one of two holders may not have received a copy since it was emptied.
  const bool has_last_copy =
      std::ranges::any_of(workers, has_metadata_copy) &&
      std::ranges::none_of(select_workers(get_other_nodes(workers)), has_metadata_copy);
  if (std::ranges::any_of(workers, &Node::power_loss_count) ||
      !durability_checker_.are_manifests_replicated() || !permit_loss_of_directories(workers) ||
      !roll_back_store(worker)) {
    return false;
  }
  stop_temporarily(workers, /*loses_power=*/false);
  for (Node* target_node : workers) {
    target_node->disk.get_files().copy_from(backups_[target_node->name]);
  }
  stop_temporarily(select_workers(get_machine_nodes(worker.machine)), /*loses_power=*/false);
  if (has_last_copy) {
    destroy_last_metadata_copy(workers);
  }
  return true;
}

// The machine of `worker` is emptied. The others lose their copies, and in even seeds their lists too, so
// that the cluster equals a new one.
bool FaultInjector::lose_every_metadata_copy(Node& worker) {
  const Nodes emptied_workers = select_workers(get_machine_nodes(worker.machine));
  if (!permit_loss_of_directories(emptied_workers) || !roll_back_store(worker)) {
    return false;
  }
  stop_temporarily(cluster_.get_workers(), /*loses_power=*/false);
  const auto directory = std::filesystem::path(kWorkerDirectory) / kMetadataDirectoryName;
  for (Node* node : cluster_.get_workers()) {
    node->disk.get_files().remove_path(scenario_.seed % 2 == 0 ? directory : directory / kMetadataFileName);
  }
  destroy_last_metadata_copy(emptied_workers);
  return true;
}

// The leader must then refuse to serve. An old store beside old copies would look like a power cut, so both
// are emptied.
void FaultInjector::destroy_last_metadata_copy(const Nodes& holders) {
  cluster_.get_etcd().roll_back(/*is_emptied=*/true, /*keeps_terms_rising=*/true);
  for (Node* holder : holders) {
    replace_files(*holder, {});
  }
  remaining_fault_count_ = 1;
  workload_.handle_loss_of_metadata();
}

}  // namespace halograph::simulation
