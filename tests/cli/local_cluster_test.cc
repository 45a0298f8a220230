#include <gtest/gtest.h>

#include <csignal>
#include <set>

#include "cli/cluster/ports.h"
#include "cli/cluster/process.h"
#include "common/files.h"

namespace halograph {
namespace {

class ProcessTest : public testing::Test {
 protected:
  ProcessId start_shell(const std::string& script) const {
    return start_process({"/bin/sh", "-c", script}, log_path_, ProcessLifetime::kBoundToParent);
  }

  void wait_for_output() const {
    while (read_file(log_path_).empty()) {
      get_system_runtime().sleep_for(std::chrono::milliseconds(1));
    }
  }

  TemporaryDirectory directory_;
  std::filesystem::path log_path_ = directory_.get_path() / "log";
};

TEST_F(ProcessTest, NeverSignalsAnotherProcessWithTheSamePid) {
  const ProcessId process = start_shell("exec sleep 600");
  const ProcessId earlier_process{process.pid, process.start_tick - 1};

  stop_processes({&earlier_process, 1}, std::chrono::seconds(60));
  EXPECT_TRUE(is_process_running(process));

  stop_processes({&process, 1}, std::chrono::seconds(60));
  EXPECT_FALSE(is_process_running(process));
}

TEST_F(ProcessTest, KillsAProcessThatIgnoresSigterm) {
  const ProcessId process = start_shell("trap '' TERM; echo ready; exec sleep 600");
  wait_for_output();
  stop_processes({&process, 1}, std::chrono::milliseconds(20));
  EXPECT_FALSE(is_process_running(process));
}

TEST_F(ProcessTest, LetsAPausedProcessHandleSigterm) {
  const ProcessId process = start_shell("trap 'echo saved; exit' TERM; echo ready; while :; do :; done");
  wait_for_output();
  ::kill(process.pid, SIGSTOP);
  stop_processes({&process, 1}, std::chrono::seconds(60));
  EXPECT_EQ(read_file(log_path_), "ready\nsaved\n");
}

// 300 random draws from about 5,000 blocks would repeat one almost surely.
TEST(PortsTest, NeverReturnsPortsThatAnExistingDirectoryHasReserved) {
  const TemporaryDirectory owner;
  std::set<uint16_t> first_ports;
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(first_ports.insert(reserve_ports(owner.get_path())).second);
  }
}

}  // namespace
}  // namespace halograph
