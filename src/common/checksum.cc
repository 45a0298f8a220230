#include "common/checksum.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <xxhash.h>
#ifdef HALOGRAPH_HAS_XXHASH_DISPATCH
// Redirects the XXH3 functions to the widest vectors of this processor. The hashes are the same.
#include <xxh_x86dispatch.h>
#endif

namespace halograph {
namespace {

std::string format_checksum(XXH128_hash_t hash) {
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

}  // namespace

ChecksumStream::ChecksumStream() : state_(XXH3_createState(), XXH3_freeState) {
  XXH3_128bits_reset(state_.get());
}

void ChecksumStream::add_bytes(ByteView bytes) {
  XXH3_128bits_update(state_.get(), bytes.data(), bytes.size());
}

std::string ChecksumStream::get_checksum() const {
  return format_checksum(XXH3_128bits_digest(state_.get()));
}

uint64_t ChecksumStream::get_hash() const { return XXH3_64bits_digest(state_.get()); }

std::string compute_checksum(ByteView bytes) {
  return format_checksum(XXH3_128bits(bytes.data(), bytes.size()));
}

uint64_t compute_hash(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Bytes compute_sha256(ByteView bytes) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

bool is_equal_secret(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Bytes generate_random_bytes(size_t byte_count) {
  Bytes bytes(byte_count, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) != 1) {
    throw_error(ErrorCode::kIo, "RAND_bytes failed for byte_count={}", byte_count);
  }
  return bytes;
}

std::string encode_hex(ByteView bytes) {
  const std::span unsigned_bytes(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  return fmt::format("{:02x}", fmt::join(unsigned_bytes, ""));
}

}  // namespace halograph
