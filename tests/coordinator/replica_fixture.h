// A finished job with two retained checkpoints, and workers that follow the leader's copy orders.
#pragma once

#include "tests/coordinator/leader_fixture.h"

namespace halograph {

// Workers "a" and "b" hold all pieces of steps 10 and 20. Workers "c" and "d" hold nothing.
class RetainedCheckpointTest : public LeaderTest {
 protected:
  RetainedCheckpointTest() {
    start_workers({"a", "b"});
    JobConfig config{.steps = 100};
    config.keep_checkpoints = 2;
    submit_job(2, config);
    save_checkpoint(10);
    save_checkpoint(20);
    finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
    pieces_ = edit_stored_job("a").pieces();
    execute_orders();
    start_workers({"c", "d"});
  }

  void drain_machine(const std::string& machine) {
    change_record(state_).add_draining_machines(machine);
    state_.pending.outdated_job_ids.insert(kJobId);
    commit_changes();
  }

  void execute_orders() {
    for (int round = 0; round < 5; ++round) {
      advance_seconds(1);
      for (const auto& [name, worker] : state_.workers) {
        if (worker.status == WorkerStatus::kLost) {
          continue;
        }
        const proto::Directive directive = get_directive(name);
        if (name != unverified_worker_) {
          *heartbeats_.at(name).mutable_verified_pieces() = directive.pieces_to_verify();
        }
        for (const proto::CopyOrder& order : directive.copy_orders()) {
          store_piece(name, order.piece());
        }
        if (!get_directive(name).manifests().empty() && !worker.has_storage_failed) {
          store_ordered_manifest(name);
        }
      }
    }
  }

  // The steps of which every piece is on two of the workers `names`.
  std::set<Step> list_replicated_steps(std::initializer_list<std::string> names) {
    std::set<Step> steps = {10, 20};
    for (const proto::Piece& piece : pieces_) {
      const Holders& holders = state_.replicas.get_piece_holders(kJobId, piece);
      if (std::ranges::count_if(names, [&](const std::string& name) { return holders.contains(name); }) < 2) {
        steps.erase(piece.step());
      }
    }
    return steps;
  }

  google::protobuf::RepeatedPtrField<proto::Piece> pieces_;
  std::string unverified_worker_;  // It confirms no verification.
};

}  // namespace halograph
