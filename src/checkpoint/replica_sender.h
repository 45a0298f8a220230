// Stores one replica of each piece of a checkpoint on other workers.
//
// Each target has a stream: a thread and a connection, which take the next piece whenever they are idle. So a
// slow target receives fewer pieces. Once none is left, an idle stream duplicates a transfer that it can
// finish much sooner, and the first copy that is durable counts. See journal/striped-checkpoints.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checkpoint/piece_file.h"
#include "checkpoint/replica_client.h"
#include "control.pb.h"

namespace halograph {

// It keeps the state of its transfers between attempts.
struct OutgoingPiece {
  EncodedPiece encoded;
  // At background priority, if the pieces travel one at a time.
  Duration min_transfer_duration{};
  std::optional<proto::Member> holder;
  // By target worker, how much of an interrupted transfer it has acknowledged.
  std::map<std::string, uint64_t> acknowledged_byte_counts;
};

struct TransferProgress {
  Instant start_time;
  uint64_t start_offset = 0;
  uint64_t offset = 0;  // up to which the target has acknowledged the file
};

// The functions are called on the streams' threads.
struct ReplicationRequest {
  std::vector<OutgoingPiece*> pieces;
  // Different workers; at least one.
  std::vector<proto::Member> targets;
  // Throws kAborted to cancel all transfers.
  std::function<TransferPriority()> get_priority;
  std::function<void(const OutgoingPiece&, const proto::Member& target, const TransferProgress&)>
      report_progress;
};

bool is_same_member(const proto::Member& left, const proto::Member& right);

// The constructor's references must outlive it.
class ReplicaSender {
 public:
  ReplicaSender(Network& network, Runtime& runtime, std::string job_id, Duration response_timeout);

  // Returns once each piece's holder is a target that has stored or confirmed it during the call, which
  // needs only one working target. Otherwise throws kAborted or the error of the first target. Calls must
  // not overlap.
  void replicate_pieces(const ReplicationRequest& request);

  // Thread-safe.
  uint64_t get_transferred_byte_count() const { return client_.get_transferred_byte_count(); }

 private:
  class Attempt;

  struct TransferTotals {
    uint64_t byte_count = 0;
    Duration duration{};
  };

  Runtime& runtime_;
  std::string job_id_;
  ReplicaClient client_;
  std::map<std::string, TransferTotals> totals_;  // of each target's finished transfers
};

}  // namespace halograph
