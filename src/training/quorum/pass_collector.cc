#include "training/quorum/pass_collector.h"

#include <numeric>

namespace halograph {
namespace {

using namespace std::chrono_literals;

// After the quorum, passes are still in time for this share of the time that the quorum took.
constexpr double kGraceShare = 0.1;
constexpr Duration kMinGracePeriod = 1ms;

}  // namespace

Bytes encode_pass(const PassHeader& header, std::span<const float> values) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_value(header);
  writer.write_sized(values);
  return message;
}

ReceivedPass decode_pass(ByteView message) {
  ByteReader reader(message, "pass message");
  return {reader.read_value<PassHeader>(), reader.read_sized_vector<float>()};
}

PassCollector::PassCollector(Transport& transport, QuorumShape shape, std::span<const PartitionId> group,
                             QuorumWeights weights, size_t slice_index)
    : transport_(transport), shape_(shape), weights_(std::move(weights)), tag_(kFirstSliceTag + slice_index) {
  for (const PartitionId partition : group) {
    members_.push_back({partition});
  }
}

void PassCollector::post_receive(Member& member) {
  if (std::exchange(member.has_posted_receive, true)) {
    return;
  }
  transport_.post_receive(get_queue(member), [this, &member](const Bytes& message) {
    member.has_posted_receive = false;
    last_sender_ = &member;
    if (ReceivedPass pass = decode_pass(message); pass.header.step > member.last_joined_step) {
      member.last_arrival = {pass.header.step, arrival_count_++};
      member.passes.try_emplace(pass.header.step, std::move(pass));
    }
  });
}

bool PassCollector::has_quorum(Step step, double share) const {
  const auto has_share_of = [&](const std::vector<double>& counts) {
    double late_count = 0;
    for (size_t index = 0; index < members_.size(); ++index) {
      late_count += members_[index].passes.contains(step) ? 0 : counts[index];
    }
    return late_count <= (1 - share) * std::accumulate(counts.begin(), counts.end(), 0.0);
  };
  // Only a pass of `step` tells whether its update is a barrier.
  return has_share_of(weights_.node_counts) && has_share_of(weights_.training_node_counts) &&
         std::ranges::any_of(members_, [&](const Member& member) { return member.passes.contains(step); });
}

bool PassCollector::is_barrier(Step step) const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    return member.passes.contains(step) && member.passes.at(step).header.is_barrier != 0;
  });
}

PassCollector::Member* PassCollector::find_awaited_member(Step step, bool needs_all) {
  for (Member& member : members_) {
    const Step deadline =
        member.passes.empty() ? member.deadline : member.passes.rbegin()->second.header.deadline;
    if (!member.passes.contains(step) && (needs_all || deadline <= step)) {
      return &member;
    }
  }
  return nullptr;
}

Bytes PassCollector::decide_update(Step step, double share, Runtime& runtime) {
  const Instant start_time = runtime.get_time();
  Instant grace_end = kNoDeadline;
  do {
    for (Member& member : members_) {
      if (!member.passes.contains(step)) {
        post_receive(member);
      }
    }
    if (grace_end == kNoDeadline && has_quorum(step, share)) {
      const Instant now = runtime.get_time();
      grace_end = now + std::max(kMinGracePeriod,
                                 convert_to_duration(kGraceShare * convert_to_seconds(now - start_time)));
    }
    Member* awaited_member =
        find_awaited_member(step, /*needs_all=*/grace_end == kNoDeadline || is_barrier(step));
    Instant deadline = kNoDeadline;
    if (awaited_member == nullptr) {
      // A member that was late in the last update began this pass late, so waiting for it would be in vain.
      awaited_member = find_awaited_member(step, /*needs_all=*/true);
      deadline = was_group_on_time_ ? grace_end : start_time;
    }
    last_sender_ = nullptr;
    if (awaited_member != nullptr) {
      transport_.wait_for_receives(
          get_queue(*awaited_member), [&] { return last_sender_ != nullptr; }, deadline);
    }
    if (const Instant now = runtime.get_time(); last_sender_ != nullptr && now > grace_end) {
      // A barrier also waits for the lag that earlier updates allowed.
      last_sender_->delay = is_barrier(step) ? 1
                                             : encode_delay(convert_to_seconds(now - grace_end) /
                                                            convert_to_seconds(grace_end - start_time));
    }
  } while (last_sender_ != nullptr);
  return describe_passes(step);
}

Bytes PassCollector::describe_passes(Step step) {
  Bytes record;
  for (Member& member : members_) {
    PartitionEntry entry = {member.partition, std::exchange(member.delay, 0)};
    for (const auto& [pass_step, pass] : member.passes) {
      entry.passes.push_back({member.partition, pass_step, pass.header.phases});
    }
    if (entry.delay > 0 || entry.passes != std::vector{shape_.make_scheduled_pass(member.partition, step)}) {
      append_partition_entry(entry, step, record);
    }
  }
  return record;
}

ReceivedPass PassCollector::take_pass(PartitionId partition, Step step) {
  Member& member = members_.at(partition - members_.front().partition);
  while (!member.passes.contains(step)) {
    post_receive(member);
    transport_.wait_for_receives(get_queue(member), [&] { return !member.has_posted_receive; });
  }
  ReceivedPass pass = std::move(member.passes.extract(step).mapped());
  member.deadline = pass.header.deadline;
  return pass;
}

std::vector<PartitionId> PassCollector::order_members_by_urgency() const {
  std::vector<PartitionId> partitions(members_.size());
  std::ranges::transform(members_, partitions.begin(), &Member::partition);
  std::ranges::stable_sort(partitions, std::greater(), [&](PartitionId partition) {
    return members_[partition - members_.front().partition].last_arrival;
  });
  return partitions;
}

void PassCollector::discard_joined_passes(const Participation& participation) {
  for (Member& member : members_) {
    for (const JoinedPass& pass : participation.find_passes(member.partition)) {
      member.last_joined_step = pass.step;
      member.passes.erase(member.passes.begin(), member.passes.upper_bound(pass.step));
    }
  }
  was_group_on_time_ = std::ranges::all_of(
      members_, [&](const Member& member) { return member.last_joined_step == participation.step; });
}

void PassCollector::save_state(ByteWriter& writer) const {
  for (const Member& member : members_) {
    writer.write_value(member.deadline);
  }
}

void PassCollector::restore_state(ByteReader& reader) {
  for (Member& member : members_) {
    member.deadline = reader.read_value<Step>();
  }
}

}  // namespace halograph
