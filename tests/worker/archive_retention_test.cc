// The archive keeps the saved step until a later one is saved.
#include <gmock/gmock.h>

#include "checkpoint/checkpoint_directory.h"
#include "tests/worker/worker_fixture.h"

namespace halograph {
namespace {

using ArchiveRetentionTest = WorkerFixture;

TEST_F(ArchiveRetentionTest, UnsavedStepDoesNotReplaceTheSavedOne) {
  members_ = {0};
  config_.steps = 1'000'000;
  config_.checkpoint_interval = config_.steps;
  config_.archive_directory = "/archive";
  const auto list_entries = [&] { return list_archive_entries(nodes_[0].file_system, "/archive/job"); };
  start_workers();
  pause_step_ = 10;
  start_generation();
  update_directives(
      [&](proto::Directive& directive) { *directive.mutable_replica_target() = get_member(1); });
  wait_for_manifest(10);
  update_directives([](proto::Directive& directive) {
    directive.set_saved_step(10);
    directive.set_requested_checkpoint_step(20);
  });
  wait_for_manifest(20);
  EXPECT_THAT(list_entries(),
              testing::ElementsAre(get_archive_entry_name(10, 1), get_archive_entry_name(20, 1)));

  // A cancellation ends the generation in the directive that reports the save.
  update_directives([&](proto::Directive& directive) {
    directive.Clear();
    proto::Retention& retention = *directive.add_retentions();
    retention.set_job_id(job_id_);
    retention.set_saved_step(20);
    proto::CheckpointId& saved = *retention.add_retained();
    saved.set_step(20);
    saved.set_generation(1);
  });
  EXPECT_TRUE(wait_until([&] { return list_entries() == std::vector{get_archive_entry_name(20, 1)}; }));
}

}  // namespace
}  // namespace halograph
