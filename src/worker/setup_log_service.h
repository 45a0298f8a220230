// Service::kSetupLogs, by which a worker obtains the set-up logs for blocks that the next generation gives
// it.
//
// A connection has one request. The answer is the output of BlockStore::encode_logs in parts, and then an
// empty message. A server without the logs closes the connection.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "control.pb.h"
#include "net/network.h"
#include "training/block_store.h"

namespace halograph {

// Serves the logs of one run until it is destroyed. `network` and `store` must outlive it.
class SetupLogServer {
 public:
  SetupLogServer(Network& network, const proto::Assignment& assignment, const BlockStore& store);
  SetupLogServer(const SetupLogServer&) = delete;
  SetupLogServer& operator=(const SetupLogServer&) = delete;
  ~SetupLogServer();

 private:
  class Handler;

  Network& network_;
  std::shared_ptr<Handler> handler_;
};

// Returns the answers of upcoming.setup_log_addresses for the ascending `blocks`. Throws kUnavailable if a
// server refuses or all are silent for `timeout`, and kAborted soon after `is_cancelled` is set.
std::vector<Bytes> fetch_setup_logs(Network& network, Runtime& runtime, const proto::Assignment& upcoming,
                                    const std::vector<BlockId>& blocks, Duration timeout,
                                    const std::atomic<bool>& is_cancelled);

}  // namespace halograph
