// Chooses how much of a piece one request transfers, so that it meets its timeouts on a link of any speed.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>

#include "common/runtime.h"

namespace halograph {

constexpr uint64_t kMinChunkBytes = uint64_t{64} << 10;
constexpr uint64_t kTransferChunkBytes = uint64_t{8} << 20;

// Thread-safe. The transfers over one link share it.
class ChunkSizer {
 public:
  uint64_t get_chunk_size() const { return chunk_size_; }

  void record_transfer(uint64_t byte_count, Duration duration) {
    // It leaves room for eight parallel transfers after a single one.
    constexpr Duration kTargetDuration = std::chrono::seconds(1);
    // A short transfer may have fitted in the burst of a rate limit.
    constexpr double kMaxGrowthFactor = 4;
    const double factor =
        std::min(convert_to_seconds(kTargetDuration) / convert_to_seconds(std::max(duration, Duration(1))),
                 kMaxGrowthFactor);
    const uint64_t size =
        std::clamp(std::bit_floor(static_cast<uint64_t>(static_cast<double>(byte_count) * factor)),
                   kMinChunkBytes, kTransferChunkBytes);
    // The end of a piece is short although the link is fast.
    chunk_size_ = factor < 1 ? size : std::max(size, get_chunk_size());
  }

 private:
  std::atomic<uint64_t> chunk_size_ = kMinChunkBytes;
};

}  // namespace halograph
