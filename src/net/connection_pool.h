// The mesh connections of a process. They outlive each mesh, so a recovery or a move repeats no handshake.
//
// A connection carries the frames of one generation after another. In each direction a header says whose
// frames follow, and an end sends frames only after it has received the matching header. So the pool holds
// back no frame: it remembers a header that came early, and drops frames that follow a refused one.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/network.h"
#include "net/transport.h"

namespace halograph {

struct MeshHeader {
  std::string job_id;
  Generation generation = 0;
  PartitionId sender = 0;
  PartitionId receiver = 0;
  Lane lane = Lane::kRows;
};

// The result ends with two bytes of 0xff, and no other message of a mesh connection may.
Bytes encode_mesh_header(const MeshHeader& header);

struct IdleConnection {
  std::shared_ptr<Connection> connection;
  std::string address;  // at which the other end listens
  Lane lane = Lane::kRows;
};

// Thread-safe. Serves Service::kMesh of `network`, which must outlive it.
class ConnectionPool {
 public:
  // The pool makes one of these calls at a time. They must not block, or call the pool except to open a
  // connection.
  class User {
   public:
    virtual ~User() = default;

    // The first call, with what the previous user released and is still open.
    virtual void adopt_connections(std::vector<IdleConnection> connections) = 0;
    // Returns whether to receive the frames that follow `header`.
    virtual bool handle_mesh_header(const std::shared_ptr<Connection>& connection,
                                    const MeshHeader& header) = 0;
    // An exception closes the connection.
    virtual void handle_frame(const std::shared_ptr<Connection>& connection, Bytes frame) = 0;
    // `connection` may be unknown to the user.
    virtual void handle_close(const std::shared_ptr<Connection>& connection) = 0;
    // The last call. The user closes the connections on which it has sent a header and that it does not
    // return.
    virtual std::vector<IdleConnection> release_connections() = 0;
  };

  explicit ConnectionPool(Network& network);
  // Closes every connection. No user may be attached.
  ~ConnectionPool();

  // One user at a time.
  void attach_user(User& user);
  void detach_user();

  std::shared_ptr<Connection> open_connection(const std::string& address);

 private:
  class Dispatcher;

  Network& network_;
  std::shared_ptr<Dispatcher> dispatcher_;  // The network may call it after the pool is destroyed.
};

}  // namespace halograph
