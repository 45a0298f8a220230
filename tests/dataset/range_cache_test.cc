#include "dataset/range_cache.h"

#include <gtest/gtest.h>

#include "common/files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRangeBytes = 4096;

class RangeCacheTest : public testing::Test {
 protected:
  // The range at `offset` consists of the byte `offset`.
  RangeRequest make_request(char offset, char initial_byte, const std::string& content_checksum) {
    buffer_.assign(kRangeBytes, initial_byte);
    return {"edges.bin", static_cast<uint64_t>(offset), buffer_, content_checksum, [this, offset] {
              if (buffer_ != std::string(kRangeBytes, offset)) {
                throw_error(ErrorCode::kCorruption, "checksum mismatch");
              }
            }};
  }

  void store_range(RangeCache& cache, char offset) {
    cache.store_range(make_request(offset, offset, "first"));
  }

  bool load_range(RangeCache& cache, char offset, const std::string& content_checksum = "first") {
    return cache.load_range(make_request(offset, 0, content_checksum));
  }

  std::vector<fs::path> list_entries() const { return {fs::directory_iterator(directory_.get_path()), {}}; }

  TemporaryDirectory directory_;
  RangeCache cache_{directory_.get_path(), 3 * kRangeBytes};

 private:
  std::string buffer_;
};

TEST_F(RangeCacheTest, KeepsRangesOfOneDatasetAcrossRestarts) {
  store_range(cache_, 1);
  RangeCache restarted_cache(directory_.get_path(), 3 * kRangeBytes);
  EXPECT_TRUE(load_range(restarted_cache, 1));
  EXPECT_FALSE(load_range(restarted_cache, 2));
  EXPECT_FALSE(load_range(restarted_cache, 1, "second"));
}

TEST_F(RangeCacheTest, ReplacesPartialAndDamagedEntries) {
  for (const std::string& contents : {std::string(kRangeBytes / 2, 1), std::string(kRangeBytes, 9)}) {
    store_range(cache_, 1);
    write_file_atomically(list_entries().at(0), contents);
    EXPECT_FALSE(load_range(cache_, 1));
    store_range(cache_, 1);
    EXPECT_TRUE(load_range(cache_, 1));
  }
}

TEST_F(RangeCacheTest, EvictsTheLeastRecentlyUsedEntry) {
  const auto age_entries = [&] {
    for (const fs::path& path : list_entries()) {
      fs::last_write_time(path, fs::last_write_time(path) - std::chrono::hours(1));
    }
  };
  for (const char offset : {1, 2, 3}) {
    store_range(cache_, offset);
    age_entries();
  }
  EXPECT_TRUE(load_range(cache_, 1));
  store_range(cache_, 4);
  EXPECT_EQ(list_entries().size(), 3);
  EXPECT_FALSE(load_range(cache_, 2));
  EXPECT_TRUE(load_range(cache_, 1));
}

TEST_F(RangeCacheTest, CountsAWholeDiskBlockForASmallRange) {
  std::string bytes(8, 'x');
  for (uint64_t offset = 0; offset < 100; ++offset) {
    cache_.store_range({"edges.bin", offset, bytes, "first", [] {}});
  }
  EXPECT_EQ(list_entries().size(), 3);
}

TEST_F(RangeCacheTest, SkipsARangeLargerThanItsCapacity) {
  RangeCache small_cache(directory_.get_path(), kRangeBytes - 1);
  store_range(small_cache, 1);
  EXPECT_TRUE(list_entries().empty());
}

TEST_F(RangeCacheTest, TreatsAnUnusableDirectoryAsAMiss) {
  write_file_atomically(directory_.get_path() / "file", "");
  RangeCache unusable_cache(directory_.get_path() / "file" / "cache", 3 * kRangeBytes);
  store_range(unusable_cache, 1);
  EXPECT_FALSE(load_range(unusable_cache, 1));
}

}  // namespace
}  // namespace halograph
