#include "coordinator/api/tokens.h"

#include "common/checksum.h"
#include "common/hmac.h"

namespace halograph {
namespace {

constexpr size_t kValueBytes = 16;

std::string append_signature(const CoordinatorOptions& options, std::string_view value) {
  return std::string(value) +
         encode_hex(compute_hmac(options.token_signing_key, value).substr(0, kValueBytes));
}

}  // namespace

std::string generate_user_token(const CoordinatorOptions& options) {
  return append_signature(options, encode_hex(generate_random_bytes(kValueBytes)));
}

bool is_administrator_token(const CoordinatorOptions& options, std::string_view token) {
  return !token.empty() &&
         is_equal_secret(encode_hex(compute_sha256(token)), options.administrator_token_hash);
}

bool is_issued_token(const CoordinatorOptions& options, std::string_view token) {
  return is_administrator_token(options, token) ||
         is_equal_secret(token, append_signature(options, token.substr(0, 2 * kValueBytes)));
}

}  // namespace halograph
