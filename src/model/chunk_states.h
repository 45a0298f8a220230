// State that the consecutive tiles of a chunk share.
#pragma once

#include <cstdint>
#include <vector>

#include "model/tile_scheduler.h"

namespace halograph {

// Every model pass finds each State empty, even if the previous pass ended with an exception.
template <typename State>
class ChunkStates {
 public:
  explicit ChunkStates(const TileScheduler& scheduler)
      : scheduler_(scheduler), chunks_(scheduler.get_chunk_count()) {}

  size_t get_chunk_count() const { return chunks_.size(); }

  State& get_state(size_t chunk_index) {
    Chunk& chunk = chunks_[chunk_index];
    if (chunk.model_pass_index != scheduler_.get_model_pass_index()) {
      chunk = {scheduler_.get_model_pass_index()};
    }
    return chunk.state;
  }

 private:
  struct alignas(kCacheLineBytes) Chunk {
    uint64_t model_pass_index = 0;
    State state{};
  };

  const TileScheduler& scheduler_;
  std::vector<Chunk> chunks_;
};

}  // namespace halograph
