// No retained checkpoint is deleted, left on a drained machine or left with too few replicas, and no released
// one is committed. No deletion removes the last weights from which a saved step can be restored.
#pragma once

#include "tests/simulation/durability_checker.h"

namespace halograph::simulation {

// Observes each rename and removal on the workers' disks, and each directive. The arguments must outlive it.
class RetentionChecker {
 public:
  RetentionChecker(SimulatedCluster& cluster, DurabilityChecker& durability_checker);

  // `checkpoint` is a response of /checkpoint.
  void record_saved_checkpoint(const std::string& job_id, const nlohmann::json& checkpoint,
                               size_t keep_count);
  // The pieces of the reported checkpoints that cannot have been replaced yet.
  std::vector<StoredPiece> list_retained_pieces() const;

  // `pieces` were retained when the request was sent that reported `machine` as drained.
  void check_drained_machine(const std::string& machine, const std::vector<StoredPiece>& pieces);
  // A retained piece that survives on only one machine, or an empty string.
  std::string find_unrepaired_piece();
  // The same for a model or history piece on fewer than five of the running machines, and for any piece in
  // only one of their several racks. `excluded_machines` need no replica.
  std::string find_unspread_piece(const std::set<std::string>& excluded_machines = {});

  void handle_store_rollback() { has_rollback_ = true; }
  void handle_job_deletion() { are_jobs_deleted_ = true; }

 private:
  using Version = std::pair<Step, Generation>;

  struct Checkpoint {
    std::vector<proto::Piece> pieces;
    size_t partition_count = 0;
    std::set<std::string> manifest_machines;  // that have ever stored it
    bool is_reported = false;
  };

  struct ReplicaTimes {
    std::optional<Instant> first_write_time;
    std::optional<Instant> order_time;  // of the latest new order to delete it as a surplus replica
  };

  struct Job {
    std::map<Version, Checkpoint> checkpoints;
    // By name, with the commits that the store listed as revoked at the file's first deletion.
    std::map<std::string, std::set<Version>> deleted_files;
    // By the names of a worker and of a file that it has not deleted since.
    std::map<std::pair<std::string, std::string>, ReplicaTimes> replica_times;
    size_t keep_count = 0;
  };

  void handle_directive(const std::string& worker, const Bytes& message);
  void handle_new_file(Node& worker, const StoredPiece& stored);
  void handle_deletion(Node& worker, const StoredPiece& stored);
  void check_surplus_deletion(Node& worker, const StoredPiece& stored, const ReplicaTimes& times);
  size_t compute_min_replica_count(const StoredPiece& stored) const;
  size_t count_racks(const std::set<std::string>& machines) const;
  void check_later_weights(Node& worker, const StoredPiece& model);
  bool is_retained(const StoredPiece& stored) const;

  SimulatedCluster& cluster_;
  DurabilityChecker& durability_checker_;
  std::map<std::string, Job> jobs_;
  // By worker: the job ID and the file name of each surplus piece in its latest full directive.
  std::map<std::string, std::set<std::pair<std::string, std::string>>> ordered_deletions_;
  bool has_rollback_ = false;
  bool are_jobs_deleted_ = false;
};

}  // namespace halograph::simulation
