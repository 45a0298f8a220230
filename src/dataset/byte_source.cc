#include "dataset/byte_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/dataset_roots.h"
#include "dataset/http_source.h"

namespace halograph {
namespace {

class DirectorySource final : public ByteSource {
 public:
  DirectorySource(std::filesystem::path directory, std::vector<std::string> roots)
      : directory_(std::move(directory)), roots_(std::move(roots)) {}

  Bytes read_small_file(const std::string& file_name, uint64_t max_byte_count) const override {
    const File file = open_file(file_name);
    const uint64_t byte_count = file.get_size();
    if (byte_count > max_byte_count) {
      throw_error(ErrorCode::kCorruption, "{} has {} bytes, expected at most {}", file.get_path().native(),
                  byte_count, max_byte_count);
    }
    Bytes bytes(byte_count, '\0');
    file.read_at(0, bytes);
    return bytes;
  }

  void read_range(const RangeRequest& request) const override {
    open_file(request.file_name).read_at(request.offset, request.output);
    request.verify_output();
  }

  double read_modification_time(const std::string& file_name) const override {
    const std::filesystem::path path = directory_ / file_name;
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) {
      throw_system_error("stat", path.native());
    }
    return static_cast<double>(status.st_mtim.tv_sec) + 1e-9 * static_cast<double>(status.st_mtim.tv_nsec);
  }

  // A range stays in the L2 cache while it is verified and decoded.
  uint64_t get_preferred_range_bytes() const override { return uint64_t{256} << 10; }

 private:
  File open_file(const std::string& file_name) const {
    // Opening a FIFO must not block.
    File file(directory_ / file_name, O_RDONLY | O_NONBLOCK);
    if (!roots_.empty()) {
      require_path_below_roots(file.get_path(), read_real_path(file), roots_);
    }
    return file;
  }

  std::filesystem::path directory_;
  std::vector<std::string> roots_;
};

}  // namespace

bool is_http_url(std::string_view location) {
  return location.starts_with("http://") || location.starts_with("https://");
}

std::unique_ptr<ByteSource> open_byte_source(const std::string& location, const DatasetOptions& options) {
  if (is_http_url(location)) {
    return open_http_source(
        location, {.cache_directory = options.cache_directory, .request_timeout = options.request_timeout});
  }
  return std::make_unique<DirectorySource>(location, options.roots);
}

}  // namespace halograph
