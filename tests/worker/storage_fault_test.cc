// A restore over a link that resets or from damaged segments, and the worker's state after read errors.
#include <climits>

#include "checkpoint/cache_segments.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/resetting_server.h"
#include "tests/checkpoint/storage_fixture.h"
#include "worker/snapshot_fetcher.h"
#include "worker/storage_monitor.h"

namespace halograph {
namespace {

using StorageFaultTest = StorageFixture;

TEST_F(StorageFaultTest, RestoreContinuesAfterResets) {
  const EncodedPiece model = make_piece(kModelPieceName, 10, 1, size_t{8} << 20);
  remote_.network->set_service_handler(Service::kReplica,
                                       std::make_shared<ResettingServer>(get_file_contents(model)));
  proto::Assignment assignment;
  assignment.set_job_id(kJobId);
  *assignment.mutable_restore_manifest() = make_manifest(10);
  *assignment.mutable_restore_manifest()->mutable_pieces(0) = model.piece;
  *assignment.add_replica_holders() = remote_.member;
  const RunState run(runtime_, assignment);
  SnapshotFetcher fetcher(make_worker_environment(runtime_, *local_.network, local_.file_system),
                          local_.store, run, std::chrono::seconds(10));
  EXPECT_TRUE(fetcher.wait_for_snapshot().model_state == model.payload);
}

// Segment i is on node i % 3.
class SegmentRestoreTest : public StorageFixture {
 protected:
  SegmentRestoreTest() {
    constexpr size_t kSegmentCount = 7;
    assignment_.set_job_id(kJobId);
    assignment_.mutable_partition_map()->set_partition_count(1);
    assignment_.set_restores_same_partition_map(true);
    *assignment_.add_replica_holders() = remote_.member;
    *assignment_.add_replica_holders() = other_.member;
    *assignment_.mutable_restore_manifest() = make_manifest(10);
    local_.store.store_piece(kJobId, make_piece(kModelPieceName, 10));
    for (size_t index = 0; index < kSegmentCount; ++index) {
      segments_.push_back(describe_payload(get_segment_name("cache-0", index, kSegmentCount), 10, 1,
                                           get_segment_payload(cache_.payload, index, kSegmentCount)));
      std::array{&local_, &remote_, &other_}[index % 3]->store.store_piece(kJobId, segments_.back());
      proto::Piece& piece = *assignment_.mutable_restore_manifest()->add_pieces() = segments_.back().piece;
      piece.add_replicas()->set_worker(std::array{"local", "remote", "other"}[index % 3]);
    }
  }

  Bytes fetch_cache() {
    const RunState run(runtime_, assignment_);
    return SnapshotFetcher(make_worker_environment(runtime_, *local_.network, local_.file_system),
                           local_.store, run, 4 * kResponseTimeout)
        .wait_for_snapshot()
        .cache_states.at(0);
  }

  StorageNode other_{"other", make_network()};
  proto::Assignment assignment_;
  std::vector<EncodedPiece> segments_;
};

TEST_F(SegmentRestoreTest, JoinsTheSegmentsOfSeveralHoldersAndSkipsDamagedReplicas) {
  local_.flip_bit(segments_[3]);
  remote_.flip_bit(segments_[4]);
  other_.store.store_piece(kJobId, segments_[3]);
  other_.store.store_piece(kJobId, segments_[4]);
  EXPECT_TRUE(fetch_cache() == cache_.payload);
  EXPECT_FALSE(local_.store.has_piece(kJobId, segments_[3].piece));
}

TEST_F(SegmentRestoreTest, OneLostSegmentMakesTheCacheUndelivered) {
  other_.flip_bit(segments_[5]);
  EXPECT_THROW(fetch_cache(), UndeliveredCacheError);
}

TEST_F(StorageFaultTest, ReadErrorsOfTheWholeDiskAreAStorageError) {
  FaultyFileSystem file_system;
  StorageMonitor monitor(file_system, runtime_, "worker", std::chrono::seconds(1), [] {});
  const auto has_storage_error = [&] {
    proto::Heartbeat heartbeat;
    monitor.fill_heartbeat(heartbeat);
    return !heartbeat.storage_error().empty();
  };
  file_system.read_error_count = INT_MAX;
  EXPECT_THROW(monitor.get_file_system().read_range("worker/piece", 0, 1), Error);
  ASSERT_TRUE(wait_until(has_storage_error));
  file_system.read_error_count = 0;
  EXPECT_TRUE(wait_until([&] { return !has_storage_error(); }));
}

}  // namespace
}  // namespace halograph
