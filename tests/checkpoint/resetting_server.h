// A replica server that closes each connection after a few requests.
#pragma once

#include <map>
#include <mutex>

#include "net/network.h"
#include "replica.pb.h"

namespace halograph {

// It serves reads from, and appends writes to, one file. Only a client that continues at its offset transfers
// more than kRequestsPerConnection chunks.
class ResettingServer final : public ConnectionHandler {
 public:
  // More than a client leaves unanswered, so that it has received some responses before the reset.
  static constexpr int kRequestsPerConnection = 24;

  explicit ResettingServer(Bytes file = "") : file_(std::move(file)) {}

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    const std::lock_guard lock(mutex_);
    proto::ReplicaRequest request;
    if (++request_counts_[connection] > kRequestsPerConnection || !request.ParseFromString(message)) {
      connection->close_connection();
      return;
    }
    proto::ReplicaResponse response;
    if (request.has_write_data()) {
      file_.resize(request.offset());
      file_ += request.write_data();
    } else {
      response.set_data(file_.substr(request.offset(), request.read_byte_count()));
    }
    connection->send_message(response.SerializeAsString());
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    const std::lock_guard lock(mutex_);
    request_counts_.erase(connection);
  }

  Bytes get_file() {
    const std::lock_guard lock(mutex_);
    return file_;
  }

 private:
  std::mutex mutex_;
  Bytes file_;
  std::map<std::shared_ptr<Connection>, int> request_counts_;
};

}  // namespace halograph
