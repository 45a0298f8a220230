#include "training/replay_record.h"

#include "common/checksum.h"

namespace halograph {
namespace {

constexpr size_t kDigestPrefixBytes = 4;

}  // namespace

// Each step starts with a field in which earlier releases stored StepRecord.participation.
void append_replay_step(ByteView weights_digest, Bytes& replay_record) {
  ByteWriter writer(replay_record);
  writer.write_sized(ByteView());
  writer.write_sized(weights_digest.substr(0, kDigestPrefixBytes));
}

ReplayVerifier::ReplayVerifier(ByteView replay_record) {
  for (ByteReader reader(replay_record, "replay record"); reader.get_remaining_size() > 0;) {
    reader.read_sized();
    digest_prefixes_.emplace_back(reader.read_sized());
  }
}

bool ReplayVerifier::verify_step(proto::ModelState& state) const {
  if (state.replay_record().empty()) {
    return false;
  }
  if (state.step() > std::ssize(digest_prefixes_)) {
    throw_error(ErrorCode::kInvalidArgument, "replay_record has {} steps, expected at least {}",
                digest_prefixes_.size(), state.step());
  }
  const Bytes& weights_digest = state.history().rbegin()->weights_digest();
  if (const Bytes& expected = digest_prefixes_.at(state.step() - 1); !weights_digest.starts_with(expected)) {
    throw_error(
        ErrorCode::kConflict,
        "the replay has weights_digest={} at step {}, expected {}...; it needs the original job's build, "
        "instruction sets and --initial-weights, and must not lose its caches",
        encode_hex(weights_digest), state.step(), encode_hex(expected));
  }
  if (state.step() < std::ssize(digest_prefixes_)) {
    return false;
  }
  state.clear_replay_record();
  state.clear_replay_maps_json();
  return true;
}

}  // namespace halograph
