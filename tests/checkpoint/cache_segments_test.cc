// The segments of a large cache: their names, their transfer to several targets, and their archive.
#include "checkpoint/cache_segments.h"

#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/checkpoint_writer.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

constexpr size_t kSegmentCount = 12;

TEST(CacheSegmentsTest, CountIsBoundedByTheSizeAndByTheJobsWidth) {
  EXPECT_EQ(choose_segment_count(0, /*partition_count=*/4, /*min_segment_bytes=*/100), 1);
  EXPECT_EQ(choose_segment_count(199, 4, 100), 1);
  EXPECT_EQ(choose_segment_count(200, 4, 100), 2);
  EXPECT_EQ(choose_segment_count(1'000'000, 4, 100), 16);
  EXPECT_EQ(choose_segment_count(1'000'000, 300, 100), 3);
  EXPECT_EQ(choose_segment_count(1'000'000, 1001, 100), 1);
}

TEST(CacheSegmentsTest, ManifestHasACacheOnlyWithAllItsSegments) {
  proto::Manifest manifest = make_manifest(10);
  for (const char* name :
       {"cache-1-2-of-2", "cache-10", "cache-1-1-of-2", "cache-2-1-of-3", "cache-2-2-of-3"}) {
    *manifest.add_pieces() = make_piece(name, 10).piece;
  }
  EXPECT_THAT(find_cache_pieces(manifest, 1), testing::ElementsAre(&manifest.pieces(3), &manifest.pieces(1)));
  EXPECT_THAT(find_cache_pieces(manifest, 10), testing::ElementsAre(&manifest.pieces(2)));
  EXPECT_THAT(find_cache_pieces(manifest, 2), testing::IsEmpty());
  EXPECT_THAT(find_cache_pieces(manifest, 0), testing::IsEmpty());
  manifest.mutable_pieces(1)->set_byte_count(uint64_t{1} << 60);
  EXPECT_THAT(find_cache_pieces(manifest, 1), testing::IsEmpty());
}

TEST(CacheSegmentsTest, ArchiveIsPublishedOnlyWithEverySegment) {
  MemoryFileSystem file_system;
  proto::Manifest manifest = make_manifest(0);
  manifest.clear_pieces();
  manifest.mutable_partition_map()->set_partition_count(2);
  ArchiveWriter archive(file_system, "archive", manifest, /*partition=*/0, /*keep_count=*/1);
  for (const char* name : {"model", "cache-0-1-of-2", "cache-0-2-of-2", "cache-1-2-of-2", "cache-1-1-of-2"}) {
    EXPECT_FALSE(archive.publish_if_complete(10, CheckpointKind::kWithCaches)) << name;
    const EncodedPiece encoded = make_piece(name, 10);
    archive.add_piece(10, encoded.piece,
                      [&](PieceWriter& writer) { writer.append_bytes(get_file_contents(encoded)); });
  }
  EXPECT_TRUE(archive.publish_if_complete(10, CheckpointKind::kWithCaches));
  EXPECT_EQ(find_stored_checkpoint(file_system, "archive").manifest.pieces_size(), 5);
}

class StripedCheckpointTest : public StorageFixture {
 protected:
  void submit_checkpoint() {
    writer_.start_generation({kJobId, 1, local_.member});
    writer_.set_replica_target(remote_.member, {other_.member});
    writer_.begin_checkpoint(10, CheckpointKind::kWithCaches);
    writer_.add_pieces(
        {{.name = "cache-0", .payload = Bytes(cache_.payload), .segment_count = kSegmentCount}},
        /*is_last=*/true);
  }

  CheckpointStatus get_status() const { return writer_.get_status(kJobId, 1); }

  static std::shared_ptr<ConnectionInbox> intercept_requests(StorageNode& node) {
    auto inbox = std::make_shared<ConnectionInbox>([] {});
    node.network->set_service_handler(Service::kReplica, inbox);
    return inbox;
  }

  void expect_all_segments_on(StorageNode& holder) {
    ASSERT_TRUE(wait_until([&] {
      const std::optional<proto::Receipt> receipt = get_status().receipt;
      return receipt && std::ranges::all_of(receipt->pieces(), [&](const proto::Piece& piece) {
               return piece.replicas(1).worker() == holder.member.worker();
             });
    }));
    const CheckpointStatus status = get_status();
    EXPECT_EQ(status.error, "");
    for (StorageNode* node : {&local_, &holder}) {
      node->file_system.lose_power();
      Bytes payloads;
      for (const proto::Piece& piece : status.receipt->pieces()) {
        payloads += node->store.read_payload(kJobId, piece);
      }
      EXPECT_TRUE(payloads == cache_.payload);
    }
  }

  StorageNode other_{"other", make_network()};
  CheckpointWriter writer_{*local_.network, runtime_, local_.store, std::chrono::hours(1), [] {}};
};

TEST_F(StripedCheckpointTest, SendsDifferentSegmentsToAllTargetsAtOnce) {
  const std::array inboxes = {intercept_requests(remote_), intercept_requests(other_)};
  submit_checkpoint();
  std::set<std::string> names;
  for (const auto& inbox : inboxes) {
    proto::ReplicaRequest request;
    ASSERT_TRUE(wait_until([&] {
      const std::optional<ConnectionEvent> event = inbox->pop_event();
      return event && request.ParseFromString(event->message);
    }));
    names.insert(request.piece().name());
  }
  EXPECT_EQ(names.size(), 2);
  EXPECT_FALSE(get_status().receipt);
  for (const auto& inbox : inboxes) {
    inbox->close_inbox();
  }
}

TEST_F(StripedCheckpointTest, DuplicatesTheTransferToASilentTarget) {
  const auto inbox = intercept_requests(remote_);
  submit_checkpoint();
  expect_all_segments_on(other_);
  inbox->close_inbox();
}

TEST_F(StripedCheckpointTest, FailsOnlyIfNoTargetCanStore) {
  remote_.file_system.set_capacity(0);
  other_.file_system.set_capacity(cache_.payload.size() / 2);
  submit_checkpoint();
  ASSERT_TRUE(wait_until([&] { return get_status().failed_replica_target == "remote"; }));
  EXPECT_FALSE(get_status().receipt);
  other_.file_system.set_capacity(UINT64_MAX);
  expect_all_segments_on(other_);
}

TEST_F(StripedCheckpointTest, ResendsTheSegmentsOfAWithdrawnTarget) {
  remote_.file_system.set_capacity(0);
  submit_checkpoint();
  expect_all_segments_on(other_);
  remote_.file_system.set_capacity(UINT64_MAX);
  writer_.set_replica_target(remote_.member);
  expect_all_segments_on(remote_);
}

}  // namespace
}  // namespace halograph
