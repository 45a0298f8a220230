// The AllToAll tags of a job. Rounds with different tags may be in flight at once.
#pragma once

#include <cstdint>

namespace halograph {

constexpr uint8_t kStaticRowsTag = 0;
// A round that is finished before the next one with this tag starts.
constexpr uint8_t kFreshRowsTag = 1;
constexpr uint8_t kStaleEmbeddingsTag = 2;
constexpr uint8_t kStaleGradientsTag = 3;
constexpr uint8_t kCacheStateTag = 4;
constexpr uint8_t kSetupLogsTag = 30;

}  // namespace halograph
