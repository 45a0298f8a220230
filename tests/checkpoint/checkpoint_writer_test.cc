#include "checkpoint/checkpoint_writer.h"

#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

class CheckpointWriterTest : public StorageFixture {
 protected:
  CheckpointWriterTest() { writer_.start_generation({kJobId, 1, local_.member}); }

  void submit_checkpoint() {
    writer_.begin_checkpoint(10, /*is_final=*/false);
    writer_.add_pieces({{"model", "weights", /*is_sent_to_others=*/true}, {"cache-0", cache_.payload}}, true);
  }

  CheckpointStatus get_status() const { return writer_.get_status(kJobId, 1); }

  void expect_error_without_receipt(const std::string& text, const std::string& failed_target) {
    ASSERT_TRUE(wait_until([&] { return get_status().error.find(text) != std::string::npos; }));
    EXPECT_FALSE(get_status().receipt);
    EXPECT_EQ(get_status().failed_replica_target, failed_target);
  }

  void expect_receipt(StorageNode& holder) {
    ASSERT_TRUE(wait_until([&] {
      const CheckpointStatus status = get_status();
      return status.receipt && status.receipt->pieces(1).replicas(1).worker() == holder.member.worker();
    }));
    EXPECT_EQ(get_status().receipt->pieces(1).checksum(), cache_.piece.checksum());
    EXPECT_EQ(get_status().error, "");
    for (StorageNode* node : {&local_, &holder}) {
      node->file_system.lose_power();
      EXPECT_TRUE(node->store.read_payload(kJobId, cache_.piece) == cache_.payload);
    }
  }

  CheckpointWriter writer_{*local_.network, runtime_, local_.store, kResponseTimeout, [] {}};
};

TEST_F(CheckpointWriterTest, GivesNoReceiptWithoutASecondMachine) {
  proto::Member same_machine = remote_.member;
  same_machine.set_machine(local_.member.machine());
  writer_.set_replica_target(same_machine);
  submit_checkpoint();
  expect_error_without_receipt("no worker on a machine other than machine-local", "remote");
  writer_.set_replica_target(remote_.member);
  expect_receipt(remote_);
}

TEST_F(CheckpointWriterTest, GivesNoReceiptUntilBothDisksHaveSynced) {
  local_.file_system.set_sync_failures(true, false);
  remote_.file_system.set_capacity(1000);
  writer_.set_replica_target(remote_.member);
  submit_checkpoint();
  expect_error_without_receipt("fsync", "");
  local_.file_system.set_sync_failures(false, false);
  expect_error_without_receipt("No space", "remote");
  remote_.file_system.set_capacity(1'000'000);
  expect_receipt(remote_);
}

TEST_F(CheckpointWriterTest, LeavesASilentTargetForANewOne) {
  std::atomic<bool> has_request = false;
  StorageNode silent("silent", make_network());
  silent.network->set_service_handler(Service::kReplica,
                                      std::make_shared<ConnectionInbox>([&] { has_request = true; }));
  writer_.set_replica_target(silent.member);
  submit_checkpoint();
  ASSERT_TRUE(wait_until([&] { return has_request.load(); }));
  writer_.set_replica_target(remote_.member);
  expect_receipt(remote_);
}

TEST_F(CheckpointWriterTest, RecreatesCopiesThatAreLostBeforeTheCommit) {
  writer_.set_replica_target(remote_.member);
  submit_checkpoint();
  expect_receipt(remote_);
  for (StorageNode* node : {&local_, &remote_}) {
    node->flip_bit(cache_);
    EXPECT_THROW(node->store.verify_checksum(kJobId, cache_.piece), Error);
    EXPECT_TRUE(wait_until([&] { return node->store.has_piece(kJobId, cache_.piece); }));
  }
}

TEST_F(CheckpointWriterTest, WaitsForTheLastPiecesOfAFinalCheckpoint) {
  writer_.set_replica_target(remote_.member);
  writer_.begin_checkpoint(10, /*is_final=*/true);
  writer_.add_pieces({{"cache-0", cache_.payload}}, /*is_last=*/false);
  ASSERT_TRUE(wait_until([&] { return remote_.store.has_piece(kJobId, cache_.piece); }));
  EXPECT_FALSE(get_status().receipt);

  // The step of a final checkpoint may already be saved, when a run restores the job's last step.
  writer_.add_pieces({{"model", "weights", /*is_sent_to_others=*/false}}, /*is_last=*/true);
  writer_.set_saved_step(kJobId, 10);
  ASSERT_TRUE(wait_until([&] { return get_status().receipt.has_value(); }));
  EXPECT_TRUE(get_status().receipt->is_final());
  EXPECT_EQ(get_status().receipt->pieces(1).replicas_size(), 1);
}

TEST_F(CheckpointWriterTest, ReportsAFailedArchiveAndStillSaves) {
  MemoryFileSystem archive_file_system;
  archive_file_system.set_capacity(0);
  writer_.start_generation(
      {kJobId, 1, local_.member, ArchiveWriter(archive_file_system, "archive", make_manifest(0), 0, 1)});
  writer_.set_replica_target(remote_.member);
  submit_checkpoint();
  expect_receipt(remote_);
  EXPECT_THAT(get_status().archive_error, HasSubstr("archive step 10: write: No space"));
}

}  // namespace
}  // namespace halograph
