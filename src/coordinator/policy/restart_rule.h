// The quorums of the machines that hold a copy of the metadata. docs/design/metadata.md has the invariants.
//
// A change is confirmed once W of the N holders have synced it. A restarted leader needs R replies, with
// W + R > N + 1, so that a reply shows each confirmed change even if one disk is old.
//
// Further machines are standbys. Two holders and half of all these machines are a write quorum too, so the
// cluster can replace most of its holders at once. A restarted leader's replies must cover both kinds of
// quorum. See journal/standby-holders.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace halograph {

constexpr size_t kMaxHolderMachineCount = 8;
constexpr size_t kMaxStandbyMachineCount = 24;

// W. Up to four machines, any two can save, as they can store a checkpoint.
constexpr size_t get_write_quorum_size(size_t machine_count) {
  return machine_count <= 4 ? 2 : machine_count / 2 + 1;
}

// In machines.
struct QuorumSizes {
  size_t holder_count = 0;  // W
  // Of a quorum with standbys: all its machines, and the holders among them.
  size_t machine_count = 0;
  size_t min_holder_count = 2;
};

// With at least W machines in every quorum, a restart still tolerates as many absent ones as without
// standbys.
constexpr QuorumSizes get_quorum_sizes(size_t holder_count, size_t standby_count) {
  const size_t write_quorum_size = get_write_quorum_size(holder_count);
  return {write_quorum_size, std::max(write_quorum_size, (holder_count + standby_count + 1) / 2)};
}

constexpr bool has_write_quorum(size_t holder_count, size_t standby_count, const QuorumSizes& sizes) {
  return holder_count >= sizes.holder_count ||
         (holder_count >= sizes.min_holder_count && holder_count + standby_count >= sizes.machine_count);
}

// In ascending order of evidence. The reply of a machine is the lowest of its holders' replies.
enum class HolderReply : uint8_t {
  kAbsent,
  kEmpty,       // It has lost its files, or an administrator has given it up.
  kRestarted,   // Its files may come from an old disk.
  kContinuous,  // It has run since a leader brought its copy up to date.
};

// Whether any `write_quorum_size` of the machines include one that has replied with an intact disk.
constexpr bool meets_every_quorum(std::span<const HolderReply> replies, size_t write_quorum_size) {
  const size_t restarted_count = std::ranges::count(replies, HolderReply::kRestarted);
  const size_t intact_count =
      std::ranges::count(replies, HolderReply::kContinuous) + std::max<size_t>(restarted_count, 1) - 1;
  return intact_count + write_quorum_size > replies.size();
}

// Whether `replies`, one per holder machine, show each change that `write_quorum_size` of them have stored,
// and that any of them still has.
constexpr bool has_read_quorum(std::span<const HolderReply> replies, size_t write_quorum_size) {
  return meets_every_quorum(replies, write_quorum_size) ||
         std::ranges::count(replies, HolderReply::kAbsent) == 0;
}

// Whether `replies`, of `holder_count` holders and then of the standbys, show each change that a write quorum
// of either kind has stored. An absent standby may still have what the empty holders have lost.
constexpr bool has_read_quorum(std::span<const HolderReply> replies, size_t holder_count,
                               const QuorumSizes& sizes) {
  const std::span holder_replies = replies.first(holder_count);
  return has_read_quorum(holder_replies, sizes.holder_count) &&
         (meets_every_quorum(holder_replies, sizes.min_holder_count) ||
          has_read_quorum(replies, sizes.machine_count));
}

}  // namespace halograph
