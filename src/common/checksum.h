// Checksums, digests and random secrets.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/bytes.h"

struct XXH3_state_s;

namespace halograph {

// XXH3-128 of a stream of bytes.
class ChecksumStream {
 public:
  ChecksumStream();

  void add_bytes(ByteView bytes);

  // 32 hexadecimal digits, as `xxhsum -H2` prints them.
  std::string get_checksum() const;

  // Equal to compute_hash of the same bytes.
  uint64_t get_hash() const;

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

// XXH3-128 as 32 hexadecimal digits.
std::string compute_checksum(ByteView bytes);

// XXH3-64.
uint64_t compute_hash(ByteView bytes, uint64_t seed = 0);

// The 32 raw bytes of SHA-256.
Bytes compute_sha256(ByteView bytes);

// Compares secrets in a time that does not depend on where they differ.
bool is_equal_secret(ByteView left, ByteView right);

// Bytes from the cryptographic random number generator.
Bytes generate_random_bytes(size_t byte_count);

std::string encode_hex(ByteView bytes);

}  // namespace halograph
