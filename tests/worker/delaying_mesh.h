// A PeerMesh whose row frames to one peer a test can hold back.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "net/peer_mesh.h"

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

class DelayingMesh final : public PeerMesh {
 public:
  DelayingMesh(std::unique_ptr<PeerMesh> mesh, FrameGate& gate) : mesh_(std::move(mesh)), gate_(gate) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    auto send_frame = [=, mesh = mesh_.get(), message = std::move(message)] {
      mesh->send_message(peer, lane, tag, message, traffic);
    };
    if (lane == Lane::kRows && traffic == TrafficClass::kBoundary) {
      gate_.pass_frame(get_partition(), peer, tag, std::move(send_frame));
    } else {
      send_frame();
    }
  }

  void post_receive(QueueId queue, ReceiveHandler handler) override {
    mesh_->post_receive(queue, std::move(handler));
  }
  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done, Instant deadline) override {
    mesh_->wait_for_receives(queue, is_done, deadline);
  }
  void start_quorum_thread(std::function<void(Transport&, Runtime&)> body) override {
    mesh_->start_quorum_thread(std::move(body));
  }
  PartitionId get_partition() const override { return mesh_->get_partition(); }
  uint32_t get_partition_count() const override { return mesh_->get_partition_count(); }
  void abort_transport() override { mesh_->abort_transport(); }
  TrafficCounts get_sent_byte_counts() const override { return mesh_->get_sent_byte_counts(); }
  MeshStatistics get_statistics() const override { return mesh_->get_statistics(); }
  std::vector<PartitionId> get_unreachable_peers(Duration timeout) const override {
    return mesh_->get_unreachable_peers(timeout);
  }

 private:
  std::unique_ptr<PeerMesh> mesh_;
  FrameGate& gate_;
};

}  // namespace halograph
