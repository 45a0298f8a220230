#include "training/quorum/replay_record.h"

#include "common/checksum.h"

namespace halograph {
namespace {

constexpr size_t kDigestPrefixBytes = 4;

}  // namespace

void append_replay_step(ByteView participation, ByteView weights_digest, Bytes& replay_record) {
  ByteWriter writer(replay_record);
  writer.write_sized(participation);
  writer.write_sized(weights_digest.substr(0, kDigestPrefixBytes));
}

ReplayRecord::ReplayRecord(ByteView replay_record) {
  for (ByteReader reader(replay_record, "replay record"); reader.get_remaining_size() > 0;) {
    updates_.push_back({reader.read_sized(), reader.read_sized()});
  }
}

PlannedUpdate ReplayRecord::plan_update(PartitionId partition, Step step, QuorumShape shape) const {
  PlannedUpdate update = {Bytes(updates_.at(step).participation)};
  for (Step later_step = step; later_step <= step + shape.get_max_lag() && later_step < get_step_count();
       ++later_step) {
    const Participation participation =
        parse_participation(updates_[later_step].participation, later_step, shape);
    for (const JoinedPass& pass : participation.find_passes(partition)) {
      if (pass.step >= step) {
        update.own_phases = pass.step == step ? pass.phases : PhaseSet();
        return update;
      }
    }
  }
  return update;
}

void ReplayRecord::check_weights_digest(Step step, ByteView weights_digest) const {
  if (const ByteView expected = updates_.at(step).digest_prefix; !weights_digest.starts_with(expected)) {
    throw_error(
        ErrorCode::kConflict,
        "the replay has weights_digest={} at step {}, expected {}...; it needs the original job's build, "
        "instruction sets and --initial-weights, and must not lose its caches",
        encode_hex(weights_digest), step + 1, encode_hex(expected));
  }
}

}  // namespace halograph
