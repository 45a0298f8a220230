// A recursive reduce-scatter and all-gather. The members split into groups. Within a group, the first few
// members each merge one slice of the elements. The owners of the same slice in all groups then reduce it
// recursively, and each returns the result to its group.
//
// The groups fix the order of merges, and the number of slices does not affect it. A large vector has a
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

// Part `index` of `part_count` nearly equal parts of `values`, in which an element has `element_size` values.
template <typename T>
std::span<T> get_part(std::span<T> values, size_t index, size_t part_count, size_t element_size = 1) {
  const size_t element_count = values.size() / element_size;
  const size_t begin = element_count * index / part_count;
  return values.subspan(begin * element_size,
                        (element_count * (index + 1) / part_count - begin) * element_size);
}

class Reduction {
 public:
  using Members = std::span<const PartitionId>;

  Reduction(Transport& transport, const ReductionOperator& reduction, TrafficClass traffic,
            ReductionShape shape)
      : transport_(transport),
        operator_(reduction),
        traffic_(traffic),
        shape_(shape),
        self_(transport.get_partition()) {}

  // `members` includes this partition.
  void reduce_values(Members members, std::span<char> partials, std::span<char> results) {
    if (members.size() <= shape_.max_group_size &&
        (members.size() - 1) * partials.size() <= kMaxSingleRoundBytes) {
      send_to_members(members, [&](size_t /*index*/) { return partials; });
      merge_from_members(members, partials);
      operator_.finish_partials(view_bytes(partials), results);
      return;
    }
    const size_t group_count = divide_rounding_up(members.size(), shape_.max_group_size);
    std::vector<PartitionId> ordered_members(members.begin(), members.end());
    const size_t max_owner_count = move_slow_members_last(ordered_members, group_count);
    members = ordered_members;
    // The inverse of get_part.
    const size_t group_index = ((find_own_index(members) + 1) * group_count - 1) / members.size();
    const Members group = get_part(members, group_index, group_count);
    const Members owners = group.first(std::clamp<size_t>(
        (partials.size() + results.size()) / 2 / shape_.min_slice_bytes, 1, max_owner_count));
    const auto get_partial_slice = [&](size_t index) {
      return get_part(partials, index, owners.size(), operator_.partial_bytes);
    };
    const auto get_result_slice = [&](size_t index) {
      return get_part(results, index, owners.size(), operator_.result_bytes);
    };

    send_to_members(owners, get_partial_slice);
    if (const size_t own_index = find_own_index(owners); own_index < owners.size()) {
      merge_from_members(group, get_partial_slice(own_index));
      std::vector<PartitionId> slice_owners(group_count);
      for (size_t index = 0; index < group_count; ++index) {
        slice_owners[index] = get_part(members, index, group_count)[own_index];
      }
      reduce_values(slice_owners, get_partial_slice(own_index), get_result_slice(own_index));
      send_to_members(group, [&](size_t /*index*/) { return get_result_slice(own_index); });
    }
    const std::vector<Bytes> messages = receive_from_members(owners);
    for (size_t index = 0; index < owners.size(); ++index) {
      if (owners[index] != self_) {
        const std::span<char> slice = get_result_slice(index);
        check_message_size(owners[index], messages[index], slice.size());
        std::ranges::copy(messages[index], slice.begin());
      }
    }
  }

 private:
  // Reorders each group, so that the groups keep their connections. Returns the most slices that they may
  // have.
  size_t move_slow_members_last(std::span<PartitionId> members, size_t group_count) const {
    const size_t min_group_size = members.size() / group_count;
    size_t max_owner_count = min_group_size;
    for (size_t index = 0; index < group_count && !shape_.slow_partitions.empty(); ++index) {
      const std::span<PartitionId> group = get_part(members, index, group_count);
      const auto slow_members = std::ranges::stable_partition(group, [&](PartitionId member) {
        return !std::ranges::binary_search(shape_.slow_partitions, member);
      });
      max_owner_count = std::min(max_owner_count, group.size() - slow_members.size());
    }
    return std::max(max_owner_count, divide_rounding_up(min_group_size, 2));
  }

  size_t find_own_index(Members members) const { return std::ranges::find(members, self_) - members.begin(); }

  // Starts after this partition, so that the members do not all send to the same one first.
  template <typename GetMessage>
  void send_to_members(Members members, const GetMessage& get_member_message) {
    const size_t own_index = find_own_index(members);
    for (size_t offset = 1; offset <= members.size(); ++offset) {
      const size_t index = (own_index + offset) % members.size();
      if (members[index] != self_) {
        transport_.send_message(members[index], Lane::kReduction, kAllReduceTag,
                                Bytes(view_bytes(get_member_message(index))), traffic_);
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

  static void check_message_size(PartitionId peer, ByteView message, size_t expected_size) {
    if (message.size() != expected_size) {
      throw_error(ErrorCode::kCorruption, "all_reduce: partition {} sent {} bytes, expected {}", peer,
                  message.size(), expected_size);
    }
  }

  // Replaces `partials` with the merge of every member's, in member order.
  void merge_from_members(Members members, std::span<char> partials) {
    if (members.size() == 1) {
      return;
    }
    std::vector<Bytes> messages = receive_from_members(members);
    messages[find_own_index(members)] = view_bytes(partials);
    for (size_t index = 0; index < members.size(); ++index) {
      check_message_size(members[index], messages[index], partials.size());
      if (index == 0) {
        std::ranges::copy(messages[index], partials.begin());
      } else {
        operator_.merge_partials(messages[index], partials);
      }
    }
  }

  Transport& transport_;
  const ReductionOperator& operator_;
  TrafficClass traffic_;
  ReductionShape shape_;
  PartitionId self_;
};

template <typename T>
void sum_over_partitions(Transport& transport, std::span<T> values, TrafficClass traffic) {
  if (transport.get_partition_count() == 1) {
    return;
  }
  const auto add_terms = [](ByteView terms, std::span<char> partials) {
    const std::span sums(reinterpret_cast<T*>(partials.data()), partials.size() / sizeof(T));
    std::transform(sums.begin(), sums.end(), reinterpret_cast<const T*>(terms.data()), sums.begin(),
                   std::plus<>());
  };
  // The sums are in their final position already. They start from +0, so none is -0.
  const auto finish_sums = [](ByteView /*partials*/, std::span<char> results) {
    for (T& sum : std::span(reinterpret_cast<T*>(results.data()), results.size() / sizeof(T))) {
      sum += 0;
    }
  };
  const std::span bytes(reinterpret_cast<char*>(values.data()), values.size_bytes());
  all_reduce(transport, {sizeof(T), sizeof(T), add_terms, finish_sums}, bytes, bytes, traffic);
}

}  // namespace

void all_reduce(Transport& transport, std::span<float> values, TrafficClass traffic) {
  sum_over_partitions(transport, values, traffic);
}

void all_reduce(Transport& transport, std::span<double> values, TrafficClass traffic) {
  sum_over_partitions(transport, values, traffic);
}

void all_reduce(Transport& transport, const ReductionOperator& reduction, std::span<char> partials,
                std::span<char> results, TrafficClass traffic, ReductionShape shape) {
  check_invariant(partials.size() * reduction.result_bytes == results.size() * reduction.partial_bytes,
                  "partials and results have equally many elements");
  check_invariant(shape.max_group_size >= 2, "max_group_size >= 2");
  std::vector<PartitionId> members(transport.get_partition_count());
  std::iota(members.begin(), members.end(), 0);
  Reduction(transport, reduction, traffic, shape).reduce_values(members, partials, results);
}

}  // namespace halograph
