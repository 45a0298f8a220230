// The passes that enter one update. With the partition maps, it is all that timing decides in a job.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "common/bytes.h"
#include "exchange/schedule.h"

namespace halograph {

// The shape of a job, as far as its participation depends on it.
struct QuorumShape {
  uint32_t partition_count = 1;
  uint32_t phase_count = 1;

  // A pass joins at the latest this many updates after its own. No larger lead is of use.
  int64_t get_max_lag() const { return std::min<int64_t>(3, phase_count / 2); }

  // What a partition contributes to an update in lockstep.
  JoinedPass make_scheduled_pass(PartitionId partition, Step step) const {
    return {partition, step, get_sent_phases(step, 0, phase_count)};
  }
};

// One partition's part in an update, where that is not just its scheduled pass.
struct PartitionEntry {
  PartitionId partition = 0;
  // How long the update waited for it beyond the quorum; see encode_delay. This changes no number.
  uint8_t delay = 0;
  std::vector<JoinedPass> passes;  // by ascending step

  bool is_late(Step step) const { return passes.empty() || passes.back().step < step; }
};

// A positive time in steps as a number of half steps, rounded up.
uint8_t encode_delay(double step_count);

// Entries are appended by ascending partition. An update in lockstep has none.
void append_partition_entry(const PartitionEntry& entry, Step step, Bytes& record);

// Throws kCorruption.
std::vector<PartitionEntry> parse_partition_entries(ByteView record, Step step);

bool is_partition_late(ByteView record, Step step, PartitionId partition);

struct Participation {
  Step step = 0;
  std::vector<JoinedPass> passes;            // by partition, then by step
  std::vector<PartitionId> late_partitions;  // without a pass of `step`
  std::map<PartitionId, uint8_t> delays;     // those that are not zero
  // The entries that change a number.
  Bytes record;

  std::span<const JoinedPass> find_passes(PartitionId partition) const {
    return std::ranges::equal_range(passes, partition, {}, &JoinedPass::partition);
  }

  // Whether no pass is in flight after this update.
  bool is_complete() const { return late_partitions.empty(); }
};

// Throws kCorruption unless `record` fits `shape`.
Participation parse_participation(ByteView record, Step step, QuorumShape shape);

// Identical on every partition.
struct ReducedUpdate {
  Participation participation;
  std::vector<float> sums;
};

struct StepRules {
  // Whether the step's passes use stale rows. Otherwise it is a barrier, and the exchange fixes the phases.
  bool is_stale = false;
  // Whether later updates may close without this partition, so that sending rows early is of use.
  bool allows_late_passes = false;
  // Whether the update waits for every partition's pass of this step. If only some partitions say so, it may
  // not.
  bool is_barrier = true;
};

// What one partition needs to know in advance about an update.
struct PlannedUpdate {
  Bytes record;
  PhaseSet own_phases;  // of its pass of that step; none if it skips the pass
};

// Is called once per step. All partitions get the same records.
using ParticipationSource = std::function<PlannedUpdate(PartitionId, Step, StepRules)>;

}  // namespace halograph
