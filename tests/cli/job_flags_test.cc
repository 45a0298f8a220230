#include "cli/arguments/job_flags.h"

#include <gtest/gtest.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "common/files.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

class JobFlagsTest : public testing::Test {
 protected:
  static JobConfig parse_flags(const std::string& command_line) {
    CLI::App app;
    JobFlags flags;
    flags.add_to_command(app);
    app.parse(command_line);
    return replace_automatic_numbers(flags.read_config(), {});
  }

  JobConfig parse_toml(std::string_view text, const std::string& flags = "") const {
    write_file_atomically(directory_.get_path() / "job.toml", text);
    return parse_flags(fmt::format("--config {}/job.toml {}", directory_.get_path().native(), flags));
  }

  TemporaryDirectory directory_;
};

TEST_F(JobFlagsTest, GivesTheDefaultsWithoutFlags) { EXPECT_EQ(parse_flags(""), JobConfig()); }

TEST_F(JobFlagsTest, ReadsEveryTypeOfSetting) {
  EXPECT_EQ(parse_flags("--model gcn --layers 2 --learning-rate 3e-3 --guard off --trace-rows --scores"),
            (JobConfig{.model = "gcn",
                       .layers = 2,
                       .learning_rate = 0.003,
                       .guard = false,
                       .trace_rows = true,
                       .output_scores = true}));
}

TEST_F(JobFlagsTest, UsesTheLastOfRepeatedFlags) { EXPECT_EQ(parse_flags("--steps 5 --steps 7").steps, 7); }

TEST_F(JobFlagsTest, FlagsOverrideTheFile) {
  EXPECT_EQ(parse_toml("steps = 10\nhidden = 16\ntrace_rows = true\n", "--steps 20 --trace-rows=off"),
            (JobConfig{.hidden = 16, .steps = 20}));
}

TEST_F(JobFlagsTest, AcceptsHyphensArraysAndWindowsLineEnds) {
  EXPECT_EQ(parse_toml("\xef\xbb\xbf# A comment\r\nlearning-rate = 1\r\nclass_weights = [1, 2.5]\r\n"),
            (JobConfig{.learning_rate = 1, .class_weights = "1,2.5"}));
}

TEST_F(JobFlagsTest, ResolvesTheArchiveDirectoryAgainstItsSource) {
  EXPECT_EQ(parse_toml("archive_directory = 'a'").archive_directory, directory_.get_path() / "a");
  EXPECT_EQ(parse_flags("--archive-directory a").archive_directory, std::filesystem::current_path() / "a");
}

TEST_F(JobFlagsTest, RefusesAFlagValueThatIsOnlyPartlyANumber) {
  for (const char* flags : {"--steps 1e3", "--steps 1,000", "--dropout 0,5", "--dropout nan"}) {
    EXPECT_THAT([&] { parse_flags(flags); }, throws_error(ErrorCode::kInvalidArgument, "expected a"))
        << flags;
  }
}

TEST_F(JobFlagsTest, NamesTheCauseOfAnInvalidFile) {
  const std::pair<const char*, const char*> cases[] = {
      {"steps = 1\nmodel = gcn", "line 2"},
      {"[job]\nsteps = 1", "'job' is a table"},
      {"", "is empty"},
      {"stepz = 1", "'stepz' is not a job setting"},
      {"steps = 1.5", "steps is 1.5, expected an integer"},
      {"dropout = nan", "finite number"},
      {"learning_rate = 1\nlearning-rate = 2", "learning_rate is set twice"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_toml(test_case.first); },
                throws_error(ErrorCode::kInvalidArgument, test_case.second));
  }
}

}  // namespace
}  // namespace halograph
