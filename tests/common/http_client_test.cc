#include "common/http_client.h"

#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>

#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"

namespace {

std::atomic<bool> may_lookup_end = false;
std::atomic<bool> has_lookup_ended = false;

}  // namespace

// Replaces the C library's function in this program, to stand for a name server that does not answer.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* /*name*/, const char* /*service*/, const addrinfo* /*hints*/,
                           addrinfo** /*result*/) {
  EXPECT_TRUE(halograph::wait_until([] { return may_lookup_end.load(); }));
  has_lookup_ended = true;
  return EAI_AGAIN;
}

namespace halograph {
namespace {

TEST(HttpClientTest, TimesOutWhileTheNameServerDoesNotAnswer) {
  HttpClient client;
  const HttpRequest request{.url = "http://coordinator.invalid/", .timeout = std::chrono::milliseconds(200)};

  EXPECT_THAT([&] { client.send_request(request); }, throws_error(ErrorCode::kTimeout, ""));
  EXPECT_FALSE(has_lookup_ended);
  may_lookup_end = true;
  EXPECT_TRUE(wait_until([] { return has_lookup_ended.load(); }));
}

}  // namespace
}  // namespace halograph
