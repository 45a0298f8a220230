// Records in the model state what computed its steps, which decides whether their digests are comparable.
#pragma once

#include "dataset/partition/partition_map.h"
#include "net/transport.h"
#include "training.pb.h"

namespace halograph {

// A collective call. Hashes the partitions' instruction sets.
uint64_t compute_arithmetic_hash(Transport& transport, std::span<const PartitionId> block_partitions);

// Precedes the computation of the results. Notes if the steps so far had another `arithmetic_hash`.
void record_arithmetic_change(uint64_t arithmetic_hash, proto::ModelState& state);

// Follows each step. Also adds `map` to the step's record unless it has state.partition_map_hash.
void record_arithmetic(const PartitionMap& map, uint64_t arithmetic_hash, proto::ModelState& state);

// Notes that this build continues a job that has `previous_step_count` steps.
void record_build(Step previous_step_count, proto::ModelState& state);

}  // namespace halograph
