#include "tests/simulation/durability_checker.h"

#include <nlohmann/json.hpp>

#include "checkpoint/cache_segments.h"
#include "checkpoint/piece_file.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

using nlohmann::json;
using Version = std::pair<Step, Generation>;

constexpr std::string_view kGenerationPieceName = "generation";

Version get_version(const StoredPiece& stored) { return {stored.piece.step(), stored.piece.generation()}; }

StoredPiece parse_piece(const std::string& job_id, const json& checkpoint, const json& entry) {
  StoredPiece stored{job_id};
  stored.piece.set_name(entry.at("name"));
  stored.piece.set_step(entry.at("step"));
  stored.piece.set_generation(entry.at("generation"));
  stored.piece.set_checksum(entry.at("checksum"));
  const Version version(checkpoint.at("step"), checkpoint.at("generation"));
  if (is_history_piece(stored.piece) ? get_version(stored) > version : get_version(stored) != version) {
    report_violation("durability", "a checkpoint mixes steps: {}", checkpoint.dump());
  }
  return stored;
}

json list_all_pieces(const json& checkpoint) {
  json entries = checkpoint.at("history_pieces");
  entries.insert(entries.end(), checkpoint.at("pieces").begin(), checkpoint.at("pieces").end());
  return entries;
}

auto match_piece(const StoredPiece& stored) {
  return [&](const StoredPiece& other) {
    return other.job_id == stored.job_id && other.piece.name() == stored.piece.name() &&
           other.piece.checksum() == stored.piece.checksum();
  };
}

}  // namespace

std::set<std::string> DurabilityChecker::list_holding_machines(const StoredPiece& stored,
                                                               const std::vector<Node*>& ignored_nodes) {
  std::set<std::string> machines;
  for (Node* worker : cluster_.get_workers()) {
    if (std::ranges::count(ignored_nodes, worker) == 0 && worker->disk.has_durable_piece(stored)) {
      machines.insert(worker->machine);
    }
  }
  return machines;
}

std::set<std::string> DurabilityChecker::list_selected_machines(std::string_view piece_name,
                                                                const PieceFilter& is_selected) {
  std::set<std::string> machines;
  for (Node* worker : cluster_.get_workers()) {
    if (std::ranges::any_of(worker->disk.list_durable_pieces(piece_name), is_selected)) {
      machines.insert(worker->machine);
    }
  }
  return machines;
}

size_t DurabilityChecker::count_with_destroyed(std::set<std::string> machines,
                                               const PieceFilter& is_selected) const {
  for (const auto& [machine, stored] : destroyed_pieces_) {
    if (is_selected(stored)) {
      machines.insert(machine);
    }
  }
  return machines.size();
}

size_t DurabilityChecker::count_presumed_machines(const StoredPiece& stored) {
  return count_with_destroyed(list_holding_machines(stored), match_piece(stored));
}

std::multiset<std::string> DurabilityChecker::list_damaged_machines(const StoredPiece& stored,
                                                                    Instant start_time) const {
  std::multiset<std::string> machines;
  for (size_t index = 0; index < destroyed_pieces_.size(); ++index) {
    const auto& [machine, destroyed] = destroyed_pieces_[index];
    if (match_piece(stored)(destroyed) && destruction_times_[index] > start_time) {
      machines.insert(machine);
    }
  }
  return machines;
}

void DurabilityChecker::check_saved_checkpoint(const std::string& job_id, const json& checkpoint) {
  const AtomicSection atomic_section;
  const auto is_manifest_replicated = [&](const Version& minimum_version) {
    const auto is_selected = [&](const StoredPiece& stored) {
      return stored.job_id == job_id && stored.piece.name() == kManifestPieceName &&
             get_version(stored) >= minimum_version;
    };
    return count_with_destroyed(list_selected_machines(kManifestPieceName, is_selected), is_selected) >= 2;
  };
  const Version version(checkpoint.at("step"), checkpoint.at("generation"));
  if (!is_manifest_replicated(version)) {
    report_violation("durability", "the manifest of saved step {} is not on two machines", version.first);
  }
  for (const json& entry : list_all_pieces(checkpoint)) {
    const StoredPiece stored = parse_piece(job_id, checkpoint, entry);
    const std::set<std::string> machines = list_holding_machines(stored);
    // A later checkpoint may have been saved, and this one deleted, while the response was on its way.
    if (count_with_destroyed(machines, match_piece(stored)) < 2 &&
        (is_history_piece(stored.piece) || !is_manifest_replicated({version.first, version.second + 1}))) {
      report_violation("durability", "saved piece {} is durable only on [{}]",
                       get_piece_file_name(stored.piece), fmt::join(machines, ", "));
    }
  }
}

void DurabilityChecker::check_first_step(const std::string& job_id, Step step) {
  const AtomicSection atomic_section;
  // A replaced worker may start its first step after the job has saved later ones.
  const auto is_selected = [&](const StoredPiece& stored) {
    return stored.job_id == job_id && stored.piece.name() == kModelPieceName && stored.piece.step() >= step;
  };
  if (count_with_destroyed(list_selected_machines(kModelPieceName, is_selected), is_selected) < 2) {
    report_violation("durability", "a generation trains from step {}, whose model is not on two machines",
                     step);
  }
}

bool DurabilityChecker::is_repaired(const std::string& job_id, const json& checkpoint) {
  const AtomicSection atomic_section;
  return std::ranges::all_of(list_all_pieces(checkpoint), [&](const json& entry) {
    const StoredPiece stored = parse_piece(job_id, checkpoint, entry);
    std::set<std::string> machines;
    for (const json& replica : entry.at("replicas")) {
      if (cluster_.find_node(replica.at("worker"))->disk.has_durable_piece(stored)) {
        machines.insert(replica.at("machine").get<std::string>());
      }
    }
    if (machines.size() >= 2 && count_with_destroyed({}, match_piece(stored)) > 0) {
      record_event(is_cache_segment(stored.piece) ? "cache segment re-created" : "replica re-created");
    }
    return machines.size() >= 2 || (is_cache_piece(stored.piece) && list_holding_machines(stored).empty());
  });
}

bool DurabilityChecker::are_manifests_replicated() {
  return std::ranges::none_of(destroyed_pieces_, [&](const auto& entry) {
    const StoredPiece& destroyed = entry.second;
    const auto is_as_new = [&](const StoredPiece& stored) {
      return stored.job_id == destroyed.job_id && get_version(stored) >= get_version(destroyed);
    };
    return destroyed.piece.name() == kManifestPieceName &&
           list_selected_machines(kManifestPieceName, is_as_new).size() < 2;
  });
}

bool DurabilityChecker::permit_destruction(const std::vector<Node*>& target_nodes,
                                           const std::vector<StoredPiece>& pieces) {
  const auto is_essential = [&](const StoredPiece& stored) {
    const bool is_rebuilt =
        stored.piece.name() == kGenerationPieceName || (may_lose_caches_ && is_cache_piece(stored.piece));
    return !is_rebuilt && list_holding_machines(stored, target_nodes).empty() &&
           count_with_destroyed(list_holding_machines(stored), match_piece(stored)) >= 2;
  };
  if (std::ranges::any_of(pieces, is_essential)) {
    return false;
  }
  for (const StoredPiece& stored : pieces) {
    for (Node* target_node : target_nodes) {
      if (target_node->disk.has_durable_piece(stored)) {
        destroyed_pieces_.emplace_back(target_node->machine, stored);
        destruction_times_.push_back(cluster_.get_time());
      }
    }
  }
  return true;
}

std::string DurabilityChecker::find_surplus_file(const std::string& job_id, const json& checkpoint,
                                                 size_t checkpoint_count) {
  std::map<Version, std::string> checkpoint_files;
  for (Node* worker : cluster_.get_workers()) {
    for (const std::string& name :
         worker->disk.list_directory(kWorkerDirectory / get_job_directory(job_id))) {
      std::string description = fmt::format("{} on {}", name, worker->name);
      const std::optional<proto::Piece> piece = parse_piece_file_name(name);
      if (!piece || checkpoint_count == 0) {
        return description;
      }
      if (is_history_piece(*piece)) {
        if (std::ranges::none_of(checkpoint.at("history_pieces"), [&](const json& entry) {
              return entry.at("checksum") == piece->checksum();
            })) {
          return description;
        }
      } else if (piece->name() != kManifestPieceName && piece->name() != kGenerationPieceName) {
        checkpoint_files[{piece->step(), piece->generation()}] = description;
      }
    }
  }
  return checkpoint_files.size() > checkpoint_count ? checkpoint_files.begin()->second : "";
}

proto::ModelState DurabilityChecker::read_model_state(const std::string& job_id, const json& checkpoint) {
  proto::ModelState state;
  for (const json& entry : list_all_pieces(checkpoint)) {
    const StoredPiece stored = parse_piece(job_id, checkpoint, entry);
    if (!is_history_piece(stored.piece) && stored.piece.name() != kModelPieceName) {
      continue;
    }
    std::vector<Node*> holders = cluster_.get_workers();
    std::erase_if(holders, [&](Node* worker) { return !worker->disk.has_durable_piece(stored); });
    if (holders.empty()) {
      report_violation("durability", "no disk has piece {} of {}", stored.piece.name(), checkpoint.dump());
    }
    const Bytes file =
        holders[0]->disk.get_files().read_durable_file(SimulatedDisk::get_path(stored)).value();
    state.MergeFromString(file.substr(kPieceHeaderBytes));
    if (is_history_piece(stored.piece) && stored.piece.generation() < checkpoint.at("generation")) {
      record_event("history piece of an earlier generation");
    }
  }
  return state;
}

}  // namespace halograph::simulation
