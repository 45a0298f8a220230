#include "training/survivor_state.h"

#include <algorithm>
#include <array>

#include "collective/all_reduce.h"
#include "common/checksum.h"
#include "training.pb.h"

namespace halograph {
namespace {

constexpr uint8_t kSurvivorStateTag = kTransportTagCount - 1;

// The step and a hash.
using OfferKey = std::array<double, 2>;

OfferKey make_offer_key(const SurvivorState& offer) {
  constexpr int kDroppedHashBitCount = 12;  // The others fit in a double.
  return {static_cast<double>(offer.step),
          static_cast<double>(compute_hash(offer.model_state) >> kDroppedHashBitCount)};
}

// A collective call. The result is indexed by partition.
std::vector<OfferKey> gather_offer_keys(Transport& transport, const OfferKey& own_key) {
  std::vector<double> values(transport.get_partition_count() * own_key.size());
  std::ranges::copy(own_key, &values[transport.get_partition() * own_key.size()]);
  all_reduce(transport, values, TrafficClass::kSetup);
  std::vector<OfferKey> keys(transport.get_partition_count());
  for (size_t partition = 0; partition < keys.size(); ++partition) {
    std::copy_n(&values[partition * own_key.size()], own_key.size(), keys[partition].begin());
  }
  return keys;
}

}  // namespace

bool is_descendant_state(const SurvivorState& survivor, ByteView restored_state) {
  proto::ModelState state;
  proto::ModelState restored;
  if (!state.ParseFromString(survivor.model_state) || !restored.ParseFromString(Bytes(restored_state)) ||
      state.step() <= restored.step() ||
      state.sealed_history().step_count() != restored.sealed_history().step_count()) {
    return false;
  }
  if (restored.history().empty()) {
    return restored.step() == 0;
  }
  const proto::StepRecord& last_record = *restored.history().rbegin();
  const auto record = std::ranges::find(state.history(), last_record.step(), &proto::StepRecord::step);
  return record != state.history().end() && record->generation() == last_record.generation() &&
         record->weights_digest() == last_record.weights_digest();
}

std::optional<Bytes> agree_on_survivor_state(Transport& transport, const SurvivorState* offer) {
  const std::vector<OfferKey> keys =
      gather_offer_keys(transport, offer != nullptr ? make_offer_key(*offer) : OfferKey{});
  const OfferKey highest_key = std::ranges::max(keys);
  // Healthy survivors of one step have the same state, and nothing tells which of two is the intact one.
  const auto is_conflicting = [&](const OfferKey& key) {
    return key[0] == highest_key[0] && key != highest_key;
  };
  if (highest_key == OfferKey{} || std::ranges::any_of(keys, is_conflicting)) {
    return std::nullopt;
  }
  std::vector<PartitionId> senders;
  std::vector<PartitionId> receivers;
  for (PartitionId partition = 0; partition < keys.size(); ++partition) {
    (keys[partition] == highest_key ? senders : receivers).push_back(partition);
  }
  // Each message is a copy of the state. So a sender has one receiver, and each receiver forwards to two
  // others.
  const auto find_parent = [&](size_t index) {
    return index < senders.size() ? senders[index] : receivers[(index - senders.size()) / 2];
  };
  const PartitionId self = transport.get_partition();
  const auto own_entry = std::ranges::find(receivers, self);
  Bytes model_state = own_entry == receivers.end()
                          ? offer->model_state
                          : transport.receive_message(find_parent(own_entry - receivers.begin()), Lane::kRows,
                                                      kSurvivorStateTag);
  for (size_t index = 0; index < receivers.size(); ++index) {
    if (find_parent(index) == self) {
      transport.send_message(receivers[index], Lane::kRows, kSurvivorStateTag, model_state,
                             TrafficClass::kSetup);
    }
  }
  return model_state;
}

}  // namespace halograph
