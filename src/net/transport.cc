#include "net/transport.h"

namespace halograph {

std::vector<Bytes> Transport::receive_messages(std::span<const PartitionId> peers, Lane lane, uint8_t tag) {
  std::vector<Bytes> messages(peers.size());
  std::vector<bool> has_arrived(peers.size());
  for (size_t index = 0; index < peers.size(); ++index) {
    post_receive({peers[index], lane, tag}, [&, index](Bytes message) {
      messages[index] = std::move(message);
      has_arrived[index] = true;
    });
  }
  for (size_t index = 0; index < peers.size(); ++index) {
    wait_for_receives({peers[index], lane, tag}, [&] { return static_cast<bool>(has_arrived[index]); });
  }
  return messages;
}

Bytes Transport::receive_message(PartitionId peer, Lane lane, uint8_t tag) {
  return std::move(receive_messages({&peer, 1}, lane, tag).front());
}

}  // namespace halograph
