// A recursive reduce-scatter and all-gather. The members split into groups. Within a group, the first few
// members each sum one slice of the values. The owners of the same slice in all groups then reduce it
// recursively, and each returns the result to its group.
//
// The groups fix the order of additions, and the number of slices does not affect it. A large vector has a
// slice per member, which spreads its bytes over all links. A small one has one or two, each of which
// travels along a tree, so most members send that many messages. See journal/collectives.md.
#include "collective/all_reduce.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "common/arithmetic.h"

namespace halograph {
namespace {

// Below this many bytes sent per member, one round of whole vectors is faster than two rounds of slices.
constexpr size_t kMaxSingleRoundBytes = size_t{64} << 10;
// The size at which a message's bytes take about as long as its fixed cost.
constexpr size_t kMinSliceBytes = size_t{8} << 10;

// Part `index` of `values` divided into `part_count` nearly equal parts.
template <typename T>
std::span<T> get_part(std::span<T> values, size_t index, size_t part_count) {
  const size_t begin = values.size() * index / part_count;
  return values.subspan(begin, values.size() * (index + 1) / part_count - begin);
}

template <typename T>
class Reduction {
 public:
  using Members = std::span<const PartitionId>;

  Reduction(Transport& transport, TrafficClass traffic)
      : transport_(transport), traffic_(traffic), self_(transport.get_partition()) {}

  // `members` is ascending and includes this partition.
  void reduce_values(Members members, std::span<T> values) {
    if (members.size() == 1) {
      return;
    }
    if (members.size() <= kMaxReductionGroupSize &&
        (members.size() - 1) * values.size_bytes() <= kMaxSingleRoundBytes) {
      send_to_members(members, [&](size_t /*index*/) { return make_message(values); });
      sum_from_members(members, values);
      return;
    }
    const size_t group_count = divide_rounding_up(members.size(), kMaxReductionGroupSize);
    size_t group_index = 0;
    while (get_part(members, group_index, group_count).back() < self_) {
      ++group_index;
    }
    const Members group = get_part(members, group_index, group_count);
    const Members owners = group.first(
        std::clamp<size_t>(values.size_bytes() / kMinSliceBytes, 1, members.size() / group_count));
    const auto get_slice = [&](size_t index) { return get_part(values, index, owners.size()); };

    send_to_members(owners, [&](size_t index) { return make_message(get_slice(index)); });
    if (const size_t own_index = find_own_index(owners); own_index < owners.size()) {
      const std::span<T> slice = get_slice(own_index);
      sum_from_members(group, slice);
      std::vector<PartitionId> slice_owners(group_count);
      for (size_t index = 0; index < group_count; ++index) {
        slice_owners[index] = get_part(members, index, group_count)[own_index];
      }
      reduce_values(slice_owners, slice);
      send_to_members(group, [&](size_t /*index*/) { return make_message(slice); });
    }
    const std::vector<Bytes> results = receive_from_members(owners);
    for (size_t index = 0; index < owners.size(); ++index) {
      if (owners[index] != self_) {
        copy_values(owners[index], results[index], get_slice(index));
      }
    }
  }

 private:
  size_t find_own_index(Members members) const { return std::ranges::find(members, self_) - members.begin(); }

  // Starts after this partition, so that the members do not all send to the same one first.
  template <typename MakeMessage>
  void send_to_members(Members members, const MakeMessage& make_member_message) {
    const size_t own_index = find_own_index(members);
    for (size_t offset = 1; offset <= members.size(); ++offset) {
      const size_t index = (own_index + offset) % members.size();
      if (members[index] != self_) {
        transport_.send_message(members[index], Lane::kReduction, kAllReduceTag, make_member_message(index),
                                traffic_);
      }
    }
  }

  // Element i is the message of members[i], or empty for this partition.
  std::vector<Bytes> receive_from_members(Members members) {
    std::vector<PartitionId> peers(members.begin(), members.end());
    const bool is_member = std::erase(peers, self_) > 0;
    std::vector<Bytes> messages = transport_.receive_messages(peers, Lane::kReduction, kAllReduceTag);
    if (is_member) {
      messages.emplace(messages.begin() + find_own_index(members));
    }
    return messages;
  }

  static Bytes make_message(std::span<const T> values) { return Bytes(view_bytes(values)); }

  static void copy_values(PartitionId peer, ByteView message, std::span<T> values) {
    if (message.size() != values.size_bytes()) {
      throw_error(ErrorCode::kCorruption, "all_reduce: partition {} sent {} bytes, expected {}", peer,
                  message.size(), values.size_bytes());
    }
    message.copy(reinterpret_cast<char*>(values.data()), values.size_bytes());
  }

  // Replaces `values` with the sum of every member's values, in member order.
  void sum_from_members(Members members, std::span<T> values) {
    std::vector<T> sums(values.size());
    std::vector<T> received(values.size());
    const std::vector<Bytes> messages = receive_from_members(members);
    for (size_t index = 0; index < members.size(); ++index) {
      const PartitionId member = members[index];
      if (member != self_) {
        copy_values(member, messages[index], received);
      }
      const T* terms = member == self_ ? values.data() : received.data();
      std::transform(sums.begin(), sums.end(), terms, sums.begin(), std::plus<>());
    }
    std::ranges::copy(sums, values.begin());
  }

  Transport& transport_;
  TrafficClass traffic_;
  PartitionId self_;
};

template <typename T>
void reduce_over_partitions(Transport& transport, std::span<T> values, TrafficClass traffic) {
  std::vector<PartitionId> members(transport.get_partition_count());
  std::iota(members.begin(), members.end(), 0);
  Reduction<T>(transport, traffic).reduce_values(members, values);
}

// Unsigned sums have the bits of signed ones, and their overflow is defined.
template <typename T>
std::span<std::make_unsigned_t<T>> view_as_unsigned(std::span<T> values) {
  return {reinterpret_cast<std::make_unsigned_t<T>*>(values.data()), values.size()};
}

}  // namespace

void all_reduce(Transport& transport, std::span<float> values, TrafficClass traffic) {
  reduce_over_partitions(transport, values, traffic);
}

void all_reduce(Transport& transport, std::span<double> values, TrafficClass traffic) {
  reduce_over_partitions(transport, values, traffic);
}

void all_reduce(Transport& transport, std::span<int32_t> values, TrafficClass traffic) {
  reduce_over_partitions(transport, view_as_unsigned(values), traffic);
}

void all_reduce(Transport& transport, std::span<int64_t> values, TrafficClass traffic) {
  reduce_over_partitions(transport, view_as_unsigned(values), traffic);
}

}  // namespace halograph
