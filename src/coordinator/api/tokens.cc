#include "coordinator/api/tokens.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "common/checksum.h"

namespace halograph {
namespace {

constexpr size_t kValueBytes = 16;

std::string append_signature(const CoordinatorOptions& options, std::string_view value) {
  Bytes signature(EVP_MAX_MD_SIZE, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), options.token_signing_key.data(), static_cast<int>(options.token_signing_key.size()),
           reinterpret_cast<const unsigned char*>(value.data()), value.size(),
           reinterpret_cast<unsigned char*>(signature.data()), nullptr);
  check_invariant(result != nullptr, "HMAC-SHA-256 succeeds");
  return std::string(value) + encode_hex(signature.substr(0, kValueBytes));
}

}  // namespace

std::string generate_user_token(const CoordinatorOptions& options) {
  return append_signature(options, encode_hex(generate_random_bytes(kValueBytes)));
}

bool is_issued_token(const CoordinatorOptions& options, std::string_view token) {
  return !token.empty() &&
         (is_equal_secret(token, options.administrator_token) ||
          is_equal_secret(token, append_signature(options, token.substr(0, 2 * kValueBytes))));
}

}  // namespace halograph
