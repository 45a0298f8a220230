// Random access to the files of a dataset, wherever they are stored.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/bytes.h"
#include "dataset/dataset.h"

namespace halograph {

struct RangeRequest {
  std::string file_name;
  uint64_t offset = 0;
  // Receives the bytes; its size is the length of the range, which is not zero.
  std::span<char> output;
  // Identifies the bytes of the range in whatever dataset and file, so a cache may use it as its key.
  std::string content_checksum;
  // Throws kCorruption unless `output` holds the expected bytes.
  std::function<void()> verify_output;
};

// Thread-safe. A missing file is kNotFound, and a file that ends inside a range is kCorruption.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Reads a whole file, never from a cache. Throws kCorruption if it is longer than `max_byte_count`.
  virtual Bytes read_small_file(const std::string& file_name, uint64_t max_byte_count) const = 0;

  // Fills `request.output` and returns only after `request.verify_output` has accepted it.
  virtual void read_range(const RangeRequest& request) const = 0;

  // Seconds since the Unix epoch, or 0 if the source has no such time.
  virtual double read_modification_time(const std::string& /*file_name*/) const { return 0; }

  // Callers merge adjacent ranges up to about this length.
  virtual uint64_t get_preferred_range_bytes() const = 0;

  // Callers keep at least this many ranges in flight, however few cores they have, to hide the latency.
  virtual int get_min_concurrency() const { return 1; }
};

bool is_http_url(std::string_view location);

// `location` is a directory or an http:// or https:// URL.
std::unique_ptr<ByteSource> open_byte_source(const std::string& location, const DatasetOptions& options);

}  // namespace halograph
