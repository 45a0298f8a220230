// A partition map in JSON, as a whole or as its difference from a previous map.
//
// Both forms have partition_count. The first has shard_partitions. The second has moved_shards, in which the
// number of unmoved shards before a moved one alternates with that shard's partition. An unmoved shard of the
// previous map's partition p is in partition renumbering[p], or in p without that key.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "dataset/partition/partition_map.h"

namespace halograph {

// Returns the shorter form. `previous` may be empty.
nlohmann::json format_partition_map(const PartitionMap& map, const PartitionMap& previous);

// A partition may be empty. Throws kInvalidArgument, or nlohmann::json::exception for a missing key or a
// wrong type.
PartitionMap parse_partition_map(const nlohmann::json& item, const PartitionMap& previous);

// `maps` is the partition_maps of a whole replay. Returns at most `max_count` of them, from the one with
// `first_step` on, and fewer if a submission or a job's record could not hold them. If any remain, the last
// has next_step, the first_step of the next. The result is empty if no map has `first_step`.
nlohmann::json select_replay_maps(const nlohmann::json& maps, Step first_step, size_t max_count);

}  // namespace halograph
