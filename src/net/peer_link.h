// One lane to one peer: a reliable message stream over connections that may break at any time.
//
// Messages are cut into numbered chunks, which the sender keeps until they are acknowledged. Whenever it
// switches to another connection it resends all of them, and the receiver drops the numbers it has seen.
// The two ends need not agree on a connection, so both may open one at the same time.
// See journal/bugs/network.md for what counts as progress.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/runtime.h"
#include "net/network.h"

namespace halograph {

// The silence after which an awaited link sends a probe. The other intervals of a mesh are multiples of it.
constexpr Duration kDefaultProbeInterval = std::chrono::seconds(1);

// Not thread-safe. It reads no clock and opens no connection itself.
class PeerLink {
 public:
  struct Delivery {
    std::optional<std::pair<uint8_t, Bytes>> tagged_message;
    std::optional<Duration> round_trip_time;
  };

  // `connects_first` is true at exactly one end. The other end connects only after a delay.
  PeerLink(bool connects_first, Instant now, Duration probe_interval = kDefaultProbeInterval);

  // Returns the size of the frames that carry `message`. Unless it `needs_acknowledgment`, that may wait for
  // the peer's next frame.
  size_t send_message(uint8_t tag, Bytes message, Instant now, bool needs_acknowledgment = false);
  size_t get_unacknowledged_message_count() const { return unacknowledged_message_count_; }

  // Processes one frame from `connection`. Throws kCorruption.
  Delivery receive_frame(const std::shared_ptr<Connection>& connection, Bytes frame, Instant now);

  // Registers a connection on which this end has sent its header, and the peer's is still to come.
  void add_unanswered_connection(std::shared_ptr<Connection> connection, Instant now);
  // Makes a connection on which both ends have sent their headers the current one.
  void add_answered_connection(const std::shared_ptr<Connection>& connection, Instant now);
  void remove_connection(const std::shared_ptr<Connection>& connection, Instant now);
  // Closes every connection but the current one, which it returns. It closes that too, and returns null, if
  // much is still to be sent on it.
  std::shared_ptr<Connection> release_connection();

  // Asks for a connection although there is nothing to send and nothing is awaited yet.
  void request_connection() { is_connection_requested_ = !current_connection_; }
  // Whether the partition waits for a message of this link.
  void set_awaited(bool is_awaited, Instant now);

  // Counts the bytes of incomplete frames as progress, and acknowledges them, because the peer's probes wait
  // behind them. Call it several times per probe interval.
  void record_partial_frames(Instant now);
  // Sends a probe if the link is awaited and has been silent for a while.
  void probe_if_silent(Instant now);
  // Checks whether the link is stalled: the peer's host has acknowledged none of its chunks for a while. A
  // stalled link reconnects although it is not awaited, since its peer awaits only one link at a time.
  void detect_stall(Instant now);
  // When the owner must next open a connection, or kNoDeadline.
  Instant get_connect_time() const;
  // Whether the link has something to send or receive, and no connection.
  bool is_connecting() const;
  bool is_connected() const { return current_connection_ != nullptr; }
  // Whether it has no connection, and a handshake of its own in progress.
  bool has_pending_handshake() const;
  // Whether an attempt would be needless if the two processes are merely busy: it would stand in for that of
  // the other end, or duplicate a connection on which the peer's host responds.
  bool is_attempt_optional() const;
  // For how long the link has been awaited without progress. A new connection or a repeated chunk is none.
  Duration get_silence(Instant now) const;
  // Does not count `pause`, during which this process did not run, as silence of the peer.
  void discount_pause(Duration pause, Instant now);

  uint64_t get_socket_byte_count() const;
  // When the last bytes of a message arrived for the first time.
  Instant get_payload_time() const { return std::max(last_chunk_time_, partial_frame_time_); }
  // Counts the peer's first answer, and each progress that ended a long silence.
  uint64_t get_opening_count() const { return opening_count_; }

 private:
  enum class FrameKind : uint8_t { kLastChunk, kChunk, kLastChunkToAcknowledge, kAcknowledgment, kProbe };

  struct SentChunk {
    SharedMessage frame;
    Instant send_time;
    bool is_last = false;  // of its message
  };

  struct ConnectionState {
    std::shared_ptr<Connection> connection;
    uint64_t initial_byte_count = 0;  // sent by earlier generations
    bool has_answered = false;
    // Values of Connection::get_received_byte_count: at the last frame or header, and at the last check.
    uint64_t frame_end_byte_count = 0;
    uint64_t observed_byte_count = 0;

    uint64_t get_sent_byte_count() const { return connection->get_sent_byte_count() - initial_byte_count; }
  };

  // Registers `connection` unless it is registered already.
  ConnectionState& add_connection(std::shared_ptr<Connection> connection);
  void append_chunk(Bytes chunk, uint64_t message_size);
  void close_connections(size_t begin_index, size_t end_index);
  Duration get_reconnect_silence() const;
  void record_progress(Instant now);
  void switch_connection(const std::shared_ptr<Connection>& connection, Instant now);
  void append_trailer(Bytes& frame, FrameKind kind, uint8_t tag, Instant now);
  void send_control_frame(Connection& connection, FrameKind kind, Instant now);
  std::optional<Duration> apply_acknowledgment(uint32_t received_count, uint16_t hold_time, Instant now);

  bool connects_first_;
  Duration probe_interval_;
  std::vector<ConnectionState> connections_;  // oldest first
  std::shared_ptr<Connection> current_connection_;
  uint64_t closed_socket_byte_count_ = 0;
  Instant next_connect_time_;
  int failure_count_ = 0;

  bool is_connection_requested_ = false;
  bool is_awaited_ = false;
  bool is_stalled_ = false;
  Instant silence_start_;
  // Like silence_start_, but any received byte restarts it. It decides when a connection is replaced.
  Instant inactivity_start_;
  Instant last_probe_time_;
  uint64_t opening_count_ = 0;

  uint32_t sent_chunk_count_ = 0;
  std::deque<SentChunk> unacknowledged_chunks_;
  size_t unacknowledged_message_count_ = 0;

  uint32_t received_chunk_count_ = 0;
  Instant last_chunk_time_;
  // The longest part of the next frame that any connection has delivered, and when it grew.
  uint64_t partial_frame_byte_count_ = 0;
  Instant partial_frame_time_{};
  size_t unacknowledged_receive_cost_ = 0;
  Bytes partial_message_;
};

}  // namespace halograph
