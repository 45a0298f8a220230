// Receives one slice of a group's passes at its owner, and decides which of them join an update.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "net/transport.h"
#include "training/quorum/participation.h"

namespace halograph {

// The tags of Lane::kQuorum, after kAllReduceTag.
enum QuorumTag : uint8_t { kOwnPassTag = 1, kDecisionTag, kResultTag, kHandoverTag, kFirstSliceTag };

// Precedes the values of a pass in a message.
struct PassHeader {
  Step step = 0;
  PhaseSet phases;
  // The first update that must wait for the sender's next pass.
  Step deadline = 0;
  // Nonzero if the update of `step` must wait for every member's pass of that step.
  uint64_t is_barrier = 0;
};

Bytes encode_pass(const PassHeader& header, std::span<const float> values);

struct ReceivedPass {
  PassHeader header;
  std::vector<float> values;
};

ReceivedPass decode_pass(ByteView message);

// What a quorum is a share of. Both are indexed by partition, or by a group's members.
struct QuorumWeights {
  std::vector<double> node_counts;
  std::vector<double> training_node_counts;
};

// It must outlive the receives that it posts.
class PassCollector {
 public:
  // `weights` are those of the members of `group`.
  PassCollector(Transport& transport, QuorumShape shape, std::span<const PartitionId> group,
                QuorumWeights weights, size_t slice_index);

  // Waits until update `step` may close with `share` of the weights on time. Returns the group's entries of
  // its participation record.
  Bytes decide_update(Step step, double share, Runtime& runtime);

  // Waits for a member's pass and removes it.
  ReceivedPass take_pass(PartitionId partition, Step step);

  // The members in the order in which they need the result of the update whose passes have been taken: those
  // on time from the last to arrive, which has the least slack, and then the late ones, which are still busy.
  std::vector<PartitionId> order_members_by_urgency() const;

  // Follows each update, on every member. A member resends its passes to a new owner, so one may arrive
  // again.
  void discard_joined_passes(const Participation& participation);

  // The deadlines of the passes taken so far, which a new owner needs.
  void save_state(ByteWriter& writer) const;
  void restore_state(ByteReader& reader);

 private:
  struct Member {
    PartitionId partition = 0;
    std::map<Step, ReceivedPass> passes;
    std::optional<Step> last_joined_step;
    Step deadline = 0;  // of the last joined pass
    // Of the latest pass: its step, and its index among all arrivals.
    std::pair<Step, uint64_t> last_arrival = {-1, 0};
    bool has_posted_receive = false;
    uint8_t delay = 0;
  };

  QueueId get_queue(const Member& member) const { return {member.partition, Lane::kQuorum, tag_}; }
  void post_receive(Member& member);
  bool has_quorum(Step step, double share) const;
  bool is_barrier(Step step) const;
  // A member whose next pass update `step` needs; with `needs_all`, any without a pass of `step`.
  Member* find_awaited_member(Step step, bool needs_all);
  Bytes describe_passes(Step step);

  Transport& transport_;
  QuorumShape shape_;
  QuorumWeights weights_;
  uint8_t tag_;
  std::vector<Member> members_;
  Member* last_sender_ = nullptr;
  uint64_t arrival_count_ = 0;
  bool was_group_on_time_ = true;
};

}  // namespace halograph
