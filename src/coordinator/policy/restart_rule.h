// The quorums of the machines that hold a copy of the metadata. docs/design/metadata.md has the invariants.
//
// A change is confirmed once W of the N holders have synced it. A restarted leader needs R replies, with
// W + R > N + 1, so that a reply shows each confirmed change even if one disk is old.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace halograph {

constexpr size_t kMaxHolderMachineCount = 8;

// W. Up to four machines, any two can save, as they can store a checkpoint.
constexpr size_t get_write_quorum_size(size_t machine_count) {
  return machine_count <= 4 ? 2 : machine_count / 2 + 1;
}

// In ascending order of evidence. The reply of a machine is the lowest of its holders' replies.
enum class HolderReply : uint8_t {
  kAbsent,
  kEmpty,       // It has lost its files, or an administrator has given it up.
  kRestarted,   // Its files may come from an old disk.
  kContinuous,  // It has run since a leader brought its copy up to date.
};

// Whether `replies`, one per holder machine, show each change that `write_quorum_size` of them have stored.
constexpr bool has_read_quorum(std::span<const HolderReply> replies, size_t write_quorum_size) {
  const size_t restarted_count = std::ranges::count(replies, HolderReply::kRestarted);
  const size_t intact_count =
      std::ranges::count(replies, HolderReply::kContinuous) + std::max<size_t>(restarted_count, 1) - 1;
  return intact_count + write_quorum_size > replies.size() ||
         std::ranges::count(replies, HolderReply::kAbsent) == 0;
}

}  // namespace halograph
