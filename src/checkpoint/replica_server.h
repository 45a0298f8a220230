// Answers the requests of ReplicaClient from a worker's store.
#pragma once

#include <map>

#include "checkpoint/replica_store.h"
#include "common/background_loop.h"
#include "net/connection_inbox.h"
#include "replica.pb.h"

namespace halograph {

// Takes over Service::kReplica of `network`, and answers on its own thread, until it is destroyed. The
// arguments must outlive it.
class ReplicaServer {
 public:
  ReplicaServer(Network& network, Runtime& runtime, ReplicaStore& store);
  ~ReplicaServer();

 private:
  // A piece that is partly received. Its chunks may arrive on several connections.
  struct Upload {
    std::unique_ptr<PieceWriter> writer;
    Instant expiry_time;
    bool is_user_upload = false;
  };

  Instant serve_requests();
  proto::ReplicaResponse answer_request(const Bytes& message);
  Bytes read_chunk(const proto::ReplicaRequest& request);
  void write_chunk(const proto::ReplicaRequest& request);
  void verify_before_reading(const proto::ReplicaRequest& request);
  bool has_intact_piece(const proto::ReplicaRequest& request);

  Network& network_;
  Runtime& runtime_;
  ReplicaStore& store_;
  std::map<std::filesystem::path, Upload> uploads_;
  // Until when each large piece is served without another verification.
  std::map<std::filesystem::path, Instant> verification_expiry_times_;
  std::shared_ptr<ConnectionInbox> inbox_;
  BackgroundLoop loop_;
};

}  // namespace halograph
