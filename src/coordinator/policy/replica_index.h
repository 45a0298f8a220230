// Which live workers hold which files, according to their inventories.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "control.pb.h"

namespace halograph {

// The machine of each worker that holds a file.
using Holders = std::map<std::string, std::string>;

// Whether `holders` are on at least `machine_count` machines.
bool spans_machines(const Holders& holders, size_t machine_count);

// An update costs time in proportion to its size, whatever the number of workers and jobs.
class ReplicaIndex {
 public:
  using Inventory = std::map<std::string, proto::StoredJob>;  // by job ID

  // These return the IDs of the jobs whose files changed.
  std::vector<std::string> update_inventory(const std::string& worker, const std::string& machine,
                                            Inventory inventory);
  std::vector<std::string> apply_changes(const std::string& worker, const std::string& machine,
                                         Inventory changed_jobs, std::vector<std::string> removed_job_ids);
  std::vector<std::string> remove_worker(const std::string& worker) {
    return update_inventory(worker, "", {});
  }

  // The worker no longer counts as a holder of `piece`, whose deletion is ordered. That lasts until its
  // inventory lacks the piece, so that a report which crosses the order does not revive the replica.
  void release_replica(const std::string& worker, const std::string& job_id, const proto::Piece& piece);
  const std::vector<proto::Piece>& get_released_pieces(const std::string& worker,
                                                       const std::string& job_id) const;

  const Inventory& get_inventory(const std::string& worker) const;
  const Holders& get_piece_holders(const std::string& job_id, const proto::Piece& piece) const;
  // The workers whose highest manifest has the step and generation of `manifest`, in any revision.
  const Holders& get_manifest_holders(const proto::Manifest& manifest) const;
  // The workers that hold any file of the job.
  const Holders& get_job_holders(const std::string& job_id) const;

 private:
  // Job ID, generation, step, name and checksum.
  using FileKey = std::tuple<std::string, uint64_t, int64_t, std::string, std::string>;

  static FileKey make_piece_key(const std::string& job_id, const proto::Piece& piece);
  static std::vector<FileKey> list_file_keys(const proto::StoredJob& stored_job);
  const Holders& get_holders(const FileKey& key) const;
  void remove_holder(const std::string& worker, const FileKey& key);
  void update_released_pieces(const std::string& worker, const std::string& job_id);

  std::map<std::string, Inventory> inventories_;
  std::map<std::pair<std::string, std::string>, std::vector<proto::Piece>>
      released_pieces_;  // by worker and job ID
  std::map<FileKey, Holders> holders_;
};

}  // namespace halograph
