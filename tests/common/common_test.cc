#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "common/cluster_config.h"
#include "common/exchange_scheme.h"
#include "common/files.h"
#include "common/job_config.h"
#include "common/large_vector.h"
#include "common/parallel.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

TEST(ByteReaderTest, ReadsWhatWasWrittenAndRefusesEveryTruncation) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(UINT64_MAX);
  writer.write_sized(std::vector<float>{1, 2, 3});
  const auto read_fields = [](ByteView input) {
    ByteReader reader(input, "frame");
    EXPECT_EQ(reader.read_varint(), UINT64_MAX);
    EXPECT_THAT(reader.read_sized_vector<float>(), testing::ElementsAre(1, 2, 3));
    reader.expect_end();
  };
  read_fields(bytes);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT([&] { read_fields(bytes.substr(0, size)); }, throws_error(ErrorCode::kCorruption, "frame"));
  }
}

TEST(ChecksumTest, MatchesPublishedValues) {
  EXPECT_EQ(compute_checksum(""), "99aa06d3014798d86001c324468d497f");
  EXPECT_EQ(encode_hex(compute_sha256("abc")),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  ChecksumStream stream;
  stream.add_bytes("halo");
  stream.add_bytes("graph");
  EXPECT_EQ(stream.get_checksum(), compute_checksum("halograph"));
}

TEST(FileTest, ReplacesAtomicallyAndReportsShortReads) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "state";
  write_file_atomically(path, "old contents");
  write_file_atomically(path, "new");
  EXPECT_EQ(read_file(path), "new");
  Bytes buffer(4, '\0');
  EXPECT_THAT([&] { File(path, O_RDONLY).read_at(0, buffer); },
              throws_error(ErrorCode::kCorruption, "truncated"));
  EXPECT_THAT([&] { read_file(directory.get_path() / "absent"); },
              throws_error(ErrorCode::kNotFound, "absent"));
}

TEST(JobConfigTest, RoundTripsAndNamesInvalidSettings) {
  const JobConfig config = parse_job_config({{"hidden", 48}, {"guard", "off"}, {"dropout", 0.5}});
  EXPECT_FALSE(config.guard);
  EXPECT_EQ(parse_job_config(format_job_config(config)), config);
  for (const auto& [name, value] : std::vector<std::pair<std::string, nlohmann::json>>{{"hidden", 1.5},
                                                                                       {"dropout", 1},
                                                                                       {"model", "mlp"},
                                                                                       {"wire_bits", 2},
                                                                                       {"epochs", 3},
                                                                                       {"heads", 2}}) {
    const nlohmann::json object = {{name, value}};
    EXPECT_THAT([&] { parse_job_config(object); }, throws_error(ErrorCode::kInvalidArgument, name));
  }
}

TEST(JobConfigTest, SettingsSelectTheExchangeScheme) {
  for (const auto& [settings, expected_scheme] : std::vector<std::pair<std::string, std::string>>{
           {R"({})", "exact"},
           {R"({"synchronous_steps": 0})", "corrected"},
           {R"({"correction": false, "wire_bits": 32})", "background"},
           {R"({"synchronous_steps": 8, "wire_bits": 32})", "exact"},
           {R"({"staleness": 1})", "exact"},
           {R"({"staleness": 0})", "exact"},
           {R"({"guard": false})", "background"},
           {R"({"guard": false, "staleness": 3})", "exact"},
           {R"({"exchange": "exact"})", "exact"},
           {R"({"exchange": "background", "wire_bits": 4, "correction": false})", "background"},
           {R"({"exchange": "corrected", "guard": false, "wire_bits": 8, "row_tolerance": 0.1})",
            "corrected"},
           {R"({"exchange": "corrected", "staleness": 0, "wire_bits": 32, "row_tolerance": 0.1})",
            "exact"}}) {
    const JobConfig config = parse_job_config(nlohmann::json::parse(settings));
    EXPECT_EQ(format_exchange_scheme(select_exchange_scheme(config)), expected_scheme) << settings;
    EXPECT_NO_THROW(validate_exchange_settings(config)) << settings;
  }
}

TEST(JobConfigTest, RefusesSettingsOfAnotherExchange) {
  for (const auto& [exchange, name, value] :
       std::vector<std::tuple<std::string, std::string, nlohmann::json>>{
           {"corrected", "wire_bits", 4},
           {"corrected", "correction", false},
           {"corrected", "row_tolerance", 0},
           {"exact", "wire_bits", 4},
           {"exact", "correction", false},
           {"exact", "row_tolerance", 0.1},
           {"exact", "synchronous_steps", 8},
           {"background", "row_tolerance", 0.1}}) {
    const nlohmann::json object = {{"exchange", exchange}, {name, value}};
    EXPECT_THAT([&] { validate_exchange_settings(parse_job_config(object)); },
                throws_error(ErrorCode::kInvalidArgument, name));
  }
  const JobConfig config = {.row_tolerance = 0.1, .guard = false};
  EXPECT_THAT([&] { validate_exchange_settings(config); },
              throws_error(ErrorCode::kInvalidArgument, "select exchange background"));
}

TEST(JobConfigTest, JobsDefaultToReducedBackgroundRows) {
  const JobConfig config = resolve_job_config({}, 4);
  EXPECT_EQ(config.precision, "auto");
  EXPECT_EQ(config.wire_bits, 8);
  EXPECT_EQ(config.threads, 4);
  EXPECT_EQ(resolve_job_config({.precision = "fp32"}, 1).wire_bits, 8);
}

TEST(JobConfigTest, StartedJobKeepsItsPrecisionAndWireBits) {
  const JobConfig config = resolve_job_config({.wire_bits = 4, .precision = "bf16"}, 1);
  EXPECT_EQ(config.precision, "bf16");
  EXPECT_EQ(config.wire_bits, 4);
}

TEST(ClusterConfigTest, ResolvesPathsAndRefusesAMisspelledKey) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "cluster.json";
  write_file_atomically(
      path, R"({"coordinator_urls": ["http://127.0.0.1:1"], "token_file": "token", "processes": []})");
  EXPECT_EQ(read_cluster_config(path).token_file, directory.get_path() / "token");
  write_file_atomically(path, R"({"coordinator_urls": ["http://127.0.0.1:1"], "failure_timeout": 60})");
  EXPECT_THAT([&] { read_cluster_config(path); },
              throws_error(ErrorCode::kInvalidArgument, "'failure_timeout'"));
}

TEST(ThreadPoolTest, RunsEachTaskOnceWithAnExclusiveThreadIndex) {
  ThreadPool pool(4);
  std::vector<int> run_counts(1000);
  std::vector<std::atomic<int>> active_counts(4);
  pool.run_tasks(run_counts.size(), [&](size_t task_index, int thread_index) {
    EXPECT_EQ(++active_counts.at(thread_index), 1);
    ++run_counts[task_index];
    --active_counts[thread_index];
  });
  EXPECT_THAT(run_counts, testing::Each(1));
}

TEST(LargeVectorTest, KeepsValuesWhenItGrowsIntoAMapping) {
  LargeVector<uint32_t> values(10, 7);
  values.resize(1'000'001, 9);
  EXPECT_EQ(values[9], 7);
  EXPECT_EQ(values.back(), 9);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(values.data()) % 64, 0);
}

TEST(JobConfigTest, AutoEqualsZeroOnlyWhereZeroIsAutomatic) {
  for (const char* name : {"wire_bits", "threads", "checkpoint_interval"}) {
    EXPECT_TRUE(parse_job_config({{name, "auto"}}) == parse_job_config({{name, 0}})) << name;
  }
  EXPECT_THROW(parse_job_config({{"staleness", "auto"}}), Error);
}

}  // namespace
}  // namespace halograph
