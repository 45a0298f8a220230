#include "net/send_window.h"

#include <algorithm>
#include <utility>

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Rounds that fill less than half of the window ask for no acknowledgments. By this time they have arrived.
constexpr Duration kUnacknowledgedLifetime = 50ms;
// On a longer path, the same rate needs proportionally more bytes in flight.
constexpr Duration kMaxLocalRoundTripTime = 5ms;

}  // namespace

std::optional<SendWindow::Message> SendWindow::submit_message(Message message) {
  Peer& peer = peers_[message.peer];
  if (peer.queued_count == 0 && message.bytes.size() < kMinCountedBytes) {
    ++peer.sent_count;
    return message;
  }
  ++peer.queued_count;
  queue_.push_back(std::move(message));
  return std::nullopt;
}

std::optional<SendWindow::Departure> SendWindow::take_departure(
    const std::function<bool(PartitionId)>& is_connected, Instant now) {
  if (queue_.empty()) {
    return std::nullopt;
  }
  std::erase_if(reservations_,
                [&](const Reservation& reservation) { return reservation.expiry_time <= now; });
  size_t reserved_bytes = 0;
  for (const Reservation& reservation : reservations_) {
    reserved_bytes += reservation.byte_count;
  }
  const auto next = std::ranges::find_if(queue_, is_connected, &Message::peer);
  if (next == queue_.end() || (next->bytes.size() >= kMinCountedBytes && reserved_bytes >= kWindowBytes)) {
    return std::nullopt;
  }
  Departure departure = {std::move(*next)};
  queue_.erase(next);
  Peer& peer = peers_[departure.message.peer];
  if (const size_t size = departure.message.bytes.size(); size >= kMinCountedBytes) {
    const size_t byte_count = std::min(size, kWindowBytes / kMinMessageCount) * kMaxLocalRoundTripTime /
                              std::max(peer.min_round_trip_time.value_or(0s), kMaxLocalRoundTripTime);
    departure.needs_acknowledgment = reserved_bytes + byte_count > kWindowBytes / 2;
    reservations_.push_back(
        {departure.message.peer, peer.sent_count, byte_count,
         now + (departure.needs_acknowledgment ? acknowledgment_timeout_ : kUnacknowledgedLifetime)});
  }
  --peer.queued_count;
  ++peer.sent_count;
  return departure;
}

void SendWindow::record_acknowledgment(PartitionId peer_id, size_t unacknowledged_count,
                                       std::optional<Duration> round_trip_time) {
  Peer& peer = peers_[peer_id];
  if (round_trip_time) {
    peer.min_round_trip_time =
        std::min(*round_trip_time, peer.min_round_trip_time.value_or(*round_trip_time));
  }
  std::erase_if(reservations_, [&](const Reservation& reservation) {
    return reservation.peer == peer_id && reservation.message_index + unacknowledged_count < peer.sent_count;
  });
}

}  // namespace halograph
