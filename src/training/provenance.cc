#include "training/provenance.h"

#include "collective/all_reduce.h"
#include "common/build_info.h"
#include "common/checksum.h"
#include "kernels/instruction_set.h"

namespace halograph {

uint64_t compute_arithmetic_hash(Transport& transport, std::span<const PartitionId> block_partitions) {
  std::vector<float> instruction_sets(transport.get_partition_count());
  instruction_sets[transport.get_partition()] = static_cast<float>(get_instruction_set());
  all_reduce(transport, instruction_sets, TrafficClass::kSetup);
  std::vector<float> block_instruction_sets;
  for (const PartitionId partition : block_partitions) {
    block_instruction_sets.push_back(instruction_sets[partition]);
  }
  return compute_hash(view_bytes(block_instruction_sets));
}

void record_arithmetic_change(uint64_t arithmetic_hash, proto::ModelState& state) {
  if (state.step() > 0 && arithmetic_hash != state.arithmetic_hash()) {
    state.set_has_numerical_change(true);
  }
}

void record_arithmetic(const PartitionMap& map, uint64_t arithmetic_hash, proto::ModelState& state) {
  const uint64_t map_hash = compute_hash(view_bytes(map.shard_partitions));
  const bool has_new_map = map_hash != state.partition_map_hash();
  if (has_new_map) {
    proto::StepRecord& record = *state.mutable_history()->rbegin();
    record.set_partition_count(map.partition_count);
    record.mutable_shard_partitions()->Add(map.shard_partitions.begin(), map.shard_partitions.end());
  }
  if (state.step() > 1 && (has_new_map || arithmetic_hash != state.arithmetic_hash())) {
    state.set_has_numerical_change(true);
  }
  state.set_partition_map_hash(map_hash);
  state.set_arithmetic_hash(arithmetic_hash);
}

void record_build(Step previous_step_count, proto::ModelState& state) {
  if (state.release() != get_version()) {
    state.set_spans_releases(previous_step_count > 0);
    state.set_release(std::string(get_version()));
  }
  if (state.step() > previous_step_count || state.step() == 0) {
    state.set_build_commit(std::string(get_build_commit()));
  }
}

}  // namespace halograph
