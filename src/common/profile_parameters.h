// What workers and the leader must agree on for a job's profile (proto/profile.proto).
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace halograph {

// The size of the fp32 product that RunReport.reference_seconds times.
constexpr uint32_t kReferenceRowCount = 256;
constexpr uint32_t kReferenceWidth = 64;

// How many rounds a worker keeps. A new leader then receives about 5 MB from all workers of a job together.
constexpr size_t get_max_retained_round_count(size_t worker_count) {
  return std::clamp<size_t>((size_t{1} << 17) / std::max<size_t>(worker_count, 1), 128, 4096);
}

}  // namespace halograph
