// Collects the checkpoint receipts of one generation of a job.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "control.pb.h"
#include "coordinator/policy/replica_index.h"

namespace halograph {

class CommitTracker {
 public:
  CommitTracker() = default;
  explicit CommitTracker(size_t partition_count) : receipts_(partition_count) {}

  // Replaces the partition's earlier receipt. Returns false if it is a repetition or an older one.
  // Throws kCorruption if the receipts of one step do not form a checkpoint.
  bool add_receipt(PartitionId partition, const proto::Receipt& receipt);

  // The latest checkpoint for which every partition sent a receipt, with each piece once and no replicas.
  const std::optional<proto::Receipt>& get_complete_checkpoint() const { return complete_checkpoint_; }

  // If the models of the latest step with all receipts differ, it forms no checkpoint. These partitions then
  // have another model than the majority; without one, all are listed.
  const std::vector<PartitionId>& get_diverged_partitions() const { return diverged_partitions_; }

 private:
  using ReceiptId = std::pair<Step, bool>;  // the step, and whether the checkpoint is final

  std::vector<PartitionId> find_diverged_partitions() const;
  proto::Receipt merge_receipts() const;

  std::vector<std::optional<proto::Receipt>> receipts_;
  std::map<ReceiptId, size_t> receipt_counts_;
  std::optional<proto::Receipt> complete_checkpoint_;
  std::vector<PartitionId> diverged_partitions_;
};

// Whether `piece` is a history piece that `manifest` lists already. No step needs it, so the job continues
// while all of its holders are away.
bool is_saved_history_piece(const proto::Piece& piece, const std::optional<proto::Manifest>& manifest);

// Whether every piece of `checkpoint` is in the inventories of live workers on two machines, or is a saved
// history piece that none of them could copy. Without `awaits_history`, no saved history piece is required.
bool is_checkpoint_replicated(const ReplicaIndex& index, const std::string& job_id,
                              const proto::Receipt& checkpoint,
                              const std::optional<proto::Manifest>& previous_manifest = std::nullopt,
                              bool awaits_history = true);

}  // namespace halograph
