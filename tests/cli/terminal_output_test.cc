#include <gtest/gtest.h>

#include "cli/progress_bar.h"
#include "cli/terminal_text.h"
#include "common/byte_count.h"
#include "common/files.h"

namespace halograph {
namespace {

class ManualClock : public Runtime {
 public:
  Instant get_time() override { return time_; }
  void sleep_for(Duration duration) override { time_ += duration; }
  std::unique_ptr<Thread> start_thread(const std::string&, std::function<void()>) override { return nullptr; }
  std::unique_ptr<ConditionVariable> make_condition_variable() override { return nullptr; }
  uint64_t generate_random_number() override { return 0; }

 private:
  Instant time_;
};

TEST(ProgressBarTest, WritesFewPlainLinesToAFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "log";
  std::FILE* file = std::fopen(path.c_str(), "w");
  ManualClock clock;
  {
    ProgressBar progress_bar(file, clock);
    for (int step = 0; step <= 500; ++step) {
      progress_bar.show_progress("running", step, 500, fmt::format("step {}", step));
      clock.sleep_for(std::chrono::milliseconds(10));
    }
  }
  std::fclose(file);
  EXPECT_EQ(read_file(path),
            "running   0%  step 0\n"
            "running  40%  step 200  3s left\n"
            "running  80%  step 400  1s left\n"
            "running 100%  step 500\n");
}

TEST(FormatTest, ChoosesUnits) {
  EXPECT_EQ(format_seconds(59.6), "1m 00s");
  EXPECT_EQ(format_seconds(7800), "2h 10m");
  EXPECT_EQ(format_seconds(356400), "4d 03h");
  EXPECT_EQ(format_byte_count(1023), "1023 B");
  EXPECT_EQ(format_byte_count(uint64_t{3} << 29), "1.5 GiB");
}

TEST(FormatTest, EscapesControlCharactersAndKeepsOtherText) {
  EXPECT_EQ(escape_for_terminal("a\x1b[2J\n\u009b°é"), "a\\x1b[2J\\x0a\\x9b°é");
}

}  // namespace
}  // namespace halograph
