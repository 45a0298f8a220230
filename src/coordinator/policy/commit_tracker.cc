#include "coordinator/policy/commit_tracker.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "common/error.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {

bool CommitTracker::add_receipt(PartitionId partition, const proto::Receipt& receipt) {
  const ReceiptId id{receipt.step(), receipt.is_final()};
  std::optional<proto::Receipt>& latest = receipts_.at(partition);
  if (latest) {
    const ReceiptId latest_id{latest->step(), latest->is_final()};
    if (id <= latest_id) {
      return false;
    }
    if (--receipt_counts_[latest_id] == 0) {
      receipt_counts_.erase(latest_id);
    }
  }
  latest = receipt;
  if (++receipt_counts_[id] == receipts_.size()) {
    diverged_partitions_ = find_diverged_partitions();
    complete_checkpoint_ = diverged_partitions_.empty() ? std::optional(merge_receipts()) : std::nullopt;
  }
  return true;
}

std::vector<PartitionId> CommitTracker::find_diverged_partitions() const {
  std::map<std::string_view, std::vector<PartitionId>> partitions_by_checksum;
  for (PartitionId partition = 0; partition < receipts_.size(); ++partition) {
    const auto& pieces = receipts_[partition]->pieces();
    if (const auto model = std::ranges::find(pieces, kModelPieceName, &proto::Piece::name);
        model != pieces.end()) {
      partitions_by_checksum[model->checksum()].push_back(partition);
    }
  }
  std::vector<PartitionId> diverged_partitions;
  for (const auto& [checksum, partitions] : partitions_by_checksum) {
    if (partitions_by_checksum.size() > 1 && 2 * partitions.size() <= receipts_.size()) {
      diverged_partitions.insert(diverged_partitions.end(), partitions.begin(), partitions.end());
    }
  }
  std::ranges::sort(diverged_partitions);
  return diverged_partitions;
}

proto::Receipt CommitTracker::merge_receipts() const {
  proto::Receipt merged;
  merged.set_step(receipts_.front()->step());
  merged.set_is_final(receipts_.front()->is_final());
  std::map<std::string, std::string> checksums;
  for (const std::optional<proto::Receipt>& receipt : receipts_) {
    for (const proto::Piece& piece : receipt->pieces()) {
      const auto [entry, is_new] = checksums.emplace(piece.name(), piece.checksum());
      if (entry->second != piece.checksum() || !may_belong_to_step(piece, merged.step())) {
        throw_error(ErrorCode::kCorruption,
                    "the receipts of step={} disagree: piece {} has step={} and checksum={}, expected {}",
                    merged.step(), piece.name(), piece.step(), piece.checksum(), entry->second);
      }
      if (is_new) {
        proto::Piece& merged_piece = *merged.add_pieces();
        merged_piece = piece;
        merged_piece.clear_replicas();
      }
    }
  }
  if (!checksums.contains(std::string(kModelPieceName))) {
    throw_error(ErrorCode::kCorruption, "the receipts of step={} list no model piece", merged.step());
  }
  return merged;
}

bool is_saved_history_piece(const proto::Piece& piece, const std::optional<proto::Manifest>& manifest) {
  return manifest && is_history_piece(piece) && contains_piece(*manifest, piece);
}

bool is_checkpoint_replicated(const ReplicaIndex& index, const std::string& job_id,
                              const proto::Receipt& checkpoint,
                              const std::optional<proto::Manifest>& previous_manifest, bool awaits_history) {
  return std::ranges::all_of(checkpoint.pieces(), [&](const proto::Piece& piece) {
    const Holders& holders = index.get_piece_holders(job_id, piece);
    return spans_machines(holders, kSavedMachineCount) ||
           ((holders.empty() || !awaits_history) && is_saved_history_piece(piece, previous_manifest));
  });
}

}  // namespace halograph
