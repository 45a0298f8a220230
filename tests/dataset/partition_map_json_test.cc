#include "dataset/partition/partition_map_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "common/error.h"

namespace halograph {
namespace {

TEST(PartitionMapJsonTest, EachShrinkOfALargeMapTakesATenthOfItsBytes) {
  std::mt19937 generator(1);
  PartitionMap previous = {64, std::vector<PartitionId>(32'000)};
  std::ranges::generate(previous.shard_partitions, [&] { return generator() % 64; });
  for (const PartitionId lost_partition : {0, 30, 61}) {
    PartitionMap map = {previous.partition_count - 1};
    for (const PartitionId partition : previous.shard_partitions) {
      map.shard_partitions.push_back(partition == lost_partition
                                         ? generator() % map.partition_count
                                         : partition - (partition > lost_partition ? 1 : 0));
    }
    const nlohmann::json item = format_partition_map(map, previous);
    EXPECT_LT(item.dump().size(), format_partition_map(map, {}).dump().size() / 10);
    EXPECT_EQ(parse_partition_map(item, previous), map);
    EXPECT_EQ(parse_partition_map(format_partition_map(previous, map), map), previous);
    previous = map;
  }
}

TEST(PartitionMapJsonTest, RefusesShardsAndPartitionsOutOfRange) {
  for (const char* text : {R"({"partition_count": 2, "moved_shards": [3, 0]})",
                           R"({"partition_count": 2, "moved_shards": [0, 2]})",
                           R"({"partition_count": 2, "moved_shards": [], "renumbering": [0]})",
                           R"({"partition_count": 1, "moved_shards": []})",
                           R"({"partition_count": 1001, "shard_partitions": [0, 0, 0]})",
                           R"({"partition_count": 0, "shard_partitions": []})"}) {
    EXPECT_THROW(parse_partition_map(nlohmann::json::parse(text), {2, {0, 1, 1}}), Error) << text;
  }
}

}  // namespace
}  // namespace halograph
