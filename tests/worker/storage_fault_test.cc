// A restore over a link that resets, and the worker's state after read errors.
#include <climits>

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
