#include "net/connection_pool.h"

#include <algorithm>
#include <list>
#include <mutex>
#include <unordered_map>
#include <utility>

namespace halograph {
namespace {

constexpr ByteView kGreetingSuffix = "\xff\xff";

Greeting decode_greeting(ByteView message) {
  ByteReader reader(message, "mesh greeting");
  Greeting greeting = {std::string(reader.read_sized()), reader.read_value<Generation>(),
                       reader.read_value<PartitionId>(), reader.read_value<PartitionId>(),
                       reader.read_value<Lane>()};
  reader.read_bytes(kGreetingSuffix.size());
  reader.expect_end();
  if (static_cast<size_t>(greeting.lane) >= kLaneCount) {
    throw_error(ErrorCode::kCorruption, "mesh greeting has lane={}, expected below {}",
                static_cast<size_t>(greeting.lane), kLaneCount);
  }
  return greeting;
}

}  // namespace

Bytes encode_greeting(const Greeting& greeting) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_sized(greeting.job_id);
  writer.write_value(greeting.generation);
  writer.write_value(greeting.sender);
  writer.write_value(greeting.receiver);
  writer.write_value(greeting.lane);
  writer.write_bytes(kGreetingSuffix);
  return message;
}

class ConnectionPool::Dispatcher final : public ConnectionHandler {
 public:
  void attach_user(User& user) {
    const std::lock_guard lock(mutex_);
    check_invariant(user_ == nullptr, "a connection pool has one user at a time");
    user_ = &user;
    user.adopt_connections(std::exchange(idle_connections_, {}));
    for (GreetedConnection& greeted : greeted_connections_) {
      greeted.is_accepted = user.handle_greeting(greeted.connection, greeted.greeting);
    }
  }

  void detach_user() {
    const std::lock_guard lock(mutex_);
    idle_connections_ = std::exchange(user_, nullptr)->release_connections();
    // The frames that followed an accepted greeting are gone, so no later user may accept it again.
    for (GreetedConnection& greeted : greeted_connections_) {
      if (std::exchange(greeted.is_accepted, false)) {
        greeted.greeting = {};
      }
    }
  }

  void close_connections() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    for (const GreetedConnection& greeted : greeted_connections_) {
      greeted.connection->close_connection();
    }
  }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    const std::lock_guard lock(mutex_);
    auto entry = entries_.find(connection.get());
    if (is_closed_) {
      connection->close_connection();
    } else if (message.ends_with(kGreetingSuffix)) {
      Greeting greeting = decode_greeting(message);
      if (entry == entries_.end()) {
        const auto position = greeted_connections_.insert(greeted_connections_.end(), {connection});
        entry = entries_.emplace(connection.get(), position).first;
      }
      entry->second->is_accepted = user_ != nullptr && user_->handle_greeting(connection, greeting);
      entry->second->greeting = std::move(greeting);
    } else if (entry == entries_.end()) {
      throw_error(ErrorCode::kCorruption, "a mesh connection starts with a frame, expected a greeting");
    } else if (entry->second->is_accepted) {
      user_->handle_frame(connection, std::move(message));
    }
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    const std::lock_guard lock(mutex_);
    if (const auto entry = entries_.extract(connection.get())) {
      greeted_connections_.erase(entry.mapped());
    }
    std::erase_if(idle_connections_,
                  [&](const IdleConnection& idle) { return idle.connection == connection; });
    if (user_ != nullptr) {
      user_->handle_close(connection);
    }
  }

 private:
  struct GreetedConnection {
    std::shared_ptr<Connection> connection;
    Greeting greeting;  // the latest one received
    bool is_accepted = false;
  };

  std::mutex mutex_;
  User* user_ = nullptr;
  bool is_closed_ = false;
  // In order of arrival, which a simulation can replay, unlike the order of addresses.
  std::list<GreetedConnection> greeted_connections_;
  std::unordered_map<const Connection*, std::list<GreetedConnection>::iterator> entries_;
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
