// Every piece of a saved checkpoint, and its manifest, is durable on two machines.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "tests/simulation/simulated_cluster.h"

namespace halograph::simulation {

// Looks at the disks themselves. A replica that a fault destroyed counts until the faults have ended, because
// the system cannot know of the loss at once.
class DurabilityChecker {
 public:
  DurabilityChecker(SimulatedCluster& cluster, bool may_lose_caches)
      : cluster_(cluster), may_lose_caches_(may_lose_caches) {}

  // `checkpoint` is a response of /checkpoint.
  void check_saved_checkpoint(const std::string& job_id, const nlohmann::json& checkpoint);

  // A generation trains only from a step whose model is on two machines.
  void check_first_step(const std::string& job_id, Step step);

  // Whether every listed replica exists, so that each piece that has survived is on two machines again.
  bool is_repaired(const std::string& job_id, const nlohmann::json& checkpoint);

  // Whether each destroyed manifest, or a later one, is on two machines again, which a rollback of the store
  // relies on.
  bool are_manifests_replicated();

  // Whether the promises still apply if the files of `target_nodes` are destroyed: none of the `pieces` is
  // the last replica of several. If so, records their destruction.
  bool permit_destruction(const std::vector<Node*>& target_nodes, const std::vector<StoredPiece>& pieces);

  std::set<std::string> list_holding_machines(const StoredPiece& stored,
                                              const std::vector<Node*>& ignored_nodes = {});
  // Includes those on which a fault destroyed the piece.
  size_t count_presumed_machines(const StoredPiece& stored);
  // The machine of each replica of the piece that a fault has destroyed after `start_time`.
  std::multiset<std::string> list_damaged_machines(const StoredPiece& stored, Instant start_time) const;

  // A temporary file of the job, or one beyond its `checkpoint_count` latest checkpoints, or an empty string.
  std::string find_surplus_file(const std::string& job_id, const nlohmann::json& checkpoint,
                                size_t checkpoint_count);

  proto::ModelState read_model_state(const std::string& job_id, const nlohmann::json& checkpoint);

 private:
  using PieceFilter = std::function<bool(const StoredPiece&)>;

  std::set<std::string> list_selected_machines(std::string_view piece_name, const PieceFilter& is_selected);
  // Adds the machines on which a selected file was destroyed, and returns the total.
  size_t count_with_destroyed(std::set<std::string> machines, const PieceFilter& is_selected) const;

  SimulatedCluster& cluster_;
  bool may_lose_caches_;
  // With the machine.
  std::vector<std::pair<std::string, StoredPiece>> destroyed_pieces_;
  std::vector<Instant> destruction_times_;  // by index in destroyed_pieces_
};

}  // namespace halograph::simulation
