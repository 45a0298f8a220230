#include "common/hmac.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace halograph {

Bytes compute_hmac(ByteView key, ByteView message) {
  Bytes code(SHA256_DIGEST_LENGTH, '\0');
  const unsigned char* result = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                                     reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                                     reinterpret_cast<unsigned char*>(code.data()), nullptr);
  check_invariant(result != nullptr, "HMAC-SHA-256 succeeds");
  return code;
}

}  // namespace halograph
