#include "checkpoint/checkpoint_writer.h"

#include <future>
#include <set>

#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "replica.pb.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CheckpointWriterTest : public StorageFixture {
 protected:
  CheckpointWriterTest() { writer_.start_generation({kJobId, 1, local_.member}); }

  void submit_checkpoint() {
    writer_.begin_checkpoint(10, CheckpointKind::kWithCaches);
    writer_.add_pieces({{"model", "weights", /*is_sent_to_others=*/true}, {"cache-0", Bytes(cache_.payload)}},
                       true);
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

  MemoryFileSystem archive_file_system_;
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

TEST_F(CheckpointWriterTest, ReportsAFailedAllocationAndRetries) {
  std::atomic<bool> has_memory = false;
  FaultyFileSystem file_system;
  file_system.before_creation = [&](const std::filesystem::path& /*path*/) {
    if (!has_memory) {
      throw std::bad_alloc();
    }
  };
  ReplicaStore store(file_system, "worker", [] {});
  CheckpointWriter writer(*local_.network, runtime_, store, kResponseTimeout, [] {});
  writer.start_generation({kJobId, 1, local_.member});
  writer.begin_checkpoint(10, CheckpointKind::kModelOnly);
  writer.add_pieces({{"model", "weights", /*is_sent_to_others=*/false}}, /*is_last=*/true);
  ASSERT_TRUE(
      wait_until([&] { return writer.get_status(kJobId, 1).error == "save step 10: std::bad_alloc"; }));
  has_memory = true;
  EXPECT_TRUE(wait_until([&] { return writer.get_status(kJobId, 1).receipt.has_value(); }));
}

TEST_F(CheckpointWriterTest, BlockedThreadMissesItsActivityDeadline) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  CheckpointWriter writer(*local_.network, runtime_, local_.store, std::chrono::milliseconds(100),
                          [released] { released.wait(); });
  EXPECT_TRUE(wait_until([&] { return writer.get_activity_deadline() == kNoDeadline; }));
  writer.start_generation({kJobId, 1, local_.member});
  writer.begin_checkpoint(10, CheckpointKind::kModelOnly);
  writer.add_pieces({{"model", "weights", /*is_sent_to_others=*/false}}, /*is_last=*/true);
  EXPECT_TRUE(wait_until([&] {
    return writer.get_status(kJobId, 1).receipt && writer.get_activity_deadline() < runtime_.get_time();
  }));
  release.set_value();
  writer.set_saved_step(kJobId, 10);
  EXPECT_TRUE(wait_until([&] { return writer.get_activity_deadline() == kNoDeadline; }));
}

// This file system has no timeouts, so the archiver's own thread blocks.
TEST_F(CheckpointWriterTest, BlockedArchiverMissesTheActivityDeadline) {
  std::promise<void> release;
  FaultyFileSystem file_system;
  file_system.before_creation = [released = release.get_future().share()](const auto& /*path*/) {
    released.wait();
  };
  CheckpointWriter writer(*local_.network, runtime_, local_.store, std::chrono::milliseconds(100), [] {});
  proto::Manifest manifest;
  manifest.set_job_id(kJobId);
  CheckpointDestination destination{kJobId, 1, local_.member};
  destination.archive.emplace(file_system, "archive", manifest, /*partition=*/0, /*keep_count=*/1);
  writer.start_generation(std::move(destination));
  writer.set_replica_target(remote_.member);
  writer.begin_checkpoint(10, CheckpointKind::kModelOnly);
  writer.add_pieces({{"model", "weights", /*is_sent_to_others=*/true}}, /*is_last=*/true);
  EXPECT_TRUE(wait_until(
      [&] { return writer.get_activity_deadline() < runtime_.get_time() - std::chrono::seconds(1); }));
  release.set_value();
}

TEST_F(CheckpointWriterTest, CheckpointsShareOneConnectionAndReportTheirTransfer) {
  const auto inbox = std::make_shared<ConnectionInbox>([] {});
  remote_.network->set_service_handler(Service::kReplica, inbox);
  writer_.set_replica_target(remote_.member);
  std::set<std::shared_ptr<Connection>> connections;
  for (const Step step : {10, 20}) {
    writer_.begin_checkpoint(step, CheckpointKind::kWithCaches);
    writer_.add_pieces({{"cache-0", Bytes(cache_.payload)}}, /*is_last=*/true);
    ASSERT_TRUE(wait_until([&] {
      while (const std::optional<ConnectionEvent> event = inbox->pop_event()) {
        connections.insert(event->connection);
        proto::ReplicaResponse response;
        response.set_status(proto::ReplicaResponse::OK);
        event->connection->send_message(response.SerializeAsString());
      }
      return get_status().receipt.value_or(proto::Receipt()).step() == step;
    }));
  }
  EXPECT_EQ(connections.size(), 1);
  EXPECT_EQ(get_status().cache_transfer.sent_byte_count(), cache_.piece.byte_count());
  inbox->close_inbox();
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

TEST_F(CheckpointWriterTest, ClearsAConnectionErrorWhileTheRetryOfALargePieceProgresses) {
  // Confirms the first 12 MiB and then stays silent, so the transfer neither ends nor fails.
  struct PartialTarget final : ConnectionHandler {
    void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
      byte_count += message.size();
      if (byte_count < size_t{12} << 20) {
        proto::ReplicaResponse response;
        response.set_status(proto::ReplicaResponse::OK);
        connection->send_message(response.SerializeAsString());
      }
    }
    void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason /*reason*/) override {}

    size_t byte_count = 0;
  };
  remote_.network->set_service_handler(Service::kReplica, nullptr);
  writer_.set_replica_target(remote_.member);
  writer_.begin_checkpoint(10, CheckpointKind::kWithCaches);
  writer_.add_pieces({{"cache-0", Bytes(size_t{16} << 20, 'c')}}, true);
  expect_error_without_receipt("the connection to the worker", "remote");
  remote_.network->set_service_handler(Service::kReplica, std::make_shared<PartialTarget>());
  EXPECT_TRUE(wait_until([&] { return get_status().error.empty(); }));
  EXPECT_FALSE(get_status().receipt);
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

TEST_F(CheckpointWriterTest, ReturnsTheMemoryOfACheckpointOnlyOnceItIsSaved) {
  writer_.set_replica_target(remote_.member);
  submit_checkpoint();
  expect_receipt(remote_);
  EXPECT_EQ(writer_.take_spare_buffer(), "");
  writer_.set_saved_step(kJobId, 10);
  EXPECT_TRUE(wait_until([&] { return writer_.take_spare_buffer().capacity() >= cache_.payload.size(); }));
  EXPECT_EQ(writer_.take_spare_buffer(), "");
}

TEST_F(CheckpointWriterTest, KeepsToItsTransferRateUntilItIsExpedited) {
  writer_.set_replica_target(remote_.member);
  writer_.begin_checkpoint(10, CheckpointKind::kWithCaches);
  writer_.limit_transfer_rate(/*bytes_per_second=*/100);
  writer_.add_pieces({{"model", "weights", /*is_sent_to_others=*/false}, {"cache-0", Bytes(cache_.payload)}},
                     true);
  ASSERT_TRUE(wait_until([&] { return remote_.file_system.get_used_byte_count() > kPieceHeaderBytes; }));
  runtime_.sleep_for(std::chrono::milliseconds(200));
  EXPECT_LT(remote_.file_system.get_used_byte_count(), 66'000);
  writer_.expedite_checkpoint();
  expect_receipt(remote_);
}

TEST_F(CheckpointWriterTest, WaitsForTheLastPiecesOfAFinalCheckpoint) {
  writer_.set_replica_target(remote_.member);
  writer_.begin_checkpoint(10, CheckpointKind::kFinal);
  writer_.add_pieces({{"cache-0", Bytes(cache_.payload)}}, /*is_last=*/false);
  ASSERT_TRUE(wait_until([&] { return remote_.store.has_piece(kJobId, cache_.piece); }));
  EXPECT_FALSE(get_status().receipt);

  // The step of a final checkpoint may already be saved, when a run restores the job's last step.
  writer_.add_pieces({{"model", "weights", /*is_sent_to_others=*/false}}, /*is_last=*/true);
  writer_.set_saved_step(kJobId, 10);
  ASSERT_TRUE(wait_until([&] { return get_status().receipt.has_value(); }));
  EXPECT_TRUE(get_status().receipt->is_final());
  EXPECT_EQ(get_status().receipt->pieces(1).replicas_size(), 1);
}

TEST_F(CheckpointWriterTest, RepeatsAHistoryPieceInLaterReceipts) {
  const auto list_history_steps = [&](Step step) {
    EXPECT_TRUE(wait_until([&] { return get_status().receipt && get_status().receipt->step() == step; }));
    std::vector<Step> steps;
    for (const proto::Piece& piece : list_history_pieces(get_status().receipt->pieces())) {
      EXPECT_TRUE(remote_.store.has_piece(kJobId, piece));
      steps.push_back(piece.step());
    }
    return steps;
  };
  const auto submit_with_history = [&](Step step) {
    writer_.begin_checkpoint(step, CheckpointKind::kWithCaches);
    writer_.add_pieces({{get_history_piece_name(step - 10), "records"}, {"model", "weights"}}, true);
  };
  writer_.set_replica_target(remote_.member);
  submit_with_history(11);
  EXPECT_THAT(list_history_steps(11), ElementsAre(11));
  writer_.set_saved_step(kJobId, 11);
  submit_with_history(21);
  EXPECT_THAT(list_history_steps(21), ElementsAre(11, 21));
  // Step 21 is abandoned before its commit.
  submit_with_history(31);
  EXPECT_THAT(list_history_steps(31), ElementsAre(11, 21, 31));
}

class FailedArchiveTest : public CheckpointWriterTest {
 protected:
  FailedArchiveTest() {
    archive_file_system_.set_capacity(0);
    proto::Manifest manifest = make_manifest(0);
    manifest.clear_pieces();
    manifest.mutable_partition_map()->set_partition_count(1);
    writer_.start_generation(
        {kJobId, 1, local_.member, ArchiveWriter(archive_file_system_, "archive", manifest, 0, 1)});
    writer_.set_replica_target(remote_.member);
  }

  void expect_archive_after_repair() {
    EXPECT_THAT(get_status().archive_error, HasSubstr("archive step 10: write: No space"));
    archive_file_system_.set_capacity(UINT64_MAX);
    ASSERT_TRUE(wait_until([&] { return get_status().archived_step == 10; }));
    EXPECT_EQ(get_status().archive_error, "");
    const StoredCheckpoint checkpoint = find_stored_checkpoint(archive_file_system_, "archive");
    EXPECT_TRUE(read_piece_payload(archive_file_system_, checkpoint.directory, cache_.piece) ==
                cache_.payload);
  }
};

TEST_F(FailedArchiveTest, SavesTheStepAndArchivesItLater) {
  submit_checkpoint();
  expect_receipt(remote_);
  writer_.set_saved_step(kJobId, 10);
  expect_archive_after_repair();
}

TEST_F(FailedArchiveTest, TheFinalReceiptWaitsForARetry) {
  writer_.begin_checkpoint(10, CheckpointKind::kFinal);
  writer_.add_pieces({{"model", "weights"}, {"cache-0", Bytes(cache_.payload)}, {"results-0", "classes"}},
                     true);
  ASSERT_TRUE(wait_until([&] { return get_status().attempted_step == 10; }));
  EXPECT_FALSE(get_status().receipt);
  expect_archive_after_repair();
  expect_receipt(remote_);
}

}  // namespace
}  // namespace halograph
