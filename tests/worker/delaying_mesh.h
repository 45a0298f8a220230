// A PeerMesh whose row frames to one peer a test can hold back.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "tests/support/forwarding_mesh.h"

namespace halograph {

// The channels that share a frame: one direction's, from one partition to another.
struct FrameStream {
  PartitionId sender = 0;
  PartitionId receiver = 0;
  bool has_gradients = false;
};

// Thread-safe. Holds the row frames of one stream; reductions and other streams are unaffected. It must be
// closed between two steps, whose embeddings precede their gradients.
class FrameGate {
 public:
  void close_gate(const FrameStream& stream) {
    const std::lock_guard lock(mutex_);
    closed_stream_ = stream;
  }

  void open_gate() {
    const std::lock_guard lock(mutex_);
    closed_stream_.reset();
    for (const auto& send_frame : std::exchange(held_frames_, {})) {
      send_frame();
    }
  }

  size_t get_held_frame_count() {
    const std::lock_guard lock(mutex_);
    return held_frames_.size();
  }

  void pass_frame(PartitionId sender, PartitionId receiver, uint8_t tag, std::function<void()> send_frame) {
    const std::lock_guard lock(mutex_);
    if (closed_stream_ && !embeddings_tag_) {
      embeddings_tag_ = tag;
    }
    if (closed_stream_ && closed_stream_->sender == sender && closed_stream_->receiver == receiver &&
        closed_stream_->has_gradients == (tag != embeddings_tag_)) {
      held_frames_.push_back(std::move(send_frame));
    } else {
      send_frame();
    }
  }

 private:
  std::mutex mutex_;
  std::optional<FrameStream> closed_stream_;
  std::optional<uint8_t> embeddings_tag_;
  std::vector<std::function<void()>> held_frames_;
};

class DelayingMesh final : public ForwardingMesh {
 public:
  DelayingMesh(std::unique_ptr<PeerMesh> mesh, FrameGate& gate)
      : ForwardingMesh(std::move(mesh)), gate_(gate) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    auto send_frame = [=, this, message = std::move(message)] {
      ForwardingMesh::send_message(peer, lane, tag, message, traffic);
    };
    if (lane == Lane::kRows && traffic == TrafficClass::kBoundary) {
      gate_.pass_frame(get_partition(), peer, tag, std::move(send_frame));
    } else {
      send_frame();
    }
  }

 private:
  FrameGate& gate_;
};

}  // namespace halograph
