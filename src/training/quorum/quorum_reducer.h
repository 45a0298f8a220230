// An all-reduce whose first level does not wait for every partition.
//
// Each member sends the slices of its passes to their owners in its group. For each update, the decider fixes
// the group's passes and tells the other owners. Each owner estimates its slice's sum, reduces it with the
// owners in the other groups, and returns it to its group. The participation record travels with the first
// slice.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "collective/all_reduce.h"
#include "training/quorum/group_estimator.h"
#include "training/quorum/pass_collector.h"
#include "training/quorum/slice_owners.h"

namespace halograph {

// For the thread that receives on Lane::kQuorum. It must outlive the receives that it posts.
class QuorumReducer {
 public:
  // Runs on a decider, and returns its group's entries of the update's participation record.
  using DecideUpdate = std::function<Bytes(PassCollector&, std::span<const PartitionId> group)>;

  QuorumReducer(Transport& transport, QuorumShape shape, ValueSegments segments,
                const QuorumWeights& weights);

  // Passes have ascending steps.
  void send_pass(ReceivedPass pass);

  // A collective call, with consecutive steps.
  ReducedUpdate reduce_update(Step step, const DecideUpdate& decide_update);

  // May follow reduce_update, on all partitions or on none.
  void replace_slow_owners(const Participation& participation);

 private:
  struct Slice {
    ValueSegments segments;
    PartitionId owner = 0;
    PassCollector collector;
    std::optional<GroupEstimator> estimator;  // on the owner
    PartitionId previous_owner = 0;
  };

  void send_message(PartitionId peer, uint8_t tag, Bytes message);
  // A slice has a part of the first three segments and a part of the last one.
  template <typename Value>
  std::array<std::span<Value>, 2> get_slice_parts(std::span<Value> values, size_t slice_index) const {
    return {get_part(values.first(sliced_count_), slice_index, slices_.size()),
            get_part(values.subspan(sliced_count_), slice_index, slices_.size())};
  }

  void send_slice(const ReceivedPass& pass, size_t slice_index);
  Bytes agree_on_passes(size_t slice_index, const DecideUpdate& decide_update);
  void reduce_own_slice(size_t slice_index, Step step, const DecideUpdate& decide_update);
  ReducedUpdate merge_results(std::span<const Bytes> results, Step step) const;
  void receive_slice_state(Slice& slice);
  // Follows a change of the slice's owner.
  void move_slice(size_t slice_index, PartitionId new_owner);

  Transport& transport_;
  QuorumShape shape_;
  size_t sliced_count_;  // the values of the first three segments
  SliceOwners owners_;
  size_t group_index_;
  std::span<const PartitionId> group_;
  std::vector<double> training_node_counts_;  // by member
  std::deque<Slice> slices_;
  std::deque<ReceivedPass> unjoined_passes_;
};

}  // namespace halograph
