#include "net/connection_pool.h"

#include <algorithm>
#include <list>
#include <mutex>
#include <unordered_map>
#include <utility>

namespace halograph {
namespace {

constexpr ByteView kMeshHeaderSuffix = "\xff\xff";

MeshHeader decode_mesh_header(ByteView message) {
  ByteReader reader(message, "mesh header");
  MeshHeader header = {std::string(reader.read_sized()), reader.read_value<Generation>(),
                       reader.read_value<PartitionId>(), reader.read_value<PartitionId>(),
                       reader.read_value<Lane>()};
  reader.read_bytes(kMeshHeaderSuffix.size());
  reader.expect_end();
  if (static_cast<size_t>(header.lane) >= kLaneCount) {
    throw_error(ErrorCode::kCorruption, "mesh header has lane={}, expected below {}",
                static_cast<size_t>(header.lane), kLaneCount);
  }
  return header;
}

}  // namespace

Bytes encode_mesh_header(const MeshHeader& header) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_sized(header.job_id);
  writer.write_value(header.generation);
  writer.write_value(header.sender);
  writer.write_value(header.receiver);
  writer.write_value(header.lane);
  writer.write_bytes(kMeshHeaderSuffix);
  return message;
}

class ConnectionPool::Dispatcher final : public ConnectionHandler {
 public:
  void attach_user(User& user) {
    const std::lock_guard lock(mutex_);
    check_invariant(user_ == nullptr, "a connection pool has one user at a time");
    user_ = &user;
    user.adopt_connections(std::exchange(idle_connections_, {}));
    for (IdentifiedConnection& identified : identified_connections_) {
      identified.is_accepted = user.handle_mesh_header(identified.connection, identified.header);
    }
  }

  void detach_user() {
    const std::lock_guard lock(mutex_);
    idle_connections_ = std::exchange(user_, nullptr)->release_connections();
    // The frames that followed an accepted header are gone, so no later user may accept it again.
    for (IdentifiedConnection& identified : identified_connections_) {
      if (std::exchange(identified.is_accepted, false)) {
        identified.header = {};
      }
    }
  }

  void close_connections() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    for (const IdentifiedConnection& identified : identified_connections_) {
      identified.connection->close_connection();
    }
  }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    const std::lock_guard lock(mutex_);
    auto entry = entries_.find(connection.get());
    if (is_closed_) {
      connection->close_connection();
    } else if (message.ends_with(kMeshHeaderSuffix)) {
      MeshHeader header = decode_mesh_header(message);
      if (entry == entries_.end()) {
        const auto position = identified_connections_.insert(identified_connections_.end(), {connection});
        entry = entries_.emplace(connection.get(), position).first;
      }
      entry->second->is_accepted = user_ != nullptr && user_->handle_mesh_header(connection, header);
      entry->second->header = std::move(header);
    } else if (entry == entries_.end()) {
      throw_error(ErrorCode::kCorruption, "a mesh connection starts with a frame, expected a header");
    } else if (entry->second->is_accepted) {
      user_->handle_frame(connection, std::move(message));
    }
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    const std::lock_guard lock(mutex_);
    if (const auto entry = entries_.extract(connection.get())) {
      identified_connections_.erase(entry.mapped());
    }
    std::erase_if(idle_connections_,
                  [&](const IdleConnection& idle) { return idle.connection == connection; });
    if (user_ != nullptr) {
      user_->handle_close(connection);
    }
  }

 private:
  struct IdentifiedConnection {
    std::shared_ptr<Connection> connection;
    MeshHeader header;  // the latest one received
    bool is_accepted = false;
  };

  std::mutex mutex_;
  User* user_ = nullptr;
  bool is_closed_ = false;
  // In order of arrival, which a simulation can replay, unlike the order of addresses.
  std::list<IdentifiedConnection> identified_connections_;
  std::unordered_map<const Connection*, std::list<IdentifiedConnection>::iterator> entries_;
  std::vector<IdleConnection> idle_connections_;
};

ConnectionPool::ConnectionPool(Network& network)
    : network_(network), dispatcher_(std::make_shared<Dispatcher>()) {
  network.set_service_handler(Service::kMesh, dispatcher_);
}

ConnectionPool::~ConnectionPool() {
  network_.set_service_handler(Service::kMesh, nullptr);
  dispatcher_->close_connections();
}

void ConnectionPool::attach_user(User& user) { dispatcher_->attach_user(user); }

void ConnectionPool::detach_user() { dispatcher_->detach_user(); }

std::shared_ptr<Connection> ConnectionPool::open_connection(const std::string& address) {
  return network_.open_connection(address, Service::kMesh, dispatcher_);
}

}  // namespace halograph
