// A large cache is stored as several pieces, its segments, so that they can travel to and from different
// machines at once. See journal/striped-checkpoints.md.
#pragma once

#include <vector>

#include "checkpoint/piece_file.h"

namespace halograph {

// Returns 1 for a cache of less than twice `min_segment_bytes`.
size_t choose_segment_count(uint64_t cache_byte_count, size_t partition_count, uint64_t min_segment_bytes);

// "<name>-<index + 1>-of-<segment_count>", or `name` if segment_count is 1.
std::string get_segment_name(std::string_view name, size_t index, size_t segment_count);

// The sizes of the segments differ by at most one byte.
ByteView get_segment_payload(ByteView payload, size_t index, size_t segment_count);

bool is_cache_segment(const proto::Piece& piece);

// The pieces whose payloads, in this order, form the cache of `partition`. Empty unless `manifest` lists all.
std::vector<const proto::Piece*> find_cache_pieces(const proto::Manifest& manifest, PartitionId partition);

}  // namespace halograph
