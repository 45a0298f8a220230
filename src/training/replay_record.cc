#include "training/replay_record.h"

#include "common/checksum.h"

namespace halograph {
namespace {

constexpr size_t kDigestPrefixBytes = 4;

ByteView read_digest_prefix(ByteReader& reader) {
  reader.read_sized();
  return reader.read_sized();
}

}  // namespace

// Each step starts with a field in which earlier releases stored StepRecord.participation.
void append_replay_step(ByteView weights_digest, Bytes& replay_record) {
  ByteWriter writer(replay_record);
  writer.write_sized(ByteView());
  writer.write_sized(weights_digest.substr(0, kDigestPrefixBytes));
}

ReplayVerifier::ReplayVerifier(ByteView replay_record) {
  for (ByteReader reader(replay_record, "replay record"); reader.get_remaining_size() > 0; ++step_count_) {
    read_digest_prefix(reader);
  }
}

bool ReplayVerifier::verify_step(proto::ModelState& state) {
  if (state.replay_record().empty()) {
    state.clear_replay_maps_json();
    return false;
  }
  if (state.step() > step_count_) {
    throw_error(ErrorCode::kInvalidArgument, "replay_record has {} steps, expected at least {}", step_count_,
                state.step());
  }
  check_invariant(state.step() > read_step_count_, "each step of a replay is verified once");
  ByteReader reader(ByteView(state.replay_record()).substr(read_byte_count_), "replay record");
  ByteView expected;
  for (; read_step_count_ < state.step(); ++read_step_count_) {
    expected = read_digest_prefix(reader);
  }
  read_byte_count_ = state.replay_record().size() - reader.get_remaining_size();
  const Bytes& weights_digest = state.history().rbegin()->weights_digest();
  if (!weights_digest.starts_with(expected)) {
    throw_error(
        ErrorCode::kConflict,
        "the replay has weights_digest={} at step {}, expected {}...; it needs the original job's build, "
        "instruction sets and --initial-weights, and must not lose its caches",
        encode_hex(weights_digest), state.step(), encode_hex(expected));
  }
  if (state.step() < step_count_) {
    return false;
  }
  // The maps stay until the next step or the result, which may need the last one.
  state.clear_replay_record();
  return true;
}

}  // namespace halograph
