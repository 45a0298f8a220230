// The base of a PeerMesh that changes some calls to another one.
#pragma once

#include "net/peer_mesh.h"

namespace halograph {

class ForwardingMesh : public PeerMesh {
 public:
  explicit ForwardingMesh(std::unique_ptr<PeerMesh> mesh) : mesh_(std::move(mesh)) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    mesh_->send_message(peer, lane, tag, std::move(message), traffic);
  }
  void post_receive(QueueId queue, ReceiveHandler handler) override {
    mesh_->post_receive(queue, std::move(handler));
  }
  void post_eager_receive(QueueId queue, ReceiveHandler handler) override {
    mesh_->post_eager_receive(queue, std::move(handler));
  }
  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    mesh_->wait_for_receives(queue, is_done);
  }
  PartitionId get_partition() const override { return mesh_->get_partition(); }
  uint32_t get_partition_count() const override { return mesh_->get_partition_count(); }
  void abort_transport() override { mesh_->abort_transport(); }
  TrafficCounts get_sent_byte_counts() const override { return mesh_->get_sent_byte_counts(); }
  Instant get_time() const override { return mesh_->get_time(); }
  PartitionId get_first_on_host(PartitionId partition) const override {
    return mesh_->get_first_on_host(partition);
  }
  MeshStatistics get_statistics() const override { return mesh_->get_statistics(); }
  bool is_waiting_for_messages() const override { return mesh_->is_waiting_for_messages(); }
  std::vector<PartitionId> get_unreachable_peers(Duration timeout) const override {
    return mesh_->get_unreachable_peers(timeout);
  }

 private:
  std::unique_ptr<PeerMesh> mesh_;
};

}  // namespace halograph
