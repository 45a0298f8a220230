#include "training/quorum/quorum_reducer.h"

namespace halograph {

QuorumReducer::QuorumReducer(Transport& transport, QuorumShape shape, ValueSegments segments,
                             const QuorumWeights& weights)
    : transport_(transport),
      shape_(shape),
      sliced_count_(segments.deferred_end),
      owners_(shape.partition_count, sliced_count_),
      group_index_(owners_.find_group_index(transport.get_partition())),
      group_(owners_.get_group(group_index_)) {
  const auto select_members = [&](const std::vector<double>& counts) {
    return std::vector(counts.begin() + group_.front(), counts.begin() + group_.back() + 1);
  };
  training_node_counts_ = select_members(weights.training_node_counts);
  const QuorumWeights member_weights = {select_members(weights.node_counts), training_node_counts_};
  const size_t slice_count = owners_.get_slice_count();
  for (size_t index = 0; index < slice_count; ++index) {
    const size_t offset = sliced_count_ * index / slice_count;
    const size_t count = sliced_count_ * (index + 1) / slice_count - offset;
    slices_.push_back({segments.select_slice(offset, count), owners_.get_owners(index)[group_index_],
                       PassCollector(transport, shape, group_, member_weights, index)});
    if (Slice& slice = slices_.back(); slice.owner == transport.get_partition()) {
      slice.estimator.emplace(slice.segments, training_node_counts_);
    }
  }
}

void QuorumReducer::send_message(PartitionId peer, uint8_t tag, Bytes message) {
  transport_.send_message(peer, Lane::kQuorum, tag, std::move(message), TrafficClass::kAllReduce);
}

void QuorumReducer::send_slice(const ReceivedPass& pass, size_t slice_index) {
  std::vector<float> values;
  for (const std::span<const float> part : get_slice_parts(std::span(pass.values), slice_index)) {
    values.insert(values.end(), part.begin(), part.end());
  }
  send_message(slices_[slice_index].owner, kFirstSliceTag + slice_index, encode_pass(pass.header, values));
}

void QuorumReducer::send_pass(ReceivedPass pass) {
  for (size_t offset = 0; offset < slices_.size(); ++offset) {
    send_slice(pass, (transport_.get_partition() + offset) % slices_.size());
  }
  unjoined_passes_.push_back(std::move(pass));
}

Bytes QuorumReducer::agree_on_passes(size_t slice_index, const DecideUpdate& decide_update) {
  if (slice_index > 0) {
    return transport_.receive_message(slices_.front().owner, Lane::kQuorum, kDecisionTag);
  }
  Bytes record = decide_update(slices_.front().collector, group_);
  for (size_t index = 1; index < slices_.size(); ++index) {
    send_message(slices_[index].owner, kDecisionTag, record);
  }
  return record;
}

void QuorumReducer::reduce_own_slice(size_t slice_index, Step step, const DecideUpdate& decide_update) {
  Slice& slice = slices_[slice_index];
  if (!slice.estimator) {
    receive_slice_state(slice);
  }
  Bytes record = agree_on_passes(slice_index, decide_update);
  std::deque<ReceivedPass> received_passes;
  std::vector<MemberPass> passes;
  for (const JoinedPass& pass : parse_participation(record, step, shape_).passes) {
    if (pass.partition >= group_.front() && pass.partition <= group_.back()) {
      received_passes.push_back(slice.collector.take_pass(pass.partition, pass.step));
      passes.push_back({pass.partition - group_.front(), pass.step, received_passes.back().values});
    }
  }
  std::vector<float> sums = slice.estimator->estimate_sums(step, passes);
  if (slice_index > 0) {
    record.clear();
  }
  reduce_among_members(transport_, Lane::kQuorum, owners_.get_owners(slice_index), sums, record);
  Bytes result;
  ByteWriter(result).write_sized(record);
  ByteWriter(result).write_sized(sums);
  for (const PartitionId member : slice.collector.order_members_by_urgency()) {
    if (member != slice.owner) {
      send_message(member, kResultTag, result);
    }
  }
  // This partition comes last, because its next pass competes with the sending for the processor.
  send_message(slice.owner, kResultTag, result);
}

void QuorumReducer::move_slice(size_t slice_index, PartitionId new_owner) {
  Slice& slice = slices_[slice_index];
  slice.previous_owner = std::exchange(slice.owner, new_owner);
  for (const ReceivedPass& pass : unjoined_passes_) {
    send_slice(pass, slice_index);
  }
  if (slice.previous_owner == transport_.get_partition()) {
    Bytes state;
    ByteWriter writer(state);
    slice.collector.save_state(writer);
    std::exchange(slice.estimator, std::nullopt)->save_state(writer);
    send_message(new_owner, kHandoverTag, std::move(state));
  }
}

void QuorumReducer::receive_slice_state(Slice& slice) {
  const Bytes state = transport_.receive_message(slice.previous_owner, Lane::kQuorum, kHandoverTag);
  ByteReader reader(state, "state of a slice");
  slice.collector.restore_state(reader);
  slice.estimator.emplace(slice.segments, training_node_counts_).restore_state(reader);
  reader.expect_end();
}

void QuorumReducer::replace_slow_owners(const Participation& participation) {
  owners_.replace_slow_owners(participation);
  for (size_t index = 0; index < slices_.size(); ++index) {
    if (const PartitionId owner = owners_.get_owners(index)[group_index_]; owner != slices_[index].owner) {
      move_slice(index, owner);
    }
  }
}

ReducedUpdate QuorumReducer::merge_results(std::span<const Bytes> results, Step step) const {
  Bytes record;
  std::vector<ByteReader> sum_readers;
  size_t byte_count = 0;
  for (const Bytes& result : results) {
    ByteReader reader(result, "result of an update");
    record += reader.read_sized();
    byte_count += sum_readers.emplace_back(reader.read_sized(), "slice of an update").get_remaining_size();
  }
  ReducedUpdate update = {parse_participation(record, step, shape_),
                          std::vector<float>(std::max(byte_count / sizeof(float), sliced_count_))};
  for (size_t index = 0; index < results.size(); ++index) {
    for (const std::span<float> part : get_slice_parts(std::span(update.sums), index)) {
      sum_readers[index]
          .read_bytes(part.size_bytes())
          .copy(reinterpret_cast<char*>(part.data()), part.size_bytes());
    }
  }
  return update;
}

ReducedUpdate QuorumReducer::reduce_update(Step step, const DecideUpdate& decide_update) {
  const PartitionId partition = transport_.get_partition();
  std::vector<PartitionId> owners;
  owners.reserve(slices_.size());
  for (const Slice& slice : slices_) {
    owners.push_back(slice.owner);
  }
  if (const auto own = std::ranges::find(owners, partition); own != owners.end()) {
    reduce_own_slice(own - owners.begin(), step, decide_update);
  }
  const std::vector<Bytes> results = transport_.receive_messages(owners, Lane::kQuorum, kResultTag);
  ReducedUpdate update = merge_results(results, step);
  for (const JoinedPass& pass : update.participation.find_passes(partition)) {
    check_invariant(!unjoined_passes_.empty() && unjoined_passes_.front().header.step == pass.step,
                    "each pass of this partition joins one update, in order");
    unjoined_passes_.pop_front();
  }
  for (Slice& slice : slices_) {
    slice.collector.discard_joined_passes(update.participation);
  }
  return update;
}

}  // namespace halograph
