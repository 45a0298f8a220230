// How many of a job's rounds (proto/profile.proto) a worker keeps for a leader that has not received them.
#pragma once

#include <algorithm>
#include <cstddef>

namespace halograph {

// A new leader receives about 5 MB from all workers of a job together.
constexpr size_t get_max_retained_round_count(size_t worker_count) {
  return std::clamp<size_t>((size_t{1} << 17) / std::max<size_t>(worker_count, 1), 128, 4096);
}

}  // namespace halograph
