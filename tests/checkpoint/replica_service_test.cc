#include "checkpoint/store_maintainer.h"
#include "tests/checkpoint/storage_fixture.h"
#include "tests/support/fake_network.h"

namespace halograph {
namespace {

class ReplicaServiceTest : public StorageFixture {
 protected:
  void write_range(uint64_t offset, ByteView bytes) { client_.write_range(transfer_, offset, {&bytes, 1}); }

  // Sends `message` as it is and returns the response.
  proto::ReplicaResponse send_raw_request(Bytes message) {
    const auto inbox = std::make_shared<ConnectionInbox>([] {});
    const auto connection = local_.network->open_connection(transfer_.address, Service::kReplica, inbox);
    connection->send_message(std::move(message));
    std::optional<ConnectionEvent> event;
    EXPECT_TRUE(wait_until([&] { return (event = inbox->pop_event()).has_value(); }));
    connection->close_connection();
    proto::ReplicaResponse response;
    EXPECT_TRUE(!event->close_reason && response.ParseFromString(event->message));
    return response;
  }

  const Bytes file_ = get_file_contents(cache_);
  ReplicaClient client_{*local_.network, runtime_, kResponseTimeout};
  PieceTransfer transfer_{remote_.member.address(), kJobId, cache_.piece};
};

TEST_F(ReplicaServiceTest, AnAcknowledgedPieceSurvivesAPowerLoss) {
  write_range(0, file_);
  remote_.file_system.lose_power();
  EXPECT_TRUE(client_.read_range(transfer_, 0, file_.size()) == file_);
  EXPECT_EQ(client_.read_range(transfer_, file_.size() - 3, 100), file_.substr(file_.size() - 3));
  EXPECT_GT(client_.get_transferred_byte_count(), 2 * file_.size());
}

TEST_F(ReplicaServiceTest, AcceptsRepeatedChunksOnSeparateConnections) {
  write_range(0, ByteView(file_).substr(0, 1000));
  write_range(1000, ByteView(file_).substr(1000, 1000));
  write_range(1000, ByteView(file_).substr(1000, 1000));
  EXPECT_FALSE(remote_.store.has_piece(kJobId, cache_.piece));
  write_range(1500, ByteView(file_).substr(1500));
  write_range(1500, ByteView(file_).substr(1500));
  EXPECT_TRUE(remote_.store.read_payload(kJobId, cache_.piece) == cache_.payload);
}

TEST_F(ReplicaServiceTest, RefusesAGapAnOverrunAndWrongContents) {
  write_range(0, ByteView(file_).substr(0, 1000));
  EXPECT_THAT([&] { write_range(1001, "x"); }, throws_error(ErrorCode::kIo, "offset=1001"));
  EXPECT_THAT([&] { write_range(0, file_ + "x"); }, throws_error(ErrorCode::kIo, "exceed"));
  EXPECT_THAT([&] { write_range(0, Bytes(file_.size(), 'x')); }, throws_error(ErrorCode::kIo, "checksum"));
  EXPECT_EQ(remote_.file_system.get_used_byte_count(), 0);
}

TEST_F(ReplicaServiceTest, ReportsAFailedSyncAndAFullDisk) {
  remote_.file_system.set_sync_failures(true, false);
  EXPECT_THAT([&] { write_range(0, file_); }, throws_error(ErrorCode::kIo, "fsync"));
  remote_.file_system.set_capacity(1000);
  EXPECT_THAT([&] { write_range(0, file_); }, throws_error(ErrorCode::kIo, "No space"));
  EXPECT_FALSE(remote_.store.has_piece(kJobId, cache_.piece));
}

TEST_F(ReplicaServiceTest, DoesNotServeOrAcknowledgeADamagedCopy) {
  write_range(0, file_);
  remote_.flip_bit(cache_);
  write_range(0, file_);
  EXPECT_TRUE(client_.read_range(transfer_, 0, file_.size()) == file_);
  remote_.flip_bit(cache_);
  EXPECT_THAT([&] { client_.read_range(transfer_, 0, 10); }, throws_error(ErrorCode::kNotFound, "damaged"));
}

TEST_F(ReplicaServiceTest, TimesOutOnASilentWorkerAndCanBeCancelled) {
  remote_.network->set_service_handler(Service::kReplica, std::make_shared<ConnectionInbox>([] {}));
  ReplicaClient short_timeout_client(*local_.network, runtime_, std::chrono::milliseconds(100));
  EXPECT_THAT([&] { short_timeout_client.read_range(transfer_, 0, 10); },
              throws_error(ErrorCode::kTimeout, "cache-0"));

  int call_count = 0;
  transfer_.get_priority = [&] {
    return ++call_count < 3 ? TransferPriority::kUrgent : throw Error(ErrorCode::kAborted, "cancelled");
  };
  EXPECT_THAT([&] { client_.read_range(transfer_, 0, 10); }, throws_error(ErrorCode::kAborted, "cancelled"));
}

TEST_F(ReplicaServiceTest, ReceivedBytesExtendTheResponseTimeout) {
  FakeNetwork network;
  ReplicaClient client(network, runtime_, /*response_timeout=*/std::chrono::milliseconds(100));
  uint64_t poll_count = 0;
  transfer_.get_priority = [&] {
    network.connections.at(0)->received_byte_count = std::min<uint64_t>(++poll_count, 6);
    return TransferPriority::kUrgent;
  };
  EXPECT_THAT([&] { client.read_range(transfer_, 0, 10); }, throws_error(ErrorCode::kTimeout, "cache-0"));
  EXPECT_GT(poll_count, 6);
}

TEST_F(ReplicaServiceTest, AcknowledgedBytesOfASlowRequestExtendTheResponseTimeout) {
  FakeNetwork network;
  ReplicaClient client(network, runtime_, /*response_timeout=*/std::chrono::milliseconds(100));
  uint64_t poll_count = 0;
  transfer_.get_priority = [&] {
    network.connections.at(0)->outstanding_byte_count = 10 - std::min<uint64_t>(++poll_count, 6);
    return TransferPriority::kUrgent;
  };
  EXPECT_THAT([&] { client.write_range(transfer_, 0, std::array{ByteView("chunk")}); },
              throws_error(ErrorCode::kTimeout, "cache-0"));
  EXPECT_GT(poll_count, 6);
}

TEST_F(ReplicaServiceTest, ABackgroundTransferHasOneSmallChunkInFlight) {
  const auto silent_inbox = std::make_shared<ConnectionInbox>([] {});
  remote_.network->set_service_handler(Service::kReplica, silent_inbox);
  std::vector<size_t> request_sizes;
  int later_call_count = 0;
  transfer_.get_priority = [&] {
    while (const auto event = silent_inbox->pop_event()) {
      request_sizes.push_back(event->message.size());
    }
    later_call_count += request_sizes.empty() ? 0 : 1;
    return later_call_count < 5 ? TransferPriority::kBackground : throw Error(ErrorCode::kAborted, "");
  };
  EXPECT_THAT([&] { write_range(0, file_); }, throws_error(ErrorCode::kAborted, ""));
  EXPECT_THAT(request_sizes, testing::ElementsAre(testing::Lt(66'000)));
}

TEST_F(ReplicaServiceTest, SurvivesMutatedRequests) {
  const EncodedPiece model = make_piece("model", 10);
  remote_.store.store_piece(kJobId, model);
  proto::ReplicaRequest request;
  request.set_job_id(kJobId);
  *request.mutable_piece() = model.piece;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    request.set_offset(seed % 3 == 0 ? hash_keys(seed) >> (seed % 64) : 0);
    if (seed % 2 == 0) {
      request.set_read_byte_count(hash_keys(seed, 1) >> (hash_keys(seed, 2) % 64));
    } else {
      request.set_write_data(make_payload(seed % 200, seed));
    }
    Bytes message = request.SerializeAsString();
    for (uint64_t index = 0; index < seed % 5; ++index) {
      message[hash_keys(seed, index, 3) % message.size()] = static_cast<char>(hash_keys(seed, index, 4));
    }
    EXPECT_LE(send_raw_request(message).data().size(), model.piece.byte_count());
  }
  int piece_count = 0;
  for (const auto& job : remote_.store.get_inventory()) {
    piece_count += job.pieces_size();
  }
  EXPECT_EQ(piece_count, 1);
  EXPECT_EQ(remote_.store.read_payload(kJobId, model.piece), model.payload);
}

class StoreMaintainerTest : public StorageFixture {
 protected:
  bool has_cache() const { return local_.store.has_piece(kJobId, cache_.piece); }

  StoreMaintainer maintainer_{*local_.network, runtime_, local_.store, kResponseTimeout};
};

TEST_F(StoreMaintainerTest, CopiesFromTheSourceWhoseReplicaIsIntact) {
  StorageNode damaged_source("damaged", make_network());
  damaged_source.store.store_piece(kJobId, cache_);
  damaged_source.flip_bit(cache_);
  remote_.store.store_piece(kJobId, cache_);
  proto::Directive directive;
  proto::CopyOrder& order = *directive.add_copy_orders();
  order.set_job_id(kJobId);
  *order.mutable_piece() = cache_.piece;
  *order.add_sources() = damaged_source.member;
  *order.add_sources() = remote_.member;
  maintainer_.apply_directive(directive);
  ASSERT_TRUE(wait_until([&] { return has_cache(); }));
  EXPECT_TRUE(local_.store.read_payload(kJobId, cache_.piece) == cache_.payload);
}

TEST_F(StoreMaintainerTest, ReportsUnreachableSourcesUntilOneSendsAByte) {
  const auto are_sources_unreachable = [&] {
    proto::Heartbeat heartbeat;
    maintainer_.fill_heartbeat(heartbeat);
    return heartbeat.are_sources_unreachable();
  };
  remote_.store.store_piece(kJobId, cache_);
  proto::Directive directive;
  proto::CopyOrder& order = *directive.add_copy_orders();
  order.set_job_id(kJobId);
  *order.mutable_piece() = cache_.piece;
  order.add_sources()->set_address(make_network()->get_address());
  maintainer_.apply_directive(directive);
  ASSERT_TRUE(wait_until(are_sources_unreachable));
  *order.add_sources() = remote_.member;
  maintainer_.apply_directive(directive);
  ASSERT_TRUE(wait_until([&] { return has_cache(); }));
  EXPECT_FALSE(are_sources_unreachable());
}

TEST_F(StoreMaintainerTest, SkipsACopyThatWouldUseTheReservedSpace) {
  constexpr uint64_t kCapacityBytes = 1'000'000;
  local_.file_system.set_capacity(kCapacityBytes);
  // The smaller piece is tried first.
  const EncodedPiece skipped = make_piece("cache-1", 10, 1, 1000);
  proto::Directive directive;
  for (const EncodedPiece* encoded : {&skipped, &cache_}) {
    remote_.store.store_piece(kJobId, *encoded);
    proto::CopyOrder& order = *directive.add_copy_orders();
    order.set_job_id(kJobId);
    *order.mutable_piece() = encoded->piece;
    *order.add_sources() = remote_.member;
    order.set_reserved_disk_bytes(kCapacityBytes - encoded->piece.byte_count() +
                                  (encoded == &skipped ? 1 : 0));
  }
  maintainer_.apply_directive(directive);
  ASSERT_TRUE(wait_until([&] { return has_cache(); }));
  EXPECT_FALSE(local_.store.has_piece(kJobId, skipped.piece));
}

TEST_F(StoreMaintainerTest, NoticesAFlippedBitAndADeletedFileWithoutARead) {
  const EncodedPiece model = make_piece("model", 10);
  local_.store.store_piece(kJobId, model);
  local_.store.store_piece(kJobId, cache_);
  local_.flip_bit(cache_);
  local_.file_system.remove_path("worker" / get_piece_path(kJobId, model.piece));
  EXPECT_TRUE(wait_until([&] { return local_.store.get_inventory().at(0).pieces().empty(); }));
}

TEST_F(StoreMaintainerTest, RetriesAManifestUntilTheDiskAcceptsIt) {
  local_.file_system.set_capacity(0);
  proto::Directive directive;
  *directive.add_manifests() = make_manifest(10);
  maintainer_.apply_directive(directive);
  EXPECT_EQ(local_.store.get_inventory().at(0).manifest_step(), -1);
  local_.file_system.set_capacity(1000);
  EXPECT_TRUE(wait_until([&] { return local_.store.get_inventory().at(0).manifest_step() == 10; }));
}

}  // namespace
}  // namespace halograph
