#include "tests/simulation/retention_checker.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "checkpoint/manifest.h"
#include "control.pb.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

constexpr size_t kIrreplaceableMachineCount = 5;

bool is_irreplaceable(const proto::Piece& piece) {
  return piece.name() == kModelPieceName || is_history_piece(piece);
}

size_t get_required_machine_count(const proto::Piece& piece) {
  return is_irreplaceable(piece) ? kIrreplaceableMachineCount : 2;
}

}  // namespace

RetentionChecker::RetentionChecker(SimulatedCluster& cluster, DurabilityChecker& durability_checker)
    : cluster_(cluster), durability_checker_(durability_checker) {
  for (Node* worker : cluster.get_workers()) {
    worker->disk.add_observers(
        [this, worker](const StoredPiece& stored) { handle_new_file(*worker, stored); },
        [this, worker](const StoredPiece& stored) { handle_deletion(*worker, stored); });
  }
  cluster.get_fabric().set_directive_observer(std::bind_front(&RetentionChecker::handle_directive, this));
}

// A directive without a piece does not end its order, because the worker reports a replica as gone before its
// disk has deleted it. An order after such a directive is a new one.
void RetentionChecker::handle_directive(const std::string& worker, const Bytes& message) {
  proto::Directive directive;
  directive.ParseFromString(message);
  if (directive.keep_previous() || directive.request_inventory()) {
    return;
  }
  const auto previous_orders = std::exchange(ordered_deletions_[worker], {});
  for (const proto::Retention& retention : directive.retentions()) {
    for (const proto::Piece& piece : retention.surplus_pieces()) {
      const std::pair order(retention.job_id(), get_piece_file_name(piece));
      ordered_deletions_[worker].insert(order);
      std::optional<Instant>& time = jobs_[order.first].replica_times[{worker, order.second}].order_time;
      if (!time || !previous_orders.contains(order)) {
        time = cluster_.get_time();
      }
    }
  }
}

void RetentionChecker::handle_new_file(Node& worker, const StoredPiece& stored) {
  if (stored.piece.name() != kManifestPieceName) {
    std::optional<Instant>& time =
        jobs_[stored.job_id].replica_times[{worker.name, get_piece_file_name(stored.piece)}].first_write_time;
    time = time.value_or(cluster_.get_time());
    return;
  }
  MemoryFileSystem& files = worker.disk.get_files();
  const std::filesystem::path path = SimulatedDisk::get_path(stored);
  const proto::Manifest manifest = parse_stored_manifest(
      files.read_range(path, kPieceHeaderBytes, files.get_file_size(path).value() - kPieceHeaderBytes),
      path.native());
  if (is_record_manifest(manifest)) {
    return;
  }
  Job& job = jobs_[stored.job_id];
  const auto [entry, is_new] = job.checkpoints.try_emplace({manifest.step(), manifest.generation()});
  entry->second.pieces.assign(manifest.pieces().begin(), manifest.pieces().end());
  entry->second.partition_count = manifest.partition_map().partition_count();
  entry->second.manifest_machines.insert(worker.machine);
  // A slow disk may store a manifest after a rollback or a revocation has undone its commit.
  for (const proto::Piece& piece : manifest.pieces()) {
    const auto deletion = job.deleted_files.find(get_piece_file_name(piece));
    if (is_new && !has_rollback_ && deletion != job.deleted_files.end() &&
        !deletion->second.contains(entry->first)) {
      report_violation("retention", "{} was committed after its deletion", get_piece_file_name(piece));
    }
  }
}

void RetentionChecker::handle_deletion(Node& worker, const StoredPiece& stored) {
  if (are_jobs_deleted_ || !worker.disk.has_durable_piece(stored)) {
    return;
  }
  const std::string file_name = get_piece_file_name(stored.piece);
  const ReplicaTimes times = std::exchange(jobs_[stored.job_id].replica_times[{worker.name, file_name}], {});
  if (stored.piece.name() == kModelPieceName) {
    check_later_weights(worker, stored);
  }
  if (is_retained(stored)) {
    check_surplus_deletion(worker, stored, times);
    // Enough replicas remain, so the checkpoints of a resumed job may list such a history piece.
    return;
  }
  jobs_[stored.job_id].deleted_files.try_emplace(file_name,
                                                 cluster_.get_etcd().list_revoked_commits(stored.job_id));
}

void RetentionChecker::check_surplus_deletion(Node& worker, const StoredPiece& stored,
                                              const ReplicaTimes& times) {
  const auto require_condition = [&](bool condition, std::string_view explanation) {
    if (!condition) {
      report_violation("retention", "{} deletes the intact, retained {}, {}", worker.name,
                       get_piece_file_name(stored.piece), explanation);
    }
  };
  // No system can notice a fault after its verification of the kept replicas, which precedes the order. A
  // blocked disk may then delay the deletion for any time.
  constexpr Duration kMaxOrderDelay = 2s;
  const size_t machine_count = get_required_machine_count(stored.piece);
  std::set<std::string> machines = durability_checker_.list_holding_machines(stored, {&worker});
  if (!machines.empty()) {
    machines.merge(durability_checker_.list_damaged_machines(
        stored, times.order_time.value_or(cluster_.get_time()) - kMaxOrderDelay));
  }
  require_condition(machines.size() >= machine_count, "which is no surplus replica");

  // The leader verifies no further replica, so any destroyed one may still count.
  const std::multiset<std::string> damaged_machines =
      durability_checker_.list_damaged_machines(stored, Instant::min());
  machines.insert(damaged_machines.begin(), damaged_machines.end());
  const size_t rack_count = count_racks(machines);
  machines.insert(worker.machine);
  require_condition(rack_count >= std::min(machine_count, count_racks(machines)),
                    "which is the last replica in its rack");
  if (!is_irreplaceable(stored.piece)) {
    record_event("surplus replica deleted");
    return;
  }
  const size_t replica_count =
      damaged_machines.size() + std::ranges::count_if(cluster_.get_workers(), [&](Node* other) {
        return other != &worker && other->disk.has_durable_piece(stored);
      });
  require_condition(replica_count >= compute_min_replica_count(stored),
                    fmt::format("of which only {} replicas remain", replica_count));
  // An order remains valid when its job is resumed.
  require_condition(cluster_.get_etcd().has_been_finished_since(
                        stored.job_id, times.first_write_time.value_or(Instant::min())),
                    "although its job has not been finished since it was written");
  record_event("surplus irreplaceable replica deleted");
}

// Six, and for a model four more than the job has partitions. That may refer to any later checkpoint.
size_t RetentionChecker::compute_min_replica_count(const StoredPiece& stored) const {
  size_t partition_count = is_history_piece(stored.piece) ? 0 : SIZE_MAX;
  for (const auto& [version, checkpoint] : jobs_.at(stored.job_id).checkpoints) {
    if (version >= Version(stored.piece.step(), stored.piece.generation())) {
      partition_count = std::min(partition_count, checkpoint.partition_count);
    }
  }
  return std::max<size_t>(6, partition_count + 4);
}

size_t RetentionChecker::count_racks(const std::set<std::string>& machines) const {
  std::set<std::string> racks;
  for (const Node* worker : cluster_.get_workers()) {
    if (machines.contains(worker->machine)) {
      racks.insert(worker->rack);
    }
  }
  return racks.size();
}

// The leader's opinion of the later checkpoint does not matter here, only its files do.
void RetentionChecker::check_later_weights(Node& worker, const StoredPiece& model) {
  const Version version(model.piece.step(), model.piece.generation());
  const std::map<Version, Checkpoint>& checkpoints = jobs_[model.job_id].checkpoints;
  if (!checkpoints.contains(version) || !checkpoints.at(version).is_reported) {
    return;
  }
  for (Node* holder : cluster_.get_workers()) {
    for (const StoredPiece& other : holder->disk.list_durable_pieces(kModelPieceName)) {
      const Version other_version(other.piece.step(), other.piece.generation());
      if (other.job_id == model.job_id &&
          (holder == &worker ? other_version > version : other_version >= version)) {
        return;
      }
    }
  }
  report_violation("retention", "{} deletes the last replica of the saved {}, and no disk has later weights",
                   worker.name, get_piece_file_name(model.piece));
}

void RetentionChecker::record_saved_checkpoint(const std::string& job_id, const nlohmann::json& checkpoint,
                                               size_t keep_count) {
  Job& job = jobs_[job_id];
  job.keep_count = keep_count;
  job.checkpoints[Version(checkpoint.at("step"), checkpoint.at("generation"))].is_reported = true;
}

std::vector<StoredPiece> RetentionChecker::list_retained_pieces() const {
  std::vector<StoredPiece> pieces;
  for (const auto& [job_id, job] : jobs_) {
    // A checkpoint may be saved, although no client saw it, once two machines have stored its manifest.
    std::set<Step> later_steps;
    for (const auto& [version, checkpoint] : job.checkpoints | std::views::reverse) {
      if (later_steps.size() >= job.keep_count) {
        break;
      }
      if (checkpoint.manifest_machines.size() >= 2 && later_steps.insert(version.first).second &&
          checkpoint.is_reported) {
        for (const proto::Piece& piece : checkpoint.pieces) {
          pieces.push_back({job_id, piece});
        }
      }
    }
  }
  return pieces;
}

bool RetentionChecker::is_retained(const StoredPiece& stored) const {
  return std::ranges::any_of(list_retained_pieces(), [&](const StoredPiece& other) {
    return other.job_id == stored.job_id && is_same_piece(other.piece, stored.piece);
  });
}

void RetentionChecker::check_drained_machine(const std::string& machine,
                                             const std::vector<StoredPiece>& pieces) {
  const AtomicSection atomic_section;
  for (const StoredPiece& stored : pieces) {
    if (are_jobs_deleted_ || !durability_checker_.list_holding_machines(stored).contains(machine) ||
        !is_retained(stored)) {
      continue;
    }
    if (durability_checker_.count_presumed_machines(stored) < 3) {
      report_violation("retention", "{} is drained, but {} is not on two other machines", machine,
                       get_piece_file_name(stored.piece));
    }
    record_event("replica moved off a drained machine");
  }
}

std::string RetentionChecker::find_unrepaired_piece() {
  for (const StoredPiece& stored : list_retained_pieces()) {
    if (durability_checker_.list_holding_machines(stored).size() == 1) {
      return get_piece_file_name(stored.piece);
    }
  }
  return "";
}

std::string RetentionChecker::find_unspread_piece(const std::set<std::string>& excluded_machines) {
  std::set<std::string> running_machines;
  for (const Node* worker : cluster_.get_workers()) {
    if (worker->stop_count == 0 && !excluded_machines.contains(worker->machine)) {
      running_machines.insert(worker->machine);
    }
  }
  for (const StoredPiece& stored : list_retained_pieces()) {
    const std::set<std::string> machines = durability_checker_.list_holding_machines(stored);
    const size_t expected_count = std::min(running_machines.size(), get_required_machine_count(stored.piece));
    if (!machines.empty() && (machines.size() < expected_count ||
                              (count_racks(running_machines) > 1 && count_racks(machines) == 1))) {
      return get_piece_file_name(stored.piece);
    }
  }
  return "";
}

}  // namespace halograph::simulation
