// Reads and writes the piece files of another worker over Service::kReplica.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "checkpoint.pb.h"
#include "common/error.h"
#include "common/runtime.h"
#include "net/network.h"

namespace halograph {

enum class TransferPriority : uint8_t {
  // One small chunk is in flight, so step traffic never queues behind more than that.
  kBackground,
  // Enough is in flight to fill the link.
  kUrgent,
};

struct PieceTransfer {
  std::string address;  // of the worker
  std::string job_id;
  proto::Piece piece;
  // Called before each chunk and several times a second while waiting. It may throw to cancel the transfer.
  std::function<TransferPriority()> get_priority = [] { return TransferPriority::kUrgent; };
  // At background priority, the piece's chunks are spread evenly over at least this time.
  Duration min_background_duration{};
  // Called with the offset after each chunk of a write that the worker has acknowledged.
  std::function<void(uint64_t offset)> report_progress = [](uint64_t /*offset*/) {};
  bool is_user_upload = false;  // see proto::ReplicaRequest
};

// The worker refused written bytes that have the wrong offset, size or checksum.
class InvalidWriteError : public Error {
 public:
  explicit InvalidWriteError(const std::string& message) : Error(ErrorCode::kIo, message) {}
};

// Thread-safe. Each call blocks and uses its own connection. Calls throw kNotFound if the worker has no
// intact copy, kUnavailable if the connection fails, kTimeout if no byte arrives for
// `response_timeout`, and kIo if the worker reports another failure, such as a full disk.
class ReplicaClient {
 public:
  // A call takes over the connection of the last successful one to its address, if that ended less than
  // `max_idle_time` ago.
  ReplicaClient(Network& network, Runtime& runtime, Duration response_timeout = std::chrono::seconds(10),
                Duration max_idle_time = {})
      : network_(network),
        runtime_(runtime),
        response_timeout_(response_timeout),
        max_idle_time_(max_idle_time) {}

  // Returns bytes [offset, offset + byte_count) of the file, or fewer if the piece ends first. The caller
  // verifies the assembled file. An empty range only checks that the worker has the piece.
  Bytes read_range(const PieceTransfer& transfer, uint64_t offset, uint64_t byte_count);

  // Like read_range, but passes consecutive chunks to `consume_chunk`.
  void stream_range(const PieceTransfer& transfer, uint64_t offset, uint64_t byte_count,
                    const std::function<void(ByteView)>& consume_chunk);

  // Writes the concatenation of `segments` at `offset`, which is 0 or what a previous call, at most a
  // minute earlier, reached. When the call that writes the piece's last byte returns, the worker has verified
  // the checksum and the piece is durable.
  void write_range(const PieceTransfer& transfer, uint64_t offset, std::span<const ByteView> segments);

  // The bytes that finished calls wrote to their sockets and received from them.
  uint64_t get_transferred_byte_count() const { return transferred_byte_count_; }

 private:
  struct Channel;
  class Session;

  std::shared_ptr<Channel> acquire_channel(const std::string& address);
  void release_channel(std::shared_ptr<Channel> channel);

  Network& network_;
  Runtime& runtime_;
  Duration response_timeout_;
  Duration max_idle_time_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Channel>> idle_channels_;  // by address
  std::atomic<uint64_t> transferred_byte_count_ = 0;
};

}  // namespace halograph
