// The HTTP source against a real nginx on loopback.
#include "dataset/http_source.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>

#include "common/files.h"
#include "common/random.h"
#include "common/subprocess.h"
#include "dataset/manifest_reader.h"
#include "dataset/npy.h"
#include "dataset/prepare/prepare.h"
#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* kNginxPath = "/usr/sbin/nginx";
constexpr std::string_view kNginxConfig = R"conf(
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log access.log;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server {{
    listen {0}:18080; listen {0}:18443 ssl;
    ssl_certificate certificate.pem; ssl_certificate_key key.pem;
    root .;
    location /slow/ {{ alias files/; limit_rate 1m; }}
    location /slower/ {{ alias files/; limit_rate 256k; }}
    location /moved/ {{ return 302 /files/data.bin; }}
    location /no-ranges/ {{ alias files/; max_ranges 0; }}
    location /page-first/ {{
      if ($http_range ~ "=0-") {{ rewrite ^ /files/data.bin last; }}
      rewrite ^ /page.html last;
    }}
    location /short/ {{
      if ($http_range = "bytes=0-3") {{ add_header Content-Range "bytes 0-1/4"; return 206 ab; }}
      if ($http_range = "bytes=2-3") {{ add_header Content-Range "Bytes 2-3/*"; return 206 cd; }}
    }}
    location /throttled/ {{
      if ($connection_requests = 1) {{ add_header Retry-After 1 always; return 429 wait; }}
      alias files/;
    }}
    location /throttled-for-ever/ {{ add_header Retry-After 1 always; return 429 wait; }}
    location /closed/ {{ add_header Retry-After "Fri, 31 Dec 2100 23:59:59 GMT" always; return 503; }}
    location /forbidden/ {{ return 403; }}
    location /overloaded/ {{ error_page 503 /files/data.bin; return 503; }}
  }}
}})conf";

class HttpSourceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!fs::exists(kNginxPath)) {
      GTEST_SKIP() << kNginxPath << " is absent; install nginx-light";
    }
    fs::create_directory(root_ / "files");
    contents_.resize(size_t{11} << 20);
    for (size_t index = 0; index < contents_.size(); ++index) {
      contents_[index] = static_cast<char>(mix_bits(index));
    }
    write_file_atomically(root_ / "files/data.bin", contents_);
    const pid_t openssl_pid = spawn_process(
        {"/usr/bin/openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test", "-addext",
         "subjectAltName=IP:" + host_, "-keyout", root_ / "key.pem", "-out", root_ / "certificate.pem"},
        {});
    ::waitpid(openssl_pid, nullptr, 0);
    write_file_atomically(root_ / "nginx.conf", fmt::format(kNginxConfig, host_));
    ::setenv("no_proxy", "*", 1);
    ::unsetenv("SSL_CERT_FILE");
    start_server();
  }

  void TearDown() override { kill_server(); }

  void start_server() {
    fs::remove(root_ / "nginx.pid");
    fs::remove(root_ / "access.log");
    pid_ =
        spawn_process({kNginxPath, "-p", root_, "-c", root_ / "nginx.conf", "-e", root_ / "error.log"}, {});
    ASSERT_TRUE(wait_until([&] { return fs::exists(root_ / "nginx.pid"); }));
  }

  void kill_server() {
    if (pid_ != 0) {
      ::kill(pid_, SIGKILL);
      ::waitpid(std::exchange(pid_, 0), nullptr, 0);
    }
  }

  // Since the server's last start.
  int64_t count_requests() const { return std::ranges::count(read_file(root_ / "access.log"), '\n'); }

  std::string get_url(const std::string& path) const {
    return fmt::format("http://{}:18080/{}", host_, path);
  }

  // Throws unless the source returns the bytes of contents_.
  void read_range(const std::string& url, uint64_t offset, uint64_t byte_count) const {
    Bytes output(byte_count, '\0');
    const auto verify_output = [&] {
      if (output != ByteView(contents_).substr(offset, byte_count)) {
        throw_error(ErrorCode::kCorruption, "checksum mismatch");
      }
    };
    open_http_source(url, options_)->read_range({"data.bin", offset, output, "checksum", verify_output});
    verify_output();
  }

  void expect_error(const std::string& url, uint64_t byte_count, ErrorCode code,
                    const std::string& text) const {
    EXPECT_THAT([&] { read_range(url, 1, byte_count); }, throws_error(code, text));
  }

  TemporaryDirectory directory_;
  const fs::path root_ = directory_.get_path();
  // Each test process has its own loopback address, so the fixed ports cannot collide, even across a restart.
  const std::string host_ =
      fmt::format("127.{}.{}.{}", 128 + (getpid() >> 16), getpid() >> 8 & 255, getpid() & 255);
  Bytes contents_;
  HttpSourceOptions options_;
  pid_t pid_ = 0;
};

TEST_F(HttpSourceTest, ReadsRangesOfAnyLength) {
  EXPECT_NO_THROW(read_range(get_url("files"), 0, contents_.size()));
  EXPECT_NO_THROW(read_range(get_url("files/"), 12345, (4 << 20) + 1));
  EXPECT_NO_THROW(read_range(get_url("files"), contents_.size() - 1, 1));
}

TEST_F(HttpSourceTest, ReadsOverHttpsOnlyFromATrustedServer) {
  const std::string url = fmt::format("https://{}:18443/files", host_);
  expect_error(url, 100, ErrorCode::kPermissionDenied, "certificate");
  ::setenv("SSL_CERT_FILE", (root_ / "certificate.pem").c_str(), 1);
  EXPECT_NO_THROW(read_range(url, 0, contents_.size()));
}

TEST_F(HttpSourceTest, RefusesAServerThatIgnoresRange) {
  expect_error(get_url("no-ranges"), 100, ErrorCode::kInvalidArgument, "ignores the Range header");
  write_file_atomically(root_ / "files/data.bin", contents_.substr(0, 200));
  expect_error(get_url("no-ranges"), 100, ErrorCode::kInvalidArgument, "ignores the Range header");
}

TEST_F(HttpSourceTest, AcceptsStatus200OnlyForARangeOfTheWholeFile) {
  write_file_atomically(root_ / "files/data.bin", contents_.substr(0, 200));
  EXPECT_NO_THROW(read_range(get_url("no-ranges"), 0, 200));
  expect_error(get_url("no-ranges"), 200, ErrorCode::kInvalidArgument, "ignores the Range header");
}

TEST_F(HttpSourceTest, RequestsTheRemainderOfAShortenedRange) {
  contents_ = "abcd";
  EXPECT_NO_THROW(read_range(get_url("short"), 0, 4));
}

TEST_F(HttpSourceTest, AwaitsRetryAfterWithinItsLimit) {
  options_.retry_timeout = 0s;
  EXPECT_NO_THROW(read_range(get_url("throttled"), 1, 8));
  expect_error(get_url("closed"), 1, ErrorCode::kUnavailable, "503");
  options_.retry_after_limit = 1500ms;
  expect_error(get_url("throttled-for-ever"), 1, ErrorCode::kUnavailable, "429");
}

TEST_F(HttpSourceTest, DoesNotReportAMaintenancePageAsDamage) {
  write_file_atomically(root_ / "edges.csv", "src,dst\n0,1\n1,2\n2,0\n");
  prepare_dataset(
      {.input_path = root_ / "edges.csv", .output_directory = root_ / "graph", .thread_count = 1});
  const std::unique_ptr<Dataset> dataset = open_dataset(get_url("graph"));
  for (const char* name : {"dataset.json", "edges.bin"}) {
    write_file_atomically(root_ / "graph" / name, "<html>Down for maintenance</html>");
  }
  ThreadPool pool(1);
  EXPECT_THAT([&] { dataset->read_shards(std::vector<ShardId>{0}, pool); },
              throws_error(ErrorCode::kNotFound, "another page"));
  EXPECT_THAT([&] { open_dataset(get_url("graph")); }, throws_error(ErrorCode::kNotFound, "another page"));
}

TEST_F(HttpSourceTest, RecognizesAMaintenancePageWhicheverBackendAnswersNext) {
  for (const char* name : {"page.html", "data.bin"}) {
    write_file_atomically(root_ / name, "<html>Down for maintenance</html>");
  }
  for (const uint64_t byte_count : {10, 1000}) {
    expect_error(get_url("page-first"), byte_count, ErrorCode::kNotFound, "another page");
    expect_error(get_url(""), byte_count, ErrorCode::kNotFound, "another page");
  }
}

TEST_F(HttpSourceTest, ReportsEachKindOfFailure) {
  options_.retry_timeout = 200ms;
  expect_error(get_url("absent"), 1, ErrorCode::kNotFound, "404");
  expect_error(get_url("forbidden"), 1, ErrorCode::kPermissionDenied, "403");
  expect_error(get_url("overloaded"), 1, ErrorCode::kUnavailable, "503 (retried for 0.2 s)");
  expect_error(get_url("files?token=1"), 1, ErrorCode::kInvalidArgument, "query");
  expect_error(get_url("files"), contents_.size(), ErrorCode::kCorruption, "truncated");
  EXPECT_THAT([&] { open_http_source(get_url("files"), {})->read_small_file("data.bin", 1000); },
              throws_error(ErrorCode::kCorruption, "longer than 1000 bytes"));
  kill_server();
  expect_error(get_url("files"), 1, ErrorCode::kUnavailable, "connection refused");
}

TEST_F(HttpSourceTest, ContinuesAfterARestartInTheMiddleOfARead) {
  std::future<void> read =
      std::async(std::launch::async, [&] { read_range(get_url("slow"), 0, contents_.size()); });
  ASSERT_TRUE(wait_until([&] { return count_requests() > 0; }));
  kill_server();
  ASSERT_EQ(read.wait_for(200ms), std::future_status::timeout);
  start_server();
  EXPECT_NO_THROW(read.get());
  ASSERT_TRUE(wait_until([&] { return count_requests() > 0; }));
}

TEST_F(HttpSourceTest, ReadsFromTheCacheWithoutTheServerAndHealsIt) {
  options_ = {.cache_directory = root_ / "cache", .retry_timeout = 0s};
  read_range(get_url("files"), 7, 3 << 20);
  write_file_atomically(*fs::directory_iterator(root_ / "cache"), Bytes(3 << 20, 'x'));
  EXPECT_NO_THROW(read_range(get_url("files"), 7, 3 << 20));
  kill_server();
  EXPECT_NO_THROW(read_range(get_url("files"), 7, 3 << 20));
}

TEST_F(HttpSourceTest, ADerivedDatasetUsesTheCachedRangesOfItsParent) {
  write_file_atomically(root_ / "edges.csv", "src,dst\n0,1\n1,2\n2,0\n2,1\n");
  const std::vector<int32_t> classes = {1, 1, 1};
  write_npy_file(root_ / "labels.npy", classes);
  // The parent has its features in nodes.bin, and then in a feature file.
  for (const uint64_t min_feature_file_bytes : {UINT64_MAX, uint64_t{0}}) {
    const auto read_shards = [&](const std::string& name) {
      ThreadPool pool(2);
      return open_dataset(get_url(name), {.cache_directory = root_ / "cache"})
          ->read_shards(std::vector<ShardId>{0, 1, 2}, pool);
    };
    prepare_dataset({.input_path = root_ / "edges.csv",
                     .output_directory = root_ / "parent",
                     .overwrites = true,
                     .min_feature_file_bytes = min_feature_file_bytes,
                     .thread_count = 1});
    EXPECT_EQ(fs::exists(root_ / "parent/features_0.bin"), min_feature_file_bytes == 0);
    prepare_dataset({.input_path = root_ / "parent",
                     .import_options = {.tables = {.labels_file = root_ / "labels.npy"}},
                     .output_directory = root_ / "derived",
                     .overwrites = true,
                     .thread_count = 1});
    const ShardData parent = read_shards("parent");
    ASSERT_TRUE(fs::remove(root_ / "derived/edges.bin") && fs::remove(root_ / "derived/features_0.bin"));

    const ShardData derived = read_shards("derived");

    EXPECT_EQ(derived.edge_sources, parent.edge_sources);
    EXPECT_EQ(derived.features, parent.features);
    EXPECT_EQ(std::ranges::count(derived.features, 1.0F), 3);
    EXPECT_EQ(derived.targets.classes, classes);
  }
}

TEST_F(HttpSourceTest, ServesADatasetAndRefusesItOnceItHasChanged) {
  const auto prepare_graph = [&](ByteView edges) {
    write_file_atomically(root_ / "edges.csv", edges);
    prepare_dataset({.input_path = root_ / "edges.csv",
                     .output_directory = root_ / "graph",
                     .overwrites = true,
                     .thread_count = 1});
  };
  const auto read_edges = [](const Dataset& dataset) {
    ThreadPool pool(2);
    return dataset.read_shards(std::vector<ShardId>{0, 1, 2}, pool).edge_sources;
  };
  prepare_graph("src,dst\n0,1\n1,2\n2,0\n");
  EXPECT_EQ(read_edges(*open_dataset(get_url("graph"))), read_edges(*open_dataset(root_ / "graph")));

  const std::unique_ptr<Dataset> dataset =
      open_dataset(get_url("graph"), {.cache_directory = root_ / "cache"});
  prepare_graph("src,dst\n0,1\n0,2\n2,1\n1,1\n");
  EXPECT_THAT([&] { read_edges(*dataset); }, throws_error(ErrorCode::kCorruption, "has changed"));
  EXPECT_THAT([&] { open_dataset(get_url("graph"), {.expected_checksum = dataset->get_info().checksum}); },
              throws_error(ErrorCode::kConflict, "has changed"));
}

TEST_F(HttpSourceTest, AProbeReadsOnlyTheManifestAndOneByte) {
  write_file_atomically(root_ / "edges.csv", "src,dst\n0,1\n1,2\n2,0\n");
  prepare_dataset(
      {.input_path = root_ / "edges.csv", .output_directory = root_ / "files/graph", .thread_count = 1});
  EXPECT_EQ(probe_remote_dataset(get_url("files/graph")),
            open_dataset(root_ / "files/graph")->get_info().checksum);
  ASSERT_TRUE(wait_until([&] { return count_requests() == 2; }));
  EXPECT_THAT(read_file(root_ / "access.log"), testing::HasSubstr("shards.bin HTTP/1.1\" 206 1 "));
  EXPECT_THAT([&] { probe_remote_dataset(get_url("no-ranges/graph")); },
              throws_error(ErrorCode::kInvalidArgument, "Range"));
  EXPECT_THAT([&] { probe_remote_dataset(get_url("files")); },
              throws_error(ErrorCode::kNotFound, "not a dataset"));
}

TEST_F(HttpSourceTest, FollowsARedirectWhoseBodyIsLongerThanTheRange) {
  EXPECT_NO_THROW(read_range(get_url("moved"), 1, 8));
}

TEST_F(HttpSourceTest, RequestTimeoutEndsARequestThatMakesProgress) {
  options_.request_timeout = 1s;
  options_.retry_timeout = 0s;
  expect_error(get_url("slower"), 2 << 20, ErrorCode::kUnavailable, "timed out");
}

TEST_F(HttpSourceTest, RestartsAStalledDownloadBeforeItCountsAsAFailure) {
  options_.restart_timeout = 1s;
  options_.idle_timeout = 2s;
  options_.retry_timeout = 0s;
  ::kill(pid_, SIGSTOP);
  ::waitpid(pid_, nullptr, WUNTRACED);
  expect_error(get_url("files"), 8, ErrorCode::kUnavailable, "last 2 seconds");
  ::kill(pid_, SIGCONT);
  EXPECT_TRUE(wait_until([&] { return count_requests() == 2; }));
}

TEST_F(HttpSourceTest, OnlyARequestWithoutProgressTimesOut) {
  options_.idle_timeout = 4s;
  options_.retry_timeout = 0s;
  EXPECT_NO_THROW(read_range(get_url("slower"), 0, 2 << 20));
  options_.idle_timeout = 1s;
  ::kill(pid_, SIGSTOP);
  ::waitpid(pid_, nullptr, WUNTRACED);
  expect_error(get_url("files"), 8, ErrorCode::kUnavailable, "too slow");
}

}  // namespace
}  // namespace halograph
