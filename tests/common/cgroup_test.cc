#include "common/cgroup.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/files.h"

namespace halograph {
namespace {

class CgroupTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = directory_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    write_file_atomically(path, text + "\n");
  }

  CgroupLimits read_limits(const std::string& membership) const {
    write_file("membership", membership);
    return read_cgroup_limits(directory_.get_path() / "membership", directory_.get_path());
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(CgroupTest, UnlimitedGroupsSetNoLimit) {
  write_file("job/memory.max", "max");
  write_file("job/cpu.max", "max 100000");
  write_file("cpu/cpu.cfs_quota_us", "-1");
  write_file("cpu/cpu.cfs_period_us", "100000");
  const CgroupLimits limits = read_limits("1:cpu:/\n0::/job");
  EXPECT_TRUE(std::isinf(limits.memory_bytes.value));
  EXPECT_TRUE(std::isinf(limits.core_count.value));
  EXPECT_EQ(limits.core_count.cgroup_id, 0U);
}

TEST_F(CgroupTest, SiblingsShareTheLowerLimitOfTheirAncestor) {
  write_file("job/memory.max", "1000");
  write_file("job/first/memory.max", "1000");
  write_file("job/first/cpu.max", "250000 100000");
  write_file("job/second/memory.max", "2000");
  write_file("job/third/memory.high", "300");
  const CgroupLimits first = read_limits("0::/job/first");
  EXPECT_EQ(first.memory_bytes.value, 1000);
  EXPECT_EQ(first.core_count.value, 2.5);
  EXPECT_EQ(read_limits("0::/job/second").memory_bytes.cgroup_id, first.memory_bytes.cgroup_id);
  const CgroupLimits third = read_limits("0::/job/third");
  EXPECT_EQ(third.memory_bytes.value, 300);
  EXPECT_NE(third.memory_bytes.cgroup_id, first.memory_bytes.cgroup_id);
  EXPECT_TRUE(first.outer_memory_bytes.empty());
  ASSERT_EQ(third.outer_memory_bytes.size(), 1U);
  EXPECT_EQ(third.outer_memory_bytes[0].value, 1000);
  EXPECT_EQ(third.outer_memory_bytes[0].cgroup_id, first.memory_bytes.cgroup_id);
}

TEST_F(CgroupTest, ReadsVersion1InAContainerThatMountsItsOwnGroup) {
  write_file("memory/memory.limit_in_bytes", "157286400");
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "50000");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "100000");
  const CgroupLimits limits = read_limits("4:memory:/docker/1f\n2:cpu,cpuacct:/docker/1f");
  EXPECT_EQ(limits.memory_bytes.value, 157286400);
  EXPECT_EQ(limits.core_count.value, 0.5);
}

}  // namespace
}  // namespace halograph
