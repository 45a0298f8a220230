// A block with hundreds of neighbors has that many small payloads in each round. So a sent payload's buffer
// takes the received one, and then the next round's.
#pragma once

#include "common/bytes.h"

namespace halograph {

// Empties `payload`, and keeps its memory only if allocating it would cost about as much as filling it.
inline void recycle_payload(Bytes& payload) {
  constexpr size_t kMaxKeptBytes = size_t{8} << 10;
  if (payload.capacity() > kMaxKeptBytes) {
    Bytes().swap(payload);
  }
  payload.clear();
}

}  // namespace halograph
