// Message authentication with a shared secret.
#pragma once

#include "common/bytes.h"

namespace halograph {

// The 32 raw bytes of HMAC-SHA-256.
Bytes compute_hmac(ByteView key, ByteView message);

}  // namespace halograph
