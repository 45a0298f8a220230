#include "checkpoint/replica_client.h"

#include <deque>
#include <optional>

#include "checkpoint/cache_segments.h"
#include "common/pages.h"
#include "replica.pb.h"

namespace halograph {
namespace {

constexpr std::chrono::milliseconds kCancellationInterval{50};

struct FlowLimits {
  size_t chunk_bytes;
  size_t max_unanswered_count;
};

// A background chunk occupies a 400 Mbit/s link for 1.3 ms. See journal/checkpoint-replication.md.
// One chunk per round trip would take minutes for a piece of gigabytes, whose job has long steps.
FlowLimits get_flow_limits(TransferPriority priority, const proto::Piece& piece) {
  const uint64_t piece_bytes_per_chunk = uint64_t{is_cache_segment(piece) ? 8U : 32U} << 20;
  return priority == TransferPriority::kBackground
             ? FlowLimits{size_t{64} << 10,
                          std::clamp<size_t>(piece.byte_count() / piece_bytes_per_chunk, 1, 64)}
             : FlowLimits{size_t{256} << 10, 16};
}

class ResponseQueue final : public ConnectionHandler {
 public:
  explicit ResponseQueue(Runtime& runtime) : condition_(runtime.make_condition_variable()) {}

  void handle_message(const std::shared_ptr<Connection>& /*connection*/, Bytes message) override {
    const std::lock_guard lock(mutex_);
    messages_.push_back(std::move(message));
    condition_->notify_all();
  }

  void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason /*reason*/) override {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    condition_->notify_all();
  }

  bool is_idle() {
    const std::lock_guard lock(mutex_);
    return !is_closed_ && messages_.empty();
  }

  // Returns nothing at `deadline`.
  std::optional<Bytes> pop_message(Instant deadline, const std::string& address) {
    std::unique_lock lock(mutex_);
    if (!condition_->wait_until(lock, deadline, [&] { return is_closed_ || !messages_.empty(); })) {
      return std::nullopt;
    }
    if (messages_.empty()) {
      throw_error(ErrorCode::kUnavailable, "the connection to the worker at {} failed", address);
    }
    Bytes message = std::move(messages_.front());
    messages_.pop_front();
    return message;
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  std::deque<Bytes> messages_;
  bool is_closed_ = false;
};

}  // namespace

struct ReplicaClient::Channel {
  Channel(Network& network, Runtime& runtime, const std::string& worker_address)
      : address(worker_address),
        responses(std::make_shared<ResponseQueue>(runtime)),
        connection(network.open_connection(worker_address, Service::kReplica, responses)) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel() { connection->close_connection(); }

  std::string address;
  std::shared_ptr<ResponseQueue> responses;
  std::shared_ptr<Connection> connection;
  Instant expiry_time;
};

std::shared_ptr<ReplicaClient::Channel> ReplicaClient::acquire_channel(const std::string& address) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Channel> channel = std::exchange(idle_channels_[address], nullptr);
  lock.unlock();
  if (channel && runtime_.get_time() < channel->expiry_time && channel->responses->is_idle()) {
    return channel;
  }
  return std::make_shared<Channel>(network_, runtime_, address);
}

void ReplicaClient::release_channel(std::shared_ptr<Channel> channel) {
  if (max_idle_time_ > Duration{}) {
    channel->expiry_time = runtime_.get_time() + max_idle_time_;
    const std::lock_guard lock(mutex_);
    idle_channels_[channel->address].swap(channel);
  }
}

// The requests of one call.
class ReplicaClient::Session {
 public:
  Session(ReplicaClient& client, const PieceTransfer& transfer)
      : client_(client),
        transfer_(transfer),
        next_chunk_time_(client.runtime_.get_time()),
        channel_(client.acquire_channel(transfer.address)),
        initial_sent_byte_count_(channel_->connection->get_sent_byte_count()) {
    request_.set_job_id(transfer.job_id);
    request_.set_is_user_upload(transfer.is_user_upload);
    *request_.mutable_piece() = transfer.piece;
    request_.mutable_piece()->clear_replicas();
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  ~Session() {
    client_.transferred_byte_count_ += channel_->connection->get_sent_byte_count() - initial_sent_byte_count_;
    // A request that failed stays unanswered.
    if (expected_sizes_.empty()) {
      client_.release_channel(std::move(channel_));
    }
  }

  // Receives responses until the priority allows another request, and returns the size of its chunk.
  size_t wait_for_window(const std::function<void(ByteView)>& consume_chunk) {
    const FlowLimits limits = get_flow_limits(wait_for_schedule(), transfer_.piece);
    receive_responses(limits.max_unanswered_count - 1, consume_chunk);
    return limits.chunk_bytes;
  }

  void send_read_request(uint64_t offset, uint64_t byte_count) {
    request_.set_read_byte_count(byte_count);
    send_request(offset, byte_count);
    schedule_next_chunk(byte_count);
  }

  void send_write_request(uint64_t offset, ByteView bytes) {
    request_.set_write_data(bytes.data(), bytes.size());
    send_request(offset, 0);
    schedule_next_chunk(bytes.size());
  }

  void receive_responses(size_t max_unanswered_count, const std::function<void(ByteView)>& consume_chunk) {
    for (; expected_sizes_.size() > max_unanswered_count; expected_sizes_.pop_front()) {
      const proto::ReplicaResponse response = receive_response();
      if (response.status() != proto::ReplicaResponse::OK) {
        const std::string message =
            fmt::format("the worker at {} reports: {}", transfer_.address, response.error());
        if (response.status() == proto::ReplicaResponse::INVALID_WRITE) {
          throw InvalidWriteError(message);
        }
        throw Error(
            response.status() == proto::ReplicaResponse::NOT_FOUND ? ErrorCode::kNotFound : ErrorCode::kIo,
            message);
      }
      if (response.data().size() != expected_sizes_.front()) {
        throw_error(ErrorCode::kIo, "the worker at {} sent {} bytes of piece {}, expected {}",
                    transfer_.address, response.data().size(), transfer_.piece.name(),
                    expected_sizes_.front());
      }
      consume_chunk(response.data());
    }
  }

 private:
  void schedule_next_chunk(uint64_t chunk_size) {
    const double share = static_cast<double>(chunk_size) / std::max<double>(transfer_.piece.byte_count(), 1);
    next_chunk_time_ += convert_to_duration(share * convert_to_seconds(transfer_.min_background_duration));
  }

  TransferPriority wait_for_schedule() {
    while (true) {
      const TransferPriority priority = transfer_.get_priority();
      const Duration delay = next_chunk_time_ - client_.runtime_.get_time();
      if (priority == TransferPriority::kUrgent || delay <= Duration{}) {
        return priority;
      }
      client_.runtime_.sleep_for(std::min<Duration>(delay, kCancellationInterval));
    }
  }

  void send_request(uint64_t offset, uint64_t expected_size) {
    request_.set_offset(offset);
    channel_->connection->send_message(request_.SerializeAsString());
    expected_sizes_.push_back(expected_size);
  }

  proto::ReplicaResponse receive_response() {
    const auto get_byte_counts = [&connection = *channel_->connection] {
      return std::pair(connection.get_received_byte_count(), connection.get_outstanding_byte_count());
    };
    auto byte_counts = get_byte_counts();
    // Counts intervals instead of reading a deadline, so a pause of this process does not expire the timeout.
    for (Duration waited{}; waited < client_.response_timeout_; waited += kCancellationInterval) {
      const Instant deadline = client_.runtime_.get_time() + kCancellationInterval;
      if (const std::optional<Bytes> message =
              channel_->responses->pop_message(deadline, transfer_.address)) {
        client_.transferred_byte_count_ += message->size();
        proto::ReplicaResponse response;
        if (!response.ParseFromString(*message)) {
          throw_error(ErrorCode::kIo, "the worker at {} sent a malformed response", transfer_.address);
        }
        return response;
      }
      transfer_.get_priority();
      // A retry would discard the progress of the handshake, the request or the response.
      if (const auto counts = get_byte_counts(); std::exchange(byte_counts, counts) != counts) {
        waited = {};
      }
    }
    throw_error(ErrorCode::kTimeout, "the worker at {} did not answer a request for piece {} within {} s",
                transfer_.address, transfer_.piece.name(), convert_to_seconds(client_.response_timeout_));
  }

  ReplicaClient& client_;
  const PieceTransfer& transfer_;
  Instant next_chunk_time_;
  std::shared_ptr<Channel> channel_;
  uint64_t initial_sent_byte_count_;
  proto::ReplicaRequest request_;
  std::deque<uint64_t> expected_sizes_;  // of the data of each unanswered request
};

Bytes ReplicaClient::read_range(const PieceTransfer& transfer, uint64_t offset, uint64_t byte_count) {
  Bytes bytes;
  stream_range(transfer, offset, byte_count, [&](ByteView chunk) {
    // The first response confirms the piece's size, so only now is it safe to allocate.
    reserve_large_bytes(bytes, std::min(byte_count, transfer.piece.byte_count()));
    bytes.append(chunk);
  });
  return bytes;
}

void ReplicaClient::stream_range(const PieceTransfer& transfer, uint64_t offset, uint64_t byte_count,
                                 const std::function<void(ByteView)>& consume_chunk) {
  offset = std::min(offset, transfer.piece.byte_count());
  const uint64_t end = offset + std::min(byte_count, transfer.piece.byte_count() - offset);
  Session session(*this, transfer);
  do {
    const uint64_t chunk_size = std::min<uint64_t>(session.wait_for_window(consume_chunk), end - offset);
    session.send_read_request(offset, chunk_size);
    offset += chunk_size;
  } while (offset < end);
  session.receive_responses(0, consume_chunk);
}

void ReplicaClient::write_range(const PieceTransfer& transfer, uint64_t offset,
                                std::span<const ByteView> segments) {
  std::deque<uint64_t> end_offsets;  // of the unanswered chunks
  const auto acknowledge_chunk = [&](ByteView /*response*/) {
    transfer.report_progress(end_offsets.front());
    end_offsets.pop_front();
  };
  Session session(*this, transfer);
  for (ByteView segment : segments) {
    while (!segment.empty()) {
      const ByteView chunk = segment.substr(0, session.wait_for_window(acknowledge_chunk));
      session.send_write_request(offset, chunk);
      offset += chunk.size();
      end_offsets.push_back(offset);
      segment.remove_prefix(chunk.size());
    }
  }
  session.receive_responses(0, acknowledge_chunk);
}

}  // namespace halograph
