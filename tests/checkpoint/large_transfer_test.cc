// Transfers of large pieces continue after a reset, and make no server verify a file again and again.
#include "checkpoint/checkpoint_writer.h"
#include "checkpoint/store_maintainer.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/resetting_server.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

class LargeTransferTest : public StorageFixture {
 protected:
  const EncodedPiece large_cache_ = make_piece("cache-0", 10, 1, size_t{8} << 20);
  const Bytes file_ = get_file_contents(large_cache_);
};

TEST_F(LargeTransferTest, ReplicationContinuesAfterResets) {
  const auto server = std::make_shared<ResettingServer>();
  remote_.network->set_service_handler(Service::kReplica, server);
  CheckpointWriter writer(*local_.network, runtime_, local_.store, kResponseTimeout, [] {});
  writer.start_generation({kJobId, 1, local_.member});
  writer.set_replica_target(remote_.member);
  writer.begin_checkpoint(10, CheckpointKind::kWithCaches);
  writer.add_pieces({{"cache-0", Bytes(large_cache_.payload)}}, /*is_last=*/true);
  ASSERT_TRUE(wait_until([&] {
    const CheckpointStatus status = writer.get_status(kJobId, 1);
    return status.receipt || !status.failed_replica_target.empty();
  }));
  EXPECT_TRUE(writer.get_status(kJobId, 1).receipt);
  EXPECT_TRUE(server->get_file() == file_);
}

TEST_F(LargeTransferTest, ShutdownEndsTheRateLimitOfThePendingAndTheNextCheckpoint) {
  CheckpointWriter writer(*local_.network, runtime_, local_.store, kResponseTimeout, [] {});
  writer.start_generation({kJobId, 1, local_.member});
  writer.set_replica_target(remote_.member);
  for (const Step step : {10, 11}) {
    writer.begin_checkpoint(step, CheckpointKind::kWithCaches);
    writer.limit_transfer_rate(/*bytes_per_second=*/100);
    writer.add_pieces({{"cache-0", Bytes(cache_.payload)}}, /*is_last=*/true);
    if (step == 10) {
      writer.limit_archive_wait(runtime_.get_time());
    }
    ASSERT_TRUE(wait_until(
        [&] { return writer.get_status(kJobId, 1).receipt.value_or(proto::Receipt()).step() == step; }));
  }
}

TEST_F(LargeTransferTest, RepairContinuesAfterResets) {
  remote_.network->set_service_handler(Service::kReplica, std::make_shared<ResettingServer>(file_));
  proto::Directive directive;
  proto::CopyOrder& order = *directive.add_copy_orders();
  order.set_job_id(kJobId);
  *order.mutable_piece() = large_cache_.piece;
  for (int index = 0; index < 4; ++index) {
    *order.add_sources() = remote_.member;
  }
  StoreMaintainer maintainer(*local_.network, runtime_, local_.store, kResponseTimeout);
  maintainer.apply_directive(directive);
  EXPECT_TRUE(wait_until([&] { return local_.store.has_piece(kJobId, large_cache_.piece); }));
}

class LargePieceServerTest : public LargeTransferTest {
 protected:
  LargePieceServerTest() { store_.store_piece(kJobId, large_cache_); }

  void write_range(ByteView bytes) { client_.write_range(transfer_, 0, {&bytes, 1}); }

  std::unique_ptr<Network> network_ = make_network();
  FaultyFileSystem file_system_;
  ReplicaStore store_{file_system_, "worker", [] {}};
  ReplicaServer server_{*network_, runtime_, store_};
  ReplicaClient client_{*local_.network, runtime_, kResponseTimeout};
  PieceTransfer transfer_{network_->get_address(), kJobId, large_cache_.piece};
};

TEST_F(LargePieceServerTest, ManyReadersShareAVerification) {
  for (int index = 0; index < 20; ++index) {
    client_.read_range(transfer_, 0, 10);
  }
  EXPECT_LT(file_system_.read_byte_count, 10 * file_.size());
}

TEST_F(LargePieceServerTest, ResentChunkDoesNotWaitForTheWholeFile) {
  write_range(ByteView(file_).substr(0, 1000));
  EXPECT_EQ(file_system_.read_byte_count, 1000);
}

TEST_F(LargePieceServerTest, DamagedCopyIsNotAcknowledged) {
  Bytes damaged_file = file_;
  damaged_file.back() ^= 1;
  file_system_.overwrite_file("worker" / get_piece_path(kJobId, large_cache_.piece), damaged_file);
  EXPECT_THAT([&] { write_range(file_); }, throws_error(ErrorCode::kIo, "start at 0"));
  write_range(file_);
  EXPECT_TRUE(store_.read_payload(kJobId, large_cache_.piece) == large_cache_.payload);
}

}  // namespace
}  // namespace halograph
