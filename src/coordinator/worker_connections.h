// The control connections that workers have opened to this coordinator, whether or not it leads.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "control.pb.h"
#include "net/network.h"

namespace halograph {

// Thread-safe; no method blocks.
class WorkerConnections {
 public:
  // Returns the heartbeat that `message` is or completes, so no part of an inventory is ever visible alone.
  // Throws kCorruption.
  std::optional<proto::Heartbeat> receive_message(const std::shared_ptr<Connection>& connection,
                                                  const Bytes& message);

  void remove_connection(const Connection& connection);

  // In the order of their first messages, which a simulation can replay.
  std::vector<std::shared_ptr<Connection>> list_connections() const;

 private:
  struct Entry {
    uint64_t index = 0;
    Bytes fragments;
  };

  mutable std::mutex mutex_;
  std::map<const Connection*, Entry> entries_;
  std::map<uint64_t, std::shared_ptr<Connection>> connections_;  // by Entry::index
  uint64_t next_index_ = 0;
};

}  // namespace halograph
