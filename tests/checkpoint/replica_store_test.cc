#include "checkpoint/replica_store.h"

#include "checkpoint/manifest.h"
#include "common/files.h"
#include "common/large_vector.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/piece_factory.h"
#include "tests/support/error_matchers.h"
#include "tests/support/memory_file_system.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReplicaStoreTest : public testing::Test {
 protected:
  ReplicaStoreTest() { restart_store(); }

  void restart_store() {
    store_.emplace(file_system_, "/data/worker", [] {});
  }

  void lose_power() {
    file_system_.lose_power();
    restart_store();
  }

  // "name@generation:step" of each piece in the inventory.
  std::vector<std::string> list_inventory() const {
    std::vector<std::string> entries;
    for (const proto::StoredJob& job : store_->get_inventory()) {
      for (const proto::Piece& piece : job.pieces()) {
        entries.push_back(fmt::format("{}@{}:{}", piece.name(), piece.generation(), piece.step()));
      }
    }
    return entries;
  }

  std::vector<std::string> list_files() { return file_system_.list_directory("/data/worker/jobs/job-1"); }

  static std::filesystem::path get_path(const proto::Piece& piece) {
    return "/data/worker" / get_piece_path(kJobId, piece);
  }

  void store_manifest(const proto::Manifest& manifest) {
    store_->raise_manifest(manifest);
    store_->flush_metadata(kJobId);
  }

  static proto::Retention make_retention(Generation generation, Generation saved_generation,
                                         Step saved_step) {
    proto::Retention retention;
    retention.set_job_id(kJobId);
    retention.set_generation(generation);
    retention.set_saved_step(saved_step);
    retention.add_retained()->set_generation(saved_generation);
    retention.mutable_retained(0)->set_step(saved_step);
    return retention;
  }

  MemoryFileSystem file_system_;
  std::optional<ReplicaStore> store_;
  const EncodedPiece model_ = make_piece("model", 10);
};

TEST(ReplicaDeletionTest, AReadDuringTheDeletionOfItsJobFindsNoDamage) {
  FaultyFileSystem file_system;
  ReplicaStore store(file_system, "/data/worker", [] {});
  const EncodedPiece model = encode_piece(kModelPieceName, 10, 1, "weights");
  store.store_piece(kJobId, model);
  bool has_read = false;
  file_system.after_removal = [&](const std::filesystem::path& /*path*/) {
    if (!std::exchange(has_read, true)) {
      EXPECT_THAT([&] { store.verify_size(kJobId, model.piece); },
                  throws_error(ErrorCode::kNotFound, "was deleted with its job"));
    }
  };
  proto::Retention retention;
  retention.set_job_id(kJobId);
  retention.set_is_deleted(true);
  store.apply_retention(retention);
  EXPECT_TRUE(has_read);
}

TEST_F(ReplicaStoreTest, ReportedPiecesSurviveAPowerLoss) {
  store_->store_piece(kJobId, model_);
  store_manifest(make_manifest(10));
  store_->raise_generation(kJobId, 4);
  store_->flush_metadata(kJobId);
  lose_power();
  EXPECT_EQ(store_->read_payload(kJobId, model_.piece), model_.payload);
  EXPECT_EQ(store_->get_inventory().at(0).manifest_step(), 10);
  EXPECT_EQ(store_->get_inventory().at(0).highest_generation(), 4);
}

TEST_F(ReplicaStoreTest, DoesNotReportAPieceWhoseSyncFailed) {
  store_->store_piece(kJobId, make_piece("model", 5));
  for (const bool fails_file_sync : {true, false}) {
    file_system_.set_sync_failures(fails_file_sync, !fails_file_sync);
    EXPECT_THAT([&] { store_->store_piece(kJobId, model_); }, throws_error(ErrorCode::kIo, "fsync"));
    EXPECT_THAT(list_inventory(), ElementsAre("model@1:5"));
  }
  file_system_.set_sync_failures(false, false);
  store_->store_piece(kJobId, model_);
  lose_power();
  EXPECT_EQ(store_->read_payload(kJobId, model_.piece), model_.payload);
}

TEST_F(ReplicaStoreTest, ReportsARenamedFileOnlyAfterASyncOfItsDirectory) {
  store_manifest(make_manifest(5));
  file_system_.set_sync_failures(/*fails_file_syncs=*/false, /*fails_directory_syncs=*/true);
  EXPECT_THROW(store_->store_piece(kJobId, model_), Error);
  restart_store();
  EXPECT_THAT(list_inventory(), IsEmpty());
  const EncodedPiece cache = make_piece("cache-0", 10);
  file_system_.set_sync_failures(/*fails_file_syncs=*/false, /*fails_directory_syncs=*/false);
  store_->flush_metadata(kJobId);
  store_manifest(make_manifest(6));
  file_system_.set_sync_failures(/*fails_file_syncs=*/false, /*fails_directory_syncs=*/true);
  EXPECT_THROW(store_->store_piece(kJobId, cache), Error);

  file_system_.set_sync_failures(/*fails_file_syncs=*/false, /*fails_directory_syncs=*/false);
  store_->flush_metadata(kJobId);
  EXPECT_EQ(list_inventory().size(), 2);
  lose_power();
  EXPECT_EQ(list_inventory().size(), 2);
}

TEST_F(ReplicaStoreTest, RetriesTheSyncOfANewDirectory) {
  file_system_.set_sync_failures(false, true);
  EXPECT_THAT([&] { store_->store_piece(kJobId, model_); }, throws_error(ErrorCode::kIo, "fsync"));
  file_system_.set_sync_failures(false, false);
  store_->store_piece(kJobId, model_);
  lose_power();
  EXPECT_THAT(list_inventory(), ElementsAre("model@1:10"));
}

TEST_F(ReplicaStoreTest, AFullDiskLeavesNoPartialFile) {
  file_system_.set_capacity(model_.piece.byte_count() - 1);
  EXPECT_THAT([&] { store_->store_piece(kJobId, model_); },
              throws_error(ErrorCode::kResourceExhausted, "space"));
  EXPECT_THAT(list_files(), IsEmpty());
  EXPECT_THAT(list_inventory(), IsEmpty());
}

TEST_F(ReplicaStoreTest, RemovesTemporaryFilesAtTheStart) {
  const auto writer = store_->create_writer(kJobId, model_.piece);
  writer->append_bytes(model_.header);
  EXPECT_EQ(list_files().size(), 1);
  restart_store();
  EXPECT_THAT(list_files(), IsEmpty());
}

TEST_F(ReplicaStoreTest, DiscardsAPieceThatIsFlippedTruncatedOrDeleted) {
  Bytes flipped = get_file_contents(model_);
  flipped.back() ^= 1;
  const auto expect_discard = [&](const std::function<void()>& damage_file,
                                  const std::function<void()>& read) {
    store_->store_piece(kJobId, model_);
    read();
    damage_file();
    EXPECT_THAT(read, throws_error(ErrorCode::kNotFound, "missing or damaged"));
    EXPECT_THAT(list_inventory(), IsEmpty());
    EXPECT_THAT(list_files(), IsEmpty());
  };
  const auto flip_bit = [&] { file_system_.overwrite_file(get_path(model_.piece), flipped); };
  const auto verify_size = [&] { store_->verify_size(kJobId, model_.piece); };
  expect_discard(flip_bit, [&] { store_->verify_checksum(kJobId, model_.piece); });
  expect_discard(flip_bit, [&] { store_->read_payload(kJobId, model_.piece); });
  expect_discard([&] { file_system_.overwrite_file(get_path(model_.piece), model_.header); }, verify_size);
  expect_discard([&] { file_system_.remove_path(get_path(model_.piece)); }, verify_size);
}

TEST_F(ReplicaStoreTest, ARequestWithAWrongSizeDoesNotDiscardThePiece) {
  store_->store_piece(kJobId, model_);
  proto::Piece request = model_.piece;
  request.set_byte_count(request.byte_count() + 1);
  EXPECT_THAT([&] { store_->read_payload(kJobId, request); },
              throws_error(ErrorCode::kNotFound, "not stored"));
  EXPECT_THAT(list_inventory(), ElementsAre("model@1:10"));
}

TEST_F(ReplicaStoreTest, RecoversFromTheDeletionOfItsDirectory) {
  store_->store_piece(kJobId, make_piece("model", 5));
  file_system_.remove_path("/data/worker");
  EXPECT_THAT([&] { store_->store_piece(kJobId, model_); }, throws_error(ErrorCode::kNotFound, ""));
  store_->store_piece(kJobId, model_);
  EXPECT_EQ(store_->read_payload(kJobId, model_.piece), model_.payload);
}

TEST_F(ReplicaStoreTest, DeletesOnlyWhatRetentionAllows) {
  for (const auto& [generation, step] : {std::pair(1, 10), {1, 20}, {1, 30}, {2, 30}}) {
    store_->store_piece(kJobId, make_piece("model", step, generation));
  }
  store_->apply_retention(make_retention(1, 1, 20));
  EXPECT_THAT(list_inventory(), ElementsAre("model@1:20", "model@1:30", "model@2:30"));
  store_->apply_retention(make_retention(2, 1, 20));
  EXPECT_THAT(list_inventory(), ElementsAre("model@1:20", "model@2:30"));
  EXPECT_EQ(list_files().size(), 2);

  proto::Retention deletion = make_retention(2, 1, 20);
  deletion.set_is_deleted(true);
  store_->apply_retention(deletion);
  EXPECT_THAT(store_->get_inventory(), IsEmpty());
  EXPECT_EQ(file_system_.get_used_byte_count(), 0);
}

TEST_F(ReplicaStoreTest, IgnoresTheRetentionOfALeaderThatLostACommit) {
  store_->store_piece(kJobId, make_piece("model", 20));
  store_manifest(make_manifest(20));
  store_->apply_retention(make_retention(2, 1, 10));
  EXPECT_THAT(list_inventory(), ElementsAre("model@1:20"));
}

TEST_F(ReplicaStoreTest, KeepsOnlyTheHighestManifestAndGeneration) {
  for (const Step step : {10, 30, 20}) {
    store_manifest(make_manifest(step, step / 10));
  }
  EXPECT_EQ(list_files().size(), 2);
  lose_power();
  EXPECT_EQ(store_->get_manifest(kJobId).value().step(), 30);
  EXPECT_EQ(store_->get_highest_generation(kJobId), 3);
}

TEST_F(ReplicaStoreTest, ReportsAManifestOnlyOnceItIsDurable) {
  store_manifest(make_manifest(10));
  file_system_.set_sync_failures(true, false);
  EXPECT_THAT([&] { store_manifest(make_manifest(20)); }, throws_error(ErrorCode::kIo, "fsync"));
  EXPECT_EQ(store_->get_inventory().at(0).manifest_step(), 10);
  EXPECT_EQ(store_->get_highest_manifest_step(kJobId), 20);
  file_system_.set_sync_failures(false, false);
  store_->flush_metadata(kJobId);
  EXPECT_EQ(store_->get_inventory().at(0).manifest_step(), 20);
}

TEST_F(ReplicaStoreTest, ReportsTheSequenceNumberInAManifestOfAnEarlierRelease) {
  proto::Manifest manifest = make_manifest(10);
  // Field 10, the job's record, with the value 42 in its field 7.
  ASSERT_TRUE(manifest.MergeFromString("\x52\x02\x38\x2a"));
  store_manifest(manifest);
  restart_store();
  EXPECT_EQ(store_->get_inventory().at(0).submission_sequence_number(), 42);
}

TEST_F(ReplicaStoreTest, IgnoresADamagedManifestAtTheStart) {
  store_manifest(make_manifest(10));
  const EncodedPiece encoded = encode_manifest(make_manifest(10));
  file_system_.overwrite_file(get_path(encoded.piece), Bytes(encoded.piece.byte_count(), 'x'));
  restart_store();
  EXPECT_EQ(store_->get_inventory().at(0).manifest_step(), -1);
}

TEST_F(ReplicaStoreTest, ACancelledWriteLeavesNoFile) {
  const auto cancel_write = [] { throw Error(ErrorCode::kAborted, "cancelled"); };
  EXPECT_THAT([&] { store_->store_piece(kJobId, model_, cancel_write); },
              throws_error(ErrorCode::kAborted, "cancelled"));
  EXPECT_FALSE(store_->has_piece(kJobId, model_.piece));
  EXPECT_EQ(file_system_.get_used_byte_count(), 0);
}

TEST(SystemFileSystemTest, WritesEverySizePastThePageCache) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  const Bytes source = make_payload(size_t{5} << 20);
  for (const size_t size :
       {size_t{0}, size_t{1}, kHugePageBytes - 1, kHugePageBytes, 2 * kHugePageBytes + 1}) {
    const ByteView contents = ByteView(source).substr(0, size);
    const std::unique_ptr<WritableFile> file = get_system_file_system().create_file(path);
    file->bypass_page_cache();
    file->append_bytes(contents.substr(0, size / 3));
    file->append_bytes(contents.substr(size / 3));
    file->sync_to_disk();
    EXPECT_TRUE(read_file(path) == contents) << "size=" << size;
  }
}

TEST(SystemFileSystemTest, HoldsAStoreAcrossRestarts) {
  const TemporaryDirectory directory;
  const EncodedPiece cache = make_piece("cache-0", 10, 1, size_t{5} << 20);
  const auto open_store = [&] {
    return std::make_unique<ReplicaStore>(get_system_file_system(), directory.get_path() / "a/b", [] {});
  };
  open_store()->store_piece(kJobId, cache);
  const auto store = open_store();
  uint64_t scrubbed_byte_count = 0;
  store->scrub_piece(kJobId, cache.piece, [&](uint64_t byte_count) { scrubbed_byte_count += byte_count; });
  EXPECT_EQ(scrubbed_byte_count, cache.piece.byte_count());
  EXPECT_TRUE(store->read_payload(kJobId, cache.piece) == cache.payload);

  std::filesystem::resize_file(directory.get_path() / "a/b" / get_piece_path(kJobId, cache.piece), 50);
  EXPECT_THAT([&] { store->read_range(kJobId, cache.piece, 40, 20); },
              throws_error(ErrorCode::kNotFound, "truncated"));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path() / "a/b" / get_job_directory(kJobId)));
}

}  // namespace
}  // namespace halograph
