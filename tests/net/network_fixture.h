// Loopback networks that share one set of credentials.
#pragma once

#include <gmock/gmock.h>

#include "common/files.h"
#include "net/credentials.h"
#include "net/tcp_network.h"

namespace halograph {

class NetworkFixture : public testing::Test {
 protected:
  NetworkFixture() { create_credentials(credentials_.get_path()); }

  std::unique_ptr<Network> make_network() const {
    return make_tcp_network({.credentials_directory = credentials_.get_path(), .thread_count = 3});
  }

  TemporaryDirectory credentials_;
};

}  // namespace halograph
