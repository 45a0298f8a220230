#include "net/peer_link.h"

#include <algorithm>
#include <cstddef>

#include "common/backoff.h"
#include "common/pages.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChunkBytes = size_t{256} << 10;
// The receiver acknowledges by itself once this many bytes have arrived without a frame in return.
constexpr size_t kAcknowledgmentBytes = 4 * kChunkBytes;
constexpr size_t kChunkBookkeepingBytes = 4 << 10;

// TCP doubles its retransmission timeout, so after a cut a new connection is faster than the old one.
constexpr int kReconnectProbeIntervals = 3;
// An attempt that the peer's host has accepted waits for a busy process, so it is repeated only once, and
// this much later.
constexpr int kAcceptedAttemptProbeIntervals = 4;
constexpr Duration kFirstRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr size_t kMaxConnections = 8;
// Beyond this, a handshake takes less time than the frames that the next generation would queue behind.
constexpr size_t kMaxReleasedBacklogBytes = size_t{1} << 20;

constexpr Duration kHoldTimeUnit = 50us;
constexpr uint16_t kUnknownHoldTime = UINT16_MAX;

// Follows the payload, so that the receiver need not move it. Counts wrap around. In a frame of kind
// kChunk, the size of the whole message lies between the two, as a uint64_t.
struct Trailer {
  uint32_t chunk_index;
  uint32_t received_chunk_count;
  // The time from the arrival of the last received chunk to this frame, in kHoldTimeUnit.
  uint16_t hold_time;
  uint8_t kind;
  uint8_t tag;
};
static_assert(offsetof(Trailer, kind) + 2 == sizeof(Trailer),
              "the kind, which is never 0xff, tells a frame from a header (see encode_mesh_header)");

// Removes a value from the end of `frame`.
template <PlainValue T>
T take_last_value(Bytes& frame) {
  const size_t offset = frame.size() - std::min(frame.size(), sizeof(T));
  const auto value = ByteReader(ByteView(frame).substr(offset), "mesh frame").read_value<T>();
  frame.resize(offset);
  return value;
}

}  // namespace

PeerLink::PeerLink(bool connects_first, Instant now, Duration probe_interval)
    : connects_first_(connects_first),
      probe_interval_(probe_interval),
      next_connect_time_(connects_first ? now : now + probe_interval),
      silence_start_(now),
      inactivity_start_(now),
      last_probe_time_(now),
      last_chunk_time_(now) {}

size_t PeerLink::send_message(uint8_t tag, Bytes message, Instant now, bool needs_acknowledgment) {
  const FrameKind last_kind =
      needs_acknowledgment ? FrameKind::kLastChunkToAcknowledge : FrameKind::kLastChunk;
  ++unacknowledged_message_count_;
  const auto buffer = std::make_shared<const Bytes>(std::move(message));
  ByteView unsent = *buffer;
  size_t frame_byte_count = 0;
  do {
    SharedMessage frame{buffer, unsent.substr(0, kChunkBytes)};
    unsent.remove_prefix(frame.body.size());
    if (!unsent.empty()) {
      ByteWriter(frame.suffix).write_value<uint64_t>(buffer->size());
    }
    append_trailer(frame.suffix, unsent.empty() ? last_kind : FrameKind::kChunk, tag, now);
    frame_byte_count += frame.get_size();
    ++sent_chunk_count_;
    unacknowledged_chunks_.push_back({frame, now, unsent.empty()});
    if (current_connection_) {
      current_connection_->send_message(frame);
    }
  } while (!unsent.empty());
  return frame_byte_count;
}

PeerLink::Delivery PeerLink::receive_frame(const std::shared_ptr<Connection>& connection, Bytes frame,
                                           Instant now) {
  const auto trailer = take_last_value<Trailer>(frame);
  const auto kind = static_cast<FrameKind>(trailer.kind);
  const auto chunks_ahead = static_cast<int32_t>(trailer.chunk_index - received_chunk_count_);
  const bool is_last_chunk = kind == FrameKind::kLastChunk || kind == FrameKind::kLastChunkToAcknowledge;
  const bool is_chunk = is_last_chunk || kind == FrameKind::kChunk;
  if (kind > FrameKind::kProbe || (is_chunk && chunks_ahead > 0)) {
    throw_error(ErrorCode::kCorruption,
                "mesh frame has kind={} and chunk_index={}, expected chunk_index <= {}", trailer.kind,
                trailer.chunk_index, received_chunk_count_);
  }
  const uint64_t message_size = kind == FrameKind::kChunk ? take_last_value<uint64_t>(frame) : 0;
  unacknowledged_receive_cost_ += is_chunk ? frame.size() + kChunkBookkeepingBytes : 0;
  // The sender holds the whole message until its last chunk is acknowledged.
  const bool ends_large_message = is_last_chunk && partial_message_.size() >= kAcknowledgmentBytes;

  Delivery delivery{.round_trip_time =
                        apply_acknowledgment(trailer.received_chunk_count, trailer.hold_time, now)};
  if (const auto state = std::ranges::find(connections_, connection, &ConnectionState::connection);
      state != connections_.end()) {
    state->frame_end_byte_count = state->observed_byte_count = connection->get_received_byte_count();
    // A probe means that the peer waits, perhaps for chunks that are stuck in the current connection.
    if (kind == FrameKind::kProbe && connection != current_connection_) {
      switch_connection(connection, now);
    }
  }
  if (is_chunk) {
    inactivity_start_ = now;
  } else if (connection == current_connection_) {
    // No chunk is stuck, because it would have preceded this frame.
    record_progress(now);
    partial_frame_byte_count_ = 0;
  }
  if (is_chunk && chunks_ahead == 0) {
    record_progress(now);
    partial_frame_byte_count_ = 0;
    // Counted only once it is stored, so that a failed allocation leads to a resend instead of a gap.
    append_chunk(std::move(frame), message_size);
    ++received_chunk_count_;
    last_chunk_time_ = now;
    if (is_last_chunk) {
      delivery.tagged_message.emplace(trailer.tag, std::exchange(partial_message_, {}));
    }
  }
  if (kind == FrameKind::kProbe || kind == FrameKind::kLastChunkToAcknowledge || ends_large_message ||
      unacknowledged_receive_cost_ >= kAcknowledgmentBytes) {
    send_control_frame(*connection, FrameKind::kAcknowledgment, now);
  }
  return delivery;
}

void PeerLink::add_unanswered_connection(std::shared_ptr<Connection> connection, Instant now) {
  // After a cut, the pending attempts of all stalled links would start their handshakes at once.
  if (is_stalled_ && connections_.back().connection->get_phase() == ConnectionPhase::kConnecting) {
    close_connections(connections_.size() - 1, connections_.size());
  }
  add_connection(std::move(connection));
  next_connect_time_ = now + probe_interval_;
}

void PeerLink::add_answered_connection(const std::shared_ptr<Connection>& connection, Instant now) {
  // This end makes an attempt only when all earlier connections have failed it. The copies that are still
  // queued on those would take the bandwidth of the resent chunks.
  if (const auto attempt = std::ranges::find(connections_, connection, &ConnectionState::connection);
      attempt != connections_.end() && !attempt->has_answered) {
    close_connections(0, attempt - connections_.begin());
  }
  ConnectionState& state = add_connection(connection);
  state.has_answered = true;
  state.frame_end_byte_count = state.observed_byte_count = connection->get_received_byte_count();
  if (opening_count_ == 0) {
    opening_count_ = 1;
    silence_start_ = now;
  }
  switch_connection(connection, now);
}

void PeerLink::remove_connection(const std::shared_ptr<Connection>& connection, Instant now) {
  const auto removed = std::ranges::find(connections_, connection, &ConnectionState::connection);
  if (removed == connections_.end()) {
    return;
  }
  closed_socket_byte_count_ += removed->get_sent_byte_count();
  connections_.erase(removed);
  if (connection == current_connection_) {
    current_connection_.reset();
    is_stalled_ = false;
    const auto newest = std::find_if(connections_.rbegin(), connections_.rend(),
                                     [](const ConnectionState& state) { return state.has_answered; });
    if (newest != connections_.rend()) {
      switch_connection(newest->connection, now);
    }
  }
  if (connections_.empty()) {
    const Duration retry_delay = compute_backoff(kFirstRetryDelay, kMaxRetryDelay, failure_count_++);
    next_connect_time_ = now + (connects_first_ ? retry_delay : probe_interval_);
  }
}

std::shared_ptr<Connection> PeerLink::release_connection() {
  size_t backlog_byte_count = 0;
  for (const SentChunk& chunk : unacknowledged_chunks_) {
    backlog_byte_count += chunk.frame.get_size();
  }
  if (backlog_byte_count > kMaxReleasedBacklogBytes) {
    current_connection_.reset();
  }
  for (const ConnectionState& state : std::exchange(connections_, {})) {
    if (state.connection != current_connection_) {
      state.connection->close_connection();
    }
  }
  return std::exchange(current_connection_, nullptr);
}

void PeerLink::set_awaited(bool is_awaited, Instant now) {
  silence_start_ = inactivity_start_ = now;
  is_awaited_ = is_awaited;
}

void PeerLink::record_partial_frames(Instant now) {
  for (ConnectionState& state : connections_) {
    const uint64_t byte_count = state.connection->get_received_byte_count();
    if (!state.has_answered || std::exchange(state.observed_byte_count, byte_count) == byte_count) {
      continue;
    }
    inactivity_start_ = now;
    if (byte_count - state.frame_end_byte_count > partial_frame_byte_count_) {
      partial_frame_byte_count_ = byte_count - state.frame_end_byte_count;
      partial_frame_time_ = now;
      record_progress(now);
    }
    send_control_frame(*state.connection, FrameKind::kAcknowledgment, now);
  }
}

void PeerLink::probe_if_silent(Instant now) {
  if (current_connection_ && get_silence(now) >= probe_interval_ &&
      now - last_probe_time_ >= probe_interval_) {
    last_probe_time_ = now;
    send_control_frame(*current_connection_, FrameKind::kProbe, now);
  }
}

void PeerLink::detect_stall(Instant now) {
  const Duration timeout = get_reconnect_silence();
  is_stalled_ = current_connection_ && !unacknowledged_chunks_.empty() &&
                now - unacknowledged_chunks_.front().send_time >= timeout &&
                current_connection_->is_retransmitting() && !current_connection_->is_host_responsive(timeout);
}

Instant PeerLink::get_connect_time() const {
  const auto accepted_attempt_count = std::ranges::count_if(connections_, [&](const ConnectionState& state) {
    return (is_awaited_ || is_stalled_) && !state.has_answered &&
           state.connection->is_host_responsive(probe_interval_);
  });
  if (accepted_attempt_count > 1) {
    return kNoDeadline;
  }
  const Instant attempt_time =
      next_connect_time_ + accepted_attempt_count * kAcceptedAttemptProbeIntervals * probe_interval_;
  if (is_stalled_) {
    return attempt_time;
  }
  if (current_connection_) {
    return is_awaited_ ? std::max(attempt_time, inactivity_start_ + get_reconnect_silence()) : kNoDeadline;
  }
  // Only the awaited link repeats an attempt that is still pending. If every link did, the handshakes of an
  // overloaded machine would multiply until none finished.
  return is_awaited_ || (is_connecting() && connections_.empty()) ? attempt_time : kNoDeadline;
}

bool PeerLink::is_attempt_optional() const {
  if (connections_.empty()) {
    return !connects_first_;
  }
  const Connection& connection = current_connection_ ? *current_connection_ : *connections_.back().connection;
  return connection.is_host_responsive(2 * probe_interval_);
}

bool PeerLink::is_connecting() const {
  return !current_connection_ && (is_connection_requested_ || !unacknowledged_chunks_.empty());
}

bool PeerLink::has_pending_handshake() const {
  return !current_connection_ && std::ranges::any_of(connections_, [](const ConnectionState& state) {
    return state.connection->get_phase() != ConnectionPhase::kOpen;
  });
}

Duration PeerLink::get_silence(Instant now) const {
  return is_awaited_ ? now - silence_start_ : Duration::zero();
}

void PeerLink::discount_pause(Duration pause, Instant now) {
  silence_start_ = std::min(silence_start_ + pause, now);
  inactivity_start_ = std::min(inactivity_start_ + pause, now);
}

uint64_t PeerLink::get_socket_byte_count() const {
  uint64_t byte_count = closed_socket_byte_count_;
  for (const ConnectionState& state : connections_) {
    byte_count += state.get_sent_byte_count();
  }
  return byte_count;
}

PeerLink::ConnectionState& PeerLink::add_connection(std::shared_ptr<Connection> connection) {
  if (const auto state = std::ranges::find(connections_, connection, &ConnectionState::connection);
      state != connections_.end()) {
    return *state;
  }
  if (connections_.size() >= kMaxConnections) {
    const size_t oldest_index = connections_.front().connection == current_connection_ ? 1 : 0;
    close_connections(oldest_index, oldest_index + 1);
  }
  const uint64_t initial_byte_count = connection->get_sent_byte_count();
  return connections_.emplace_back(ConnectionState{std::move(connection), initial_byte_count});
}

// `message_size` is 0 for the last chunk of a message.
void PeerLink::append_chunk(Bytes chunk, uint64_t message_size) {
  if (message_size == 0 && partial_message_.empty()) {
    partial_message_ = std::move(chunk);
    return;
  }
  reserve_large_bytes(partial_message_, message_size);
  partial_message_ += chunk;
}

void PeerLink::close_connections(size_t begin_index, size_t end_index) {
  for (size_t index = begin_index; index < end_index; ++index) {
    closed_socket_byte_count_ += connections_[index].get_sent_byte_count();
    connections_[index].connection->close_connection();
  }
  connections_.erase(connections_.begin() + begin_index, connections_.begin() + end_index);
}

Duration PeerLink::get_reconnect_silence() const { return kReconnectProbeIntervals * probe_interval_; }

void PeerLink::record_progress(Instant now) {
  opening_count_ += get_silence(now) >= get_reconnect_silence() ? 1 : 0;
  silence_start_ = inactivity_start_ = now;
}

void PeerLink::switch_connection(const std::shared_ptr<Connection>& connection, Instant now) {
  current_connection_ = connection;
  is_connection_requested_ = is_stalled_ = false;
  inactivity_start_ = now;
  failure_count_ = 0;
  for (const SentChunk& chunk : unacknowledged_chunks_) {
    connection->send_message(chunk.frame);
  }
}

void PeerLink::append_trailer(Bytes& frame, FrameKind kind, uint8_t tag, Instant now) {
  const auto hold_time = std::min<int64_t>((now - last_chunk_time_) / kHoldTimeUnit, kUnknownHoldTime);
  ByteWriter(frame).write_value(Trailer{.chunk_index = sent_chunk_count_,
                                        .received_chunk_count = received_chunk_count_,
                                        .hold_time = static_cast<uint16_t>(hold_time),
                                        .kind = static_cast<uint8_t>(kind),
                                        .tag = tag});
  unacknowledged_receive_cost_ = 0;
}

void PeerLink::send_control_frame(Connection& connection, FrameKind kind, Instant now) {
  Bytes frame;
  append_trailer(frame, kind, 0, now);
  connection.send_message(std::move(frame));
}

std::optional<Duration> PeerLink::apply_acknowledgment(uint32_t received_count, uint16_t hold_time,
                                                       Instant now) {
  const auto outstanding_count = static_cast<int32_t>(sent_chunk_count_ - received_count);
  if (outstanding_count < 0) {
    throw_error(ErrorCode::kCorruption, "mesh frame acknowledges {} chunks, but only {} were sent",
                received_count, sent_chunk_count_);
  }
  std::optional<Duration> round_trip_time;
  for (; std::ssize(unacknowledged_chunks_) > outstanding_count; unacknowledged_chunks_.pop_front()) {
    round_trip_time = now - unacknowledged_chunks_.front().send_time - hold_time * kHoldTimeUnit;
    unacknowledged_message_count_ -= unacknowledged_chunks_.front().is_last ? 1 : 0;
  }
  return hold_time == kUnknownHoldTime ? std::nullopt : round_trip_time;
}

}  // namespace halograph
