#include "coordinator/worker_connections.h"

#include <ranges>
#include <utility>

#include "common/error.h"

namespace halograph {
namespace {

proto::Heartbeat parse_heartbeat(const Bytes& message) {
  proto::Heartbeat heartbeat;
  if (!heartbeat.ParseFromString(message)) {
    throw_error(ErrorCode::kCorruption, "a control message of {} bytes is not a heartbeat", message.size());
  }
  return heartbeat;
}

}  // namespace

std::optional<proto::Heartbeat> WorkerConnections::receive_message(
    const std::shared_ptr<Connection>& connection, const Bytes& message) {
  proto::Heartbeat heartbeat = parse_heartbeat(message);
  if (heartbeat.is_leader_query()) {
    return heartbeat;
  }
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = entries_.try_emplace(connection.get(), Entry{next_index_});
  if (is_new) {
    connections_[next_index_++] = connection;
  }
  if (heartbeat.fragment().empty()) {
    return heartbeat;
  }
  entry->second.fragments += heartbeat.fragment();
  if (!heartbeat.is_last_fragment()) {
    return std::nullopt;
  }
  const Bytes fragments = std::exchange(entry->second.fragments, {});
  lock.unlock();
  return parse_heartbeat(fragments);
}

void WorkerConnections::remove_connection(const Connection& connection) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.extract(&connection)) {
    connections_.erase(entry.mapped().index);
  }
}

std::vector<std::shared_ptr<Connection>> WorkerConnections::list_connections() const {
  const std::lock_guard lock(mutex_);
  const auto connections = connections_ | std::views::values;
  return {connections.begin(), connections.end()};
}

}  // namespace halograph
